#pragma once

// Connects a LockClient to its node's replica.

#include <string>
#include <utility>

#include "locking/lock_client.h"
#include "replication/replica.h"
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

// Sets the hooks that only the locks use. `get_client` returns the node's LockClient, and is first
// invoked after Replica::start().
void add_lock_hooks(ReplicaHooks& hooks, const auto& get_client) {
  hooks.abandon_waits = [get_client] { get_client().abandon_waiting_requests(); };
  hooks.handle_log_gap = [get_client] { get_client().handle_log_gap(); };
  hooks.handle_grant_notice = [get_client](const GrantNotice& notice) {
    get_client().handle_grant_notice(notice);
  };
  hooks.list_logged_locks = [get_client] { return get_client().list_logged_locks(); };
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
