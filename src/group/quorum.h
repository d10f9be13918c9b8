#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "group/view.h"

namespace quorate {

enum class VoteKind : std::uint8_t {
  absent,
  // The node has answered, but its incarnation cannot vote.
  abstention,
  // From a process whose disk may have been rolled back.
  unconfirmed,
  confirmed,
};

struct Vote {
  VoteKind kind = VoteKind::absent;
  // A voter supports every value up to this one, and is absent for the others.
  std::uint64_t value = 0;
};

// The votes of a view's nodes on one decision, and the only definition of when they suffice:
//
// 1. The voters hold a strict majority of the configured weight and of the configured nodes.
// 2. The restart rule: the absent nodes and any one unconfirmed voter are no such majority.
//
// During a configuration change, both must hold for the old and for the new configuration.
// docs/fault-model.md gives the reasons.
class Quorum {
 public:
  Quorum(const View& view, absl::FunctionRef<Vote(const ViewNode&)> get_vote);
  // In these two, every vote is confirmed, as that of a synced node is.
  [[nodiscard]] static Quorum from_selection(const View& view,
                                             absl::FunctionRef<bool(const ViewNode&)> is_selected);
  [[nodiscard]] static Quorum from_values(
      const View& view, absl::FunctionRef<std::uint64_t(const ViewNode&)> get_value);

  // Checks only the first condition.
  [[nodiscard]] bool has_majority() const { return is_majority(select_voters(0)); }
  [[nodiscard]] bool is_complete() const { return is_complete_for(0); }
  // The highest value for which the quorum is complete, or zero.
  [[nodiscard]] std::uint64_t find_highest_value() const;
  // How many of the voters, whichever they are, can fail and leave a majority. -1 without one.
  [[nodiscard]] int count_tolerated_failures() const;
  // The absent nodes that have weight.
  [[nodiscard]] std::vector<NodeId> list_absent_nodes() const;
  // The unconfirmed voters for which the restart rule fails.
  [[nodiscard]] std::vector<NodeId> list_blocking_voters() const {
    return list_nodes(select_blocking_voters(select_voters(0)));
  }

 private:
  // Bit i stands for entries_[i].
  using NodeMask = std::uint32_t;
  struct Entry {
    NodeId node;
    Vote vote;
    // In View::nodes and View::previous_nodes.
    std::array<std::uint32_t, 2> weights{};
  };

  [[nodiscard]] NodeMask select_voters(std::uint64_t value) const;
  [[nodiscard]] NodeMask select_blocking_voters(NodeMask voters) const;
  [[nodiscard]] bool is_majority_of(std::size_t configuration_index, NodeMask nodes) const;
  [[nodiscard]] bool is_majority(NodeMask nodes) const;
  [[nodiscard]] bool is_complete_for(std::uint64_t value) const;
  [[nodiscard]] std::vector<NodeId> list_nodes(NodeMask nodes) const;

  // Only nodes with weight.
  absl::InlinedVector<Entry, max_weighted_node_count> entries_;
  std::size_t configuration_count_;
  NodeMask abstaining_nodes_ = 0;
  NodeMask unconfirmed_nodes_ = 0;
};

}  // namespace quorate
