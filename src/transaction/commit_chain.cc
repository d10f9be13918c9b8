#include "transaction/commit_chain.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "storage/layered_snapshot.h"
#include "transaction/transaction_manager.h"

namespace quorate {
namespace {

// Of the other transactions' mutations that the parts are compared with.
constexpr std::size_t max_compared_size = std::size_t{16} << 20U;
constexpr std::size_t min_overlay_size = std::size_t{4} << 20U;
constexpr std::size_t other_commit_index = SIZE_MAX;

struct PartWrite {
  Mutation mutation;
  // Or other_commit_index.
  std::size_t part_index = 0;
};

std::string_view get_written_key(const PartWrite& write) {
  return write.mutation.key;
}

// `writes` is sorted by key.
bool has_shared_keys(std::span<const WriteSet> parts, std::span<const PartWrite> writes) {
  const auto is_shared = [](const PartWrite& left, const PartWrite& right) {
    return left.part_index != right.part_index && left.mutation.key == right.mutation.key;
  };
  if (std::ranges::adjacent_find(writes, is_shared) != writes.end()) {
    return true;
  }
  for (std::size_t part_index = 0; part_index < parts.size(); ++part_index) {
    Decoder decoder{std::string_view(parts[part_index].read_set)};
    for (decode_read_set_header(decoder); !decoder.is_at_end();) {
      const CertifiedRead read = decode_read(decoder);
      for (auto write = std::ranges::lower_bound(writes, read.key, {}, get_written_key);
           write != writes.end() &&
           read.conflicts_with({MutationKind::remove, write->mutation.key});
           ++write) {
        if (write->part_index != part_index) {
          return true;
        }
      }
    }
  }
  return false;
}

}  // namespace

CommitChain::~CommitChain() {
  if (has_pending_commit()) {
    commit_.wait();
  }
}

std::shared_ptr<const Snapshot> CommitChain::take_snapshot() {
  if (!has_pending_commit()) {
    std::shared_ptr<const Snapshot> latest =
        manager_.begin({.starts_with_write = true}).share_snapshot();
    base_entry_ = latest->get_sequence_number();
    return latest;
  }
  // A later base could have a commit that follows the pending one, and which that would hide.
  SequenceNumber sequence_number = base_entry_ = merged_snapshot_->get_sequence_number();
  std::vector<CommittedMutations> commits;
  std::size_t size = 0;
  for (const WriteSet& part : merged_parts_) {
    commits.push_back({sequence_number = sequence_number + 1, part.mutations});
    size += part.mutations.size();
  }
  // Reusing the memory saves its page faults.
  if (merged_rows_.use_count() == 1) {
    merged_rows_->clear();
  }
  if (merged_rows_.use_count() != 1 || !merged_rows_->has_room_for(size)) {
    merged_rows_ = std::make_shared<RecentTable>(
        2 * RecentTable::get_max_growth(std::max(size, min_overlay_size)));
  }
  merged_rows_->insert(commits);
  return std::make_shared<LayeredSnapshot>(
      std::make_shared<Layers>(Layers{.base = merged_snapshot_, .tables = {{merged_rows_}}}),
      sequence_number, merged_snapshot_->get_expiry_clock(),
      merged_snapshot_->get_catalog_version());
}

bool CommitChain::read_other_commits(SequenceNumber through,
                                     std::vector<SharedBytes>& commits) const {
  std::size_t size = 0;
  for (SequenceNumber position = base_entry_; position < through;) {
    std::optional<OrderedTail> tail = manager_.read_applied_commits(position, through);
    const auto is_other = [&](const OrderedCommit& commit) {
      return commit.sequence_number > position && commit.sequence_number != last_entry_;
    };
    if (!tail || tail->last_sequence_number <= position || size > max_compared_size ||
        std::ranges::any_of(tail->staged_entries, is_other)) {
      return false;
    }
    for (OrderedCommit& commit : tail->commits) {
      if (is_other(commit)) {
        size += commit.mutations.size();
        commits.push_back(std::move(commit.mutations));
      }
    }
    position = tail->last_sequence_number;
  }
  return true;
}

bool CommitChain::try_merge_parts(std::vector<WriteSet> parts, Transaction& transaction) {
  QUORATE_ASSERT(!has_pending_commit(), "parts are merged before their predecessor has committed");
  std::vector<SharedBytes> other_commits;
  if (!read_other_commits(transaction.get_snapshot_sequence_number(), other_commits)) {
    return false;
  }
  std::vector<PartWrite> writes;
  const auto add_writes = [&](std::string_view mutations, std::size_t part_index) {
    for (const Mutation& mutation : MutationReader(mutations)) {
      writes.push_back({mutation, part_index});
    }
  };
  for (std::size_t part_index = 0; part_index < parts.size(); ++part_index) {
    add_writes(parts[part_index].mutations, part_index);
  }
  for (const SharedBytes& mutations : other_commits) {
    add_writes(mutations.get_view(), other_commit_index);
  }
  std::ranges::sort(writes, {}, get_written_key);
  if (has_shared_keys(parts, writes)) {
    return false;
  }
  for (const auto& [mutation, part_index] : writes) {
    if (part_index != other_commit_index) {
      mutation.kind == MutationKind::put
          ? transaction.put(mutation.key, mutation.value, mutation.expiry)
          : transaction.remove(mutation.key);
    }
  }
  for (const WriteSet& part : parts) {
    Decoder decoder{std::string_view(part.read_set)};
    const WallTime earliest_expiry = decode_read_set_header(decoder).earliest_expiry;
    transaction.add_reads({std::string(decoder.get_remaining()), earliest_expiry},
                          ReadIntent::certified);
  }
  merged_parts_ = std::move(parts);
  return true;
}

void CommitChain::start_commit(Transaction transaction) {
  merged_snapshot_ = transaction.share_snapshot();
  std::packaged_task<SequenceNumber()> task([started = std::move(transaction)]() mutable {
    return Transaction(std::move(started)).commit();
  });
  commit_ = task.get_future();
  commit_thread_.post(std::move(task));
}

bool CommitChain::is_committing() const {
  return has_pending_commit() && commit_.wait_for(Duration::zero()) != std::future_status::ready;
}

void CommitChain::wait_for_commit() {
  if (has_pending_commit()) {
    merged_parts_.clear();
    merged_snapshot_.reset();
    last_entry_ = commit_.get();
  }
}

}  // namespace quorate
