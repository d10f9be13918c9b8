#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"
#include "transaction/locks/referenced_rows.h"
#include "transaction/locks/unchanged_rows.h"

namespace quorate {

// Above READ COMMITTED, only the commit waits for the locks on a transaction's written rows and
// parents. That order could deadlock with the locks that it takes in between, so it then requests
// these keys beforehand. The commit does not depend on the requests, and they end in a deadlock.
// Not thread-safe.
class ReferenceLocks {
 public:
  // The arguments must outlive the object.
  ReferenceLocks(RunningTransaction& transaction, LockRequester& requester,
                 const HeldLocks& held_locks, ReferencedRows& parents,
                 const UnchangedRows& unchanged_rows)
      : transaction_(transaction),
        requester_(requester),
        held_locks_(held_locks),
        parents_(parents),
        unchanged_rows_(unchanged_rows) {}

  // Requests the new parents, and with `includes_writes` the newly written or unchanged keys. Does
  // not wait. With `includes_writes`, returns whether this node knows that the request will have to
  // wait.
  bool submit_request(bool includes_writes);
  // Whether this node knows that a request waits or has been lost.
  [[nodiscard]] bool is_waiting() const;
  // Submits a lost request again, and waits for every request. Withdraws one that fails.
  void wait_for_requests();

  [[nodiscard]] std::uint64_t get_position() const {
    return locks_.empty() ? 0 : locks_.back().position;
  }
  // The next request has their keys again, unless those are rolled back.
  void release_locks_after(std::uint64_t position);
  [[nodiscard]] std::uint32_t get_parent_count() const {
    return static_cast<std::uint32_t>(parents_.get_ordered_keys().size());
  }
  // Forgets the parents after the first `parent_count`.
  void roll_back_parents(std::size_t parent_count);

  [[nodiscard]] std::vector<LockHandle*> list_handles() const;

 private:
  // How much of the transaction's work has been requested.
  struct Progress {
    std::size_t parent_count = 0;
    WritePosition write_position;
    std::uint64_t unchanged_row_position = 0;
    std::size_t written_key_size = 0;
  };
  struct Lock {
    // Null once it is withdrawn.
    std::unique_ptr<LockHandle> handle;
    LockRequest request;
    std::uint64_t position = 0;
    Progress previous_progress;
  };

  void add_unchanged_rows(LockRequest& request);
  void add_written_keys(LockRequest& request);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  const HeldLocks& held_locks_;
  ReferencedRows& parents_;
  const UnchangedRows& unchanged_rows_;
  std::vector<Lock> locks_;
  Progress progress_;
};

}  // namespace quorate
