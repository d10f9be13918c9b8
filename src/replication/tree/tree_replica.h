#pragma once

#include <memory>
#include <random>

#include "replication/recovery/recovery.h"
#include "replication/replica.h"

namespace quorate {

// A node of kind "replica". It applies the stable entries that its parent sends, and is in no view
// or quorum. Every submission but a barrier or a LockListing ends with OutcomeKind::not_primary,
// and the calls that need a voter fail. Precondition: environment.tree_network is not null.
[[nodiscard]] std::unique_ptr<Replica> make_tree_replica(const ReplicaOptions& options,
                                                         const ReplicaEnvironment& environment,
                                                         ReplicaHooks hooks,
                                                         RecoveredNode recovered,
                                                         std::mt19937_64& random);

}  // namespace quorate
