#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/time.h"

namespace quorate {

// Decides whether the replies to one joiner's fetches yield to other traffic between sites. They
// do, but not so far that the catch-up stops gaining on the log. See
// journal/catch-up-under-load.md.
class CatchUpPriority {
 public:
  // The rate of a catch-up is judged over this period.
  static constexpr Duration measurement_period = std::chrono::seconds(2);
  // A catch-up must fetch this many bytes for each one that is appended meanwhile.
  static constexpr std::uint64_t min_rate_ratio = 2;
  // A link that is too slow for less in a period carries more on the yielding channel.
  static constexpr std::uint64_t min_appended_byte_count = std::uint64_t{2} << 20U;

  // appended_byte_count is what the donor's process has logged.
  void record_reply(std::uint64_t reply_size, std::uint64_t appended_byte_count,
                    MonotonicTime current_time) {
    const Period new_period{.start_time = current_time, .start_byte_count = appended_byte_count};
    period_ = period_.value_or(new_period);
    period_->sent_byte_count += reply_size;
    if (current_time - period_->start_time >= measurement_period) {
      const std::uint64_t log_growth = appended_byte_count - period_->start_byte_count;
      is_urgent_ |= log_growth >= min_appended_byte_count &&
                    period_->sent_byte_count < min_rate_ratio * log_growth;
      period_ = new_period;
    }
  }

  // The next reply begins a new catch-up. An interval without replies ends none, because a
  // catch-up that other traffic starves has the longest intervals.
  void finish_catch_up() { *this = {}; }

  // Stays true until the catch-up ends, because each change reorders the replies in transit.
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }

 private:
  struct Period {
    MonotonicTime start_time;
    std::uint64_t start_byte_count = 0;
    std::uint64_t sent_byte_count = 0;
  };

  std::optional<Period> period_;
  bool is_urgent_ = false;
};

}  // namespace quorate
