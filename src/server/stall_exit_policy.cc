#include "server/stall_exit_policy.h"

#include <set>

#include "group/quorum.h"

namespace quorate {
namespace {

constexpr Duration max_progress_age = std::chrono::seconds(5);

}  // namespace

bool StallExitPolicy::should_exit(const ReplicaStatus& status, MonotonicTime current_time) {
  std::set<std::string> working_names;
  for (const PeerSummary& peer : status.peers) {
    PeerProgress& progress =
        progress_by_name_.try_emplace(peer.name, PeerProgress{peer.applied_sequence_number})
            .first->second;
    if (peer.applied_sequence_number > progress.applied_sequence_number) {
      progress.progress_time = progress.observation_time;
    }
    progress.applied_sequence_number = peer.applied_sequence_number;
    progress.observation_time = current_time;
    // A synced node is confirmed, so a quorum of them satisfies the restart rule.
    if (peer.is_reachable && peer.state == NodeState::synced &&
        peer.applied_sequence_number > status.applied_sequence_number &&
        progress.progress_time >= current_time - max_progress_age) {
      working_names.insert(peer.name);
    }
  }
  const auto is_working = [&](const ViewNode& node) {
    return working_names.contains(node.descriptor.name);
  };
  // Only a synced node keeps its children, so a parent has applied what it sent a while ago.
  const bool has_working_parent = !status.tree.parent_name.empty();
  // An applier that waits for disk space resumes by itself.
  return status.load.new_data_capacity > 0 &&
         (has_working_parent || Quorum::from_selection(status.view, is_working).is_complete());
}

}  // namespace quorate
