#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "sql/executor/scan_worker.h"

namespace quorate::sql {

// The values of one input row: its group, for each call its filter, arguments and order keys, and a
// last value that is NULL. A group is the index of the grouping set if there are several, the keys,
// and the dependent slots.
//
// A partial row stands for consecutive rows of one group. Each call then has the count of the rows
// that it has accepted and their partial state, and the last value is true.
struct AggregateInputLayout {
  explicit AggregateInputLayout(const AggregateNode& aggregate);

  std::size_t first_key;
  std::size_t key_width;
  std::size_t group_width;
  std::size_t width;
  std::vector<std::size_t> call_offsets;
};

// Assigns the keys and the dependent slots.
[[gnu::always_inline]] inline void evaluate_group(const AggregateNode& aggregate, Frame& frame,
                                                  Value* output) {
  for (const Assignment& key : aggregate.keys) {
    if (key.expression->is_leaf()) {
      *output++ = get_leaf_value(*key.expression, frame);
    } else {
      // An assignment would read the result right after it was written in parts.
      *output = Value();
      new (output++) Value(evaluate_operation(*key.expression, frame));
    }
  }
  for (const Slot slot : aggregate.dependent_slots) {
    *output++ = frame.slots[slot];
  }
}

// Assigns the arguments and the order keys.
inline void evaluate_call_inputs(const AggregateCall& call, Frame& frame, Value* output) {
  evaluate_expressions(call.arguments, frame, output);
  output += call.arguments.size();
  for (const SortKey& key : call.order_keys) {
    *output++ = evaluate_expression(*key.expression, frame);
  }
}

// Turns the start of `row` into its group of each grouping set in turn. `key_values` is a buffer.
void visit_grouping_sets(const AggregateNode& aggregate, std::span<Value> row,
                         std::vector<Value>& key_values, const auto& visit) {
  const auto keys = row.subspan(1, aggregate.keys.size());
  key_values.assign(keys.begin(), keys.end());
  for (std::size_t set_index = 0; set_index < aggregate.grouping_sets.size(); ++set_index) {
    row[0] = Value::from_integer(static_cast<std::int64_t>(set_index));
    std::ranges::fill(keys, Value());
    for (const std::size_t position : aggregate.grouping_sets[set_index]) {
      keys[position] = key_values[position];
    }
    visit();
  }
}

// For a worker. Appends each group, in the order of their first rows, followed by the two values
// per call of a partial row.
void aggregate_range(const AggregateNode& aggregate, PlanInstance& instance, BatchReader& input,
                     RangeRows& rows);

}  // namespace quorate::sql
