#pragma once

// A batch is a write whose plan handles the rows of one input independently of each other. The
// sequencer or the origin runs the same plan on some of those rows. See journal/row-replay.md.

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/executor/operator.h"
#include "sql/planner/plan_body.h"

namespace quorate::sql {

struct BatchPlan {
  enum class InputKind : std::uint8_t {
    rows,
    // Of a scan of the target that seeks unique keys.
    keys,
    // The stored keys of the entries in the ranges of any other scan of the target.
    entries,
  };

  const PlanNode* input = nullptr;
  InputKind input_kind = InputKind::rows;
  // For InputKind::rows, those of `input` that the rest of the plan reads.
  std::vector<Slot> input_slots;
  // Of all that a replay runs. Another node may have chosen another plan.
  std::uint64_t digest = 0;
};

// Nullopt unless everything above the input is on the list of what keeps no state between rows.
[[nodiscard]] std::optional<BatchPlan> find_batch_plan(const PlanBody& body);

// Records the input rows of a first execution, or supplies them to a replay.
class BatchHandler {
 public:
  virtual ~BatchHandler() = default;

  // A replay reads no input and runs no WITH query.
  [[nodiscard]] virtual bool is_replay() const = 0;
  // Returns false to receive no further call. `plan` is null if the statement is no batch.
  [[nodiscard]] virtual bool begin_batch(const BatchPlan* plan) = 0;
  // Moves to the next input row, which a first execution has `read_row` assign to `values`.
  [[nodiscard]] virtual bool read_input(std::span<Value> values,
                                        absl::FunctionRef<bool()> read_row) = 0;
  // The same for InputKind::entries, where it returns the key. An empty one marks the end.
  [[nodiscard]] virtual std::string_view read_entry(
      absl::FunctionRef<std::string_view()> read_key) = 0;
  // Within `read_key`, at the end of a range. `close_cursor` records it as read.
  virtual void finish_range(absl::FunctionRef<void()> /*close_cursor*/) {}
  // The current input row has changed a row, with these results of RETURNING.
  virtual void record_result(std::span<const Value> values) = 0;
};

// Passes the rows of `input`, the operator of BatchPlan::input, through the instance's handler.
OperatorPtr make_batch_input_operator(Operator& input, PlanInstance& instance);

}  // namespace quorate::sql
