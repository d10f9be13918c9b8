#pragma once

#include <optional>
#include <string>
#include <vector>

#include "group/group_context.h"
#include "group/quorum_wait.h"

namespace quorate {

// Whether this process counts as confirmed under the restart rule of Quorum, and whom the node
// waits for while that rule blocks it.
class Confirmation {
 public:
  explicit Confirmation(GroupContext& context) : context_(context) {}

  // Irreversible for this process.
  void confirm_process(std::string_view reason);
  // Confirms the process once it durably holds a stable view that admits its boot. That view was
  // ordered after the process started, so the log before it holds whatever the disk has forgotten.
  void update_confirmation();
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

  // Call it on every tick.
  void update_quorum_wait(bool has_quorum, SequenceNumber cluster_stable_sequence_number);
  [[nodiscard]] const std::optional<QuorumWait>& get_quorum_wait() const { return quorum_wait_; }

 private:
  [[nodiscard]] std::optional<QuorumWait> find_quorum_wait(
      NodeTable::StatusPredicate can_vote) const;

  GroupContext& context_;
  bool is_confirmed_ = false;
  std::optional<QuorumWait> quorum_wait_;
  MonotonicTime next_report_time_;
};

}  // namespace quorate
