#include "group/quorum.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "common/assert.h"

namespace quorate {

Quorum::Quorum(const View& view, absl::FunctionRef<Vote(const ViewNode&)> get_vote)
    : configuration_count_(view.previous_nodes.empty() ? 1 : 2) {
  const auto add_entry = [&](const ViewNode& node, std::array<std::uint32_t, 2> weights) {
    if (weights[0] == 0 && weights[1] == 0) {
      return;
    }
    QUORATE_ASSERT(entries_.size() < std::numeric_limits<NodeMask>::digits,
                   "view_id={} has more than {} weighted nodes", view.view_id, entries_.size());
    const Vote vote = get_vote(node);
    const NodeMask node_mask = 1U << entries_.size();
    abstaining_nodes_ |= vote.kind == VoteKind::abstention ? node_mask : 0;
    unconfirmed_nodes_ |= vote.kind == VoteKind::unconfirmed ? node_mask : 0;
    entries_.push_back({node.id, vote, weights});
  };
  for (const ViewNode& node : view.nodes) {
    const ViewNode* previous_node = view.find_previous_node(node.id);
    add_entry(node, {node.descriptor.weight,
                     previous_node != nullptr ? previous_node->descriptor.weight : 0});
  }
  for (const ViewNode& node : view.previous_nodes) {
    if (view.find_node(node.id) == nullptr) {
      add_entry(node, {0, node.descriptor.weight});
    }
  }
}

Quorum Quorum::from_selection(const View& view,
                              absl::FunctionRef<bool(const ViewNode&)> is_selected) {
  return {view, [&](const ViewNode& node) {
            return Vote{is_selected(node) ? VoteKind::confirmed : VoteKind::absent};
          }};
}

Quorum Quorum::from_values(const View& view,
                           absl::FunctionRef<std::uint64_t(const ViewNode&)> get_value) {
  return {view, [&](const ViewNode& node) { return Vote{VoteKind::confirmed, get_value(node)}; }};
}

std::uint64_t Quorum::find_highest_value() const {
  std::uint64_t highest_value = 0;
  for (const Entry& entry : entries_) {
    if (entry.vote.value > highest_value && is_complete_for(entry.vote.value)) {
      highest_value = entry.vote.value;
    }
  }
  return highest_value;
}

int Quorum::count_tolerated_failures() const {
  const NodeMask voters = select_voters(0);
  int min_fatal_count = std::popcount(voters);
  for (NodeMask survivors = voters; survivors != 0; survivors = (survivors - 1) & voters) {
    if (!is_majority(survivors)) {
      min_fatal_count = std::min(min_fatal_count, std::popcount(voters & ~survivors));
    }
  }
  return min_fatal_count - 1;
}

std::vector<NodeId> Quorum::list_absent_nodes() const {
  return list_nodes(~(select_voters(0) | abstaining_nodes_));
}

Quorum::NodeMask Quorum::select_voters(std::uint64_t value) const {
  NodeMask voters = 0;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (const Vote& vote = entries_[index].vote;
        vote.kind >= VoteKind::unconfirmed && vote.value >= value) {
      voters |= 1U << index;
    }
  }
  return voters;
}

// An earlier quorum may have consisted of such a voter and absent nodes, so only that voter's disk
// would know of its decision.
Quorum::NodeMask Quorum::select_blocking_voters(NodeMask voters) const {
  const NodeMask absent_nodes = ~(voters | abstaining_nodes_);
  NodeMask blocking_voters = 0;
  for (NodeMask remaining = voters & unconfirmed_nodes_; remaining != 0;
       remaining &= remaining - 1) {
    const NodeMask voter = remaining & ~(remaining - 1);
    for (std::size_t index = 0; index < configuration_count_; ++index) {
      blocking_voters |= is_majority_of(index, absent_nodes | voter) ? voter : 0;
    }
  }
  return blocking_voters;
}

bool Quorum::is_majority_of(std::size_t configuration_index, NodeMask nodes) const {
  std::uint64_t configured_weight = 0;
  std::uint64_t configured_count = 0;
  std::uint64_t selected_weight = 0;
  std::uint64_t selected_count = 0;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    const std::uint32_t weight = entries_[index].weights[configuration_index];
    configured_weight += weight;
    configured_count += weight > 0 ? 1 : 0;
    if (((nodes >> index) & 1U) != 0) {
      selected_weight += weight;
      selected_count += weight > 0 ? 1 : 0;
    }
  }
  return 2 * selected_weight > configured_weight && 2 * selected_count > configured_count;
}

bool Quorum::is_majority(NodeMask nodes) const {
  return is_majority_of(0, nodes) && (configuration_count_ == 1 || is_majority_of(1, nodes));
}

bool Quorum::is_complete_for(std::uint64_t value) const {
  const NodeMask voters = select_voters(value);
  return is_majority(voters) && select_blocking_voters(voters) == 0;
}

std::vector<NodeId> Quorum::list_nodes(NodeMask nodes) const {
  std::vector<NodeId> node_ids;
  for (std::size_t index = 0; index < entries_.size(); ++index) {
    if (((nodes >> index) & 1U) != 0) {
      node_ids.push_back(entries_[index].node);
    }
  }
  return node_ids;
}

}  // namespace quorate
