#pragma once

#include <map>
#include <optional>
#include <string>

#include "replication/status.h"

namespace quorate {

// Decides whether a node whose applier has stalled exits, so that its supervisor restarts it. It
// does only if the others are seen to work without it: an entry that stalls every applier, or a
// restart that costs the quorum, would make matters worse.
class StallExitPolicy {
 public:
  // Call repeatedly during a stall.
  [[nodiscard]] bool should_exit(const ReplicaStatus& status, MonotonicTime current_time);

 private:
  struct PeerProgress {
    SequenceNumber applied_sequence_number;
    MonotonicTime observation_time;
    // The peer has applied an entry since.
    std::optional<MonotonicTime> progress_time;
  };

  std::map<std::string, PeerProgress> progress_by_name_;
};

}  // namespace quorate
