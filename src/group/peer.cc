#include "group/peer.h"

#include <algorithm>

namespace quorate {
namespace {

// The sequencer's own queues lengthen all of its round trips for as long as an overload lasts, and
// the minimum must exclude them.
constexpr Duration round_trip_window = std::chrono::minutes(5);
// A node that has become synced takes longer than this to lag again.
constexpr Duration max_lag_report_interval = std::chrono::seconds(1);
constexpr int sparse_acknowledgements_per_round_trip = 4;

}  // namespace

bool Peer::handle_heartbeat(BootId boot, const Heartbeat& heartbeat, BootId own_boot,
                            MonotonicTime current_time) {
  if (boot != heard_boot_ || heartbeat.send_time >= heard_send_time_) {
    heard_boot_ = boot;
    heard_send_time_ = heartbeat.send_time;
    heard_receive_time_ = current_time;
  }
  const HeartbeatEcho& echo = heartbeat.echo;
  // Boots have no order, but a delayed heartbeat of an earlier boot carries an older echo.
  const bool is_newer = boot == boot_ ? heartbeat.counter > counter_
                                      : !echoed_time_ || echo.send_time > *echoed_time_;
  if (echo.boot != own_boot || !is_newer) {
    return false;
  }
  if (boot_ && boot != boot_) {
    loss_time_ = current_time;
  }
  if (boot != boot_ || heartbeat.status.incarnation != status_.incarnation) {
    acknowledgement_ = {.incarnation = heartbeat.status.incarnation};
  }
  record_lag(boot, heartbeat, current_time);
  boot_ = boot;
  counter_ = heartbeat.counter;
  echoed_time_ = std::max(echoed_time_.value_or(echo.send_time), echo.send_time);
  status_ = heartbeat.status;
  delays_ = heartbeat.delays;
  expiry_limit_ = heartbeat.expiry_limit;
  stopped_clock_offset_.reset();
  if (heartbeat.continued_expiry_clock != WallTime()) {
    stopped_clock_offset_ =
        heartbeat.continued_expiry_clock.time_since_epoch() - current_time.time_since_epoch();
  }
  accepts_sparse_acknowledgements_ = heartbeat.accepts_sparse_acknowledgements;
  wall_time_offset_ = heartbeat.wall_time.time_since_epoch() - current_time.time_since_epoch();
  const Duration round_trip_time =
      std::max(current_time - echo.send_time - echo.hold_duration, Duration(0));
  highest_wall_time_offset_ = highest_wall_time_offset_ > wall_time_offset_ + round_trip_time
                                  ? wall_time_offset_
                                  : std::max(highest_wall_time_offset_, wall_time_offset_);
  handle_acknowledgement({status_.incarnation, status_.acknowledged_position});
  record_round_trip(round_trip_time, current_time);
  return true;
}

bool Peer::try_begin_acknowledgement(MonotonicTime current_time) {
  if (accepts_sparse_acknowledgements_ &&
      current_time - acknowledgement_send_time_ <
          get_round_trip_time() / sparse_acknowledgements_per_round_trip) {
    return false;
  }
  acknowledgement_send_time_ = current_time;
  return true;
}

void Peer::record_lag(BootId boot, const Heartbeat& heartbeat, MonotonicTime current_time) {
  const auto& service = heartbeat.status.service;
  const bool may_have_been_synced =
      heartbeat.send_time - status_send_time_ > max_lag_report_interval &&
      service.applied_sequence_number != status_.service.applied_sequence_number;
  status_send_time_ = heartbeat.send_time;
  if (!service.is_lagging) {
    lag_start_time_.reset();
  } else if (!lag_start_time_ || boot != boot_ || may_have_been_synced) {
    lag_start_time_ = current_time;
  }
}

void Peer::update_record(Incarnation named_incarnation) {
  if (record_.incarnation && status_.incarnation != record_.incarnation &&
      status_.incarnation != named_incarnation) {
    return;
  }
  // A restarted node has forgotten how much of its log is stable, but it still holds those entries.
  const SequenceNumber earlier_sequence_number =
      status_.incarnation == record_.incarnation ? record_.held_sequence_number : SequenceNumber{};
  record_ = {.incarnation = status_.incarnation,
             .boot = boot_,
             .promised_epoch = status_.durable_promised_epoch,
             .held_sequence_number = std::max(
                 earlier_sequence_number,
                 std::min(status_.durable_sequence_number, status_.stable_sequence_number))};
}

void Peer::handle_acknowledgement(const Acknowledgement& acknowledgement) {
  if (acknowledgement.incarnation == acknowledgement_.incarnation) {
    acknowledgement_.position = std::max(acknowledgement_.position, acknowledgement.position);
  }
}

bool Peer::update_reachability(MonotonicTime cutoff_time, MonotonicTime current_time) {
  const bool is_reachable = has_answered_since(cutoff_time);
  if (is_reachable == is_reachable_) {
    return false;
  }
  is_reachable_ = is_reachable;
  if (!is_reachable) {
    loss_time_ = current_time;
  }
  return true;
}

HeartbeatEcho Peer::make_echo(MonotonicTime current_time) const {
  return {heard_boot_, heard_send_time_, current_time - heard_receive_time_};
}

Duration Peer::get_round_trip_time() const {
  return boot_ ? std::min(window_minimum_, previous_window_minimum_) : Duration(0);
}

WallTime Peer::estimate_wall_time(WallTime own_time, MonotonicTime current_time) const {
  const WallTime earliest_time(current_time.time_since_epoch() + wall_time_offset_);
  const WallTime latest_time(current_time.time_since_epoch() + highest_wall_time_offset_ +
                             get_round_trip_time() / 2);
  return std::clamp(own_time, earliest_time, latest_time);
}

void Peer::record_reference_time(WallTime reference_time, MonotonicTime current_time) {
  reference_boot_ = heard_boot_;
  reference_offset_ = reference_time.time_since_epoch() - estimate_monotonic_time(current_time);
}

std::optional<WallTime> Peer::estimate_reference_time(MonotonicTime current_time) const {
  return reference_boot_ == heard_boot_
             ? std::optional(WallTime(estimate_monotonic_time(current_time) + reference_offset_))
             : std::nullopt;
}

void Peer::record_round_trip(Duration round_trip_time, MonotonicTime current_time) {
  if (current_time - window_start_time_ > round_trip_window) {
    window_start_time_ = current_time;
    previous_window_minimum_ = std::exchange(window_minimum_, Duration::max());
  }
  window_minimum_ = std::min(window_minimum_, round_trip_time);
}

}  // namespace quorate
