#include "server/degradation_policy.h"

#include <algorithm>
#include <numeric>

namespace quorate {
namespace {

// Shorter waits cost less than a new login and a longer path.
constexpr Duration min_slow_wait = std::chrono::milliseconds(25);
constexpr Duration min_slow_timer_delay = std::chrono::milliseconds(10);
// A request waits for a processor about six times, so a host that withholds a third of its time
// doubles the latency while each wait is still short. Within a site, the path gets no longer.
constexpr Duration min_starved_wait = std::chrono::milliseconds(5);
constexpr Duration min_starved_timer_delay = std::chrono::milliseconds(1);
// Moving a few clients to another site costs less than moving all of them.
constexpr Duration min_overload_wait = std::chrono::milliseconds(10);
// A slow node waits this many times as long as a peer with room.
constexpr int slow_ratio = 4;
constexpr std::uint64_t min_active_session_count = 20;
constexpr std::uint64_t min_disk_read_count = 20;
// From here on, the clients' own work explains the waits, and would follow them to any node.
constexpr std::uint32_t busy_percent = 75;
// A thread that computes without a break for this share of the time sets the 95th percentile.
constexpr std::uint32_t min_saturated_percent = 5;
constexpr int slow_interval_penalty = 4;

Duration get_wait(const ServiceSample& sample) {
  return std::max({sample.request_wait, sample.timer_delay, sample.disk_read_wait});
}

// Zero unless a peer has at least half as many reads. Otherwise the clients' own queries may be
// what fills the disk's queue.
Duration compute_disk_wait(const ClusterSample& sample) {
  const ServiceSample& local = sample.local;
  const bool is_comparable =
      local.disk_read_count >= min_disk_read_count &&
      std::ranges::any_of(sample.serving_peers, [&local](const ServiceSample& peer) {
        return 2 * peer.disk_read_count >= local.disk_read_count;
      });
  return is_comparable ? local.disk_read_wait : Duration::zero();
}

// What the node's own link adds to each commit. Clients would share a delay that its whole site
// has, and a node that has never been faster is merely far away.
Duration compute_link_wait(const DegradationState& state, const ClusterSample& sample) {
  Duration wait{0};
  for (const ServiceSample& peer : sample.serving_site_peers) {
    wait = std::max(wait, sample.local.majority_round_trip -
                              std::max(peer.majority_round_trip, state.min_majority_round_trip));
  }
  return wait;
}

bool is_starved_beside(const ServiceSample& local, const ServiceSample& peer) {
  return local.timer_delay >= std::max(min_starved_timer_delay, slow_ratio * peer.timer_delay);
}

// Zero if a client's long computation explains the wait, since it would follow that client. A
// starved host also computes without a break, after each of its delays.
Duration compute_thread_wait(const ClusterSample& sample) {
  const ServiceSample& local = sample.local;
  const bool is_explained =
      local.saturated_percent >= min_saturated_percent &&
      std::ranges::none_of(sample.serving_peers, [&local](const ServiceSample& peer) {
        return is_starved_beside(local, peer);
      });
  return is_explained ? Duration::zero() : local.request_wait;
}

// What moving to a healthy node could save a request.
Duration compute_avoidable_wait(const DegradationState& state, const ClusterSample& sample) {
  return std::max(
      {compute_thread_wait(sample), compute_disk_wait(sample), compute_link_wait(state, sample)});
}

// Whether the matching peers alone are a majority of all nodes.
bool has_majority(const ClusterSample& sample, const auto& is_match) {
  return 2 * static_cast<std::size_t>(std::ranges::count_if(sample.serving_peers, is_match)) >
         sample.node_count;
}

bool can_take_sessions(const ServiceSample& peer, Duration local_wait,
                       std::uint64_t session_count) {
  return slow_ratio * get_wait(peer) <= local_wait && peer.utilization_percent < busy_percent &&
         peer.free_session_count >= session_count;
}

bool has_late_timer(const ServiceSample& local, const ServiceSample& peer) {
  return local.timer_delay >= std::max(min_slow_timer_delay, slow_ratio * peer.timer_delay);
}

// The active sessions beyond the serving nodes' mean load, or zero unless they explain a long wait.
// A node that alone has clients keeps them, as under a benchmark with a host list.
std::uint64_t count_excess_sessions(const ClusterSample& sample) {
  const ServiceSample& local = sample.local;
  const Duration wait = std::max(local.request_wait, local.disk_read_count >= min_disk_read_count
                                                         ? local.disk_read_wait
                                                         : Duration::zero());
  std::uint64_t total_request_count = local.request_count;
  std::size_t room_count = 0;
  bool has_loaded_peer = false;
  for (const ServiceSample& peer : sample.serving_peers) {
    if (has_late_timer(local, peer)) {
      return 0;
    }
    total_request_count += peer.request_count;
    room_count += can_take_sessions(peer, wait, 1) ? 1 : 0;
    has_loaded_peer |= 4 * peer.request_count >= local.request_count;
  }
  const std::uint64_t mean_request_count = total_request_count / (sample.serving_peers.size() + 1);
  const auto exceeds_share = [&](const ServiceSample& node) {
    return 4 * node.request_count > 5 * mean_request_count;
  };
  // Any other peer may be failing its health checks too.
  const auto stays_ready = [&](const ServiceSample& peer) {
    return peer.free_session_count > 0 &&
           !(exceeds_share(peer) && get_wait(peer) >= min_overload_wait / 2);
  };
  const bool is_overloaded = wait >= min_overload_wait && exceeds_share(local) &&
                             local.active_session_count >= min_active_session_count &&
                             has_loaded_peer && 2 * room_count >= sample.serving_peers.size() &&
                             has_majority(sample, stays_ready);
  return is_overloaded ? local.active_session_count * (local.request_count - mean_request_count) /
                             local.request_count
                       : 0;
}

bool is_slow(const DegradationState& state, const ClusterSample& sample) {
  const ServiceSample& local = sample.local;
  const Duration wait = compute_avoidable_wait(state, sample);
  const auto has_room = [&](const ServiceSample& peer) {
    return can_take_sessions(peer, wait, local.active_session_count);
  };
  // A peer's short wait proves nothing if it has far less to do, unlike its timer and its link.
  const auto is_faster = [&](const ServiceSample& peer) {
    return has_room(peer) &&
           (2 * peer.request_count >= local.request_count ||
            compute_link_wait(state, sample) >= min_slow_wait || has_late_timer(local, peer));
  };
  const auto is_better_host = [&](const ServiceSample& peer) {
    return has_room(peer) && is_starved_beside(local, peer);
  };
  const bool is_wait_long =
      wait >= min_slow_wait || (local.request_wait >= min_starved_wait &&
                                std::ranges::any_of(sample.serving_site_peers, is_better_host));
  return is_wait_long && local.utilization_percent < busy_percent &&
         local.active_session_count >= min_active_session_count && has_majority(sample, has_room) &&
         std::ranges::any_of(sample.serving_peers, is_faster);
}

// The thresholds are half of those of is_slow(), except those of a starved host.
bool is_healthy(const DegradationState& state, const ClusterSample& sample) {
  const auto is_worse = [&sample](Duration ServiceSample::* member, Duration min_slow_value) {
    return sample.local.*member >= min_slow_value / 2 &&
           has_majority(sample, [&](const ServiceSample& peer) {
             return slow_ratio / 2 * peer.*member <= sample.local.*member;
           });
  };
  return sample.is_synced && !is_worse(&ServiceSample::request_wait, min_slow_wait) &&
         !is_worse(&ServiceSample::timer_delay, min_slow_timer_delay) &&
         (state.slow_disk_wait < min_slow_wait ||
          !is_worse(&ServiceSample::sync_duration, min_slow_wait)) &&
         compute_link_wait(state, sample) < min_slow_wait / 2 &&
         (sample.serving_site_peers.empty() || !has_majority(
                                                   sample,
                                                   [&sample](const ServiceSample& peer) {
                                                     return is_starved_beside(sample.local, peer);
                                                   }));
}

// Returns whether the condition has held often enough.
bool record_evidence(DegradationState::History& history, bool is_true) {
  history <<= 1;
  history[0] = is_true;
  return history.count() >= DegradationState::min_evidence_count;
}

DegradationState enter_phase(DegradationState state, ServicePhase phase) {
  if (phase == ServicePhase::degraded) {
    state.required_recovery_score = state.interval_count < DegradationState::relapse_interval_count
                                        ? std::min(2 * state.required_recovery_score,
                                                   DegradationState::max_recovery_interval_count)
                                        : DegradationState::min_recovery_interval_count;
  }
  if (phase != ServicePhase::returning) {
    state.slow_history.reset();
    state.shortage_history.reset();
  }
  state.phase = phase;
  state.interval_count = 0;
  state.recovery_score = 0;
  return state;
}

// Lasts until two intervals in a row have had no excess. The relapse count keeps running.
DegradationState advance_rebalancing(DegradationState state, const ClusterSample& sample) {
  if ((state.overload_history[0] || state.overload_history[1]) &&
      ++state.rebalancing_interval_count < DegradationState::max_rebalancing_interval_count) {
    return state;
  }
  if (20 * sample.local.active_session_count < 19 * state.initial_session_count) {
    state.next_rebalancing_holdoff_count = DegradationState::min_recovery_interval_count;
  } else {
    state.rebalancing_holdoff_count = state.next_rebalancing_holdoff_count;
    state.next_rebalancing_holdoff_count = std::min(2 * state.rebalancing_holdoff_count,
                                                    DegradationState::max_recovery_interval_count);
  }
  state.phase = ServicePhase::serving;
  state.overload_history.reset();
  state.slow_history.reset();
  return state;
}

}  // namespace

DegradationState advance_degradation(DegradationState state, const ClusterSample& sample) {
  state.interval_count =
      std::min(state.interval_count + 1, DegradationState::relapse_interval_count);
  if (sample.local.majority_round_trip > Duration::zero()) {
    state.min_majority_round_trip =
        std::min(state.min_majority_round_trip, sample.local.majority_round_trip);
  }
  state.excess_session_count =
      sample.may_degrade && sample.is_synced ? count_excess_sessions(sample) : 0;
  const bool is_overloaded =
      record_evidence(state.overload_history, state.excess_session_count > 0);
  if (state.phase == ServicePhase::rebalancing) {
    return advance_rebalancing(state, sample);
  }
  if (state.rebalancing_holdoff_count > 0) {
    --state.rebalancing_holdoff_count;
  } else if (is_overloaded && state.excess_session_count > 0 &&
             state.phase == ServicePhase::serving) {
    state.phase = ServicePhase::rebalancing;
    state.rebalancing_interval_count = 0;
    state.initial_session_count = sample.local.active_session_count;
    return state;
  }
  if (state.phase != ServicePhase::serving) {
    const bool has_faster_majority = has_majority(sample, [&state](const ServiceSample& peer) {
      return get_wait(peer) < state.slow_request_wait;
    });
    if (record_evidence(state.shortage_history, !has_faster_majority || !sample.may_degrade)) {
      state.holdoff_interval_count =
          std::min(state.required_recovery_score, DegradationState::max_holdoff_interval_count);
      return enter_phase(state, ServicePhase::serving);
    }
  }
  if (state.holdoff_interval_count > 0) {
    --state.holdoff_interval_count;
    return state;
  }
  if (state.phase == ServicePhase::degraded) {
    state.recovery_score = std::max(
        state.recovery_score + (is_healthy(state, sample) ? 1 : -slow_interval_penalty), 0);
    return state.recovery_score >= state.required_recovery_score
               ? enter_phase(state, ServicePhase::returning)
               : state;
  }
  if (state.phase == ServicePhase::serving && state.slow_history.none()) {
    state.slow_request_wait = Duration::zero();
    state.slow_session_count = 0;
    state.slow_disk_wait = Duration::zero();
  }
  const bool is_interval_slow = sample.may_degrade && sample.is_synced &&
                                state.excess_session_count == 0 && is_slow(state, sample);
  if (is_interval_slow) {
    state.slow_request_wait =
        std::max(state.slow_request_wait, compute_avoidable_wait(state, sample));
    state.slow_disk_wait = std::max(state.slow_disk_wait, compute_disk_wait(sample));
    state.slow_session_count =
        std::max(state.slow_session_count, sample.local.active_session_count);
  }
  if (record_evidence(state.slow_history, is_interval_slow)) {
    return enter_phase(state, ServicePhase::degraded);
  }
  return state.phase == ServicePhase::returning &&
                 state.interval_count >= DegradationState::return_interval_count &&
                 !is_interval_slow
             ? enter_phase(state, ServicePhase::serving)
             : state;
}

Duration estimate_tail(const StageHistogram& current, const StageHistogram& previous) {
  constexpr auto& bounds = StageHistogram::bucket_microseconds;
  auto counts = current.counts;
  std::ranges::transform(counts, previous.counts, counts.begin(), std::minus());
  double rank = 0.95 * static_cast<double>(std::reduce(counts.begin(), counts.end()));
  for (std::size_t index = 0; index < bounds.size(); ++index) {
    const auto count = static_cast<double>(counts[index]);
    if (rank <= count) {
      const int lower_bound = index == 0 ? 0 : bounds[index - 1];
      return Duration(lower_bound + static_cast<std::int64_t>((bounds[index] - lower_bound) * rank /
                                                              std::max(count, 1.0)));
    }
    rank -= count;
  }
  return Duration(bounds.back());
}

}  // namespace quorate
