#include "server/degradation_monitor.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include <spdlog/spdlog.h>

#include "storage/periodic_thread.h"
#include "transaction/disk_read_waits.h"

namespace quorate {
namespace {

constexpr Duration tick_interval = std::chrono::milliseconds(25);
constexpr int saturated_utilization_percent = 85;
constexpr Duration report_lifetime = 2 * degradation_interval;
// The peers must have learned of the degradation, so that they report their logins.
constexpr Duration min_shedding_delay = std::chrono::milliseconds(250);
// The time in which all active sessions are closed.
constexpr Duration closing_duration = std::chrono::seconds(3);

std::uint64_t count_samples(const StageHistogram& histogram) {
  return std::reduce(histogram.counts.begin(), histogram.counts.end());
}

Duration compute_max_increase(const std::vector<Duration>& times,
                              const std::vector<Duration>& previous_times) {
  Duration increase{0};
  for (std::size_t index = 0; index < previous_times.size(); ++index) {
    increase = std::max(increase, times[index] - previous_times[index]);
  }
  return increase;
}

Duration compute_majority_round_trip(const View& view, const std::vector<LinkStatistics>& links) {
  std::vector<Duration> round_trips = {Duration::zero()};
  for (const LinkStatistics& link : links) {
    if (link.round_trip_time && view.find_node(link.peer) != nullptr) {
      round_trips.push_back(*link.round_trip_time);
    }
  }
  std::ranges::sort(round_trips);
  const std::size_t index = view.nodes.size() / 2;
  return index < round_trips.size() ? round_trips[index] : Duration::zero();
}

}  // namespace

DegradationMonitor::DegradationMonitor(Dependencies dependencies)
    : node_(std::move(dependencies)),
      thread_(start_periodic_thread("degradation", tick_interval, [this] { handle_tick(); })) {}

void DegradationMonitor::handle_report(NodeId sender, ServiceReport report) {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  node_.sql_server.get_shedder().record_peer_logins(std::exchange(report.logins, {}), current_time);
  const std::lock_guard lock(peers_mutex_);
  if (const auto position = peers_.find(sender); position != peers_.end()) {
    position->second = {std::move(report), current_time};
  }
}

std::map<NodeId, std::string_view> DegradationMonitor::list_peer_health() {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  std::map<NodeId, std::string_view> health;
  const std::lock_guard lock(peers_mutex_);
  for (const auto& [id, peer] : peers_) {
    if (current_time - peer.arrival_time < report_lifetime) {
      health[id] = get_health_name(peer.report.is_serving, peer.report.is_degraded);
    }
  }
  return health;
}

void DegradationMonitor::handle_tick() {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  // The ticks that a pause has suppressed count too, as the requests that arrive during it do.
  const Duration elapsed_time = current_time - std::exchange(last_tick_time_, current_time);
  for (Duration delay = std::min(elapsed_time - tick_interval, degradation_interval);
       delay >= Duration::zero(); delay -= tick_interval) {
    timer_delays_.add_samples(delay, 1);
  }
  const std::vector<Duration> previous_times =
      std::exchange(tick_processor_times_, node_.sql_server.list_processor_times());
  if (100 * compute_max_increase(tick_processor_times_, previous_times) >=
      saturated_utilization_percent * elapsed_time) {
    saturated_duration_ += elapsed_time;
  }
  const bool has_new_sample = current_time - counters_.time >= degradation_interval;
  if (has_new_sample) {
    const ReplicaStatus status = node_.replica.get_status();
    measure_interval(status, current_time);
    update_phase(status, current_time);
  }
  update_shedder(current_time);
  send_reports(has_new_sample);
}

void DegradationMonitor::measure_interval(const ReplicaStatus& status, MonotonicTime current_time) {
  const SqlServerStatistics server = node_.sql_server.get_statistics();
  Counters counters{
      .time = current_time,
      .queue_waits = server.request_waits.queue,
      .apply_waits = status.counters.stage_histograms[static_cast<std::size_t>(CommitStage::apply)],
      .timer_delays = timer_delays_,
      .disk_read_waits = get_disk_read_waits(),
      .sync_count = static_cast<std::int64_t>(status.counters.log_sync_count),
      .sync_duration = status.counters.log_sync_duration,
      .processor_times = node_.sql_server.list_processor_times()};
  const Duration max_processor_time =
      compute_max_increase(counters.processor_times, counters_.processor_times);
  sample_ = {
      .request_wait = std::max(estimate_tail(counters.queue_waits, counters_.queue_waits),
                               estimate_tail(counters.apply_waits, counters_.apply_waits)),
      .timer_delay = estimate_tail(counters.timer_delays, counters_.timer_delays),
      .utilization_percent =
          static_cast<std::uint32_t>(100 * max_processor_time / (current_time - counters_.time)),
      .request_count = count_samples(counters.queue_waits) - count_samples(counters_.queue_waits),
      .active_session_count = node_.sql_server.get_shedder().take_active_session_count(),
      .free_session_count = server.free_session_count,
      .disk_read_wait = estimate_tail(counters.disk_read_waits, counters_.disk_read_waits),
      .disk_read_count =
          count_samples(counters.disk_read_waits) - count_samples(counters_.disk_read_waits),
      .sync_duration = (counters.sync_duration - counters_.sync_duration) /
                       std::max<std::int64_t>(counters.sync_count - counters_.sync_count, 1),
      .majority_round_trip =
          compute_majority_round_trip(status.view, node_.network.get_link_statistics()),
      .saturated_percent = static_cast<std::uint32_t>(100 * std::exchange(saturated_duration_, {}) /
                                                      (current_time - counters_.time))};
  counters_ = std::move(counters);
}

bool DegradationMonitor::can_serve() const {
  return node_.replica.get_state() == NodeState::synced && !node_.drain_controller.is_draining();
}

void DegradationMonitor::update_phase(const ReplicaStatus& status, MonotonicTime current_time) {
  ClusterSample sample{
      .local = sample_,
      .may_degrade = node_.get_settings().shed_clients && !node_.drain_controller.is_draining(),
      .is_synced = node_.replica.get_state() == NodeState::synced,
      .node_count = status.view.nodes.size()};
  const ViewNode* local_node = status.view.find_node(node_.local_node);
  {
    const std::lock_guard lock(peers_mutex_);
    std::map<NodeId, Peer> previous_peers = std::exchange(peers_, {});
    for (const ViewNode& node : status.view.nodes) {
      if (node.id == node_.local_node) {
        continue;
      }
      const Peer& peer = peers_[node.id] = previous_peers[node.id];
      if (peer.report.is_serving && current_time - peer.arrival_time < report_lifetime) {
        sample.serving_peers.push_back(peer.report.sample);
        if (local_node != nullptr && node.descriptor.site == local_node->descriptor.site) {
          sample.serving_site_peers.push_back(peer.report.sample);
        }
      }
    }
  }
  const ServicePhase previous_phase = state_.phase;
  state_ = advance_degradation(state_, sample);
  if (state_.phase == previous_phase) {
    return;
  }
  is_degraded_ = state_.phase != ServicePhase::serving;
  node_.replica.set_degraded(is_degraded_);
  if (previous_phase == ServicePhase::serving) {
    shedding_start_time_ =
        current_time + std::max(node_.drain_controller.get_delay(), min_shedding_delay);
  }
  if (state_.phase == ServicePhase::rebalancing) {
    spdlog::warn(
        "the node is overloaded, sending some clients to other nodes: request_wait_ms={} "
        "disk_read_wait_ms={} active_session_count={} excess_session_count={}",
        sample_.request_wait / std::chrono::milliseconds(1),
        sample_.disk_read_wait / std::chrono::milliseconds(1), sample_.active_session_count,
        state_.excess_session_count);
  } else if (state_.phase == ServicePhase::degraded) {
    spdlog::warn(
        "the node is slow, sending its clients to other nodes: request_wait_ms={} "
        "timer_delay_ms={} disk_read_wait_ms={} majority_round_trip_ms={} utilization_percent={} "
        "active_session_count={}",
        state_.slow_request_wait / std::chrono::milliseconds(1),
        sample_.timer_delay / std::chrono::milliseconds(1),
        sample_.disk_read_wait / std::chrono::milliseconds(1),
        sample_.majority_round_trip / std::chrono::milliseconds(1), sample_.utilization_percent,
        state_.slow_session_count);
  } else if (state_.phase == ServicePhase::returning) {
    spdlog::info("the node is no longer slow, admitting clients gradually");
  } else {
    spdlog::info("the node serves all clients again: serving_peer_count={}",
                 sample.serving_peers.size());
  }
}

void DegradationMonitor::update_shedder(MonotonicTime current_time) {
  using pgwire::SheddingMode;
  const bool is_returning = state_.phase == ServicePhase::returning;
  SheddingMode mode = is_returning ? SheddingMode::readmitting : SheddingMode::closing;
  if (!is_degraded_ || current_time < shedding_start_time_) {
    mode = SheddingMode::off;
  }
  const Duration duration = is_returning
                                ? DegradationState::return_interval_count * degradation_interval
                                : closing_duration;
  const std::uint64_t session_count = state_.phase == ServicePhase::rebalancing
                                          ? state_.excess_session_count
                                          : state_.slow_session_count;
  node_.sql_server.get_shedder().set_mode(
      mode, static_cast<double>(session_count) / to_seconds(duration), current_time);
}

void DegradationMonitor::send_reports(bool has_new_sample) {
  const std::vector<pgwire::ClientKey> logins = node_.sql_server.get_shedder().take_logins();
  const bool is_rebalancing = state_.phase == ServicePhase::rebalancing;
  ServiceSample sample = sample_;
  if (is_rebalancing) {
    sample.free_session_count = 0;
  }
  const std::lock_guard lock(peers_mutex_);
  for (const auto& [node, peer] : peers_) {
    const bool has_logins = peer.report.is_degraded && !logins.empty();
    if (has_new_sample || has_logins) {
      node_.send_report(node, {.sample = sample,
                               .is_serving = (!is_degraded_ || is_rebalancing) && can_serve(),
                               .is_degraded = is_degraded_,
                               .logins = has_logins ? logins : std::vector<pgwire::ClientKey>()});
    }
  }
}

}  // namespace quorate
