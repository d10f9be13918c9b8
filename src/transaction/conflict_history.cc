#include "transaction/conflict_history.h"

#include <algorithm>
#include <utility>

#include <absl/hash/hash.h>

#include "common/codec.h"

namespace quorate {
namespace {

constexpr std::size_t max_bucket_size = 16;
constexpr std::size_t max_intervals_size = 1024;

}  // namespace

std::size_t SharedConflictHistories::get_bucket_index(std::string_view key) {
  return absl::Hash<std::string_view>{}(key) % bucket_count;
}

void SharedConflictHistories::add_history(const ConflictHistory& history) {
  if (encode(history.intervals).size() > max_intervals_size) {
    return;
  }
  const std::size_t index = get_bucket_index(history.intervals.back().begin);
  const std::scoped_lock lock(mutex_);
  std::vector<ConflictHistory>& bucket = buckets_[index];
  if (bucket.size() == max_bucket_size) {
    bucket.erase(bucket.begin());
  }
  bucket.push_back(history);
  is_bucket_used_[index] = true;
}

void SharedConflictHistories::remove_history(const ConflictHistory& history) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(
      buckets_[get_bucket_index(history.intervals.back().begin)],
      [&](const ConflictHistory& copy) { return copy.owner_number == history.owner_number; });
}

std::optional<ConflictHistory> SharedConflictHistories::take_history(std::string_view key) {
  const std::size_t index = get_bucket_index(key);
  if (!is_bucket_used_[index].load(std::memory_order_relaxed)) {
    return std::nullopt;
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const std::scoped_lock lock(mutex_);
  std::vector<ConflictHistory>& bucket = buckets_[index];
  std::erase_if(bucket, [&](const ConflictHistory& copy) { return copy.is_expired(current_time); });
  const auto found = std::ranges::find_if(
      bucket, [&](const ConflictHistory& copy) { return copy.intervals.back().begin == key; });
  std::optional<ConflictHistory> history;
  if (found != bucket.end()) {
    history = std::move(*found);
    bucket.erase(found);
  }
  is_bucket_used_[index] = !bucket.empty();
  return history;
}

}  // namespace quorate
