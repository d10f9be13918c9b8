#pragma once

// Which parts of which table files make up a database.

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/tables/stored_run.h"

namespace quorate::tables {

// The key range of one large table or index, or of the small ones between two of those. Each
// partition has its own files and is merged on its own.
struct Partition {
  KeyRange range;
  // Newest first. None is empty.
  std::vector<Run> runs;
  // The owner of each. Layouts share the ones that an edit does not touch.
  std::vector<std::shared_ptr<const StoredRun>> stored_runs;
};

// Cuts the regions out of a layout, and then adds the extents.
struct LayoutEdit {
  std::vector<Region> removed_regions;
  std::vector<Extent> added_extents;
};

// The effect of a LayoutEdit, in whole extents.
struct ExtentChanges {
  std::vector<Extent> removed_extents;
  std::vector<Extent> added_extents;
};

// Immutable.
class Layout {
 public:
  using FileList = absl::InlinedVector<const TableFile*, 32>;

  // `boundaries` are the ascending starts of the partitions, from the empty key on. Splits the
  // extents that cross one, which may read indexes.
  Layout(std::vector<Extent> extents, std::vector<std::string> boundaries);
  // Has the boundaries of `base`, and copies only the runs that change. May read indexes.
  Layout(const Layout& base, LayoutEdit edit, ExtentChanges& changes);
  Layout(const Layout&) = delete;
  Layout& operator=(const Layout&) = delete;

  [[nodiscard]] std::vector<Extent> list_extents() const;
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
  // Of one partition, newest first.
  using ExtentsByRun = std::map<RunNumber, std::vector<Extent>, std::greater<>>;

  explicit Layout(std::vector<std::string> boundaries);
  // By partition.
  [[nodiscard]] std::vector<ExtentsByRun> group_extents(std::vector<Extent> extents) const;

  std::vector<std::string> boundaries_;
  std::vector<Partition> partitions_;
};

// Gives a partition to each table or index of at least min_table_size bytes, up to 128 of them.
[[nodiscard]] std::vector<std::string> choose_boundaries(const Layout& layout,
                                                         std::uint64_t min_table_size);

}  // namespace quorate::tables
