#pragma once

#include <map>
#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "group/group_member.h"

namespace quorate {

// Ranks the peers as donors, by their heartbeats and by how they have served this node.
class DonorSelector {
 public:
  using Filter = absl::FunctionRef<bool(NodeId, const MemberStatus&)>;

  explicit DonorSelector(const GroupMember& group) : group_(group) {}

  // The best reachable peer that is verified in the promised epoch and satisfies `is_eligible`.
  [[nodiscard]] std::optional<NodeId> select_donor(Filter is_eligible);
  // The best one that has the entry after this node's log, and is `required_node` unless that is
  // zero.
  [[nodiscard]] std::optional<NodeId> select_log_donor(NodeId required_node = {});
  // Those among them that are worth a change of donors, best first.
  [[nodiscard]] std::vector<NodeId> list_healthy_donors(Filter is_eligible);
  [[nodiscard]] std::vector<NodeId> list_healthy_log_donors();

  void record_failure(NodeId donor, MonotonicTime time) { histories_[donor].failure_time = time; }
  void record_timeout(NodeId donor, MonotonicTime time) {
    record_failure(donor, time);
    ++histories_[donor].timeout_count;
  }
  void record_reply(NodeId donor) { histories_[donor].timeout_count = 0; }
  void record_refusal(NodeId donor, SequenceNumber sequence_number) {
    histories_[donor].refused_sequence_number = sequence_number;
  }
  // Keeps only the failure times, and those only if is_donor_needed.
  void reset_histories(bool is_donor_needed);

 private:
  struct History {
    // A donor that timed out or failed ranks last.
    MonotonicTime failure_time;
    // It cannot supply this entry, whatever its heartbeats say.
    SequenceNumber refused_sequence_number;
    // Consecutive fetches that it did not answer.
    unsigned timeout_count = 0;
  };

  [[nodiscard]] std::vector<NodeId> rank_donors(Filter is_eligible);
  [[nodiscard]] bool has_range(NodeId node, const MemberStatus& status);

  const GroupMember& group_;
  std::map<NodeId, History> histories_;
};

}  // namespace quorate
