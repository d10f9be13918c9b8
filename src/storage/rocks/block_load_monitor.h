#pragma once

// RocksDB before 8.7 loses the error of a block at which an iterator enters a file or skips a range
// tombstone, and continues without the rest of that level (journal/library-assumptions.md). Such a
// block is a cache miss that no insertion follows, which RocksDB's statistics show.

#include <cstdint>
#include <memory>

#include <rocksdb/statistics.h>

namespace quorate {

// The value for Options::statistics. It records only what BlockLoadMonitor needs.
std::shared_ptr<rocksdb::Statistics> make_block_load_statistics();

// Observes the calling thread's iterator operations since its construction.
// Precondition: the iterators have ReadOptions::fill_cache.
class BlockLoadMonitor {
 public:
  BlockLoadMonitor();
  [[nodiscard]] bool has_failed_load() const;

 private:
  std::uint64_t initial_failure_count_;
};

}  // namespace quorate
