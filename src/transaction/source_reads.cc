#include "transaction/source_reads.h"

#include <algorithm>

#include "common/assert.h"
#include "storage/expiry_history.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {

ReadSet* Transaction::State::select_source_read_set() {
  ReadSet* read_set = select_read_set(ReadIntent::plain);
  return read_set == &reads && source_reads != nullptr && !is_view_under_lock() ? source_reads
                                                                                : read_set;
}

bool SourceReadScope::is_permitted(const Transaction& transaction) {
  const Transaction::State& state = *transaction.state_;
  return state.read_committed && !state.is_replay && !state.follows_unlocked_writes &&
         !state.read_committed->kept_snapshot_reads;
}

SourceReadScope::SourceReadScope(Transaction& transaction)
    : state_(*transaction.state_), reads_(state_.writes, &state_.trace) {
  QUORATE_ASSERT(is_permitted(transaction) && state_.source_reads == nullptr,
                 "source reads are collected twice, or above READ COMMITTED");
  state_.source_reads = &reads_;
}

SourceReadScope::~SourceReadScope() {
  ReadSet& target = are_reads_certified_ ? state_.reads : state_.query_reads;
  state_.record_cursor_ranges();
  state_.redirect_cursors(reads_, &target);
  target.add_all(reads_);
  state_.source_reads = nullptr;
}

bool ReportCommit::has_permanent_catalog_writes() const {
  return state_.has_permanent_catalog_writes();
}

std::optional<std::string> ReportCommit::find_written_row(std::string_view min_key) const {
  const auto rows = state_.writes.scan(
      {std::max(min_key, first_row_key), std::string_view(&expiry_history_prefix, 1)},
      ScanDirection::forward, state_.writes.get_position());
  const StoredRow* row = rows ? read_next_row(*rows) : nullptr;
  return row != nullptr ? std::optional<std::string>(row->key) : std::nullopt;
}

void ReportCommit::uncertify_row_reads() {
  for (ReadSet* read_set : {&state_.reads, &state_.query_reads}) {
    state_.redirect_cursors(*read_set, nullptr);
    read_set->remove_rows();
  }
  if (state_.read_committed && state_.read_committed->kept_snapshot_reads) {
    state_.read_committed->kept_snapshot_reads->reads.remove_rows();
  }
}

}  // namespace quorate
