#include "transaction/conflict_history.h"

#include <algorithm>
#include <utility>

#include <absl/hash/hash.h>

#include "common/codec.h"

namespace quorate {
namespace {

constexpr std::size_t max_history_count = 1024;
constexpr std::size_t max_intervals_size = 1024;

}  // namespace

std::atomic<int>& SharedConflictHistories::get_bound_count(std::string_view bound) {
  return bound_counts_[absl::Hash<std::string_view>{}(bound) % bound_counts_.size()];
}

void SharedConflictHistories::count_bounds(const ConflictHistory& history, int increment) {
  for (const KeyInterval& interval : history.intervals) {
    get_bound_count(interval.begin) += increment;
    get_bound_count(interval.end) += increment;
  }
  if (!history.cursor_table_key.empty()) {
    get_bound_count(history.cursor_table_key) += increment;
  }
}

ConflictHistory SharedConflictHistories::extract_history(HistoryList::iterator history) {
  ConflictHistory extracted = std::move(*history);
  histories_.erase(history);
  count_bounds(extracted, -1);
  return extracted;
}

void SharedConflictHistories::add_history(const ConflictHistory& history) {
  if (encode(history.intervals).size() > max_intervals_size) {
    return;
  }
  const std::scoped_lock lock(mutex_);
  if (histories_.size() == max_history_count) {
    extract_history(histories_.begin());
  }
  count_bounds(histories_.emplace_back(history), 1);
}

void SharedConflictHistories::remove_history(const ConflictHistory& history) {
  const std::scoped_lock lock(mutex_);
  const auto copy = std::ranges::find_if(histories_, [&](const ConflictHistory& candidate) {
    return candidate.owner_number == history.owner_number &&
           candidate.abort_time == history.abort_time;
  });
  if (copy != histories_.end()) {
    extract_history(copy);
  }
}

std::optional<ConflictHistory> SharedConflictHistories::take_history(KeyRange range) {
  if (get_bound_count(range.begin) == 0 && (range.end.empty() || get_bound_count(range.end) == 0)) {
    return std::nullopt;
  }
  return take_history_if([&](const ConflictHistory& history) {
    return std::ranges::any_of(history.intervals, [&](const KeyInterval& interval) {
      return interval.begin == range.begin || interval.end == range.end;
    });
  });
}

std::optional<ConflictHistory> SharedConflictHistories::take_cursor_history(
    std::string_view table_key) {
  if (get_bound_count(table_key) == 0) {
    return std::nullopt;
  }
  return take_history_if(
      [&](const ConflictHistory& history) { return history.cursor_table_key == table_key; });
}

std::optional<ConflictHistory> SharedConflictHistories::take_history_if(
    absl::FunctionRef<bool(const ConflictHistory&)> is_match) {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  while (!histories_.empty() && histories_.front().is_expired(current_time)) {
    extract_history(histories_.begin());
  }
  const auto found = std::ranges::find_if(histories_, is_match);
  return found == histories_.end() ? std::nullopt : std::optional(extract_history(found));
}

}  // namespace quorate
