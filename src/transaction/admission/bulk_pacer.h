#pragma once

#include <cstddef>
#include <optional>

#include "transaction/admission/bulk_window.h"

namespace quorate {

// Decides when a node may submit its next bulk write-set. A window of undecided bytes keeps the
// queues in front of small commits short, and a rate follows ClusterLoad::pressure. Reads no clock.
// Not thread-safe. See journal/admission.md.
class BulkPacer {
 public:
  // A smaller write-set is never delayed.
  static constexpr std::size_t min_bulk_size = std::size_t{2} << 10U;

  void set_pressure(double pressure, MonotonicTime current_time);
  void set_has_small_commits(bool has_small_commits) {
    window_.set_has_small_commits(has_small_commits);
  }
  void update_routes(std::uint64_t view_id, Duration round_trip_sum, MonotonicTime current_time) {
    window_.update_routes(view_id, round_trip_sum, current_time);
  }
  // Smaller write-sets count as bulk work as the pressure rises.
  [[nodiscard]] std::size_t get_bulk_threshold() const;

  // If it returns true, call record_outcome() later.
  [[nodiscard]] bool try_admit(std::size_t byte_count, MonotonicTime current_time);
  // Only a write-set that has committed has a `latency`. A refusal may take no round trip at all.
  void record_outcome(std::size_t byte_count, std::optional<Duration> latency,
                      MonotonicTime current_time);
  [[nodiscard]] std::size_t get_window_size() const { return window_.get_size(); }

 private:
  static constexpr double max_bytes_per_second = 512 << 20U;

  void refill_credit(MonotonicTime current_time);

  BulkWindow window_;
  // What the pressure allows.
  double bytes_per_second_ = max_bytes_per_second;
  // Negative until the rate has paid for the last admission.
  double credit_byte_count_ = 0;
  MonotonicTime refill_time_;
  MonotonicTime admission_time_;
  std::size_t undecided_byte_count_ = 0;
};

}  // namespace quorate
