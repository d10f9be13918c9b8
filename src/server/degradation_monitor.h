#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "pgwire/sql_server.h"
#include "replication/replica.h"
#include "server/configuration.h"
#include "server/degradation_policy.h"
#include "server/drain_controller.h"
#include "transport/peer_network.h"

namespace quorate {

// Each node sends it to its peers, from cluster version 6 on.
struct ServiceReport {
  ServiceSample sample;
  // It is synced and not drained, and keeps at least its share of the clients.
  bool is_serving = false;
  bool is_degraded = false;
  // Those since the last report. Only for a degraded peer.
  std::vector<pgwire::ClientKey> logins;

  void serialize(auto& archive) { archive(sample, is_serving, is_degraded, logins); }
};

[[nodiscard]] constexpr std::string_view get_health_name(bool is_serving, bool is_degraded) {
  return is_degraded ? "degraded" : is_serving ? "serving" : "not_serving";
}

// Measures the node's waits, exchanges them with its peers, and applies the decisions of
// degradation_policy.h to the SQL server. Thread-safe.
class DegradationMonitor {
 public:
  // All of these must outlive stop_thread().
  struct Dependencies {
    Replica& replica;
    const PeerNetwork& network;
    SqlServer& sql_server;
    const DrainController& drain_controller;
    std::function<ReloadableSettings()> get_settings;
    std::function<void(NodeId, const ServiceReport&)> send_report;
    NodeId local_node;
  };

  explicit DegradationMonitor(Dependencies dependencies);

  void handle_report(NodeId sender, ServiceReport report);
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }
  // Of the peers that have sent a recent report, as get_health_name() names it.
  [[nodiscard]] std::map<NodeId, std::string_view> list_peer_health();
  void stop_thread() { thread_ = {}; }

 private:
  // Totals since the start.
  struct Counters {
    MonotonicTime time;
    StageHistogram queue_waits;
    StageHistogram apply_waits;
    StageHistogram timer_delays;
    StageHistogram disk_read_waits;
    std::int64_t sync_count = 0;
    Duration sync_duration{0};
    std::vector<Duration> processor_times;
  };
  struct Peer {
    ServiceReport report;
    MonotonicTime arrival_time;
  };

  void handle_tick();
  void measure_interval(const ReplicaStatus& status, MonotonicTime current_time);
  void update_phase(const ReplicaStatus& status, MonotonicTime current_time);
  void update_shedder(MonotonicTime current_time);
  void send_reports(bool has_new_sample);
  [[nodiscard]] bool can_serve() const;

  const Dependencies node_;
  std::atomic<bool> is_degraded_ = false;
  std::mutex peers_mutex_;
  // The configured nodes other than this one.
  std::map<NodeId, Peer> peers_;

  // Confined to thread_.
  MonotonicTime last_tick_time_ = SystemClock().get_monotonic_time();
  StageHistogram timer_delays_;
  std::vector<Duration> tick_processor_times_;
  // In the current interval.
  Duration saturated_duration_{0};
  Counters counters_{.time = last_tick_time_};
  ServiceSample sample_;
  DegradationState state_;
  // Until then, a degraded node only fails its health checks.
  MonotonicTime shedding_start_time_;
  std::jthread thread_;
};

}  // namespace quorate
