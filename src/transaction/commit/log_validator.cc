#include "transaction/commit/log_validator.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "transaction/errors.h"
#include "transaction/snapshot_reads.h"

namespace quorate {
namespace {

// Smaller mutations have too few keys to repay the positioning of a reader.
constexpr std::size_t min_merge_join_size = std::size_t{16} << 10U;

// Looks up ascending keys, at the cost of a merge where they are about as dense as the index.
class AscendingLookup {
 public:
  explicit AscendingLookup(const WriteIndex& index) : index_(index) {}

  std::optional<WriteIndexEntry> find_entry(std::string_view key) {
    constexpr int max_step_count = 16;
    for (int step_count = 0; !reader_ || (next_ && is_key_less(next_->key, key)); ++step_count) {
      if (!reader_ || step_count == max_step_count) {
        reader_ = index_.read_entries(key);
      }
      next_ = reader_->read_next();
    }
    return next_ && next_->key == key ? next_ : std::nullopt;
  }

 private:
  const WriteIndex& index_;
  std::optional<WriteIndex::Reader> reader_;
  std::optional<WriteIndexEntry> next_;
};

}  // namespace

void LogValidator::index_reads() {
  if (std::exchange(has_indexed_reads_, true)) {
    return;
  }
  std::vector<KeyInterval> observed;
  std::vector<KeyInterval> referenced;
  const auto add_read = [&](const CertifiedRead& read) {
    (read.kind == ReadKind::existence ? referenced : observed)
        .push_back(KeyInterval::from_read(read));
  };
  workspace_.reads.visit_recorded_reads(add_read);
  if (handle_change) {
    workspace_.query_reads.visit_recorded_reads(add_read);
  }
  observed_ = KeyIntervalSet(std::move(observed));
  referenced_ = KeyIntervalSet(std::move(referenced));
}

std::optional<std::string_view> LogValidator::find_conflict(std::string_view mutations) {
  AscendingLookup lookup(workspace_.writes.get_index());
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.kind == MutationKind::discard_range) {
      continue;
    }
    if (handle_change) {
      handle_change(mutation);
      continue;
    }
    index_reads();
    const std::string_view key = mutation.key;
    const std::optional<WriteIndexEntry> written =
        mutations.size() < min_merge_join_size ? workspace_.writes.get_index().find_entry(key)
                                               : lookup.find_entry(key);
    const bool is_observed = written || observed_.contains(key);
    const CertifiedRead read{is_observed ? ReadKind::key : ReadKind::existence, key};
    if (read.conflicts_with(mutation) && (is_observed || referenced_.contains(key))) {
      return key;
    }
  }
  return std::nullopt;
}

bool LogValidator::intersects(KeyInterval interval) {
  index_reads();
  const KeyIntervalSet keys({std::move(interval)});
  return workspace_.writes.intersects(keys) || keys.intersects(observed_) ||
         keys.intersects(referenced_);
}

bool LogValidator::validate_commits(const OrderedTail& tail) {
  for (const OrderedCommit& commit : tail.commits) {
    if (const auto key = find_conflict(commit.mutations.get_view())) {
      throw ConflictError(std::string(*key), commit.sequence_number,
                          workspace_.snapshot->get_sequence_number());
    }
    check_fragments(commit.mutations.get_view());
  }
  return std::ranges::all_of(tail.staged_commits, [this](const StagedMutations& staged) {
    return is_commit_independent(staged);
  });
}

// The storage discards fragments with their commit, so they are checked as they pass.
void LogValidator::check_fragments(std::string_view mutations) {
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (!mutation.key.starts_with(fragment_key_prefix)) {
      return;
    }
    if (!mutation.key.starts_with(own_fragment_prefix) && is_fragment_independent(mutation.value)) {
      independent_fragment_sizes_.emplace(mutation.key, mutation.value.size());
    }
  }
}

// The result is meaningful only if the fragment turns out to be a whole block.
bool LogValidator::is_fragment_independent(std::string_view fragment) {
  try {
    return !find_conflict(fragment);
  } catch (const DecodeError&) {
    return false;
  }
}

bool LogValidator::is_commit_independent(const StagedMutations& staged) {
  std::string fragment;
  return std::ranges::all_of(std::views::iota(0UL, staged.blocks.size()), [&](std::size_t index) {
    if (const std::optional<std::string_view> mutations = staged.find_inline_block(index)) {
      return is_fragment_independent(*mutations);
    }
    const StagedMutations::Block& block = staged.blocks[index];
    const std::string key = staged.make_fragment_key(staged.get_block_offset(index));
    const std::uint64_t size = block.end_offset - staged.get_block_offset(index);
    const auto checked = independent_fragment_sizes_.extract(key);
    return (checked && checked.mapped() == size) ||
           !intersects(KeyInterval::from_keys(block.first_key, block.last_key)) ||
           (read_row(*base_snapshot_, key, &fragment).is_present() && fragment.size() == size &&
            is_fragment_independent(fragment));
  });
}

}  // namespace quorate
