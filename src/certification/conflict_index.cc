#include "certification/conflict_index.h"

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <span>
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
constexpr std::size_t max_filter_line_count = 8192;
// A write-set is searched once for each of them that follows its snapshot.
constexpr std::size_t max_span_commit_count = 16;
// The keys of smaller mutations are certified one at a time.
constexpr std::size_t min_bulk_mutations_size = std::size_t{16} << 10U;

// An upper bound on each key's last write: the lesser of two slots of one cache line, chosen by
// hash. It clears almost every key of a recent snapshot with one memory access.
class LastWriteFilter {
 public:
  explicit LastWriteFilter(std::size_t memory_limit)
      : lines_(std::bit_floor(
            std::clamp<std::size_t>(memory_limit / sizeof(Line), 1, max_filter_line_count))) {}

  void record_write(std::string_view key, SequenceNumber sequence_number) {
    const Position position = locate_key(key);
    Line& line = lines_[position.line_index];
    line.first[position.first_index] = line.second[position.second_index] = sequence_number;
    last_write_ = sequence_number;
    if (key.starts_with(catalog_key_prefix)) {
      last_catalog_write_ = sequence_number;
    }
  }
  // False implies that no commit after `snapshot` has written `key`.
  [[nodiscard]] bool may_be_written_after(std::string_view key, SequenceNumber snapshot) const {
    // Most keys of a read-set are the catalog's, and a replay's snapshot is usually the latest.
    if ((key.starts_with(catalog_key_prefix) ? last_catalog_write_ : last_write_) <= snapshot) {
      return false;
    }
    const Position position = locate_key(key);
    const Line& line = lines_[position.line_index];
    return std::min(line.first[position.first_index], line.second[position.second_index]) >
           snapshot;
  }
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

  [[nodiscard]] Position locate_key(std::string_view key) const {
    const std::uint64_t hash = XXH3_64bits(key.data(), key.size());
    return {(hash / 16) & (lines_.size() - 1), hash % 4, hash / 4 % 4};
  }

  std::vector<Line> lines_;
  SequenceNumber last_write_;
  SequenceNumber last_catalog_write_;
};

// See ConflictIndex::record_spans().
struct SpanCommit {
  SequenceNumber sequence_number;
  KeyIntervalSet spans;
  std::size_t memory_usage = 0;
};

// The indexed commits after one snapshot.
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
    if (intersects_spans(read)) {
      return Verdict{.kind = VerdictKind::snapshot_too_old};
    }
    return make_verdict(
        read.kind == ReadKind::range ? find_range_conflict({read.key, read.range_end})
        : read.kind == ReadKind::key ? find_key_conflict(read.key, &RecordedKey::last_write)
                                     : find_key_conflict(read.key, &RecordedKey::last_removal));
  }

  // Like find_conflict() for each key. So many keys saturate the LastWriteFilter, so they pass one
  // generation's Bloom filter at a time, which stays in the processor's cache meanwhile.
  [[nodiscard]] std::optional<Verdict> find_bulk_conflict(
      std::span<const std::string_view> keys) const {
    if (std::ranges::any_of(keys, [this](auto key) { return intersects_spans({.key = key}); })) {
      return Verdict{.kind = VerdictKind::snapshot_too_old};
    }
    const std::vector<Generation::FilterProbe> probes(keys.begin(), keys.end());
    return make_verdict(search_generations([&](const Generation& generation) {
      const RecordedKey* conflict = nullptr;
      for (std::size_t index = 0; conflict == nullptr && index < probes.size(); ++index) {
        if (generation.may_contain_key(probes[index])) [[unlikely]] {
          conflict = find_change(generation, keys[index], &RecordedKey::last_write);
        }
      }
      return conflict;
    }));
  }

 private:
  static std::optional<Verdict> make_verdict(const RecordedKey* conflict) {
    if (conflict == nullptr) {
      return std::nullopt;
    }
    return Verdict{VerdictKind::conflict, std::string(conflict->get_key()), conflict->last_write};
  }

  [[nodiscard]] bool intersects_spans(const CertifiedRead& read) const {
    for (auto commit = span_commits_.rbegin();
         commit != span_commits_.rend() && commit->sequence_number > snapshot_; ++commit) {
      if (commit->spans.intersects(read)) {
        return true;
      }
    }
    return false;
  }

  // Each of these returns a key that conflicts, or null.
  [[nodiscard]] const RecordedKey* find_change(const Generation& generation, std::string_view key,
                                               SequenceNumber RecordedKey::* change) const {
    const auto found = generation.get_keys().find(Generation::SearchKey(key));
    return found != generation.get_keys().end() && found->recorded->*change > snapshot_
               ? found->recorded
               : nullptr;
  }

  [[nodiscard]] const RecordedKey* find_key_conflict(std::string_view key,
                                                     SequenceNumber RecordedKey::* change) const {
    if (!filter_.may_be_written_after(key, snapshot_)) {
      return nullptr;
    }
    const Generation::FilterProbe probe(key);
    return search_generations([&](const Generation& generation) {
      return generation.may_contain_key(probe) ? find_change(generation, key, change) : nullptr;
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
    generations.emplace_back(generation_size);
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
  state_->generations.emplace_back(state_->generation_size);
}

ConflictIndex::ConflictIndex(ConflictIndex&&) noexcept = default;
ConflictIndex& ConflictIndex::operator=(ConflictIndex&&) noexcept = default;
ConflictIndex::~ConflictIndex() = default;

Verdict ConflictIndex::certify_write_set(std::string_view read_set, std::string_view mutations,
                                         WallTime timestamp) const {
  Decoder reads(read_set);
  const ReadSetHeader header = decode_read_set_header(reads);
  if (timestamp >= header.earliest_expiry) {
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
  std::vector<std::string_view> bulk_keys;
  for (const Mutation& mutation : MutationReader(mutations)) {
    validate_mutation(mutation);
    if (mutation.kind == MutationKind::discard_range) {
      continue;
    }
    if (mutations.size() >= min_bulk_mutations_size) {
      bulk_keys.push_back(mutation.key);
    } else if (std::optional<Verdict> verdict = history.find_conflict({.key = mutation.key})) {
      return *std::move(verdict);
    }
  }
  return bulk_keys.empty() ? Verdict() : history.find_bulk_conflict(bulk_keys).value_or(Verdict());
}

void ConflictIndex::record_mutations(std::string_view mutations, SequenceNumber sequence_number) {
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
    state_->generations.back().record_mutation(mutation, sequence_number);
    state_->filter.record_write(mutation.key, sequence_number);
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
