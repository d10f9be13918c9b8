#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// Decides whether the replies to one joiner's fetches yield to other traffic. They do, but not so
// far that the joiner stops gaining on the log. See journal/catch-up-under-load.md.
class CatchUpPriority {
 public:
  // Without a fetch for this long, the next one begins a new catch-up.
  static constexpr Duration idle_timeout = std::chrono::seconds(2);
  // About 15 s of writes at 60,000 a second.
  static constexpr std::uint64_t max_short_entry_count = 1'000'000;

  // In every `period`, a catch-up must fetch `ratio` entries for each one that is appended.
  struct RequiredRate {
    Duration period;
    std::uint64_t ratio;
  };
  static constexpr RequiredRate long_catch_up_rate{std::chrono::seconds(2), 2};
  // Brings a node back within 3 s after an absence of 10 s. See journal/failover.md.
  static constexpr RequiredRate short_catch_up_rate{std::chrono::milliseconds(400), 4};

  // `last_sequence_number` ends the donor's log. Precondition: it is at least
  // `first_sequence_number`.
  void record_fetch(SequenceNumber first_sequence_number, SequenceNumber last_sequence_number,
                    MonotonicTime current_time) {
    const Sample sample{first_sequence_number, last_sequence_number, current_time};
    if (!period_start_ || current_time - last_fetch_time_ > idle_timeout) {
      period_start_ = sample;
      is_urgent_ = false;
      rate_ = last_sequence_number - first_sequence_number <= max_short_entry_count
                  ? short_catch_up_rate
                  : long_catch_up_rate;
    }
    last_fetch_time_ = current_time;
    if (current_time - period_start_->time >= rate_.period) {
      // Written without subtraction, because a truncation can move either position back.
      is_urgent_ |=
          first_sequence_number.value + rate_.ratio * period_start_->last_sequence_number.value <
          period_start_->first_sequence_number.value + rate_.ratio * last_sequence_number.value;
      period_start_ = sample;
    }
  }

  // Stays true until the catch-up ends, because each change reorders the replies in transit.
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }

 private:
  struct Sample {
    SequenceNumber first_sequence_number;
    SequenceNumber last_sequence_number;
    MonotonicTime time;
  };

  std::optional<Sample> period_start_;
  RequiredRate rate_ = long_catch_up_rate;
  MonotonicTime last_fetch_time_;
  bool is_urgent_ = false;
};

}  // namespace quorate
