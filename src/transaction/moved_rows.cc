#include "transaction/moved_rows.h"

#include <algorithm>
#include <optional>

#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"
#include "transaction/workspace/log_record.h"

namespace quorate {
namespace {

constexpr std::size_t max_recorded_key_count = 64;
// Beyond this, every row counts as moved.
constexpr std::size_t max_moved_key_count = 16'384;

bool contains_prefix(const std::set<std::string, std::less<>>& prefixes, std::string_view key) {
  const auto next = prefixes.upper_bound(key);
  return next != prefixes.begin() && key.starts_with(*std::prev(next));
}

void add_prefix(std::set<std::string, std::less<>>& prefixes, std::string_view prefix) {
  prefix = prefixes.size() < max_moved_key_count ? prefix : std::string_view();
  if (contains_prefix(prefixes, prefix)) {
    return;
  }
  auto next = prefixes.lower_bound(prefix);
  while (next != prefixes.end() && next->starts_with(prefix)) {
    next = prefixes.erase(next);
  }
  prefixes.emplace_hint(next, prefix);
}

}  // namespace

bool MovedRows::are_moves_logged(const Transaction& transaction) {
  return transaction.get_cluster_version() >= ClusterVersion::v6;
}

void MovedRows::record_move(Transaction& transaction, std::string_view prefix,
                            std::string_view old_key, std::size_t earlier_count) {
  if (earlier_count > max_recorded_key_count || !are_moves_logged(transaction)) {
    return;
  }
  if (earlier_count < max_recorded_key_count) {
    return transaction.append_log_record(LogRecordKind::key_change, old_key);
  }
  // This record covers the later rows of a batch too, so the replay of a row must not withdraw it.
  std::optional<BatchRowScope> all_rows;
  if (!transaction.is_direct()) {
    all_rows.emplace(transaction.get_trace(), no_batch_row);
  }
  transaction.append_log_record(LogRecordKind::key_change, prefix);
}

void MovedRows::read_moves(const Transaction::State& state, SequenceNumber after,
                           SequenceNumber last) {
  MoveFreeInterval& move_free = state.services.move_free_interval;
  for (after = move_free.skip_entries(after); after < last && !moved_keys_.contains("");
       after = move_free.skip_entries(after)) {
    std::optional<OrderedTail> tail;
    run_on_reader_thread([&] { tail = state.services.channel->read_applied_commits(after, last); });
    if (!tail || tail->last_sequence_number <= after) {
      return add_prefix(moved_keys_, {});
    }
    SequenceNumber last_move = after;
    const auto add_move = [&](const OrderedCommit& commit, std::string_view prefix) {
      if (commit.sequence_number > after && commit.sequence_number <= last) {
        add_prefix(moved_keys_, prefix);
        last_move = std::max(last_move, commit.sequence_number);
      }
    };
    for (const OrderedCommit& commit : tail->commits) {
      visit_log_records(commit.mutations.get_view(), [&](const Mutation& record) {
        if (decode<LogRecordKey>(record.key).kind == LogRecordKind::key_change) {
          add_move(commit, record.value);
        }
      });
    }
    // A staged commit lists only the kinds of its records.
    for (std::size_t index = 0; index < tail->staged_entries.size(); ++index) {
      if ((tail->staged_commits[index].log_record_kinds &
           get_kind_bit(LogRecordKind::key_change)) != 0) {
        add_move(tail->staged_entries[index], {});
      }
    }
    after = std::min(tail->last_sequence_number, last);
    move_free.add_entries(last_move, after);
    throw_if_interrupted(state.client);
  }
}

bool MovedRows::has_moved(Transaction& transaction, std::string_view key) {
  if (!are_moves_logged(transaction)) {
    return false;
  }
  const Transaction::State& state = *transaction.state_;
  const SequenceNumber last = state.snapshot->get_sequence_number();
  read_moves(
      state,
      std::max(examined_sequence_number_,
               state.get_visible_snapshot(Visibility::statement_start)->get_sequence_number()),
      last);
  examined_sequence_number_ = last;
  return contains_prefix(moved_keys_, key);
}

}  // namespace quorate
