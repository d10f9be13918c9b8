#pragma once

#include "simulated_file_system.h"
#include "support/memory_storage.h"

namespace quorate::simulation {

// The production table files under a node's MemoryStorage. They catch up only at a crash, which
// keeps executions fast, and then decide which state survives it.
class TableFiles {
 public:
  explicit TableFiles(std::uint64_t seed);

  // Interrupts a flush of the applied state, or the merges after it, at a random operation. Checks
  // that a restart finds the flushed or the applied state, and returns `storage` to that one.
  void crash(MemoryStorage& storage, bool loses_power);

 private:
  Random random_;
  SimulatedFileSystem directory_;
};

}  // namespace quorate::simulation
