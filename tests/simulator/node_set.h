#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "group/view.h"

namespace quorate::simulation {

inline constexpr std::size_t max_node_count = 10;
// Bit i stands for the node named "n<i>".
using NodeSet = std::bitset<max_node_count>;

inline std::string_view get_node_name(std::size_t node_index) {
  return std::string_view("n0n1n2n3n4n5n6n7n8n9").substr(2 * node_index, 2);
}

inline std::size_t parse_node_index(std::string_view node_name) {
  return node_name.at(1) - '0';
}

inline std::vector<std::size_t> list_node_indexes(NodeSet nodes) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < max_node_count; ++index) {
    if (nodes[index]) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// The quorum rule is written again here, so that the model does not rely on the code under test.
struct Configuration {
  using Weights = std::array<std::uint32_t, max_node_count>;

  NodeSet nodes;
  Weights weights{};
  // While a change is in progress.
  std::optional<Weights> previous_weights;

  static Configuration from_view(const View& view) {
    Configuration configuration;
    for (const ViewNode& node : view.nodes) {
      const std::size_t index = parse_node_index(node.descriptor.name);
      configuration.nodes.set(index);
      configuration.weights[index] = node.descriptor.weight;
    }
    if (!view.previous_nodes.empty()) {
      configuration.previous_weights = from_view({.nodes = view.previous_nodes}).weights;
    }
    return configuration;
  }

  [[nodiscard]] bool is_quorum(NodeSet selected, NodeSet unconfirmed = {},
                               bool exempts_sole_voter = false) const {
    const auto is_quorum_of = [&](const Weights& counted_weights) {
      const auto could_decide_with_absent_nodes = [&](std::size_t index) {
        const bool is_sole_voter = is_majority(counted_weights, NodeSet().set(index));
        return !(is_sole_voter && exempts_sole_voter) &&
               is_majority(counted_weights, (~selected).set(index));
      };
      return is_majority(counted_weights, selected) &&
             std::ranges::none_of(list_node_indexes(selected & unconfirmed),
                                  could_decide_with_absent_nodes);
    };
    return is_quorum_of(weights) && (!previous_weights || is_quorum_of(*previous_weights));
  }

  [[nodiscard]] static bool is_majority(const Weights& weights, NodeSet selected) {
    std::int64_t weight_margin = 0;
    std::int64_t count_margin = 0;
    for (std::size_t index = 0; index < max_node_count; ++index) {
      const std::int64_t sign = selected[index] ? 1 : -1;
      weight_margin += sign * weights[index];
      count_margin += weights[index] > 0 ? sign : 0;
    }
    return weight_margin > 0 && count_margin > 0;
  }

  [[nodiscard]] std::vector<NodeDescriptor> make_descriptors() const {
    std::vector<NodeDescriptor> descriptors;
    for (const std::size_t index : list_node_indexes(nodes)) {
      const std::string name(get_node_name(index));
      descriptors.push_back({name, "s" + std::to_string(index % 3), name + ":1", weights[index]});
    }
    return descriptors;
  }

  bool operator==(const Configuration&) const = default;
};

}  // namespace quorate::simulation
