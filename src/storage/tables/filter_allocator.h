#pragma once

#include <memory>
#include <span>

#include "storage/tables/recent_ratio.h"
#include "storage/tables/table_file.h"

namespace quorate::tables {

// Keeps those filter planes in memory that prevent the most disk reads per byte. A small run that
// every look-up passes gets all planes, and a base run that holds the keys asked for gets the
// fewest. Not thread-safe.
class FilterAllocator {
 public:
  // Loads and frees planes of `files`, so that they take at most `budget` bytes, and returns what
  // they take. Each byte must prevent min_gain_per_byte disk reads per row that is found. Throws
  // TableError.
  std::size_t allocate_planes(TableContext& context,
                              std::span<const std::shared_ptr<TableFile>> files, std::size_t budget,
                              double min_gain_per_byte);

 private:
  struct Candidate;

  std::vector<Candidate> rate_filters(std::span<const std::shared_ptr<TableFile>> files);

  std::uint64_t futile_probe_count_ = 0;
  RecentRatio found_rows_per_futile_probe_;
};

}  // namespace quorate::tables
