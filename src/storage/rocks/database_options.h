#pragma once

#include <rocksdb/options.h>

#include "storage/rocks/table_file_system.h"
#include "storage/storage_options.h"

namespace quorate {

struct DatabaseOptions : rocksdb::Options {
  KeyPrefixRule key_prefix_rule;
  std::function<void()> handle_damage;
  std::shared_ptr<BackgroundIo> background_io;
  Duration reclamation_interval{};
  std::size_t max_flush_file_key_count = 0;
  // A table gets its own column family at this size. Zero: never.
  std::uint64_t min_family_size = 0;
  // Owns `env`.
  std::shared_ptr<rocksdb::Env> environment;
};

// Sets the block cache to a few percent of the data, and returns what is left of `cache_size` for
// the row cache. That holds the indexes and filters several times over. More would mostly hold
// blocks that are read once and that the page cache has too.
std::size_t resize_block_cache(const rocksdb::Options& options, std::size_t cache_size,
                               std::uint64_t database_size);

// Copies share one block cache.
DatabaseOptions make_database_options(const DiskStorageOptions& storage_options,
                                      std::shared_ptr<BackgroundIo> io);
// For the column family of one large table, and its flushes.
rocksdb::Options make_table_family_options(const DatabaseOptions& database_options);
// For the files that flushes write to the default column family.
rocksdb::Options make_flush_options(const DatabaseOptions& database_options);

}  // namespace quorate
