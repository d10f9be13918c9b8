#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"
#include "transaction/locks/referenced_rows.h"
#include "transaction/locks/unchanged_rows.h"
#include "transaction/locks/write_dependencies.h"

namespace quorate {

// A transaction that has left READ COMMITTED writes without locks, and the commit certifies its
// reads instead. It does not certify a SKIP LOCKED search, so the writes are locked before one. So
// are its UnchangedRows before any lock, and below cluster version 6 before the commit. Each lock
// lasts as long as one of its writes, whatever savepoints lie between them. See
// journal/bugs/skip-locked-missed-lock-holder.md. Not thread-safe.
class DeferredWriteLocks {
 public:
  // The arguments must outlive the object.
  DeferredWriteLocks(RunningTransaction& transaction, LockRequester& requester,
                     ReferencedRows& parents, UnchangedRows& unchanged_rows)
      : transaction_(transaction),
        requester_(requester),
        parents_(parents),
        unchanged_rows_(unchanged_rows) {}

  // Locks and removes the unchanged rows. Also locks `changing_rows`, the parents, and the keys
  // that were written from `start` on. May wait. Returns false if they exceed a limit, or if the
  // request fails within a statement, whose lock_timeout and handlers may not be those of the
  // writes. With `is_for_commit`, that throws instead, and lacks_holder_commits() is not updated.
  // Beyond a limit, it locks ranges if there are unchanged rows, and otherwise nothing.
  [[nodiscard]] bool lock_writes(WritePosition start, const ChangingRows& changing_rows,
                                 bool is_for_commit);
  // Whether the transaction's snapshot may lack the commit of an earlier holder of a locked key.
  [[nodiscard]] bool lacks_holder_commits() const {
    return transaction_.snapshot->get_sequence_number() < contended_sequence_number_;
  }
  // Call after the writes have been rolled back to a savepoint with the lock position `position`.
  // Returns whether it has released a lock.
  bool release_undone_locks(std::uint64_t position);
  [[nodiscard]] std::uint64_t get_position() const { return held_locks_.get_position(); }
  [[nodiscard]] const HeldLocks::LockMap& get_locks() const { return held_locks_.get_locks(); }

 private:
  // The part of the transaction's work that is locked.
  struct Progress {
    WritePosition write_position;
    std::size_t parent_count = 0;
  };

  [[nodiscard]] bool may_have_earlier_holder(const LockRequest& request);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  ReferencedRows& parents_;
  // A rollback does not release the locks of those that it has removed.
  UnchangedRows& unchanged_rows_;
  HeldLocks held_locks_;
  Progress progress_;
  // By the position of each lock that a rollback can release: the progress before it.
  std::map<std::uint64_t, Progress> previous_progress_;
  // What this node had applied after the latest grant that may have followed another holder.
  SequenceNumber contended_sequence_number_;
  // The number of requests on the snapshot with that sequence number.
  SequenceNumber counted_sequence_number_;
  int request_count_ = 0;
  // The keys have exceeded a limit.
  bool is_incomplete_ = false;
  // Only the commit then waits again, so that the timeouts do not add up.
  bool has_failed_request_ = false;
};

}  // namespace quorate
