#pragma once

// Decorators that report one node's disk activity to the model.

#include <functional>

#include "common/executor.h"
#include "common/file_system.h"
#include "model.h"
#include "simulated_file_system.h"
#include "support/memory_storage.h"

namespace quorate::simulation {

// Reports the batches in each write, and again when their file is synced. Increments
// allocation_count whenever a segment is created, started or extended.
std::unique_ptr<FileSystem> observe_file_system(FileSystem& file_system, Model& model,
                                                std::size_t node_index,
                                                std::uint64_t& allocation_count);

// Expects each task to sync in `directory` at most max_sync_count times, unless it increments
// allocation_count.
std::unique_ptr<Executor> limit_syncs_per_task(Executor& executor, std::uint64_t max_sync_count,
                                               const SimulatedFileSystem& directory,
                                               const std::uint64_t& allocation_count);

// Reports applied entries and installed checkpoints. Completes requested flushes on
// flush_executor. An operation on a checkpoint fails or corrupts it if draw_transfer_error returns
// true.
std::unique_ptr<Storage> observe_storage(MemoryStorage& storage, bool& is_damaged,
                                         Executor& flush_executor,
                                         std::function<bool()> draw_transfer_error, Model& model,
                                         std::size_t node_index);

}  // namespace quorate::simulation
