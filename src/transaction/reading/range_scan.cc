#include "transaction/reading/range_scan.h"

#include "common/assert.h"
#include "transaction/reading/workspace_reader.h"
#include "transaction/snapshot_reads.h"

namespace quorate {

RangeScan::RangeScan(WorkspaceReader& reader, std::unique_ptr<RowIterator> rows, KeyRange range,
                     ScanDirection direction, ReadSet* read_set)
    : reader_(&reader), rows_(std::move(rows)), direction_(direction), read_set_(read_set) {
  if (read_set_ != nullptr) {
    range_.begin = range.begin;
    range_.end = range.end;
  }
  reader.scans_.push_back(this);
}

RangeScan::~RangeScan() {
  if (reader_ != nullptr) {
    record_passed_range();
    reader_->scans_.erase(std::ranges::find(reader_->scans_, this));
  }
}

const StoredRow* RangeScan::read_next(WallTime& expiry) {
  QUORATE_ASSERT(reader_ != nullptr, "cursor is used after its transaction ended");
  if (is_exhausted()) {
    return nullptr;
  }
  is_started_ = true;
  RowVersion version;
  while (!version.is_present()) {
    // If the read throws, the previous row is no longer valid.
    current_row_ = nullptr;
    current_row_ = read_next_row(*rows_);
    if (current_row_ == nullptr) {
      return nullptr;
    }
    version = reader_->observe_deadline(current_row_->key, current_row_->version, read_set_);
  }
  expiry = version.expiry;
  return current_row_;
}

void RangeScan::record_passed_range() const {
  if (read_set_ == nullptr || !is_started_) {
    return;
  }
  CertifiedRead read{ReadKind::range, range_.begin, range_.end};
  std::string successor;
  if (current_row_ != nullptr && direction_ == ScanDirection::forward) {
    read.range_end = successor.append(current_row_->key).append(1, '\0');
  } else if (current_row_ != nullptr) {
    read.key = current_row_->key;
  }
  read_set_->add_read(read);
}

void RangeScan::replace_read_set(ReadSet& read_set) {
  if (read_set_ != nullptr) {
    read_set_ = &read_set;
  }
}

void RangeScan::detach_reader() {
  reader_ = nullptr;
  rows_.reset();
}

}  // namespace quorate
