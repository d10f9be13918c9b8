#pragma once

#include "group/group_member.h"
#include "replication/commit_tracer.h"

namespace quorate {

// Logs commit gaps, at most one per second, with the node that was waited for and the cause.
class GapReporter {
 public:
  explicit GapReporter(const GroupMember& group) : group_(group) {}

  void report_gap(const CommitTracer::Gap& gap, MonotonicTime current_time);

 private:
  [[nodiscard]] std::string list_slowest_peers() const;

  const GroupMember& group_;
  MonotonicTime next_report_time_;
};

}  // namespace quorate
