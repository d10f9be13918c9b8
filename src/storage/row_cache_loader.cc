#include "storage/row_cache_loader.h"

namespace quorate {

void RowCacheLoader::start(const RowCache& cache, std::uint64_t database_size) {
  next_key_.reset();
  if (database_size <= cache.get_capacity()) {
    next_key_.emplace();
  }
}

bool RowCacheLoader::load_next_rows(const Snapshot& flushed, RowCache& cache) {
  constexpr int rows_per_call = 10'000;
  if (!next_key_) {
    return false;
  }
  const auto rows = flushed.scan({.begin = *next_key_}, ScanDirection::forward);
  for (int row_count = 0; const StoredRow* row = rows->read_next(); ++row_count) {
    if (row_count == rows_per_call) {
      next_key_ = row->key;
      return true;
    }
    cache.write_rows({row, 1});
  }
  if (rows->get_status().ok()) {
    cache.mark_loaded();
  }
  next_key_.reset();
  return false;
}

}  // namespace quorate
