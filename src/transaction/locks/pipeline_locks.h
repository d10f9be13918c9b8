#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>

#include "transaction/locks/held_locks.h"
#include "transaction/locks/lock_requester.h"

namespace quorate {

// Returns the keys that the running statement probably reads, and then those of each execution of
// the same statement that directly follows it in the client's pipeline, in corresponding order.
using KeyPredictor = absl::FunctionRef<std::vector<std::vector<std::string>>()>;

// The lock requests of a pipeline's point writes, which are submitted together, ahead of their
// statements. None waits for a holder, and a statement uses its own only if the prediction was
// exact. Call release_locks() before any wait. See journal/pipeline-locks.md. Not thread-safe.
class PipelineLocks {
 public:
  struct Lock {
    // Null if no key was missing.
    std::unique_ptr<LockHandle> handle;
    LockAcquisition acquisition;
  };

  // The arguments must outlive the object.
  PipelineLocks(RunningTransaction& transaction, LockRequester& requester,
                const HeldLocks& held_locks)
      : transaction_(transaction), requester_(requester), held_locks_(held_locks) {}

  // Enclose each outermost query. `predictor` is null unless that is a speculative point write.
  void begin_statement(const KeyPredictor* predictor);
  void end_statement() {
    predictor_ = nullptr;
    current_ = {};
  }
  [[nodiscard]] bool has_statement_lock() const { return current_.handle != nullptr; }
  // Returns a granted request for the keys of `acquisition`, which is the running statement's. The
  // handle is null if the caller must request them.
  [[nodiscard]] Lock take_lock(const LockAcquisition& acquisition);
  void release_locks() {
    current_ = {};
    later_locks_.clear();
  }

 private:
  void submit_requests(const LockAcquisition& acquisition);
  [[nodiscard]] bool is_free(const LockRequest& request);
  [[nodiscard]] Lock submit_request(LockAcquisition acquisition);

  RunningTransaction& transaction_;
  LockRequester& requester_;
  const HeldLocks& held_locks_;
  const KeyPredictor* predictor_ = nullptr;
  Lock current_;
  // One for each later statement, the next one last.
  std::vector<Lock> later_locks_;
  // Further predictions would probably waste their requests too.
  bool has_mispredicted_ = false;
};

}  // namespace quorate
