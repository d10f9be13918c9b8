#pragma once

#include <cstdint>
#include <optional>

#include "group/messages.h"

namespace quorate {

// What one node knows about another, and the failure detector for it.
class Peer {
 public:
  explicit Peer(PeerRecord record) : record_(record) {}

  // Returns true if the heartbeat replaced the status: it answers one of `own_boot`'s heartbeats,
  // and is newer than the last one that did.
  bool handle_heartbeat(BootId boot, const Heartbeat& heartbeat, BootId own_boot,
                        MonotonicTime current_time);
  // Records the accepted status. The record of an earlier incarnation stays until a stable view
  // names the new one: until then, that disk could return from a snapshot and still vote.
  void update_record(Incarnation named_incarnation);
  void handle_acknowledgement(const Acknowledgement& acknowledgement);
  // `is_redundant`: the acknowledged entries were already stable.
  void record_acknowledgement_use(bool is_redundant) {
    redundant_acknowledgement_count_ = is_redundant ? redundant_acknowledgement_count_ + 1 : 0;
  }
  // Returns false if a later acknowledgement or a heartbeat may replace the one that is due.
  [[nodiscard]] bool try_begin_acknowledgement(MonotonicTime current_time);
  // The peer is reachable if it answered a heartbeat sent after `cutoff_time`. Returns true if
  // that changed.
  bool update_reachability(MonotonicTime cutoff_time, MonotonicTime current_time);
  [[nodiscard]] HeartbeatEcho make_echo(MonotonicTime current_time) const;

  [[nodiscard]] bool is_reachable() const { return is_reachable_; }
  // Zero until a heartbeat is accepted.
  [[nodiscard]] BootId get_boot() const { return boot_; }
  [[nodiscard]] const MemberStatus& get_status() const { return status_; }
  [[nodiscard]] const Acknowledgement& get_acknowledgement() const { return acknowledgement_; }
  [[nodiscard]] bool are_acknowledgements_redundant() const {
    return redundant_acknowledgement_count_ >= min_redundant_count;
  }
  // Empty unless the peer follows this node.
  [[nodiscard]] const NodeDelays& get_delays() const { return delays_; }
  [[nodiscard]] WallTime get_expiry_limit() const { return expiry_limit_; }
  // Heartbeat::continued_expiry_clock minus the own monotonic time of its arrival.
  [[nodiscard]] std::optional<Duration> get_stopped_clock_offset() const {
    return is_reachable_ ? stopped_clock_offset_ : std::nullopt;
  }
  [[nodiscard]] const PeerRecord& get_record() const { return record_; }
  // The minimum of the last 5 to 10 minutes, so queueing does not count.
  [[nodiscard]] Duration get_round_trip_time() const;
  // Adds a heartbeat's transit as far as `own_time` confirms it: up to half the round trip, plus
  // the delay by which it exceeds the shortest transit.
  [[nodiscard]] WallTime estimate_wall_time(WallTime own_time, MonotonicTime current_time) const;
  // True if the peer has answered a heartbeat that was sent after `time`.
  [[nodiscard]] bool has_answered_since(MonotonicTime time) const {
    return echoed_time_ && *echoed_time_ > time;
  }
  // The peer's monotonic clock advances `reference_time` from now on, until the peer restarts.
  void record_reference_time(WallTime reference_time, MonotonicTime current_time);
  [[nodiscard]] std::optional<WallTime> estimate_reference_time(MonotonicTime current_time) const;
  // True if the peer became unreachable or restarted after `time`.
  [[nodiscard]] bool was_lost_after(MonotonicTime time) const {
    return loss_time_ && *loss_time_ > time;
  }
  // Since when the peer has reported a lag without a break. Nullopt if it is unreachable.
  [[nodiscard]] std::optional<MonotonicTime> get_lag_start_time() const {
    return is_reachable_ ? lag_start_time_ : std::nullopt;
  }

 private:
  static constexpr std::uint64_t min_redundant_count = 200;

  // Call it before the accepted heartbeat replaces the status.
  void record_lag(BootId boot, const Heartbeat& heartbeat, MonotonicTime current_time);
  [[nodiscard]] Duration estimate_monotonic_time(MonotonicTime current_time) const {
    return (heard_send_time_ + (current_time - heard_receive_time_)).time_since_epoch();
  }
  void record_round_trip(Duration round_trip_time, MonotonicTime current_time);

  // The latest heartbeat, accepted or not.
  BootId heard_boot_;
  MonotonicTime heard_send_time_;
  MonotonicTime heard_receive_time_;

  BootId boot_;
  std::uint64_t counter_ = 0;
  std::optional<MonotonicTime> echoed_time_;
  MemberStatus status_;
  NodeDelays delays_;
  WallTime expiry_limit_;
  std::optional<Duration> stopped_clock_offset_;
  // On the peer's clock.
  MonotonicTime status_send_time_;
  std::optional<MonotonicTime> lag_start_time_;
  Acknowledgement acknowledgement_;
  std::uint64_t redundant_acknowledgement_count_ = 0;
  bool accepts_sparse_acknowledgements_ = false;
  MonotonicTime acknowledgement_send_time_;
  PeerRecord record_;
  // The peer's wall time minus the own monotonic time, as if the latest heartbeat had no transit.
  Duration wall_time_offset_{0};
  // The same for the heartbeat with the shortest transit. It is discarded once a round trip shows
  // that the peer's clock is behind it.
  Duration highest_wall_time_offset_{0};
  // The reference time minus the monotonic time of the process reference_boot_.
  Duration reference_offset_{0};
  BootId reference_boot_;

  bool is_reachable_ = false;
  std::optional<MonotonicTime> loss_time_;
  MonotonicTime window_start_time_;
  Duration window_minimum_ = Duration::max();
  Duration previous_window_minimum_ = Duration::max();
};

}  // namespace quorate
