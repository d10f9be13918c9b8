#include "storage/empty_ranges.h"

#include <algorithm>
#include <tuple>

namespace quorate {
namespace {

constexpr std::size_t max_range_count = 256;

}  // namespace

std::size_t EmptyRanges::find_index(std::string_view key) const {
  return std::ranges::upper_bound(ranges_, key, is_key_less, &Range::end) - ranges_.begin();
}

void EmptyRanges::split_at(std::string_view key) {
  const std::size_t index = find_index(key);
  if (index < ranges_.size() && ranges_[index].begin < key) {
    ranges_.insert(ranges_.begin() + static_cast<std::ptrdiff_t>(index), ranges_[index]);
    ranges_[index].end = ranges_[index + 1].begin = key;
  }
}

void EmptyRanges::exclude_key(std::string_view key) {
  if (!is_key_less(key, ranges_.back().end) || is_key_less(key, ranges_.front().begin) ||
      is_key_less(key, ranges_[find_index(key)].begin)) {
    return;
  }
  split_at(key);
  const auto range = ranges_.begin() + static_cast<std::ptrdiff_t>(find_index(key));
  range->begin.push_back('\0');
  // Reports keep half of the ranges free, so only the refilling of a range exceeds the limit.
  if (range->begin == range->end || ranges_.size() > max_range_count) {
    ranges_.erase(range);
  }
}

void EmptyRanges::exclude_written_keys(std::span<const CommittedMutations> commits) {
  const std::scoped_lock lock(mutex_);
  for (const CommittedMutations& commit : commits) {
    applied_sequence_number_ = commit.sequence_number;
    for (Decoder decoder(commit.mutations); !ranges_.empty() && !decoder.is_at_end();) {
      if (const Mutation mutation = read_mutation(decoder); mutation.kind == MutationKind::put) {
        exclude_key(mutation.key);
      }
    }
  }
}

void EmptyRanges::exclude_written_ranges(SequenceNumber sequence_number,
                                         absl::FunctionRef<bool(KeyRange)> is_written) {
  const std::scoped_lock lock(mutex_);
  applied_sequence_number_ = sequence_number;
  std::erase_if(ranges_, [&](const Range& range) { return is_written({range.begin, range.end}); });
}

void EmptyRanges::report_empty_range(KeyRange range, SequenceNumber snapshot) {
  const std::scoped_lock lock(mutex_);
  split_at(range.begin);
  split_at(range.end);
  std::string begin(range.begin);
  for (std::size_t index = find_index(begin); begin < range.end; begin = ranges_[index++].end) {
    const std::string_view gap_end =
        index < ranges_.size() ? std::min<std::string_view>(ranges_[index].begin, range.end)
                               : range.end;
    if (begin < gap_end) {
      ranges_.insert(ranges_.begin() + static_cast<std::ptrdiff_t>(index),
                     {begin, std::string(gap_end), applied_sequence_number_});
    }
    if (Range& part = ranges_[index]; part.sequence_number <= snapshot) {
      part.empty_since = std::min(snapshot, part.empty_since.value_or(snapshot));
    }
  }
  while (ranges_.size() > max_range_count / 2) {
    remove_one_range();
  }
}

// A joined range serves only the snapshots that both parts served, so the oldest pair is joined.
void EmptyRanges::remove_one_range() {
  auto removed = std::ranges::max_element(ranges_, {}, [](const Range& range) {
    return std::tuple(!range.empty_since, range.idle_count, ~range.sequence_number.value);
  });
  std::optional<SequenceNumber> joined_since;
  for (auto range = ranges_.begin() + 1; range != ranges_.end(); ++range) {
    const Range& previous = *std::prev(range);
    const std::optional<SequenceNumber> since = std::max(previous.empty_since, range->empty_since);
    if (previous.empty_since && range->empty_since && (!joined_since || since < joined_since) &&
        previous.end == range->begin) {
      joined_since = since;
      removed = range;
    }
  }
  if (joined_since) {
    Range& joined = *std::prev(removed);
    joined.end = removed->end;
    joined.sequence_number = std::max(joined.sequence_number, removed->sequence_number);
    joined.empty_since = joined_since;
  }
  ranges_.erase(removed);
}

std::optional<std::string> EmptyRanges::find_boundary(std::string_view key, ScanDirection direction,
                                                      SequenceNumber snapshot) {
  const std::scoped_lock lock(mutex_);
  const bool is_forward = direction == ScanDirection::forward;
  const std::string* boundary = nullptr;
  for (std::size_t index = find_index(key); index < ranges_.size();
       is_forward ? ++index : --index) {
    Range& range = ranges_[index];
    const bool is_adjacent = boundary == nullptr
                                 ? range.begin <= key
                                 : *boundary == (is_forward ? range.begin : range.end);
    if (!is_adjacent || !range.is_empty_at(snapshot)) {
      break;
    }
    range.idle_count = 0;
    boundary = is_forward ? &range.end : &range.begin;
  }
  return boundary != nullptr ? std::optional(*boundary) : std::nullopt;
}

void EmptyRanges::forget_unused_ranges() {
  constexpr int max_idle_count = 10;
  const std::scoped_lock lock(mutex_);
  for (Range& range : ranges_) {
    ++range.idle_count;
  }
  std::erase_if(ranges_, [](const Range& range) { return range.idle_count > max_idle_count; });
}

}  // namespace quorate
