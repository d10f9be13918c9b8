#pragma once

#include <atomic>
#include <cstddef>

#include "storage/tables/file_set.h"
#include "storage/tables/filter_allocator.h"

namespace quorate::tables {

// Divides memory among indexes, filter planes, blocks and the caller's row cache, so that the last
// byte of each prevents about equally many disk reads. See journal/row-cache.md.
class CacheAllocator {
 public:
  // `files` must outlive the allocator.
  explicit CacheAllocator(FileSet& files) : files_(files) {}

  // Takes what indexes, filters and blocks are worth of cache_size bytes, and returns the rest.
  // Thread-safe.
  std::size_t resize_caches(std::size_t cache_size);
  // Loads and frees filter planes according to the recent reads. Throws TableError. One thread at
  // a time.
  void adapt_to_reads();
  // Thread-safe.
  [[nodiscard]] std::size_t get_memory_size() const;

 private:
  FileSet& files_;
  FilterAllocator filter_allocator_;
  RecentRatio block_hits_per_found_row_;

  std::atomic<std::size_t> cache_size_ = 0;
  std::atomic<std::size_t> filter_budget_ = 0;
  std::atomic<std::size_t> filter_size_ = 0;
  // Of the memory that indexes and filters leave.
  std::atomic<double> block_share_ = 1;
};

}  // namespace quorate::tables
