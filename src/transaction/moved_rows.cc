#include "transaction/moved_rows.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "transaction/interruptible_wait.h"
#include "transaction/snapshot_reads.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

constexpr std::size_t max_key_count = 65'536;

}  // namespace

bool MovedRows::is_table_key(std::string_view key) const {
  return std::ranges::any_of(prefixes_,
                             [key](const std::string& prefix) { return key.starts_with(prefix); });
}

void MovedRows::add_commits(const OrderedTail& tail, const Snapshot& original) {
  for (const OrderedCommit& commit : tail.commits) {
    std::vector<std::size_t> removed_hashes;
    std::vector<std::string_view> put_keys;
    for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
      if (mutation.kind == MutationKind::remove && is_table_key(mutation.key)) {
        removed_hashes.push_back(std::hash<std::string_view>()(mutation.key));
      } else if (mutation.kind == MutationKind::put && is_table_key(mutation.key)) {
        put_keys.push_back(mutation.key);
      }
    }
    if (!removed_hashes.empty() && std::ranges::any_of(put_keys, [&](std::string_view key) {
          return !read_row(original, key, nullptr).is_present();
        })) {
      key_hashes_.insert(removed_hashes.begin(), removed_hashes.end());
    }
  }
  // The log has only the spans of a staged commit.
  for (const StagedMutations& staged : tail.staged_commits) {
    for (const StagedMutations::Block& block : staged.blocks) {
      is_incomplete_ |= std::ranges::any_of(prefixes_, [&](const std::string& prefix) {
        return block.first_key < get_prefix_end(prefix) && block.last_key >= prefix;
      });
    }
  }
  is_incomplete_ |= key_hashes_.size() > max_key_count;
}

bool MovedRows::may_contain(Transaction& transaction, std::string_view key) {
  if (prefixes_.empty()) {
    return false;
  }
  const Transaction::State& state = *transaction.state_;
  const Snapshot& original = *state.get_visible_snapshot(Visibility::statement_start);
  const SequenceNumber last = state.snapshot->get_sequence_number();
  sequence_number_ = std::max(sequence_number_, original.get_sequence_number());
  while (!is_incomplete_ && sequence_number_ < last) {
    std::optional<OrderedTail> tail;
    run_on_reader_thread(
        [&] { tail = state.services.channel->read_applied_commits(sequence_number_, last); });
    is_incomplete_ = !tail || tail->last_sequence_number <= sequence_number_;
    if (!is_incomplete_) {
      add_commits(*tail, original);
      sequence_number_ = tail->last_sequence_number;
    }
    throw_if_interrupted(state.client);
  }
  return is_incomplete_ || key_hashes_.contains(std::hash<std::string_view>()(key));
}

}  // namespace quorate
