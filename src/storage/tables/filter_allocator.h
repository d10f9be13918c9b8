#pragma once

#include <memory>
#include <span>

#include "storage/tables/table_file.h"

namespace quorate::tables {

// Keeps those filter planes in memory that prevent the most disk reads per byte. A small run that
// every look-up passes gets all planes, and a base run that holds the keys asked for gets the
// fewest. Not thread-safe.
class FilterAllocator {
 public:
  // Loads and frees planes of `files`, so that they take at most `budget` bytes, and returns what
  // they take. Loads at most about max_read_size bytes per call. Throws TableError.
  std::size_t allocate_planes(TableContext& context,
                              std::span<const std::shared_ptr<TableFile>> files, std::size_t budget,
                              std::size_t max_read_size);

 private:
  struct Candidate;

  std::vector<Candidate> rate_filters(std::span<const std::shared_ptr<TableFile>> files);
};

}  // namespace quorate::tables
