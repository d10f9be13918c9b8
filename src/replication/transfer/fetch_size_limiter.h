#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <deque>

#include "common/time.h"
#include "replication/messages.h"

namespace quorate {

// Keeps the replies to one joiner's fetches small enough for its link to deliver them well before
// they time out. A reply that is requested again takes the link's time twice.
class FetchSizeLimiter {
 public:
  // Returns the size of the reply.
  std::size_t record_fetch(std::size_t max_size, Duration round_trip_time,
                           MonotonicTime current_time) {
    // The joiner sends this fetch only after the oldest one's reply.
    if (fetches_.size() == max_outstanding_fetch_count) {
      const Fetch oldest = fetches_.front();
      fetches_.pop_front();
      // Each fetch also waits one round trip for the previous one's notice, at any size.
      const Duration reply_duration =
          current_time - oldest.time -
          static_cast<Duration::rep>(max_outstanding_fetch_count) * round_trip_time;
      // The duration says nothing about the later, larger replies, so each change starts from the
      // oldest one's size.
      if (reply_duration < target_duration / 2) {
        size_ = oldest.size * (reply_duration < target_duration / 8 ? 4 : 2);
      } else if (reply_duration > target_duration) {
        size_ = std::max(oldest.size / 2, min_size);
      }
    }
    fetches_.push_back({current_time, std::min(size_, max_size)});
    return fetches_.back().size;
  }

 private:
  struct Fetch {
    MonotonicTime time;
    std::size_t size;
  };

  static constexpr Duration target_duration = std::chrono::seconds(1);
  static constexpr std::size_t min_size = std::size_t{128} << 10U;

  std::size_t size_ = 2 * min_size;
  std::deque<Fetch> fetches_;
};

}  // namespace quorate
