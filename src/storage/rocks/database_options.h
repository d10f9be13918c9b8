#pragma once

#include <rocksdb/options.h>

#include "storage/disk_storage.h"
#include "storage/file_remover.h"
#include "storage/rocks/table_file_system.h"

namespace quorate {

struct DatabaseOptions : rocksdb::Options {
  KeyPrefixRule key_prefix_rule;
  std::shared_ptr<BackgroundIo> background_io;
  std::shared_ptr<FileRemover> remover;
  // Owns `env`.
  std::shared_ptr<rocksdb::Env> environment;
};

// The shares of DiskStorageOptions::memory_budget.
struct MemoryPlan {
  explicit MemoryPlan(const DiskStorageOptions& options);

  // Four recent tables fit: one being filled, two being flushed, one kept for old snapshots.
  std::size_t recent_table_size;
  // The block cache and the row cache together.
  std::size_t cache_size;
};

// Sets the block cache to a few percent of the data, and returns what is left of `cache_size` for
// the row cache. That holds the indexes and filters several times over. More would mostly hold
// blocks that are read once and that the page cache has too.
std::size_t resize_block_cache(const rocksdb::Options& options, std::size_t cache_size,
                               std::uint64_t database_size);
[[nodiscard]] std::size_t get_block_cache_usage(const rocksdb::Options& options);

// Copies share one block cache, background_io and the remover.
DatabaseOptions make_database_options(const DiskStorageOptions& storage_options);
// For the files that flushes write.
rocksdb::Options make_flush_options(const DatabaseOptions& database_options);

}  // namespace quorate
