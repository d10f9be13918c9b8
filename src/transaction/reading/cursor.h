#pragma once

#include <memory>
#include <string_view>

#include "common/mutation.h"
#include "common/time.h"

namespace quorate {

class RangeScan;

// Iterates a key range. Only the part of the range that next() has passed is certified. Writes
// made after it was opened are invisible to it, and do not invalidate it. It may be destroyed
// after its transaction, but not used after that or after commit().
class Cursor {
 public:
  explicit Cursor(std::unique_ptr<RangeScan> scan);
  Cursor(Cursor&&) noexcept;
  Cursor& operator=(Cursor&&) noexcept;
  ~Cursor();

  // Moves to the first row, then to each following one. Returns false at the end.
  [[nodiscard]] bool next();
  // Valid until the next call of next().
  [[nodiscard]] std::string_view get_key() const { return key_; }
  [[nodiscard]] std::string_view get_value() const { return value_; }
  [[nodiscard]] WallTime get_expiry() const { return expiry_; }

 private:
  std::unique_ptr<RangeScan> scan_;
  std::string_view key_;
  std::string_view value_;
  WallTime expiry_ = no_expiry;
};

}  // namespace quorate
