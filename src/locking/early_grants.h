#pragma once

#include <string_view>

#include "certification/conflict_index.h"
#include "locking/lock_messages.h"
#include "locking/release_history.h"

namespace quorate {

// Decides on the sequencer whether a statement may continue before the grant of its free lock is
// stable. The invariant: the statement's snapshot has the commit of every earlier conflicting
// holder, and every commit that has changed its reads. A commit without locks counts as a holder of
// the keys that it writes or references. See journal/early-grants.md. Performs no I/O and reads no
// clock. Not thread-safe.
class EarlyGrantPolicy {
 public:
  // Call before each command or commit, with the sequence number and the expiry clock of its entry.
  void begin_entry(SequenceNumber sequence_number, WallTime expiry_clock);
  // Precondition: current_time never decreases.
  void advance_clock(MonotonicTime current_time) { current_time_ = current_time; }

  void record_release(const LockRequest& request) { releases_.record_release(request); }
  // `read_set` is without the claim. Precondition: it is well-formed.
  void record_commit(const LockClaim& claim, std::string_view read_set);
  // Whether the invariant holds for a request that is granted at once. Throws DecodeError.
  [[nodiscard]] bool admit_request(const LockAcquisition& acquisition,
                                   const ConflictIndex& conflict_index);

 private:
  ReleaseHistory releases_;
  WallTime expiry_clock_;
  MonotonicTime current_time_;
  // References cost time in every commit, so they are recorded only until then.
  MonotonicTime reference_deadline_;
  // Of the last commit whose references are not in releases_.
  std::uint64_t unrecorded_position_ = 0;
};

}  // namespace quorate
