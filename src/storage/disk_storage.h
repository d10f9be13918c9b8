#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>

#include "storage/storage.h"

namespace quorate {

struct DiskStorageOptions {
  // Created if missing. Storage owns everything in it.
  std::filesystem::path directory;
  // Covers unflushed data, caches, indexes and filters.
  std::size_t memory_budget = std::size_t{1} << 30U;
  // Threads for flushes and compactions.
  int background_thread_count = 4;
  // Changes are flushed after this long at the latest, so that the log can be evicted.
  Duration max_flush_interval = std::chrono::seconds(60);
  // How often to look for files of expired rows.
  Duration reclamation_interval = std::chrono::seconds(10);
};

// Opens the RocksDB-backed storage at its last flushed state. DataLoss: the files are damaged.
absl::StatusOr<std::unique_ptr<Storage>> open_disk_storage(const DiskStorageOptions& options);

}  // namespace quorate
