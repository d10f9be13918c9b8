#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "common/batch.h"
#include "common/cluster_version.h"
#include "common/identifiers.h"
#include "common/tagged_fields.h"
#include "group/epoch_history.h"
#include "group/position_history.h"

namespace quorate {

// Nodes with a positive weight. A configuration may hold one learner more.
inline constexpr std::size_t max_weighted_node_count = 9;

// What an operator configures.
struct NodeDescriptor {
  std::string name;
  std::string site;
  std::string peer_address;
  // Zero makes the node a learner: it replicates, and counts on neither side of a quorum.
  std::uint32_t weight = 1;

  bool operator==(const NodeDescriptor&) const = default;
  void serialize(auto& archive) { archive(name, site, peer_address, weight); }
};

struct ViewNode {
  NodeId id;
  NodeDescriptor descriptor;
  // The only disk of this node whose promises and acknowledgements can count.
  Incarnation incarnation;
  // The view entry that first named `incarnation`.
  SequenceNumber incarnation_sequence_number;
  // False until that entry is stable and the node holds it.
  bool is_voter = false;
  // The admitted process, or zero if the node is not a member of this view.
  BootId member_boot;
  // Small, unique, and constant while the node is configured. From cluster version 3 on, and
  // stored at the end of the View.
  std::optional<std::uint8_t> index;

  bool operator==(const ViewNode&) const = default;
  void serialize(auto& archive) {
    archive(id, descriptor, incarnation, incarnation_sequence_number, is_voter, member_boot);
  }
};

// Throws DecodeError.
void require_supported_cluster_version(ClusterVersion version);

// The payload of a view entry: the whole configuration and membership. A view applies from the
// moment it is appended, and is reverted if it is truncated.
struct View {
  ClusterId cluster_id;
  // Counts view entries.
  std::uint64_t view_id = 0;
  SequenceNumber sequence_number;
  // The last view entry that started or ended a change of the nodes or their weights.
  SequenceNumber configuration_sequence_number;
  NodeId sequencer;
  std::vector<ViewNode> nodes;
  // Why the view changed, for operators.
  std::string reason;
  // Applies to the entries after this one.
  ClusterVersion cluster_version = ClusterVersion::v1;
  // From cluster version 3 on.
  EpochHistory epoch_history;
  // From cluster version 4 on, a configuration change takes two view entries. From the first until
  // the second, these are the nodes before the change, and every decision needs their quorum too.
  std::vector<ViewNode> previous_nodes;
  // From cluster version 6 on, the last epoch that copies elected, which may have abandoned
  // commits.
  Epoch history_epoch;
  // From cluster version 6 on.
  PositionHistory position_history;
  // From cluster version 6 on, what this entry commits with a configuration change, uncertified.
  std::string mutations;

  bool operator==(const View&) const = default;
  [[nodiscard]] const ViewNode* find_node(NodeId id) const;
  [[nodiscard]] const ViewNode* find_previous_node(NodeId id) const;
  // True if the node may receive the log: it is configured, or its removal is in progress.
  [[nodiscard]] bool has_replica(NodeId id) const {
    return find_node(id) != nullptr || find_previous_node(id) != nullptr;
  }
  [[nodiscard]] bool has_member(NodeId id, BootId boot) const;
  [[nodiscard]] bool has_voter(NodeId id, Incarnation incarnation) const;
  // False for a learner, and for a node outside the configuration.
  [[nodiscard]] bool has_weight(NodeId id) const;
  // True if no other node has weight, in the current or in the previous configuration.
  [[nodiscard]] bool is_sole_voter(NodeId id) const;
  // A seed view starts a new cluster: it has no voters, so its first epoch needs every node.
  [[nodiscard]] bool is_seed() const;

  void serialize(auto& archive) {
    archive(cluster_id, view_id, sequence_number, configuration_sequence_number, sequencer, nodes,
            reason);
    if (archive.has_trailing_fields(cluster_version > ClusterVersion::v1)) {
      archive(cluster_version);
      require_supported_cluster_version(cluster_version);
    }
    if (archive.has_trailing_fields(!epoch_history.empty() || position_history.first_position)) {
      archive(epoch_history);
      for (ViewNode& node : nodes) {
        archive(node.index);
      }
      serialize_trailing_tagged_fields(archive, tag_field<1>(previous_nodes),
                                       tag_field<140>(history_epoch),
                                       tag_field<280>(position_history), tag_field<281>(mutations));
    }
  }
};

View make_seed_view(ClusterId cluster_id, const std::vector<NodeDescriptor>& descriptors);
// Returns `view` with the given nodes; those that it already has keep their state.
View replace_configuration(View view, const std::vector<NodeDescriptor>& descriptors);
// Checks the node count, that names are unique, and that every quorum of `current` intersects
// every quorum of `proposed`.
absl::Status validate_configuration_change(const View& current, const View& proposed);

Batch encode_view_batch(const View& view, Epoch epoch, WallTime timestamp);
// Throws DecodeError.
View decode_view_batch(const Batch& batch);

}  // namespace quorate
