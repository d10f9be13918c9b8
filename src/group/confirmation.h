#pragma once

#include <map>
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

  // Lasts for this process, except while lacks_committed_view().
  void confirm_process(std::string_view reason);
  // Confirms the process once it durably holds a stable view that admits its boot. That view was
  // ordered after the process started, so the log before it holds whatever the disk has forgotten.
  void update_confirmation();
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_ && !lacks_committed_view(); }

  void record_committed_view(NodeId sender, const CommittedView& view) {
    committed_views_[sender] = view;
  }
  // True if this node is the sole voter of its latest view, and another node has shown a committed
  // view that its log lacks. A sole voter holds every committed entry unless its disk is old.
  [[nodiscard]] bool lacks_committed_view() const { return missing_view_.has_value(); }
  // True if a log that ends at last_position lacks that view too.
  [[nodiscard]] bool precedes_missing_view(LogPosition last_position) const {
    return missing_view_ && last_position < *missing_view_;
  }
  // Logs the missing view at intervals.
  void report_missing_view();

  // Call it on every tick.
  void update_quorum_wait(bool has_quorum, SequenceNumber cluster_stable_sequence_number);
  [[nodiscard]] const std::optional<QuorumWait>& get_quorum_wait() const { return quorum_wait_; }

 private:
  [[nodiscard]] std::optional<LogPosition> find_missing_view() const;
  [[nodiscard]] std::optional<QuorumWait> find_quorum_wait(
      NodeTable::StatusPredicate can_vote) const;

  GroupContext& context_;
  bool is_confirmed_ = false;
  std::optional<QuorumWait> quorum_wait_;
  MonotonicTime next_report_time_;
  std::map<NodeId, CommittedView> committed_views_;
  std::optional<LogPosition> missing_view_;
  MonotonicTime next_missing_view_report_time_;
};

}  // namespace quorate
