#pragma once

#include <cstdint>
#include <optional>

#include "transport/packet.h"

namespace quorate {

// What one report says about the route to its source.
struct PathSample {
  // The sample describes packets sent up to this local time.
  MonotonicTime send_time;
  // Includes the offset between the two clocks, so only differences are meaningful.
  Duration one_way_delay{};
  Duration round_trip_time{};
  // Since the previous sample.
  std::int64_t sent_shard_count = 0;
  // Negative when reordered shards, counted as lost before, have arrived.
  std::int64_t lost_shard_count = 0;
};

// Estimates the round-trip time and the loss rate of the route to one peer.
class PathEstimator {
 public:
  // Returns nothing for feedback on packets that precede the latest restart().
  std::optional<PathSample> handle_feedback(const Feedback& feedback,
                                            MonotonicTime report_send_time,
                                            MonotonicTime report_arrival_time);
  // Call it for the samples whose loss no queue explains.
  void record_random_loss(const PathSample& sample);
  // Call when the route changes or the peer restarts.
  void restart(MonotonicTime now);
  // Packets sent until now do not count as lost.
  void exclude_outage(MonotonicTime now);

  [[nodiscard]] std::optional<Duration> get_round_trip_time() const { return round_trip_time_; }
  [[nodiscard]] double get_loss_probability() const;

 private:
  struct ShardCounts {
    std::uint64_t expected = 0;
    std::uint64_t received = 0;
  };

  MonotonicTime restart_time_;
  MonotonicTime outage_end_time_;
  std::optional<Duration> round_trip_time_;
  std::optional<ShardCounts> previous_counts_;
  // Sums that decay as shards are sent. The prior keeps the first loss from dominating.
  double sent_shard_sum_ = 1000;
  double lost_shard_sum_ = 0;
};

}  // namespace quorate
