#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "replication/submission.h"
#include "transaction/commit/replay_request.h"

namespace quorate {

// One request on the sequencer, from its arrival to its entry. Decides which commands an execution
// runs, and what follows it. Performs no I/O and reads no clock. Not thread-safe.
class PendingReplay {
 public:
  // Throws DecodeError.
  explicit PendingReplay(ForwardedRequest forwarded);

  [[nodiscard]] const ReplayRequest& get_request() const { return request_; }
  // The ascending indexes of the request's commands that the next execution must skip.
  [[nodiscard]] std::span<const std::uint32_t> get_retained_indexes() const {
    return summary_.retained_indexes;
  }
  // Orders, rejects or declines the request, whose execution has produced `replayed` and `result`.
  // Returns false instead if another execution is needed: this one has lost to a commit that was
  // ordered while it ran, or has skipped commands whose dependencies have changed.
  [[nodiscard]] bool try_finish_replay(OrderingService& service, WriteSet replayed,
                                       std::string_view result);

 private:
  // Stops retaining the groups that depend on `key`. Returns false if there is none.
  [[nodiscard]] bool select_dependent_groups(std::string_view key);
  void collect_retained_groups();

  ForwardedRequest forwarded_;
  // Refers to forwarded_.payload. Loses the groups that are selected.
  ReplayRequest request_;
  // The retained read-set with the dependencies of the remaining groups.
  std::string retained_read_set_;
  ReplaySummary summary_;
};

}  // namespace quorate
