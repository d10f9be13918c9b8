#include "transaction/reading/cursor.h"

#include "transaction/reading/range_scan.h"

namespace quorate {

Cursor::Cursor(std::unique_ptr<RangeScan> scan) : scan_(std::move(scan)) {}
Cursor::Cursor(Cursor&&) noexcept = default;
Cursor& Cursor::operator=(Cursor&&) noexcept = default;
Cursor::~Cursor() = default;

bool Cursor::next() {
  const StoredRow* row = scan_->read_next(expiry_);
  if (row != nullptr) {
    key_ = row->key;
    value_ = row->value;
  }
  return row != nullptr;
}

}  // namespace quorate
