#pragma once

// Summarizes the members' reports for admission. See journal/admission.md.

#include <cstdint>
#include <limits>
#include <map>
#include <string>
#include <string_view>

#include "common/identifiers.h"
#include "common/time.h"
#include "group/node_load.h"

namespace quorate {

struct View;

struct ClusterLoad {
  // Of the most loaded resource of any member: 0 if idle, and 1 if bulk writes must stop.
  double pressure = 0;
  // Both are empty at pressure 0. The resource is a string literal.
  std::string limiting_node;
  std::string_view limiting_resource;
  // The highest values of NodeLoad that a quorum has, so that one full disk refuses nothing.
  std::uint64_t new_data_capacity = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t log_capacity = std::numeric_limits<std::uint64_t>::max();
  // The node of that quorum with the least log_capacity.
  std::string fullest_node;
  // False while bulk writes are nearly the only ones, so that nothing gains from short queues.
  bool has_small_commits = true;
  // The latency of an undisturbed commit changes with these two. The second is the sum over the
  // reachable peers.
  std::uint64_t view_id = 0;
  Duration round_trip_sum{0};
};

struct MemberLoad {
  NodeLoad load;
  Duration lag{0};
  bool is_synced = false;
  bool is_disk_stalled = false;
};

// Raises the pressure of `cluster` to that of `member`.
void add_pressure(const std::string& node_name, const MemberLoad& member, Duration max_lag,
                  ClusterLoad& cluster);

// The literal that equals `name`, for ClusterLoad::limiting_resource. Empty if there is none.
[[nodiscard]] std::string_view find_resource_name(std::string_view name);

// `members` has the reachable nodes, this one included. At `max_lag` a node leaves `synced`.
[[nodiscard]] ClusterLoad compute_cluster_load(const View& view,
                                               const std::map<NodeId, MemberLoad>& members,
                                               Duration max_lag);

}  // namespace quorate
