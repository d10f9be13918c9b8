#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "sql/context/memory_account.h"
#include "sql/types/value.h"

namespace quorate::sql {

class PlanInstance;

// A growing array of rows of one width. Once memory is scarce, further rows go to a temporary file
// in small blocks, so random access stays cheap.
class RowStore {
 public:
  RowStore(PlanInstance& instance, std::size_t width);
  ~RowStore();

  // Precondition: row.size() is the width.
  void append_row(std::span<const Value> row);
  // Valid until the next call of any method.
  [[nodiscard]] std::span<const Value> get_row(std::size_t index) {
    if (index >= resident_row_count_) [[unlikely]] {
      return read_spilled_row(index - resident_row_count_);
    }
    return {chunks_[index / chunk_row_count].data() + (index % chunk_row_count) * width_, width_};
  }
  [[nodiscard]] std::size_t get_row_count() const { return row_count_; }
  // Then get_row() is thread-safe.
  [[nodiscard]] bool is_resident() const { return overflow_ == nullptr; }
  void clear();

 private:
  static constexpr std::size_t chunk_row_count = 256;
  struct Overflow;

  void spill_row(std::span<const Value> row);
  std::span<const Value> read_spilled_row(std::size_t spilled_index);

  PlanInstance& instance_;
  std::size_t width_;
  MemoryCharge charge_;
  std::size_t row_count_ = 0;
  std::size_t resident_row_count_ = 0;
  std::vector<std::vector<Value>> chunks_;
  std::unique_ptr<Overflow> overflow_;
};

}  // namespace quorate::sql
