#include "group/view.h"

#include "common/codec.h"
#include "group/quorum.h"

namespace quorate {

void require_supported_cluster_version(ClusterVersion version) {
  if (version < ClusterVersion::v1 || version > latest_cluster_version) {
    throw DecodeError(fmt::format("cluster_version={}, but this release supports 1 to {}",
                                  fmt::underlying(version),
                                  fmt::underlying(latest_cluster_version)));
  }
}

const ViewNode* View::find_node(NodeId id) const {
  const auto node = std::ranges::find(nodes, id, &ViewNode::id);
  return node == nodes.end() ? nullptr : &*node;
}

const ViewNode* View::find_previous_node(NodeId id) const {
  const auto node = std::ranges::find(previous_nodes, id, &ViewNode::id);
  return node == previous_nodes.end() ? nullptr : &*node;
}

bool View::has_member(NodeId id, BootId boot) const {
  const ViewNode* node = find_node(id);
  return node != nullptr && node->member_boot == boot;
}

bool View::has_voter(NodeId id, Incarnation incarnation) const {
  const ViewNode* node = find_node(id);
  return node != nullptr && node->is_voter && node->incarnation == incarnation;
}

bool View::has_weight(NodeId id) const {
  const ViewNode* node = find_node(id);
  return node != nullptr && node->descriptor.weight > 0;
}

bool View::is_sole_voter(NodeId id) const {
  const auto has_only_weight = [&](const std::vector<ViewNode>& configuration) {
    return !configuration.empty() && std::ranges::all_of(configuration, [&](const ViewNode& node) {
      return (node.descriptor.weight > 0) == (node.id == id);
    });
  };
  return has_only_weight(nodes) || has_only_weight(previous_nodes);
}

bool View::is_seed() const {
  return !nodes.empty() && !sequencer;
}

View make_seed_view(ClusterId cluster_id, const std::vector<NodeDescriptor>& descriptors) {
  return replace_configuration({.cluster_id = cluster_id}, descriptors);
}

View replace_configuration(View view, const std::vector<NodeDescriptor>& descriptors) {
  std::vector<ViewNode> nodes;
  for (const NodeDescriptor& descriptor : descriptors) {
    const NodeId id = make_node_id(descriptor.name);
    const ViewNode* existing_node = view.find_node(id);
    nodes.push_back(existing_node != nullptr ? *existing_node : ViewNode{.id = id});
    nodes.back().descriptor = descriptor;
  }
  view.nodes = std::move(nodes);
  return view;
}

absl::Status validate_configuration_change(const View& current, const View& proposed) {
  std::size_t weighted_count = 0;
  for (const ViewNode& node : proposed.nodes) {
    weighted_count += node.descriptor.weight > 0 ? 1 : 0;
    if (proposed.find_node(node.id) != &node) {
      return absl::InvalidArgumentError(
          fmt::format("node name \"{}\" appears twice", node.descriptor.name));
    }
  }
  if (weighted_count == 0 || weighted_count > max_weighted_node_count ||
      proposed.nodes.size() > max_weighted_node_count + 1) {
    return absl::InvalidArgumentError(fmt::format(
        "a configuration has 1 to {} weighted nodes and at most {} nodes; found {} and {}",
        max_weighted_node_count, max_weighted_node_count + 1, weighted_count,
        proposed.nodes.size()));
  }
  // Two quorums are disjoint exactly if some current quorum's complement is a proposed quorum.
  for (std::uint32_t subset = 0; subset < (1U << current.nodes.size()); ++subset) {
    const auto is_in_subset = [&](const ViewNode& node) {
      const ViewNode* current_node = current.find_node(node.id);
      return current_node != nullptr &&
             ((subset >> (current_node - current.nodes.data())) & 1U) != 0;
    };
    if (Quorum::from_selection(current, is_in_subset).is_complete() &&
        Quorum::from_selection(proposed, std::not_fn(is_in_subset)).is_complete()) {
      return absl::InvalidArgumentError(
          "a quorum of the current configuration and a quorum of the proposed one can be "
          "disjoint; change one node or one unit of weight at a time");
    }
  }
  return absl::OkStatus();
}

Batch encode_view_batch(const View& view, Epoch epoch, WallTime timestamp) {
  return {{.kind = BatchKind::view,
           .epoch = epoch,
           .first_sequence_number = view.sequence_number,
           .timestamp = timestamp},
          encode(view)};
}

View decode_view_batch(const Batch& batch) {
  View view = decode<View>(batch.get_payload());
  if (const std::size_t node_count = std::max(view.nodes.size(), view.previous_nodes.size());
      node_count > max_weighted_node_count + 1) {
    throw DecodeError(fmt::format("view_id={} has {} nodes", view.view_id, node_count));
  }
  return view;
}

}  // namespace quorate
