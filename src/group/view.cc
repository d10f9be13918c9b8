#include "group/view.h"

#include <absl/container/inlined_vector.h>

#include "common/codec.h"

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

bool View::is_quorum(absl::FunctionRef<bool(const ViewNode&)> is_selected) const {
  std::uint64_t configured_weight = 0;
  std::uint64_t configured_count = 0;
  std::uint64_t selected_weight = 0;
  std::uint64_t selected_count = 0;
  for (const ViewNode& node : nodes) {
    if (node.descriptor.weight == 0) {
      continue;
    }
    configured_weight += node.descriptor.weight;
    ++configured_count;
    if (is_selected(node)) {
      selected_weight += node.descriptor.weight;
      ++selected_count;
    }
  }
  return 2 * selected_weight > configured_weight && 2 * selected_count > configured_count;
}

std::uint64_t View::find_quorum_value(
    absl::FunctionRef<std::uint64_t(const ViewNode&)> get_value) const {
  absl::InlinedVector<std::uint64_t, max_weighted_node_count + 1> values;
  for (const ViewNode& node : nodes) {
    values.push_back(get_value(node));
  }
  std::uint64_t result = 0;
  for (const std::uint64_t candidate : values) {
    if (candidate > result && is_quorum([&](const ViewNode& node) {
          return values[&node - nodes.data()] >= candidate;
        })) {
      result = candidate;
    }
  }
  return result;
}

int View::count_tolerated_failures(absl::FunctionRef<bool(const ViewNode&)> is_available) const {
  std::vector<const ViewNode*> survivors;
  for (const ViewNode& node : nodes) {
    if (is_available(node)) {
      survivors.push_back(&node);
    }
  }
  // Losing the heaviest nodes first is the worst case for both majorities.
  std::ranges::sort(survivors, {}, [](const ViewNode* node) { return node->descriptor.weight; });
  int failure_count = -1;
  while (
      is_quorum([&](const ViewNode& node) { return std::ranges::count(survivors, &node) > 0; })) {
    survivors.pop_back();
    ++failure_count;
  }
  return failure_count;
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
    if (current.is_quorum(is_in_subset) &&
        proposed.is_quorum([&](const ViewNode& node) { return !is_in_subset(node); })) {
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
  return decode<View>(batch.get_payload());
}

}  // namespace quorate
