#pragma once

#include "sql/subscription/worker_session.h"

namespace quorate::sql {

// Streams the source's transactions and applies them in batches, until an exception ends that.
// `current_lsn` is the commit LSN of the source transaction that is being applied, or zero. On
// entry it may name one that has failed, which then starts a batch.
[[noreturn]] void apply_changes(const WorkerSetup& setup, Lsn& current_lsn);

}  // namespace quorate::sql
