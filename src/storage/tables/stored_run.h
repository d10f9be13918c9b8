#pragma once

#include <algorithm>
#include <atomic>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "storage/tables/extent.h"

namespace quorate::tables {

// The least key after all that start with `prefix`, which is the start of a valid key.
[[nodiscard]] std::string make_prefix_end(std::string prefix);

// Keys with different results are ordered as their results are.
[[nodiscard]] inline std::uint64_t abbreviate_key(std::string_view key) {
  std::uint64_t bytes = 0;
  key.copy(reinterpret_cast<char*>(&bytes), sizeof(bytes));
  return __builtin_bswap64(bytes);
}

struct RunTotals {
  std::uint64_t size = 0;
  // Includes the removals.
  double row_count = 0;
  double removal_count = 0;
  // Counts only the largest table or index of each file.
  std::map<std::string, std::uint64_t> sizes_by_table_prefix;
};

// Owns the extents that one run has in one partition, and their sums, so that the merge policy need
// not visit every file. Immutable except for the estimates. Thread-safe.
class StoredRun {
 public:
  // The extents of either constructor may be in any order.
  explicit StoredRun(std::vector<Extent> extents);
  // `removed_extents` point into `base`.
  StoredRun(const StoredRun& base, const std::set<const Extent*>& removed_extents,
            std::vector<Extent> added_extents);

  [[nodiscard]] Run get_extents() const { return extents_; }
  // Precondition: there is an extent.
  [[nodiscard]] RunNumber get_number() const { return extents_.front().run; }
  [[nodiscard]] const RunTotals& get_totals() const { return totals_; }
  // The file of the extent that contains `key`, or null. `abbreviation` is that of `key`.
  [[nodiscard]] const TableFile* find_file(std::string_view key, std::uint64_t abbreviation) const {
    const auto expand = [this](const CompactExtent& compact) -> const Extent& {
      return extents_[&compact - compact_extents_.data()];
    };
    const auto extent =
        std::ranges::partition_point(compact_extents_, [&](const CompactExtent& other) {
          return other.end != abbreviation ? other.end < abbreviation : expand(other).end <= key;
        });
    return extent != compact_extents_.end() &&
                   (extent->begin != abbreviation ? extent->begin < abbreviation
                                                  : expand(*extent).begin <= key)
               ? extent->file
               : nullptr;
  }
  // Call after TableFile::expired_share has changed.
  void refresh_estimates() const;

  mutable std::atomic<double> expired_size = 0;
  // What reads have spent on this run while they also had to search an older one. The unit is
  // the bytes that a merge copies for the same cost.
  mutable std::atomic<std::uint64_t> extra_seek_cost = 0;
  // The merge policy has found no file that is worth a rewrite by itself.
  mutable std::atomic<bool> has_only_dense_files = false;

 private:
  // An extent with the first eight bytes of its bounds, so that a search misses the cache less.
  struct CompactExtent {
    std::uint64_t begin;
    std::uint64_t end;
    const TableFile* file;
  };

  StoredRun() = default;
  void count_extent(const Extent& extent, int sign);
  void copy_extents(const StoredRun& base, const Extent* begin, const Extent* end);
  void require_no_overlap(const Extent& next) const;

  std::vector<CompactExtent> compact_extents_;
  std::vector<Extent> extents_;
  RunTotals totals_;
};

}  // namespace quorate::tables
