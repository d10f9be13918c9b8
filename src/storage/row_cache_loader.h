#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "storage/row_cache.h"

namespace quorate {

// Reads a database that is small enough into its row cache, between flushes. Not thread-safe.
class RowCacheLoader {
 public:
  void start(const RowCache& cache, std::uint64_t database_size);
  // Takes a few milliseconds. Returns whether rows remain. A read error ends the loading.
  // Precondition: `flushed` is the state of the cache's last begin_flush().
  bool load_next_rows(const Snapshot& flushed, RowCache& cache);

 private:
  std::optional<std::string> next_key_;
};

}  // namespace quorate
