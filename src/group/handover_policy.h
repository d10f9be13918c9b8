#pragma once

#include <optional>
#include <string_view>

#include "group/group_context.h"

namespace quorate {

// Decides when a sequencer ends its epoch: by resigning, by opening a later one, or by naming a
// successor. Affects availability and latency, never safety.
class HandoverPolicy {
 public:
  explicit HandoverPolicy(GroupContext& context) : context_(context) {}

  // The node is no longer the sequencer.
  void reset();

  // These three measure how long a condition has held, so the sequencer calls them on every tick.

  [[nodiscard]] std::optional<std::string_view> find_resignation_reason();
  // True if a node cannot follow this epoch, because it has promised a later one.
  [[nodiscard]] bool is_later_epoch_needed();
  // Starts a handover that is due, or abandons one that has timed out.
  void update_handover();

  [[nodiscard]] std::optional<NodeId> find_successor() const;
  void start_handover(NodeId successor, std::string_view reason);
  // Zero unless a handover is in progress, during which the sequencer orders nothing.
  [[nodiscard]] NodeId get_successor() const { return successor_; }

 private:
  // Returns true once `condition` has held without interruption for `duration`.
  [[nodiscard]] bool has_persisted(bool condition, Duration duration,
                                   std::optional<MonotonicTime>& start_time) const;
  [[nodiscard]] bool was_lost_recently(const Peer& peer) const;

  GroupContext& context_;
  NodeId successor_;
  MonotonicTime handover_deadline_;
  std::optional<MonotonicTime> closer_node_time_;
  std::optional<MonotonicTime> higher_promise_time_;
  std::optional<MonotonicTime> stall_time_;
};

}  // namespace quorate
