#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "replication/commit_stages.h"
#include "replication/submission.h"

namespace quorate {

// What the Applier reports about this node's submissions; see Origin. By itself, it serves a node
// that submits nothing.
class OutcomeReceiver {
 public:
  virtual ~OutcomeReceiver() = default;

  virtual std::optional<SubmissionTimes> complete_submissions(
      std::span<std::pair<std::uint64_t, Outcome>> /*outcomes*/) {
    return std::nullopt;
  }
  virtual void set_applied_epoch(Epoch /*epoch*/) {}
  virtual void abandon_submissions(OutcomeKind /*refusal*/) {}
};

}  // namespace quorate
