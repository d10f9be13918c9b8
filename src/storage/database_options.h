#pragma once

#include <rocksdb/options.h>

#include "storage/disk_storage.h"

namespace quorate {

// The shares of DiskStorageOptions::memory_budget.
struct MemoryPlan {
  explicit MemoryPlan(std::size_t memory_budget);

  // Four recent tables fit: one being filled, two being flushed, one kept for old snapshots.
  std::size_t recent_table_size;
  std::size_t block_cache_size;
  std::size_t row_cache_size;
};

// Copies share one block cache.
rocksdb::Options make_database_options(const DiskStorageOptions& storage_options);

}  // namespace quorate
