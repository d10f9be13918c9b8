#pragma once

#include "sql/subscription/worker_session.h"

namespace quorate::sql {

inline constexpr std::chrono::seconds min_source_timeout{10};

// Streams the source's transactions and applies them in batches, until an exception ends that.
// `current_lsn` is the commit LSN of the source transaction that is being applied, or zero. On
// entry it may name one that has failed, which then starts a batch.
// The stream fails after `source_timeout` without input. That doubles it for the next call, since a
// source may also be silent while it decodes a large transaction. Progress resets it.
[[noreturn]] void apply_changes(const WorkerSetup& setup, Lsn& current_lsn,
                                std::chrono::seconds& source_timeout);

}  // namespace quorate::sql
