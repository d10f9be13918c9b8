#include "certification/key_interval_set.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

std::size_t get_read_size(const KeyInterval& interval) {
  constexpr std::size_t max_tag_and_length_size = 3;
  return max_tag_and_length_size + interval.begin.size() +
         (interval.is_single_key() ? 0 : max_tag_and_length_size + interval.end.size());
}

std::size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

}  // namespace

KeyInterval KeyInterval::from_read(const CertifiedRead& read) {
  return read.kind == ReadKind::range
             ? KeyInterval{std::string(read.key), std::string(read.range_end)}
             : from_keys(read.key, read.key);
}

KeyInterval KeyInterval::from_keys(std::string_view first_key, std::string_view last_key) {
  return {std::string(first_key), std::string(last_key) + '\0'};
}

KeyIntervalSet::KeyIntervalSet(std::vector<KeyInterval> intervals, std::size_t max_size) {
  std::ranges::sort(intervals, {}, &KeyInterval::begin);
  for (KeyInterval& interval : intervals) {
    append_interval(std::move(interval));
  }
  widen_intervals(max_size);
}

KeyIntervalSet KeyIntervalSet::get_union(const KeyIntervalSet& other, std::size_t max_size) const {
  std::vector<KeyInterval> intervals = intervals_;
  intervals.insert(intervals.end(), other.intervals_.begin(), other.intervals_.end());
  return KeyIntervalSet(std::move(intervals), max_size);
}

bool KeyIntervalSet::should_merge(std::string_view begin) const {
  return !intervals_.empty() &&
         (begin <= intervals_.back().end ||
          get_common_prefix_size(intervals_.back().end, begin) >= min_merged_prefix_size_);
}

void KeyIntervalSet::append_interval(KeyInterval interval) {
  if (!should_merge(interval.begin)) {
    size_ += get_read_size(interval);
    intervals_.push_back(std::move(interval));
  } else if (KeyInterval& last = intervals_.back(); last.end < interval.end) {
    size_ -= get_read_size(last);
    last.end = std::move(interval.end);
    size_ += get_read_size(last);
  }
}

void KeyIntervalSet::append_key(std::string_view key, std::size_t max_size) {
  if (should_merge(key) && intervals_.back().end <= key) {
    // Unlike append_interval(), this allocates nothing.
    KeyInterval& last = intervals_.back();
    size_ -= get_read_size(last);
    last.end.assign(key).push_back('\0');
    size_ += get_read_size(last);
  } else {
    append_interval(KeyInterval::from_keys(key, key));
  }
  widen_intervals(max_size);
}

// Each pass closes at least half of the gaps.
void KeyIntervalSet::widen_intervals(std::size_t max_size) {
  while (size_ > max_size && intervals_.size() > 1) {
    std::vector<std::size_t> prefix_sizes;
    for (std::size_t index = 1; index < intervals_.size(); ++index) {
      prefix_sizes.push_back(
          get_common_prefix_size(intervals_[index - 1].end, intervals_[index].begin));
    }
    const auto median = prefix_sizes.begin() + std::ssize(prefix_sizes) / 2;
    std::ranges::nth_element(prefix_sizes, median);
    min_merged_prefix_size_ = *median;
    size_ = 0;
    for (KeyInterval& interval : std::exchange(intervals_, {})) {
      append_interval(std::move(interval));
    }
  }
}

void KeyIntervalSet::append_reads(std::string& read_set, ReadKind key_kind) const {
  for (const KeyInterval& interval : intervals_) {
    append_read(read_set, {interval.is_single_key() ? key_kind : ReadKind::range, interval.begin,
                           interval.end});
  }
}

const KeyInterval* KeyIntervalSet::find_next_interval(std::string_view key) const {
  const auto next = std::ranges::upper_bound(intervals_, key, is_key_less, &KeyInterval::end);
  return next == intervals_.end() ? nullptr : &*next;
}

bool KeyIntervalSet::contains(std::string_view key) const {
  const KeyInterval* next = find_next_interval(key);
  return next != nullptr && next->begin <= key;
}

bool KeyIntervalSet::intersects(const CertifiedRead& read) const {
  if (read.kind != ReadKind::range) {
    return contains(read.key);
  }
  const KeyInterval* next = find_next_interval(read.key);
  return next != nullptr && next->begin < read.range_end;
}

bool KeyIntervalSet::intersects(const KeyIntervalSet& other) const {
  const bool is_smaller = intervals_.size() <= other.intervals_.size();
  const KeyIntervalSet& larger = is_smaller ? other : *this;
  return std::ranges::any_of(
      is_smaller ? intervals_ : other.intervals_, [&](const KeyInterval& interval) {
        return larger.intersects(CertifiedRead{ReadKind::range, interval.begin, interval.end});
      });
}

}  // namespace quorate
