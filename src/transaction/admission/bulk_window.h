#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/time.h"

namespace quorate {

// The bulk bytes that a node may have undecided. As in LEDBAT (RFC 6817), the window grows while
// outcomes take little longer than they ever did, and shrinks once a queue forms in front of any
// link, disk or thread that small commits share. Reads no clock. Not thread-safe.
class BulkWindow {
 public:
  static constexpr std::size_t min_size = std::size_t{96} << 10U;
  static constexpr std::size_t max_size = std::size_t{8} << 20U;
  // The p99 of small commits rises by about twice this. See journal/admission.md.
  static constexpr Duration target_queue_delay = std::chrono::milliseconds(4);
  // While no small commit would wait in the queue.
  static constexpr Duration idle_target_queue_delay = std::chrono::milliseconds(60);

  void set_has_small_commits(bool has_small_commits) { has_small_commits_ = has_small_commits; }
  // Measures the base latency again if the routes of a commit may have become longer. See
  // ClusterLoad for the values.
  void update_routes(std::uint64_t view_id, Duration round_trip_sum, MonotonicTime current_time);
  // `undecided_byte_count` includes the `byte_count` bytes whose outcome took `latency`.
  void record_outcome(std::size_t byte_count, std::size_t undecided_byte_count, Duration latency,
                      MonotonicTime current_time);

  [[nodiscard]] std::size_t get_size() const { return static_cast<std::size_t>(size_); }
  // Spreads a window over a round trip.
  [[nodiscard]] double get_bytes_per_second() const;

 private:
  [[nodiscard]] Duration get_base_latency() const;

  bool has_small_commits_ = true;
  double size_ = min_size;
  std::array<Duration, 4> recent_latencies_{};
  // The minimum latencies of the current and the previous period.
  std::array<Duration, 2> min_latencies_{Duration::max(), Duration::max()};
  MonotonicTime period_start_time_;
  // Write-sets that were admitted earlier are ignored.
  MonotonicTime measurement_start_time_;
  std::uint64_t view_id_ = 0;
  Duration round_trip_sum_{0};
  // When the base latency was measured.
  Duration base_round_trip_sum_{0};
};

}  // namespace quorate
