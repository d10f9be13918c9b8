#include "certification/conflict_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <vector>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "certification/generation.h"
#include "certification/write_set.h"
#include "common/assert.h"

namespace quorate {
namespace {

constexpr std::size_t max_generation_size = std::size_t{512} << 10U;
constexpr std::size_t min_generation_count = 8;
// About 14 bits per short key.
constexpr std::size_t generation_filter_divisor = 32;
constexpr std::size_t max_filter_line_count = 8192;
// A write-set is searched once for each of them that follows its snapshot.
constexpr std::size_t max_span_commit_count = 16;

std::uint64_t compute_key_hash(std::string_view key) {
  return XXH3_64bits(key.data(), key.size());
}

// An upper bound on each key's last write: the lesser of two slots of one cache line, chosen by
// hash. It clears almost every key of a recent snapshot with one memory access.
class LastWriteFilter {
 public:
  explicit LastWriteFilter(std::size_t memory_limit)
      : lines_(std::bit_floor(
            std::clamp<std::size_t>(memory_limit / sizeof(Line), 1, max_filter_line_count))) {}

  void record(std::string_view key, std::uint64_t key_hash, SequenceNumber sequence_number) {
    if (key.starts_with(catalog_key_prefix)) {
      last_catalog_write_ = sequence_number;
    }
    const Position position = locate_key(key_hash);
    Line& line = lines_[position.line_index];
    line.first[position.first_index] = line.second[position.second_index] = sequence_number;
  }
  [[nodiscard]] SequenceNumber get_upper_bound(std::uint64_t key_hash) const {
    const Position position = locate_key(key_hash);
    const Line& line = lines_[position.line_index];
    return std::min(line.first[position.first_index], line.second[position.second_index]);
  }
  [[nodiscard]] SequenceNumber get_last_catalog_write() const { return last_catalog_write_; }
  [[nodiscard]] std::size_t get_memory_usage() const { return lines_.size() * sizeof(Line); }

 private:
  struct alignas(64) Line {
    std::array<SequenceNumber, 4> first;
    std::array<SequenceNumber, 4> second;
  };
  struct Position {
    std::size_t line_index;
    std::size_t first_index;
    std::size_t second_index;
  };

  [[nodiscard]] Position locate_key(std::uint64_t hash) const {
    return {(hash / 16) & (lines_.size() - 1), hash % 4, hash / 4 % 4};
  }

  std::vector<Line> lines_;
  SequenceNumber last_catalog_write_;
};

// See ConflictIndex::record_spans().
struct SpanCommit {
  SequenceNumber sequence_number;
  KeyIntervalSet spans;
  std::size_t memory_usage = 0;
};

// The indexed commits after one snapshot. The keys of the reads must outlive it.
class IndexedHistory final : public CommitHistory {
 public:
  IndexedHistory(const std::deque<Generation>& generations,
                 const std::deque<SpanCommit>& span_commits, const LastWriteFilter& filter,
                 SequenceNumber snapshot)
      : generations_(generations),
        span_commits_(span_commits),
        filter_(filter),
        snapshot_(snapshot) {}

  std::optional<Verdict> find_conflict(const CertifiedRead& read) override {
    for (auto commit = span_commits_.rbegin();
         commit != span_commits_.rend() && commit->sequence_number > snapshot_; ++commit) {
      if (commit->spans.intersects(read)) {
        return Verdict{.kind = VerdictKind::snapshot_too_old};
      }
    }
    const RecordedKey* recorded =
        read.kind == ReadKind::range ? find_range_conflict({read.key, read.range_end})
        : read.kind == ReadKind::key ? find_key_conflict(read.key, &RecordedKey::last_write)
                                     : find_key_conflict(read.key, &RecordedKey::last_removal);
    if (recorded == nullptr) {
      return std::nullopt;
    }
    return Verdict{VerdictKind::conflict, std::string(recorded->get_key()), recorded->last_write};
  }

 private:
  // Each of these returns a key that conflicts, or null.
  const RecordedKey* find_key_conflict(std::string_view key, SequenceNumber RecordedKey::* change) {
    // Most keys of a small read-set are the catalog's, which rarely changes.
    if (key.starts_with(catalog_key_prefix) && filter_.get_last_catalog_write() <= snapshot_) {
      return nullptr;
    }
    const std::uint64_t key_hash = compute_key_hash(key);
    if (filter_.get_upper_bound(key_hash) <= snapshot_) {
      return nullptr;
    }
    const Generation::SearchKey search_key(key);
    return search_generations([&](const Generation& generation) -> const RecordedKey* {
      if (!generation.may_contain(key_hash)) {
        return nullptr;
      }
      const auto found = generation.get_keys().find(search_key);
      return found != generation.get_keys().end() && found->recorded->*change > snapshot_
                 ? found->recorded
                 : nullptr;
    });
  }

  // Only the one generation that spans the snapshot can hold keys in `range` that do not conflict.
  [[nodiscard]] const RecordedKey* find_range_conflict(KeyRange range) const {
    const Generation::SearchKey begin(range.begin);
    return search_generations([&](const Generation& generation) -> const RecordedKey* {
      const Generation::KeySet& keys = generation.get_keys();
      for (auto found = keys.lower_bound(begin);
           found != keys.end() && found->get_key() < range.end; ++found) {
        if (found->recorded->last_write > snapshot_) {
          return found->recorded;
        }
      }
      return nullptr;
    });
  }

  [[nodiscard]] const RecordedKey* search_generations(const auto& search) const {
    for (auto generation = generations_.rbegin();
         generation != generations_.rend() && generation->get_last_sequence_number() > snapshot_;
         ++generation) {
      if (const RecordedKey* conflict = search(*generation)) {
        return conflict;
      }
    }
    return nullptr;
  }

  const std::deque<Generation>& generations_;
  const std::deque<SpanCommit>& span_commits_;
  const LastWriteFilter& filter_;
  SequenceNumber snapshot_;
};

// Such a commit would evict its own first keys, so recording the others would only take time.
bool exceeds_memory_limit(std::string_view mutations, std::size_t memory_limit) {
  constexpr std::size_t max_growth_per_byte = 16;
  if (mutations.size() < memory_limit / max_growth_per_byte) {
    return false;
  }
  std::size_t memory_usage = 0;
  for (const Mutation& mutation : MutationReader(mutations)) {
    memory_usage += Generation::get_memory_usage_of(mutation.key);
    if (memory_usage > memory_limit) {
      return true;
    }
  }
  return false;
}

void validate_mutation(const Mutation& mutation) {
  if (!is_valid_key(mutation.key)) {
    throw DecodeError(fmt::format("mutation has an invalid key of {} bytes", mutation.key.size()));
  }
  if (mutation.kind == MutationKind::discard_range &&
      (mutation.value <= mutation.key || mutation.value > key_space_end)) {
    throw DecodeError("discard_range mutation has an invalid end key");
  }
}

}  // namespace

struct ConflictIndex::State {
  SequenceNumber horizon;
  std::size_t memory_limit;
  std::size_t generation_size = std::min(max_generation_size, memory_limit / min_generation_count);
  LastWriteFilter filter{memory_limit / min_generation_count};
  std::deque<Generation> generations;
  // Excludes the last generation, which is being filled.
  std::size_t sealed_memory_usage = 0;
  std::deque<SpanCommit> span_commits;
  // At most an eighth of memory_limit, which the generations yield when the next one begins.
  std::size_t span_memory_usage = 0;

  void begin_generation() {
    sealed_memory_usage += generations.back().get_memory_usage();
    generations.emplace_back(generation_size / generation_filter_divisor);
    while (generations.size() > 1 &&
           sealed_memory_usage + span_memory_usage + generation_size + filter.get_memory_usage() >
               memory_limit) {
      horizon = std::max(horizon, generations.front().get_last_sequence_number());
      sealed_memory_usage -= generations.front().get_memory_usage();
      generations.pop_front();
    }
  }
};

ConflictIndex::ConflictIndex(SequenceNumber horizon, std::size_t memory_limit)
    : state_(new State{.horizon = horizon, .memory_limit = memory_limit}) {
  state_->generations.emplace_back(state_->generation_size / generation_filter_divisor);
}

ConflictIndex::ConflictIndex(ConflictIndex&&) noexcept = default;
ConflictIndex& ConflictIndex::operator=(ConflictIndex&&) noexcept = default;
ConflictIndex::~ConflictIndex() = default;

Verdict ConflictIndex::certify(std::string_view read_set, std::string_view mutations,
                               WallTime expiry_clock) const {
  Decoder reads(read_set);
  const ReadSetHeader header = decode_read_set_header(reads);
  if (expiry_clock >= header.earliest_expiry) {
    return {.kind = VerdictKind::conflict};
  }
  if (header.snapshot_sequence_number < state_->horizon) {
    return {.kind = VerdictKind::snapshot_too_old};
  }

  IndexedHistory history(state_->generations, state_->span_commits, state_->filter,
                         header.snapshot_sequence_number);
  if (std::optional<Verdict> verdict = history.find_first_conflict(reads.get_remaining())) {
    return *std::move(verdict);
  }
  for (const Mutation& mutation : MutationReader(mutations)) {
    validate_mutation(mutation);
    if (mutation.kind == MutationKind::discard_range) {
      continue;
    }
    if (std::optional<Verdict> verdict = history.find_conflict({.key = mutation.key})) {
      return *std::move(verdict);
    }
  }
  return {};
}

std::optional<std::vector<std::uint32_t>> ConflictIndex::find_stale_reads(
    std::string_view read_set) const {
  Decoder reads(read_set);
  const SequenceNumber snapshot = decode_read_set_header(reads).snapshot_sequence_number;
  if (snapshot < state_->horizon) {
    return std::nullopt;
  }
  IndexedHistory history(state_->generations, state_->span_commits, state_->filter, snapshot);
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; !reads.is_at_end(); ++index) {
    if (history.find_conflict(decode_read(reads))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void ConflictIndex::record(std::string_view mutations, SequenceNumber sequence_number) {
  const SequenceNumber last_sequence_number =
      std::max(state_->horizon, state_->generations.back().get_last_sequence_number());
  QUORATE_ASSERT(sequence_number > last_sequence_number,
                 "sequence_number={} is not after last_sequence_number={}", sequence_number,
                 last_sequence_number);
  if (exceeds_memory_limit(mutations, state_->memory_limit)) {
    *this = ConflictIndex(sequence_number, state_->memory_limit);
    return;
  }
  for (const Mutation& mutation : MutationReader(mutations)) {
    if (mutation.kind == MutationKind::discard_range) {
      continue;
    }
    if (state_->generations.back().get_memory_usage() > state_->generation_size) {
      state_->begin_generation();
    }
    const std::uint64_t key_hash = compute_key_hash(mutation.key);
    state_->generations.back().record(mutation, key_hash, sequence_number);
    state_->filter.record(mutation.key, key_hash, sequence_number);
  }
}

void ConflictIndex::record_spans(KeyIntervalSet spans, SequenceNumber sequence_number) {
  std::size_t memory_usage = 0;
  for (const KeyInterval& span : spans.get_intervals()) {
    memory_usage += sizeof(span) + span.begin.size() + span.end.size();
  }
  std::deque<SpanCommit>& commits = state_->span_commits;
  commits.push_back({sequence_number, std::move(spans), memory_usage});
  state_->span_memory_usage += memory_usage;
  while (!commits.empty() &&
         (commits.size() > max_span_commit_count ||
          state_->span_memory_usage > state_->memory_limit / min_generation_count ||
          commits.front().sequence_number <= state_->horizon)) {
    state_->horizon = std::max(state_->horizon, commits.front().sequence_number);
    state_->span_memory_usage -= commits.front().memory_usage;
    commits.pop_front();
  }
}

SequenceNumber ConflictIndex::get_horizon() const {
  return state_->horizon;
}

std::size_t ConflictIndex::get_memory_usage() const {
  return state_->sealed_memory_usage + state_->span_memory_usage +
         state_->generations.back().get_memory_usage() + state_->filter.get_memory_usage();
}

}  // namespace quorate
