#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "common/time.h"

namespace quorate {

// The rate at which a node may donate: the configured limit, lowered while the tail of the node's
// commit latency exceeds its usual value. See journal/transfer-budget.md. Reads no clock.
class TransferRate {
 public:
  // Since the process started.
  struct Totals {
    std::uint64_t donated_byte_count = 0;
    std::uint64_t appended_byte_count = 0;
  };

  explicit TransferRate(std::uint64_t max_bytes_per_second)
      : max_rate_(static_cast<double>(max_bytes_per_second)) {}

  void record_commit_latency(Duration latency) { latencies_.push_back(latency); }
  // Call it every few milliseconds.
  void update_rate(const Totals& totals, MonotonicTime current_time);
  [[nodiscard]] double get_bytes_per_second() const { return rate_; }

 private:
  // Records the interval's tail latency. Returns the factor by which the rate should change.
  double record_tail_latency(bool is_usual);

  const double max_rate_;
  double rate_ = max_rate_;
  MonotonicTime interval_start_time_;
  Totals interval_start_totals_;
  std::vector<Duration> latencies_;
  std::deque<Duration> recent_tails_;
  // Of the intervals in which at most the minimum rate was donated.
  std::deque<Duration> usual_tails_;
};

}  // namespace quorate
