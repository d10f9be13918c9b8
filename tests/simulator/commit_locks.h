#pragma once

#include <memory>
#include <string>
#include <vector>

#include "simulated_node.h"

namespace quorate::simulation {

// The implicit locks of one simulated commit. It takes the place of
// transaction/locks/implicit_locks.h, which needs fibers.
class CommitLocks {
 public:
  CommitLocks(const Environment& environment, SimulatedNode& node)
      : environment_(environment), node_(node), owner_(node.get_lock_client().create_owner()) {}

  // Calls `callback` in a later task, once the request is granted or final.
  void acquire_lock(LockRequest request, OutcomeCallback callback);
  // After VerdictKind::locked: first a probe of `key`, then turns for `written_keys` too.
  void await_writers_turn(const std::string& key, std::vector<KeyInterval> written_keys,
                          OutcomeCallback callback);
  // Inserts the claim, if there is one, before `read_set`.
  void attach_claim(std::string& read_set) const;
  // Checks that `key`, for which a commit was rejected, is not one that this client has locked.
  void check_rejection(const std::string& key) const;
  void release_locks();

 private:
  struct Request {
    LockRequest request;
    std::shared_ptr<const LockTicket> ticket;
  };

  Environment environment_;
  SimulatedNode& node_;
  LockId owner_;
  bool has_probed_ = false;
  std::vector<Request> requests_;
};

}  // namespace quorate::simulation
