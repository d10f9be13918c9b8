#include "transaction/replay/tail_index.h"

#include <algorithm>
#include <utility>

#include "storage/expiry_history.h"

namespace quorate {
namespace {

// Several for each key that the peak load writes within a round trip.
constexpr std::size_t bucket_count = std::size_t{1} << 15U;

std::uint32_t hash_key(std::string_view key) {
  return static_cast<std::uint32_t>(KeyHash(key).get_bits());
}

}  // namespace

TailIndex::TailIndex() : versions_(1), buckets_(bucket_count) {}

void TailIndex::clear_commits() {
  commits_.clear();
  versions_.resize(1);
  std::ranges::fill(buckets_, 0);
  if (std::exchange(ordered_commit_count_, 0) > 0) {
    ordered_table_->clear();
  }
  byte_count_ = 0;
  last_catalog_change_ = last_expiry_change_ = {};
}

void TailIndex::add_commit(OrderedCommit commit) {
  const auto commit_index = static_cast<std::uint32_t>(commits_.size());
  const SequenceNumber sequence_number = commit.sequence_number;
  const std::string_view mutations = commits_.emplace_back(std::move(commit)).mutations.get_view();
  byte_count_ += mutations.size();
  for (Decoder decoder(mutations); !decoder.is_at_end();) {
    const auto offset =
        static_cast<std::uint32_t>(mutations.size() - decoder.get_remaining().size());
    const Mutation mutation = read_mutation(decoder);
    if (mutation.key.starts_with(catalog_key_prefix)) {
      last_catalog_change_ = sequence_number;
    } else if (mutation.key.starts_with(expiry_history_prefix)) {
      last_expiry_change_ = sequence_number;
    }
    if (mutation.kind != MutationKind::discard_range) {
      const std::uint32_t hash = hash_key(mutation.key);
      const std::uint32_t previous_index = std::exchange(
          buckets_[hash % bucket_count], static_cast<std::uint32_t>(versions_.size()));
      versions_.push_back({hash, previous_index, commit_index, offset});
    }
  }
}

std::optional<StoredRow> TailIndex::find_row(std::string_view key,
                                             RecentTable::Interval interval) const {
  const std::uint32_t hash = hash_key(key);
  for (std::uint32_t index = buckets_[hash % bucket_count]; index != 0;
       index = versions_[index].previous_index) {
    const Version& version = versions_[index];
    const OrderedCommit& commit = commits_[version.commit_index];
    if (commit.sequence_number <= interval.after) {
      break;
    }
    if (version.hash != hash || commit.sequence_number > interval.through) {
      continue;
    }
    Decoder decoder(commit.mutations.get_view().substr(version.offset));
    if (const Mutation mutation = read_mutation(decoder); mutation.key == key) {
      return StoredRow{mutation.key, mutation.value,
                       mutation.kind == MutationKind::put
                           ? RowVersion{commit.sequence_number, mutation.expiry}
                           : RowVersion{}};
    }
  }
  return std::nullopt;
}

std::shared_ptr<const RecentTable> TailIndex::get_ordered_table() {
  if (!ordered_table_) {
    ordered_table_ = std::make_shared<RecentTable>(RecentTable::get_max_growth(max_byte_count));
  }
  std::vector<CommittedMutations> commits;
  for (; ordered_commit_count_ < commits_.size(); ++ordered_commit_count_) {
    const OrderedCommit& commit = commits_[ordered_commit_count_];
    commits.push_back({commit.sequence_number, commit.mutations.get_view()});
  }
  std::ignore = ordered_table_->insert_commits(commits);
  return ordered_table_;
}

}  // namespace quorate
