#pragma once

#include <optional>
#include <vector>

#include "group/group_member.h"
#include "replication/node_state_tracker.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"

namespace quorate {

// The calls of Replica that wait for the cluster: initialization, configuration changes and
// leaving.
class Administration {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
  };

  using StatusCallback = Replica::StatusCallback;

  Administration(const Dependencies& dependencies, const Applier& applier, const Origin& origin,
                 NodeStateTracker& node_state, StatusPublisher& status_publisher)
      : parts_(dependencies),
        applier_(applier),
        origin_(origin),
        node_state_(node_state),
        status_publisher_(status_publisher) {}

  void initialize_cluster(ClusterId cluster_id, StatusCallback callback);
  void change_configuration(Replica::ConfigurationEdit edit, StatusCallback callback,
                            std::string mutations);
  void leave_group(StatusCallback callback);

  // Ends the operations that have a result or have timed out.
  void poll_operations();
  // Ends every operation as if it had timed out.
  void abandon_operations();

 private:
  struct PendingOperation {
    // Returns the result once there is one.
    absl::AnyInvocable<std::optional<absl::Status>()> poll;
    MonotonicTime deadline;
    absl::Status timeout_status;
    StatusCallback callback;
  };

  [[nodiscard]] MonotonicTime compute_operation_deadline() const;

  Dependencies parts_;
  const Applier& applier_;
  const Origin& origin_;
  NodeStateTracker& node_state_;
  StatusPublisher& status_publisher_;
  std::vector<PendingOperation> operations_;
};

}  // namespace quorate
