#include "replication/cluster_load.h"

#include "group/quorum.h"
#include "group/view.h"

namespace quorate {
namespace {

// Lets a node that catches up gain on bulk writes, without stopping them for hours.
constexpr double catch_up_pressure = 0.45;
// A node that no quorum needs slows bulk writes down to this. If it cannot absorb even that, it
// falls behind and leaves `synced`.
constexpr double max_minority_pressure = 0.9;

}  // namespace

std::string_view find_resource_name(std::string_view name) {
  for (const std::string_view known : {"compaction", "flush", "disk_space", "lag", "catch_up"}) {
    if (known == name) {
      return known;
    }
  }
  return {};
}

void add_pressure(const std::string& node_name, const MemberLoad& member, Duration max_lag,
                  ClusterLoad& cluster) {
  const auto raise_pressure = [&](double pressure, std::string_view resource) {
    if (pressure > cluster.pressure) {
      cluster.pressure = pressure;
      cluster.limiting_node = node_name;
      cluster.limiting_resource = resource;
    }
  };
  if (member.is_synced) {
    raise_pressure(member.load.compaction_debt_percent / 100.0, "compaction");
    raise_pressure(member.load.flush_debt_percent / 100.0, "flush");
    raise_pressure(member.load.disk_pressure_percent / 100.0, "disk_space");
    raise_pressure(std::min(1.0, to_seconds(member.lag) / to_seconds(max_lag / 2)), "lag");
  } else if (!member.is_disk_stalled) {
    raise_pressure(catch_up_pressure, "catch_up");
  }
}

ClusterLoad compute_cluster_load(const View& view, const std::map<NodeId, MemberLoad>& members,
                                 Duration max_lag) {
  ClusterLoad cluster;
  // Without a quorum, writes are refused for that reason.
  const auto is_member = [&](const ViewNode& node) { return members.contains(node.id); };
  if (!Quorum::from_selection(view, is_member).is_complete()) {
    return cluster;
  }
  const auto find_quorum_capacity = [&](std::uint64_t NodeLoad::* capacity) {
    const auto get_capacity = [&](const ViewNode& node) {
      const auto member = members.find(node.id);
      return member != members.end() ? member->second.load.*capacity : 0;
    };
    return Quorum::from_values(view, get_capacity).find_highest_value();
  };
  cluster.new_data_capacity = find_quorum_capacity(&NodeLoad::new_data_capacity);
  cluster.log_capacity = find_quorum_capacity(&NodeLoad::log_capacity);
  for (const ViewNode& node : view.nodes) {
    if (const auto member = members.find(node.id); member != members.end()) {
      add_pressure(node.descriptor.name, member->second, max_lag, cluster);
      if (member->second.load.log_capacity == cluster.log_capacity) {
        cluster.fullest_node = node.descriptor.name;
      }
    }
  }
  const auto can_absorb_writes = [&](const ViewNode& node) {
    const auto member = members.find(node.id);
    if (member == members.end() || !member->second.is_synced) {
      return false;
    }
    ClusterLoad node_load;
    add_pressure(node.descriptor.name, member->second, max_lag, node_load);
    return node_load.pressure <= max_minority_pressure;
  };
  if (cluster.pressure > max_minority_pressure &&
      Quorum::from_selection(view, can_absorb_writes).is_complete()) {
    cluster.pressure = max_minority_pressure;
  }
  return cluster;
}

}  // namespace quorate
