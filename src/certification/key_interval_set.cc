#include "certification/key_interval_set.h"

#include <algorithm>
#include <utility>

namespace quorate {

KeyInterval KeyInterval::from_read(const CertifiedRead& read) {
  return {std::string(read.key), read.kind == ReadKind::range ? std::string(read.range_end)
                                                              : std::string(read.key) + '\0'};
}

KeyIntervalSet::KeyIntervalSet(std::vector<KeyInterval> intervals) {
  std::ranges::sort(intervals, {}, &KeyInterval::begin);
  for (KeyInterval& interval : intervals) {
    if (intervals_.empty() || intervals_.back().end < interval.begin) {
      intervals_.push_back(std::move(interval));
    } else if (intervals_.back().end < interval.end) {
      intervals_.back().end = std::move(interval.end);
    }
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

bool KeyIntervalSet::intersects(const KeyIntervalSet& other) const {
  const bool is_smaller = intervals_.size() <= other.intervals_.size();
  const KeyIntervalSet& larger = is_smaller ? other : *this;
  return std::ranges::any_of(is_smaller ? intervals_ : other.intervals_,
                             [&](const KeyInterval& interval) {
                               const KeyInterval* next = larger.find_next_interval(interval.begin);
                               return next != nullptr && next->begin < interval.end;
                             });
}

}  // namespace quorate
