#include "sql/executor/aggregate_input.h"

#include <algorithm>

#include "sql/executor/aggregate_state.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {
namespace {

// One call over the groups of one key range.
class PartialCall {
 public:
  PartialCall(const AggregateCall& call, PlanInstance& instance)
      : call_(call),
        frame_(instance.frame),
        charge_(instance.memory),
        is_strict_(call.function.definition->options.is_strict),
        is_mergeable_(AggregateState(call, instance).is_mergeable()),
        is_count_(is_mergeable_ && call.function.definition->name == "count"),
        inputs_(call.arguments.size() + call.order_keys.size() + 1),
        arguments_(std::span(inputs_).first(call.arguments.size())),
        distinct_inputs_(instance, inputs_.size(), inputs_.size()) {
    if (is_mergeable_ && arguments_.size() == 1 && call.arguments[0]->is_leaf()) {
      arguments_ = {&get_leaf_value(*call.arguments[0], frame_), 1};
    }
  }

  void add_group() {
    charge_.add_bytes(AggregateState::estimated_size);
    row_counts_.push_back(0);
    if (!is_mergeable_) {
      listed_inputs_.emplace_back();
    } else if (!is_count_) {
      accumulators_.push_back(call_.function.definition->make_accumulator(call_.function));
    }
  }

  [[gnu::always_inline]] void add_current_row(std::size_t group_index) {
    if (call_.filter != nullptr && !test_condition(*call_.filter, frame_)) {
      return;
    }
    if (arguments_.data() == inputs_.data() && inputs_.size() > 1) {
      evaluate_call_inputs(call_, frame_, inputs_.data());
    }
    if (is_strict_ && contains_null(arguments_)) {
      return;
    }
    if (!is_mergeable_) {
      list_inputs(group_index);
      return;
    }
    ++row_counts_[group_index];
    if (!is_count_) {
      accumulators_[group_index]->add_row({arguments_, call_.function, *frame_.evaluation});
      // min() and max() may keep it.
      charge_.add_bytes(row_counts_[group_index] == 1 ? arguments_[0].get_heap_size() : 0);
    }
  }

  void append_state(std::size_t group_index, RangeRows& rows) {
    rows.append_value(Value::from_integer(row_counts_[group_index]));
    rows.append_value(is_count_       ? Value()
                      : is_mergeable_ ? accumulators_[group_index]->get_partial_state().value()
                                      : Value::from_array(std::move(listed_inputs_[group_index])));
  }

 private:
  void list_inputs(std::size_t group_index) {
    if (call_.is_distinct) {
      inputs_.back() = Value::from_integer(static_cast<std::int64_t>(group_index));
      if (!distinct_inputs_.insert_unique_row(inputs_).second) {
        return;
      }
    }
    ++row_counts_[group_index];
    for (Value& input : std::span(inputs_).first(inputs_.size() - 1)) {
      charge_.add_bytes(sizeof(Value) + input.get_heap_size());
      listed_inputs_[group_index].push_back(std::move(input));
    }
  }

  const AggregateCall& call_;
  Frame& frame_;
  MemoryCharge charge_;
  bool is_strict_;
  bool is_mergeable_;
  // Its state is the row count alone.
  bool is_count_;
  // The arguments, the order keys and the group's index.
  std::vector<Value> inputs_;
  // The start of inputs_, or a slot.
  std::span<const Value> arguments_;
  RowHashTable distinct_inputs_;
  // By group.
  std::vector<std::int64_t> row_counts_;
  std::vector<std::unique_ptr<Accumulator>> accumulators_;
  std::vector<std::vector<Value>> listed_inputs_;
};

class RangeAggregator {
 public:
  RangeAggregator(const AggregateNode& aggregate, PlanInstance& instance)
      : aggregate_(aggregate),
        instance_(instance),
        layout_(aggregate),
        group_(layout_.group_width),
        groups_(instance, layout_.key_width, layout_.group_width) {
    for (const AggregateCall& call : aggregate.calls) {
      calls_.push_back(std::make_unique<PartialCall>(call, instance));
    }
  }

  void add_rows(Operator& input) {
    if (group_.empty()) {
      for (find_or_add_group(); input.next();) {
        add_current_row(0);
      }
      return;
    }
    std::vector<Value> key_values;
    while (input.next()) {
      evaluate_group(aggregate_, instance_.frame, group_.data() + layout_.first_key);
      if (aggregate_.grouping_sets.empty()) {
        add_current_row(find_or_add_group());
        continue;
      }
      visit_grouping_sets(aggregate_, group_, key_values, [&] {
        instance_.get_context().check_interrupts();
        add_current_row(find_or_add_group());
      });
    }
  }

  void append_groups(RangeRows& rows) {
    for (std::size_t index = 0; index < groups_.get_row_count(); ++index, rows.finish_row()) {
      for (const Value& value : groups_.get_row(index)) {
        rows.append_value(value);
      }
      for (const auto& call : calls_) {
        call->append_state(index, rows);
      }
    }
  }

 private:
  std::size_t find_or_add_group() {
    const auto [index, is_new] = groups_.insert_unique_row(group_);
    if (is_new) {
      for (const auto& call : calls_) {
        call->add_group();
      }
    }
    return index;
  }

  void add_current_row(std::size_t group_index) {
    for (const auto& call : calls_) {
      call->add_current_row(group_index);
    }
  }

  const AggregateNode& aggregate_;
  PlanInstance& instance_;
  AggregateInputLayout layout_;
  std::vector<Value> group_;
  RowHashTable groups_;
  std::vector<std::unique_ptr<PartialCall>> calls_;
};

}  // namespace

AggregateInputLayout::AggregateInputLayout(const AggregateNode& aggregate)
    : first_key(aggregate.grouping_sets.empty() ? 0 : 1),
      key_width(first_key + aggregate.keys.size()),
      group_width(key_width + aggregate.dependent_slots.size()),
      width(group_width) {
  for (const AggregateCall& call : aggregate.calls) {
    call_offsets.push_back(width);
    width += 1 + std::max<std::size_t>(call.arguments.size() + call.order_keys.size(), 1);
  }
  ++width;
}

void aggregate_range(const AggregateNode& aggregate, PlanInstance& instance, Operator& input,
                     RangeRows& rows) {
  RangeAggregator aggregator(aggregate, instance);
  aggregator.add_rows(input);
  aggregator.append_groups(rows);
}

}  // namespace quorate::sql
