#pragma once

#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "storage/tables/run_cursor.h"

namespace quorate::tables {

// The newest version, or the removal, of each key that some runs hold in a key range. Throws
// TableError.
class MergingCursor {
 public:
  // Of two runs that overlap, the newer comes first. See RunCursor for the other requirements.
  // Reads the first block of each run.
  MergingCursor(std::span<const Run> runs, KeyRange range, ScanDirection direction,
                ReadPolicy policy);
  MergingCursor(const MergingCursor&) = delete;
  MergingCursor& operator=(const MergingCursor&) = delete;

  // Null at the end. The row is valid until the next call.
  const StoredRow* read_next();
  // As RowIterator::read_batch().
  std::span<const StoredRow> read_batch(std::size_t max_row_count);
  // Whether runs[run_index] has a row in the range. Call before read_next().
  [[nodiscard]] bool has_rows(std::size_t run_index) const;
  // Whether the block cache held that row.
  [[nodiscard]] bool is_block_cached(std::size_t run_index) const {
    return cursors_[run_index].is_block_cached();
  }

 private:
  [[nodiscard]] bool is_before(const RunCursor* left, const RunCursor* right) const {
    return is_key_less((is_forward_ ? left : right)->get_row().key,
                       (is_forward_ ? right : left)->get_row().key);
  }
  void advance_cursor(std::size_t position);
  void restore_order(std::size_t position);

  std::vector<RunCursor> cursors_;
  // The cursors that have a row: by key in the scan's direction, and newest first. Only the first
  // holds a wide block, and the others read theirs again.
  absl::InlinedVector<RunCursor*, 16> order_;
  bool is_forward_;
  bool is_started_ = false;
  // Set if it is known that no other cursor has the first one's key.
  bool is_first_key_unique_ = false;
};

}  // namespace quorate::tables
