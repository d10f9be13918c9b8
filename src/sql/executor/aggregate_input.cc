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
        distinct_inputs_(instance, inputs_.size(), inputs_.size()) {}

  void add_group() {
    charge_.add_bytes(is_count_ ? sizeof(std::int64_t) : AggregateState::estimated_size);
    row_counts_.push_back(0);
    if (!is_mergeable_) {
      listed_inputs_.emplace_back();
    } else if (!is_count_) {
      accumulators_.push_back(call_.function.definition->make_accumulator(call_.function));
    }
  }

  void add_rows(std::span<Value* const> rows, std::span<const std::uint32_t> group_indexes) {
    const Expression* filter = call_.filter.get();
    const Expression* argument = call_.arguments.empty() ? nullptr : call_.arguments[0].get();
    if (is_count_ && argument == nullptr && filter == nullptr && row_counts_.size() == 1) {
      row_counts_[0] += std::ssize(rows);
      return;
    }
    for (std::size_t index = 0; index < rows.size(); ++index) {
      frame_.slots = rows[index];
      if (filter != nullptr && !test_condition(*filter, frame_)) {
        continue;
      }
      if (!is_mergeable_) {
        list_inputs(group_indexes[index]);
      } else if (argument == nullptr) {
        ++row_counts_[group_indexes[index]];
      } else if (argument->is_leaf()) {
        accumulate(get_leaf_value(*argument, frame_), group_indexes[index]);
      } else {
        accumulate(evaluate_operation(*argument, frame_), group_indexes[index]);
      }
    }
  }

  void append_state(std::size_t group_index, RangeRows& rows) {
    rows.append_value(Value::from_integer(row_counts_[group_index]));
    rows.append_value(is_count_       ? Value()
                      : is_mergeable_ ? accumulators_[group_index]->get_partial_state().value()
                                      : Value::from_array(std::move(listed_inputs_[group_index])));
  }

 private:
  // Every mergeable aggregate is strict, and has at most one argument.
  [[gnu::always_inline]] void accumulate(const Value& argument, std::size_t group_index) {
    if (argument.is_null()) {
      return;
    }
    if (++row_counts_[group_index] == 1) {
      // min() and max() keep such a value.
      charge_.add_bytes(argument.get_heap_size());
    }
    if (!is_count_) {
      accumulators_[group_index]->add_row({{&argument, 1}, call_.function, *frame_.evaluation});
    }
  }

  void list_inputs(std::size_t group_index) {
    evaluate_call_inputs(call_, frame_, inputs_.data());
    if (is_strict_ && contains_null(std::span(inputs_).first(call_.arguments.size()))) {
      return;
    }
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
  Frame frame_;
  MemoryCharge charge_;
  bool is_strict_;
  bool is_mergeable_;
  // Its state is the row count alone.
  bool is_count_;
  // The arguments, the order keys and the group's index.
  std::vector<Value> inputs_;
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
        groups_(instance, layout_.key_width, layout_.group_width) {
    for (const AggregateCall& call : aggregate.calls) {
      calls_.push_back(std::make_unique<PartialCall>(call, instance));
    }
  }

  void add_rows(std::span<Value* const> rows) {
    const std::size_t width = layout_.group_width;
    group_indexes_.resize(rows.size());
    if (width == 0) {
      find_or_add_group({});
    } else {
      Frame frame = instance_.frame;
      group_values_.resize(std::max(group_values_.size(), rows.size() * width));
      for (std::size_t index = 0; index < rows.size(); ++index) {
        frame.slots = rows[index];
        evaluate_group(aggregate_, frame, group_values_.data() + index * width + layout_.first_key);
      }
      rows = find_groups(rows);
    }
    for (const auto& call : calls_) {
      call->add_rows(rows, group_indexes_);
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
  // Assigns group_indexes_. Returns the rows, each repeated once per grouping set.
  std::span<Value* const> find_groups(std::span<Value* const> rows) {
    const auto get_group = [&](std::size_t index) {
      return std::span(group_values_).subspan(index * layout_.group_width, layout_.group_width);
    };
    if (aggregate_.grouping_sets.empty()) {
      for (std::size_t index = 0; index < rows.size(); ++index) {
        group_indexes_[index] = find_or_add_group(get_group(index));
      }
      return rows;
    }
    group_indexes_.clear();
    repeated_rows_.clear();
    for (std::size_t index = 0; index < rows.size(); ++index) {
      visit_grouping_sets(aggregate_, get_group(index), key_values_, [&] {
        instance_.get_context().check_interrupts();
        group_indexes_.push_back(find_or_add_group(get_group(index)));
        repeated_rows_.push_back(rows[index]);
      });
    }
    return repeated_rows_;
  }

  [[gnu::always_inline]] std::uint32_t find_or_add_group(std::span<const Value> group) {
    const auto [index, is_new] = groups_.insert_unique_row(group);
    if (is_new) [[unlikely]] {
      for (const auto& call : calls_) {
        call->add_group();
      }
    }
    return index;
  }

  const AggregateNode& aggregate_;
  PlanInstance& instance_;
  AggregateInputLayout layout_;
  // By row of the batch.
  std::vector<Value> group_values_;
  std::vector<std::uint32_t> group_indexes_;
  std::vector<Value*> repeated_rows_;
  std::vector<Value> key_values_;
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

void aggregate_range(const AggregateNode& aggregate, PlanInstance& instance, BatchReader& input,
                     RangeRows& rows) {
  RangeAggregator aggregator(aggregate, instance);
  for (auto batch = input.read_batch(); !batch.empty(); batch = input.read_batch()) {
    aggregator.add_rows(batch);
  }
  aggregator.append_groups(rows);
}

}  // namespace quorate::sql
