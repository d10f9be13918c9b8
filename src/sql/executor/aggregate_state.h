#pragma once

#include <memory>
#include <span>

#include "sql/executor/record_key_check.h"
#include "sql/executor/sorter.h"
#include "sql/expression/plan_node.h"

namespace quorate::sql {

// Adds a row to `accumulator`, unless the function is strict and an argument is NULL.
void accumulate_row(Accumulator& accumulator, const ResolvedFunction& function,
                    std::span<const Value> arguments, EvaluationContext& context,
                    MemoryCharge& charge);

// One aggregate call over one group, with its DISTINCT and ORDER BY.
class AggregateState {
 public:
  // About the bytes of a state and its accumulator.
  static constexpr std::size_t estimated_size = 80;

  AggregateState(const AggregateCall& call, PlanInstance& instance);

  // `inputs` are the call's arguments, followed by its order keys.
  void add_row(const AggregateCall& call, std::span<const Value> inputs, PlanInstance& instance,
               MemoryCharge& charge);
  // Otherwise a partial state is an array of the inputs of its rows.
  [[nodiscard]] bool is_mergeable() const {
    return ordered_input_ == nullptr && accumulator_->get_partial_state().has_value();
  }
  // Has the effect of add_row() for each of the `row_count` rows, at least one, behind `state`.
  void add_partial_state(const AggregateCall& call, const Value& state, std::int64_t row_count,
                         PlanInstance& instance, MemoryCharge& charge);
  // Call it once, after the last row.
  [[nodiscard]] Value finish(const AggregateCall& call, PlanInstance& instance,
                             MemoryCharge& charge);

 private:
  struct OrderedInput {
    explicit OrderedInput(PlanInstance& instance) : sorter(instance) {}

    Sorter sorter;
    std::string key;
    // Null unless the key has anonymous records.
    std::unique_ptr<RecordKeyCheck> record_check;
    // With DISTINCT, a bounded cache of recent keys, which keeps most duplicates out of the sort.
    std::vector<std::string> recent_keys;
    std::size_t row_count = 0;
  };

  std::unique_ptr<Accumulator> accumulator_;
  std::unique_ptr<OrderedInput> ordered_input_;
};

}  // namespace quorate::sql
