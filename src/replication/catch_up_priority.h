#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// Decides whether the replies to one joiner's fetches yield to other traffic. A long catch-up does,
// but not so far that it stops gaining on the log. A short one does not: it ends within seconds,
// and its clients wait for it. See journal/catch-up-under-load.md.
class CatchUpPriority {
 public:
  // Without a fetch for this long, the next one begins a new catch-up.
  static constexpr Duration idle_timeout = std::chrono::seconds(2);
  // The rate of a catch-up is judged over this period.
  static constexpr Duration measurement_period = std::chrono::seconds(2);
  // A catch-up must fetch this many entries for each one that is appended meanwhile.
  static constexpr std::uint64_t min_rate_ratio = 2;
  // About 15 s of writes at 60,000 a second.
  static constexpr std::uint64_t max_short_entry_count = 1'000'000;

  // `last_sequence_number` ends the donor's log. Precondition: it is at least
  // `first_sequence_number`.
  void record_fetch(SequenceNumber first_sequence_number, SequenceNumber last_sequence_number,
                    MonotonicTime current_time) {
    const Sample sample{first_sequence_number, last_sequence_number, current_time};
    if (!period_start_ || current_time - last_fetch_time_ > idle_timeout) {
      period_start_ = sample;
      is_urgent_ = false;
    }
    last_fetch_time_ = current_time;
    is_urgent_ |= last_sequence_number - first_sequence_number <= max_short_entry_count;
    if (current_time - period_start_->time >= measurement_period) {
      // Written without subtraction, because a truncation can move either position back.
      is_urgent_ |=
          first_sequence_number.value + min_rate_ratio * period_start_->last_sequence_number.value <
          period_start_->first_sequence_number.value + min_rate_ratio * last_sequence_number.value;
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
  MonotonicTime last_fetch_time_;
  bool is_urgent_ = false;
};

}  // namespace quorate
