#pragma once

// Connects a LockClient to its node's replica.

#include <string>
#include <utility>

#include "locking/lock_client.h"
#include "replication/status.h"
#include "replication/submission.h"

namespace quorate {

// `replica` has submit_marker(), and outlives the result.
[[nodiscard]] LockClient::SubmitFunction make_lock_submit_function(auto& replica) {
  return [&replica](std::string payload, absl::AnyInvocable<void(bool)> completion) {
    replica.submit_marker(std::move(payload),
                          [completion = std::move(completion)](const Outcome& outcome) mutable {
                            completion(outcome.kind == OutcomeKind::committed);
                          });
  };
}

// Call from ReplicaHooks::handle_state_change.
inline void report_state_change(LockClient& client, NodeState state) {
  if (state == NodeState::non_primary) {
    client.abandon_locks();
  } else if (state == NodeState::synced) {
    client.request_listing();
  }
}

}  // namespace quorate
