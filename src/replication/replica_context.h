#pragma once

#include <span>
#include <string>
#include <utility>

#include <absl/functional/any_invocable.h>

#include "group/group_member.h"
#include "replication/batch_cache.h"
#include "replication/lag_meter.h"
#include "replication/messages.h"
#include "replication/replica.h"

namespace quorate {

// What the parts of a replica share. Belongs to the protocol thread.
struct ReplicaContext {
  const ReplicaOptions options;
  const ReplicaEnvironment environment;
  GroupMember group;
  BatchCache cache;
  LagMeter lag_meter{environment.clock.get_monotonic_time(), 2 * options.max_lag};
  ReplicaCounters counters;
  NodeLoad load;
  MonotonicTime current_time;
  // Thread-safe. Runs the task on the protocol thread as an event of the replica: the clock is read
  // before it, and all parts act on the new state after it.
  absl::AnyInvocable<void(Task) const> post_event;
  // Stops the replica.
  absl::AnyInvocable<void(absl::Status)> fail;

  // Runs `work` on `executor`, then `complete` with its result as an event.
  template <typename Work, typename Complete>
  void run_async(Executor& executor, Work work, Complete complete) {
    executor.post([this, work = std::move(work), complete = std::move(complete)]() mutable {
      post_event([result = work(), complete = std::move(complete)]() mutable {
        complete(std::move(result));
      });
    });
  }

  [[nodiscard]] Duration compute_lag(SequenceNumber applied_sequence_number) const {
    return lag_meter.compute_lag(applied_sequence_number, current_time);
  }
  void send(std::span<const NodeId> destinations, PeerMessage message) const;
  void send(NodeId destination, PeerMessage message) const {
    send({&destination, 1}, std::move(message));
  }
};

}  // namespace quorate
