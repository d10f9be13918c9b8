#pragma once

#include <array>
#include <memory>
#include <vector>

#include "sql/executor/window_partition.h"

namespace quorate::sql {

// A frame without its excluded rows.
using FrameParts = std::array<PositionRange, 3>;

// An aggregate over a frame that moves forward through a partition. Each row costs constant time if
// the frame only grows, or if the aggregate can remove rows or combine its own results.
class WindowAggregate {
 public:
  // A buffered row has the call's arguments from `first_column` on, followed by its filter.
  WindowAggregate(const WindowCall& call, PlanInstance& instance, std::size_t first_column);

  [[nodiscard]] Value compute_result(WindowPartition& partition, const FrameParts& parts);
  // Call it before each partition.
  void clear();

 private:
  // Nullopt if the filter or strictness skips the row.
  std::optional<std::span<const Value>> get_arguments(WindowPartition& partition,
                                                      Position position);
  void add_rows(WindowPartition& partition, PositionRange range);
  void restart_at(Position position);
  bool remove_rows_before(WindowPartition& partition, Position position);
  void compute_suffix_results(WindowPartition& partition, PositionRange frame);
  [[nodiscard]] Value combine_results(const Value& first, const Value& second);

  const WindowCall& call_;
  PlanInstance& instance_;
  std::size_t first_column_;
  bool combines_results_;
  MemoryCharge charge_;
  std::unique_ptr<Accumulator> accumulator_;
  PositionRange accumulated_;
  // Element i is the result for the i + 1 rows before accumulated_.begin.
  std::vector<Value> suffix_results_;
  PositionRange previous_frame_;
  Value previous_result_;
};

}  // namespace quorate::sql
