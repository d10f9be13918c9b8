#pragma once

// Which parts of which table files make up a database.

#include <limits>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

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
  // In bytes, to within a block.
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

// The key range of one large table or index, or of the small ones between two of those. Each
// partition has its own files and is merged on its own.
struct Partition {
  KeyRange range;
  // Newest first. None is empty.
  std::vector<Run> runs;
};

// Immutable.
class Layout {
 public:
  using FileList = absl::InlinedVector<const TableFile*, 24>;

  // `boundaries` are the ascending starts of the partitions, from the empty key on. Splits the
  // extents that cross one, which may read indexes.
  Layout(std::vector<Extent> extents, std::vector<std::string> boundaries);
  Layout(const Layout&) = delete;
  Layout& operator=(const Layout&) = delete;

  [[nodiscard]] const std::vector<Extent>& get_extents() const { return extents_; }
  [[nodiscard]] const std::vector<std::string>& get_boundaries() const { return boundaries_; }
  [[nodiscard]] std::span<const Partition> get_partitions() const { return partitions_; }
  [[nodiscard]] const Partition& find_partition(std::string_view key) const;
  // The files of the extents that contain `key`, newest first.
  [[nodiscard]] FileList find_files(std::string_view key) const;
  [[nodiscard]] std::span<const Partition> find_partitions(KeyRange range) const;
  // The extents that overlap `region`: by partition, and newest first within each.
  [[nodiscard]] std::vector<Run> find_runs(const Region& region) const;
  // Whether a run below `region` may have rows in its key range.
  [[nodiscard]] bool has_older_rows(const Region& region) const;
  // The parts of the extents that lie in `region`, sorted by their first key. May read indexes.
  [[nodiscard]] std::vector<Extent> list_slices(const Region& region) const;
  // In bytes. May read indexes.
  [[nodiscard]] std::uint64_t measure_region(const Region& region) const;
  // Starting with those of the newest runs, which are merged soonest.
  [[nodiscard]] std::vector<const TableFile*> list_files() const;

 private:
  // An extent with the first eight bytes of its bounds, so that a search misses the cache less.
  struct CompactExtent {
    std::uint64_t begin;
    std::uint64_t end;
    const TableFile* file;
  };

  std::vector<Extent> extents_;
  std::vector<CompactExtent> compact_extents_;
  std::vector<std::string> boundaries_;
  std::vector<Partition> partitions_;
};

// Gives a partition to each table or index of at least min_table_size bytes, up to 128 of them.
[[nodiscard]] std::vector<std::string> choose_boundaries(std::span<const Extent> extents,
                                                         std::uint64_t min_table_size);

}  // namespace quorate::tables
