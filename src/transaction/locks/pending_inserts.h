#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "transaction/errors.h"
#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"

namespace quorate {

// Another transaction has committed the `key` of a pending insert, or has removed that parent.
class PendingInsertError : public ConflictError {
 public:
  PendingInsertError(std::string violated_key, std::uint32_t violated_constraint_id,
                     SequenceNumber snapshot)
      : ConflictError(std::move(violated_key), {}, snapshot),
        constraint_id(violated_constraint_id) {}

  // That of PendingInserts::add_parent(). Zero for a new key.
  std::uint32_t constraint_id;
};

// The INSERT statements of a READ COMMITTED block that have returned before their locks were
// granted. Invariant: their new keys are absent from the transaction's snapshot, and their parents
// are present. Their locks enter HeldLocks only with a snapshot that follows the grant. See
// journal/pending-inserts.md. Not thread-safe.
class PendingInserts {
 public:
  // The arguments must outlive the object.
  PendingInserts(RunningTransaction& transaction, LockRequester& requester, HeldLocks& held_locks)
      : transaction_(transaction), requester_(requester), held_locks_(held_locks) {}

  void begin_statement() { statement_parents_.clear(); }
  // The running statement references `key` through the foreign key `constraint_id`.
  void add_parent(std::string_view key, std::uint32_t constraint_id) {
    statement_parents_.try_emplace(std::string(key), constraint_id);
  }
  // Submits the running statement's request, unless this node knows of a conflict or has not cached
  // the locks on its tables. Returns false if the caller must request it.
  [[nodiscard]] bool try_submit_request(const LockAcquisition& acquisition);
  // Returns true, after a wait, if `snapshot` contradicts an insert and may precede its grant. A
  // later one may then agree with it again.
  [[nodiscard]] bool wait_if_violated(const Snapshot& snapshot);
  // Call before the transaction moves to `snapshot`. Throws PendingInsertError.
  void follow_snapshot(const Snapshot& snapshot);
  // Throws PendingInsertError unless the invariant holds in `snapshot`.
  void validate_keys(const Snapshot& snapshot) const;
  // Call before any other statement reads rows or requests locks, since that must follow the
  // earlier holders of the parents. Returns whether the transaction needs a later snapshot.
  [[nodiscard]] bool wait_for_parents();
  // The same for all requests.
  bool wait_for_grants() { return wait_for_requests(inserts_.size()); }
  // Call before the commit, which needs none of the grants.
  void certify_parents();

  [[nodiscard]] bool is_empty() const { return inserts_.empty(); }
  [[nodiscard]] std::uint64_t get_position() const {
    return inserts_.empty() ? 0 : inserts_.back().lock.handle->get_number();
  }
  void release_locks_after(std::uint64_t position);
  [[nodiscard]] std::vector<LockHandle*> list_handles() const;

 private:
  using ConstraintIds = std::map<std::string, std::uint32_t>;
  struct Insert {
    HeldLock lock;
    ConstraintIds parents;
    // What this node had applied when it first saw the grant. Zero until then.
    SequenceNumber grant_sequence_number;
  };

  [[nodiscard]] static std::optional<std::size_t> find_violated_key(const LockRequest& request,
                                                                    const Snapshot& snapshot);

  // Waits for the first `insert_count` requests in order. Returns whether there are any.
  bool wait_for_requests(std::size_t insert_count);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  HeldLocks& held_locks_;
  // In the order of their requests. Each is granted only after its predecessor.
  std::vector<Insert> inserts_;
  ConstraintIds statement_parents_;
};

}  // namespace quorate
