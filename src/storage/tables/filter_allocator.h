#pragma once

#include <array>
#include <map>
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
  // they take. A plane must prevent min_gain_per_byte disk reads for each of its bytes and each row
  // that is found in a file. Loads at most about 256 MiB per call. Throws TableError.
  std::size_t allocate_planes(TableContext& context,
                              std::span<const std::shared_ptr<TableFile>> files, std::size_t budget,
                              double min_gain_per_byte);

 private:
  struct ProbeHistory {
    std::uint32_t last_counter = 0;
    // Recent empty probes of this filter, and of all filters meanwhile. Time does not enter, so an
    // idle hour forgets nothing.
    double own_count = 0;
    double total_count = 0;
  };
  struct Candidate;

  std::vector<Candidate> rate_filters(std::span<const std::shared_ptr<TableFile>> files);

  // For the key filter and the prefix filter.
  std::map<FileNumber, std::array<ProbeHistory, 2>> histories_;
  std::uint64_t empty_probe_count_ = 0;
  RecentRatio found_rows_per_empty_probe_;
};

}  // namespace quorate::tables
