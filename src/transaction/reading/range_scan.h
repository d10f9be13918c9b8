#pragma once

#include <memory>
#include <string>

#include "certification/key_interval_set.h"
#include "storage/snapshot.h"
#include "transaction/workspace/read_set.h"

namespace quorate {

class WorkspaceReader;

// The position of a Cursor, and the part of its range that it has passed. Not thread-safe.
class RangeScan {
 public:
  // `read_set` records the passed range, unless it is null.
  RangeScan(WorkspaceReader& reader, std::unique_ptr<RowIterator> rows, KeyRange range,
            ScanDirection direction, ReadSet* read_set);
  ~RangeScan();
  RangeScan(const RangeScan&) = delete;
  RangeScan& operator=(const RangeScan&) = delete;

  // Returns the next row and assigns its deadline to `expiry`, or returns null at the end.
  [[nodiscard]] const StoredRow* read_next(WallTime& expiry);
  [[nodiscard]] bool is_exhausted() const { return is_started_ && current_row_ == nullptr; }

  void record_passed_range() const;
  // Has no effect on a scan that is not recorded.
  void replace_read_set(ReadSet& read_set);
  // Drops the reference to the snapshot. Precondition: is_exhausted().
  void release_rows() { rows_.reset(); }
  // Call when the reader is destroyed.
  void detach_reader();

 private:
  WorkspaceReader* reader_;
  std::unique_ptr<RowIterator> rows_;
  ScanDirection direction_;
  ReadSet* read_set_;
  // Empty without a read_set_.
  KeyInterval range_;
  bool is_started_ = false;
  // Null at the end.
  const StoredRow* current_row_ = nullptr;
};

}  // namespace quorate
