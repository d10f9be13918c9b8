#pragma once

#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/tables/table_file.h"

namespace quorate::tables {

// Each flush starts a run. Of two versions of a row, the newer is in the run with the higher
// number.
using RunNumber = std::uint64_t;

// The rows of a file in [begin, end). The extents of one run do not overlap. Discarding or merging
// a key range only cuts extents, and a file is deleted with its last extent.
struct Extent {
  std::string begin;
  std::string end;
  std::shared_ptr<TableFile> file;
  RunNumber run = 0;
  // In bytes without compression, to within a block.
  std::uint64_t size = 0;

  [[nodiscard]] KeyRange get_range() const { return {begin, end}; }
  // These three require that `range` overlaps the extent. The last two may read the file's index.
  [[nodiscard]] KeyRange intersect_range(KeyRange range) const {
    return {std::max<std::string_view>(begin, range.begin, is_key_less),
            std::min<std::string_view>(end, range.end, is_key_less)};
  }
  [[nodiscard]] std::uint64_t measure_range(KeyRange range) const;
  [[nodiscard]] Extent make_slice(KeyRange range) const;
  // This extent's part of a count that refers to its whole file.
  [[nodiscard]] double scale_count(std::uint64_t count) const {
    return static_cast<double>(count) * static_cast<double>(size) /
           static_cast<double>(file->get_descriptor().get_data_size());
  }
};

[[nodiscard]] inline bool do_ranges_overlap(KeyRange left, KeyRange right) {
  return is_key_less(left.begin, right.end) && is_key_less(right.begin, left.end);
}

// A key range of consecutive runs.
struct Region {
  std::string begin;
  std::string end{key_space_end};
  RunNumber oldest_run = 0;
  RunNumber newest_run = std::numeric_limits<RunNumber>::max();

  [[nodiscard]] KeyRange get_range() const { return {begin, end}; }
  [[nodiscard]] bool has_run(RunNumber run) const { return oldest_run <= run && run <= newest_run; }
  [[nodiscard]] bool overlaps_region(const Region& other) const {
    return oldest_run <= other.newest_run && other.oldest_run <= newest_run &&
           do_ranges_overlap(get_range(), other.get_range());
  }
};

// Cuts `region` out of `extents`, and leaves them in any order. May read indexes.
void remove_region(std::vector<Extent>& extents, const Region& region);

// Consecutive extents of one run.
using Run = std::span<const Extent>;

[[nodiscard]] Run find_overlapping_extents(Run run, KeyRange range);
[[nodiscard]] std::uint64_t sum_sizes(std::span<const Extent> extents);

}  // namespace quorate::tables
