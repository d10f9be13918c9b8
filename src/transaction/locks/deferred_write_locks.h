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
#include "transaction/locks/write_dependencies.h"

namespace quorate {

// A transaction that has left READ COMMITTED writes without locks, and the commit certifies its
// reads instead. It neither certifies a SKIP LOCKED search, nor waits for a row that a write has
// left unchanged. So the writes are locked before such a search or commit. Each lock lasts as long
// as one of its writes, whatever savepoints lie between them. See
// journal/bugs/skip-locked-missed-lock-holder.md. Not thread-safe.
class DeferredWriteLocks {
 public:
  // The arguments must outlive the object.
  DeferredWriteLocks(RunningTransaction& transaction, LockRequester& requester,
                     ReferencedRows& parents)
      : transaction_(transaction), requester_(requester), parents_(parents) {}

  void add_unchanged_row(std::string_view key, LockMode mode);
  // Forgets the rows that were added after the lock position `position`.
  void roll_back_unchanged_rows(std::uint64_t position);
  // Whether lock_writes() has yet to lock one of them.
  [[nodiscard]] bool has_unchanged_rows() const { return !unchanged_rows_.empty(); }
  // Locks those rows, `changing_rows`, the parents, and the keys that were written from `start` on.
  // May wait. Returns false if they exceed a limit, or if the request fails within a statement,
  // whose lock_timeout and handlers may not be those of the writes. With `is_for_commit`, that
  // throws instead, and lacks_holder_commits() is not updated. Beyond a limit, it locks ranges if
  // has_unchanged_rows(), and otherwise nothing.
  [[nodiscard]] bool lock_writes(WritePosition start, const ChangingRows& changing_rows,
                                 bool is_for_commit);
  // Whether the transaction's snapshot may lack the commit of an earlier holder of a locked key.
  [[nodiscard]] bool lacks_holder_commits() const {
    return transaction_.snapshot->get_sequence_number() < contended_sequence_number_;
  }
  // Call after the writes have been rolled back to a savepoint with the lock position `position`.
  // Returns whether it has released a lock.
  bool release_undone_locks(std::uint64_t position);
  [[nodiscard]] std::uint64_t get_position() const {
    return std::max(held_locks_.get_position(),
                    unchanged_rows_.empty() ? 0 : unchanged_rows_.back().position);
  }
  [[nodiscard]] const HeldLocks::LockMap& get_locks() const { return held_locks_.get_locks(); }

 private:
  // The part of the transaction's work that is locked.
  struct Progress {
    WritePosition write_position;
    std::size_t parent_count = 0;
  };
  struct UnchangedRow {
    // A range only after merge_unchanged_rows().
    KeyInterval keys;
    LockMode mode;
    std::uint64_t position;
  };

  // Bounds the size of unchanged_rows_. A rollback then forgets all of these rows or none.
  void merge_unchanged_rows();
  [[nodiscard]] bool may_have_earlier_holder(const LockRequest& request);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  ReferencedRows& parents_;
  HeldLocks held_locks_;
  // Those that are not locked yet. A rollback does not release the locks of the others.
  std::vector<UnchangedRow> unchanged_rows_;
  std::size_t unchanged_key_size_ = 0;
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
