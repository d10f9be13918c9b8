#pragma once

#include <cstdint>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"
#include "sql/executor/spillable_array.h"

namespace quorate::sql {

// A row's number within its partition, from zero.
using Position = std::int64_t;

struct PositionRange {
  Position begin = 0;
  Position end = 0;

  friend bool operator==(PositionRange, PositionRange) = default;
};

// The columns before `filter`, from `first` on, are evaluated only if that one is true.
struct GuardedColumns {
  std::size_t first = 0;
  std::size_t filter = 0;
};

// The current row of a window and its partition. Input is read only as far as a position is asked
// about, so `row_number() ... LIMIT 10` reads 11 rows.
class WindowPartition {
 public:
  // A buffered row has the values of `columns`, then the window's saved slots.
  WindowPartition(const WindowNode& window, ExpressionList columns,
                  std::vector<GuardedColumns> guards, Operator& input, PlanInstance& instance);

  void open();
  // Moves to the next row, which may start a partition. Returns false at the end of the input.
  [[nodiscard]] bool advance();
  void reset();

  // These may read input, which overwrites the saved slots.
  [[nodiscard]] bool has_row(Position row_position) {
    while (row_position >= get_buffered_count() && buffer_next_row()) {
    }
    return row_position >= 0 && row_position < get_buffered_count();
  }
  [[nodiscard]] Position count_rows() { return clamp_position(INT64_MAX); }
  // Limits `row_position` to [0, count_rows()].
  [[nodiscard]] Position clamp_position(Position row_position) {
    return row_position <= 0 ? 0 : has_row(row_position - 1) ? row_position : get_buffered_count();
  }
  // The first position of a group of peers, clamped like clamp_position().
  [[nodiscard]] Position find_group_start(Position index);

  // Precondition: has_row(row_position). Valid until the next call of any method.
  [[nodiscard]] std::span<const Value> get_row(Position row_position) {
    return rows_.get_row(row_position);
  }
  [[nodiscard]] Value get_value(Position row_position, std::size_t column) {
    return get_row(row_position)[column];
  }
  [[nodiscard]] const Value* get_saved_values() {
    return get_row(position).data() + columns_.size();
  }

  Position position = 0;
  Position group_index = 0;

 private:
  [[nodiscard]] Position get_buffered_count() const {
    return static_cast<Position>(rows_.get_row_count());
  }
  [[nodiscard]] Position get_group_count() const {
    return static_cast<Position>(group_starts_.get_size());
  }
  // Returns false at the end of the partition.
  bool buffer_next_row();
  bool read_input_row();
  void clear_rows();

  const WindowNode& window_;
  ExpressionList columns_;
  // In ascending order.
  std::vector<GuardedColumns> guards_;
  // The partition keys, then the order keys.
  ExpressionList keys_;
  Operator& input_;
  Frame& frame_;
  RowStore rows_;
  SpillableArray<Position> group_starts_;
  // The row that was read last, and whether it is still to be buffered.
  std::vector<Value> input_row_;
  bool has_pending_row_ = false;
  bool has_read_row_ = false;
  bool is_input_exhausted_ = false;
  std::vector<Value> key_values_;
  std::vector<Value> previous_key_values_;
};

}  // namespace quorate::sql
