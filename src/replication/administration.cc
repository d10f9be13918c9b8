#include "replication/administration.h"

#include <algorithm>
#include <utility>

namespace quorate {
namespace {

// In units of quorum_loss_timeout.
constexpr int operation_timeout_factor = 5;

bool has_configuration(const View& view, const std::vector<NodeDescriptor>& nodes) {
  return std::ranges::equal(view.nodes, nodes, {}, &ViewNode::descriptor);
}

}  // namespace

MonotonicTime Administration::compute_operation_deadline() const {
  return parts_.thread.current_time +
         operation_timeout_factor * parts_.options.group.quorum_loss_timeout;
}

void Administration::initialize_cluster(ClusterId cluster_id, StatusCallback callback) {
  const absl::Status status =
      parts_.group.initialize_cluster(make_seed_view(cluster_id, parts_.options.nodes));
  if (!status.ok()) {
    callback(status);
    return;
  }
  operations_.push_back(
      {[this] {
         return node_state_.get_state() == NodeState::synced ? std::optional(absl::OkStatus())
                                                             : std::nullopt;
       },
       compute_operation_deadline(),
       absl::DeadlineExceededError("not every node has confirmed the new cluster"),
       std::move(callback)});
}

void Administration::change_configuration(Replica::ConfigurationEdit edit, StatusCallback callback,
                                          std::string mutations) {
  GroupMember& group = parts_.group;
  std::vector<NodeDescriptor> nodes;
  for (const ViewNode& node : group.get_log().get_latest_view().nodes) {
    nodes.push_back(node.descriptor);
  }
  edit(nodes);
  const SequenceNumber last_sequence_number = group.get_log().get_last_position().sequence_number;
  if (absl::Status status = group.propose_configuration(nodes, std::move(mutations));
      !status.ok()) {
    callback(std::move(status));
    return;
  }
  operations_.push_back(
      {[this, last_sequence_number, nodes = std::move(nodes),
        epoch = group.get_promised_epoch()]() -> std::optional<absl::Status> {
         const View& view = applier_.get_view();
         if (view.configuration_sequence_number > last_sequence_number &&
             has_configuration(view, nodes)) {
           return view.previous_nodes.empty() ? std::optional(absl::OkStatus()) : std::nullopt;
         }
         if (applier_.get_state().position.epoch > epoch) {
           return absl::UnavailableError("the sequencer changed before the configuration did");
         }
         return std::nullopt;
       },
       compute_operation_deadline(),
       absl::DeadlineExceededError(
           "the configuration change is not stable, and may still become so"),
       std::move(callback)});
}

void Administration::leave_group(StatusCallback callback) {
  node_state_.start_draining();
  operations_.push_back({[this]() -> std::optional<absl::Status> {
                           if (origin_.is_idle()) {
                             node_state_.start_leaving();
                           }
                           const GroupMember& group = parts_.group;
                           const GroupIdentity& identity = group.get_identity();
                           const bool has_left =
                               group.get_role() == Role::sequencer
                                   ? group.can_order() && !group.find_successor()
                                   : !group.is_primary() ||
                                         !group.get_log().get_stable_view().has_member(
                                             identity.node, identity.boot);
                           // The final flush needs the log to hold what is applied.
                           const bool is_log_synced = group.get_durable_sequence_number() >=
                                                      applier_.get_released_sequence_number();
                           return node_state_.is_leaving() && has_left && is_log_synced
                                      ? std::optional(absl::OkStatus())
                                      : std::nullopt;
                         },
                         parts_.thread.current_time + parts_.options.group.quorum_loss_timeout,
                         absl::OkStatus(), std::move(callback)});
}

void Administration::poll_operations() {
  for (PendingOperation& operation : std::exchange(operations_, {})) {
    if (std::optional<absl::Status> result = operation.poll()) {
      status_publisher_.publish_status(node_state_.get_state());
      operation.callback(*std::move(result));
    } else if (parts_.thread.current_time >= operation.deadline) {
      operation.callback(operation.timeout_status);
    } else {
      operations_.push_back(std::move(operation));
    }
  }
}

void Administration::abandon_operations() {
  for (PendingOperation& operation : std::exchange(operations_, {})) {
    operation.callback(operation.timeout_status);
  }
}

}  // namespace quorate
