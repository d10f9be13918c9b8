#include "sql/upgrade/commit_history.h"

#include <algorithm>
#include <ranges>

#include "sql/catalog/catalog_store.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_cached_time_count = 200'000;

std::string extract_ttl_and_storage(std::string_view encoded_descriptor) {
  const auto descriptor = decode<StoredDescriptor>(encoded_descriptor);
  const auto& table = std::get<Relation>(descriptor);
  return encode(table.expiry, table.get_clustered_index().storage_id);
}

bool changes_catalog(const StagedMutations& staged) {
  return !staged.blocks.empty() && staged.blocks.front().first_key.front() == catalog_key_prefix;
}

}  // namespace

std::optional<WallTime> CommitHistory::read_time(std::uint64_t sequence_number) {
  if (times_.size() >= max_cached_time_count) {
    times_.clear();
  }
  const auto [entry, is_new] = times_.try_emplace(sequence_number);
  if (is_new) {
    entry->second = manager_.read_entry_timestamp(SequenceNumber{sequence_number});
  }
  return entry->second;
}

std::uint64_t CommitHistory::find_retained_entry(std::uint64_t begin, std::uint64_t end) {
  while (begin < end) {
    if (const std::uint64_t middle = begin + (end - begin) / 2; read_time(middle)) {
      end = middle;
    } else {
      begin = middle + 1;
    }
  }
  return end;
}

// Narrows an aligned interval around the commit, so that different commits read the same entries.
WallTime CommitHistory::find_latest_time(SequenceNumber commit, const Transaction& transaction) {
  const std::uint64_t last_entry = transaction.get_snapshot_sequence_number().value;
  for (std::uint64_t width = std::uint64_t{1} << 16U; commit.value >= first_retained_entry_;
       width /= 4) {
    if (width == 0) {
      first_retained_entry_ = find_retained_entry(commit.value, last_entry);
      break;
    }
    const std::uint64_t begin = commit.value / width * width;
    const std::optional<WallTime> begin_time = read_time(begin);
    const std::optional<WallTime> end_time = read_time(std::min(begin + width - 1, last_entry));
    if (begin_time && end_time && *end_time <= *begin_time + time_resolution) {
      return *end_time;
    }
  }
  return read_time(first_retained_entry_).value_or(transaction.get_expiry_clock());
}

// Reads the log from the commit that gave the table its name, which usually created it.
SequenceNumber CommitHistory::find_ttl_commit(const Relation& table,
                                              SequenceNumber descriptor_commit,
                                              StatementContext& context) {
  Transaction& transaction = *context.transaction;
  const auto read_commits = [&](SequenceNumber after) {
    context.check_interrupts();
    return manager_.read_applied_commits(after, transaction.get_snapshot_sequence_number());
  };
  const SequenceNumber name_commit = transaction.read_commit_sequence_number(
      make_name_key({NameKind::relation, table.schema_oid, table.name}));
  std::optional<OrderedTail> tail;
  // A read succeeds only at the start of a batch.
  for (std::uint64_t entry = name_commit.value; !tail && entry > 0 && read_time(entry); --entry) {
    tail = read_commits(SequenceNumber{entry - 1});
  }
  const std::string descriptor_key = make_descriptor_key(table.oid);
  SequenceNumber ttl_commit = descriptor_commit;
  std::string ttl_and_storage;
  for (; tail && std::ranges::none_of(tail->staged_commits, changes_catalog);
       tail = read_commits(tail->last_sequence_number)) {
    for (const OrderedCommit& commit : tail->commits) {
      for (const Mutation& mutation : MutationReader(commit.mutations.get_view())) {
        if (mutation.key != descriptor_key || commit.sequence_number > descriptor_commit) {
          continue;
        }
        if (std::string logged = extract_ttl_and_storage(mutation.value);
            logged != ttl_and_storage) {
          ttl_and_storage = std::move(logged);
          ttl_commit = commit.sequence_number;
        }
      }
    }
    if (tail->last_sequence_number >= descriptor_commit) {
      return ttl_commit;
    }
  }
  return descriptor_commit;
}

}  // namespace quorate::sql
