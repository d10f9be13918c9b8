#pragma once

// Decides when a slow node sends its clients to other nodes. Pure functions: one step per second.
// See journal/slow-nodes.md.

#include <bitset>
#include <cstdint>
#include <vector>

#include "common/time.h"
#include "replication/commit_stages.h"

namespace quorate {

inline constexpr Duration degradation_interval = std::chrono::seconds(1);

// What one node has measured in one interval.
struct ServiceSample {
  // The 95th percentile of the wait for a SQL thread or for the apply thread, whichever is higher.
  Duration request_wait{0};
  // The 95th percentile of the lateness of a periodic timer. It needs no clients.
  Duration timer_delay{0};
  // The processor time of the busiest SQL thread.
  std::uint32_t utilization_percent = 0;
  std::uint64_t request_count = 0;
  // Those that have sent a request.
  std::uint64_t active_session_count = 0;
  // Until max_connections.
  std::uint64_t free_session_count = 0;
  // The 95th percentile of the requests' waits for a disk read, and their number.
  Duration disk_read_wait{0};
  std::uint64_t disk_read_count = 0;
  // The mean of the log's syncs. It needs no clients.
  Duration sync_duration{0};
  // To the farthest node of the nearest majority; zero without one. It needs no clients.
  Duration majority_round_trip{0};
  // The share of the timer's periods throughout which some SQL thread computed.
  std::uint32_t saturated_percent = 0;

  void serialize(auto& archive) {
    archive(request_wait, timer_delay, utilization_percent, request_count, active_session_count,
            free_session_count, disk_read_wait, disk_read_count, sync_duration, majority_round_trip,
            saturated_percent);
  }
};

struct ClusterSample {
  ServiceSample local;
  // The node is not drained, and has shed_clients.
  bool may_degrade = true;
  bool is_synced = true;
  // Of the other nodes that are synced, and neither drained nor degraded.
  std::vector<ServiceSample> serving_peers;
  // Those of serving_peers that share the site of this node.
  std::vector<ServiceSample> serving_site_peers;
  // All configured nodes.
  std::size_t node_count = 0;
};

enum class ServicePhase : std::uint8_t {
  serving,
  // The node has more than its share of the load, and sends a part of its clients away.
  rebalancing,
  degraded,
  // The node admits logins at a limited rate, and still fails its health checks.
  returning,
};

struct DegradationState {
  // A condition takes effect once it has held in min_evidence_count of this many intervals.
  using History = std::bitset<6>;
  static constexpr std::size_t min_evidence_count = 4;
  static constexpr int min_recovery_interval_count = 15;
  static constexpr int max_recovery_interval_count = 480;
  static constexpr int max_holdoff_interval_count = 60;
  static constexpr int return_interval_count = 10;
  static constexpr int max_rebalancing_interval_count = 10;
  // After this many intervals of service, the next degradation is not a relapse.
  static constexpr int relapse_interval_count = 600;

  ServicePhase phase = ServicePhase::serving;
  // Since the phase began. Saturates at relapse_interval_count.
  int interval_count = relapse_interval_count;
  // The node was slow, and its peers had room.
  History slow_history;
  // The node was slow with more than its share of the load.
  History overload_history;
  // No majority of the nodes served its clients faster than this node had.
  History shortage_history;
  // Rises in each interval in which the degraded node is healthy, and falls in the others.
  int recovery_score = 0;
  // The score that ends the degradation. It doubles with each relapse.
  int required_recovery_score = min_recovery_interval_count;
  // The intervals for which the node cannot degrade, after its peers have not coped.
  int holdoff_interval_count = 0;
  // The same for rebalancing, after the clients have not moved. It doubles each time.
  int rebalancing_holdoff_count = 0;
  int next_rebalancing_holdoff_count = min_recovery_interval_count;
  // In the last interval, the active sessions that were beyond the node's share and slowed it.
  std::uint64_t excess_session_count = 0;
  // The active sessions when the rebalancing began, and the intervals since.
  std::uint64_t initial_session_count = 0;
  int rebalancing_interval_count = 0;
  // The highest values of the slow intervals that have led to the degradation.
  Duration slow_request_wait{0};
  std::uint64_t slow_session_count = 0;
  Duration slow_disk_wait{0};
  // The lowest since the start.
  Duration min_majority_round_trip = Duration::max();
};

[[nodiscard]] DegradationState advance_degradation(DegradationState state,
                                                   const ClusterSample& sample);

// The 95th percentile of the samples that `current` has in addition to `previous`.
[[nodiscard]] Duration estimate_tail(const StageHistogram& current, const StageHistogram& previous);

}  // namespace quorate
