#include "transaction/moved_rows.h"

#include <algorithm>
#include <optional>

#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

bool are_moves_logged(const Transaction& transaction) {
  return transaction.get_cluster_version() >= ClusterVersion::v6;
}

}  // namespace

void MovedRows::record_move(Transaction& transaction, std::string_view prefix) {
  if (are_moves_logged(transaction)) {
    transaction.append_log_record(LogRecordKind::key_change, prefix);
  }
}

bool MovedRows::has_move(const Transaction::State& state, SequenceNumber after,
                         SequenceNumber last) const {
  bool is_found = false;
  while (!is_found && after < last) {
    std::optional<OrderedTail> tail;
    run_on_reader_thread([&] { tail = state.services.channel->read_applied_commits(after, last); });
    if (!tail || tail->last_sequence_number <= after) {
      return true;
    }
    const auto is_examined = [&](const OrderedCommit& commit) {
      return commit.sequence_number > after && commit.sequence_number <= last;
    };
    for (const OrderedCommit& commit : tail->commits) {
      visit_log_records(is_examined(commit) ? commit.mutations.get_view() : std::string_view(),
                        [&](const Mutation& record) {
                          is_found |=
                              decode<LogRecordKey>(record.key).kind == LogRecordKind::key_change &&
                              std::ranges::count(prefixes_, record.value) > 0;
                        });
    }
    // A staged commit lists only the kinds of its records.
    for (std::size_t index = 0; index < tail->staged_entries.size(); ++index) {
      is_found |= is_examined(tail->staged_entries[index]) &&
                  (tail->staged_commits[index].log_record_kinds &
                   get_kind_bit(LogRecordKind::key_change)) != 0;
    }
    after = tail->last_sequence_number;
    throw_if_interrupted(state.client);
  }
  return is_found;
}

bool MovedRows::has_move_since_view(Transaction& transaction) {
  if (prefixes_.empty()) {
    return false;
  }
  const Transaction::State& state = *transaction.state_;
  const SequenceNumber after =
      std::max(examined_sequence_number_,
               state.get_visible_snapshot(Visibility::statement_start)->get_sequence_number());
  examined_sequence_number_ = state.snapshot->get_sequence_number();
  return !are_moves_logged(transaction) || has_move(state, after, examined_sequence_number_);
}

bool MovedRows::has_move_in_last_write(Transaction& transaction, std::string_view key) {
  if (prefixes_.empty()) {
    return false;
  }
  const Transaction::State& state = *transaction.state_;
  const SequenceNumber write = read_row(*state.snapshot, key, nullptr).sequence_number;
  return std::exchange(examined_write_, write) != write && write > examined_sequence_number_ &&
         has_move(state, write - 1, write);
}

}  // namespace quorate
