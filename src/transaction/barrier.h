#pragma once

#include "replication/submission.h"

namespace quorate {

class TransactionClient;
struct TransactionServices;

// After `committed`, this node has applied every commit acknowledged before the call. With
// commits_and_time, the rows whose deadline preceded the call have expired too. Throws the error of
// `client`, which may be null, if it is interrupted.
[[nodiscard]] Outcome wait_for_barrier_outcome(TransactionServices& services,
                                               TransactionClient* client, BarrierScope scope);

}  // namespace quorate
