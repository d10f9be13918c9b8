#include "sql/executor/aggregate_state.h"

#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {
namespace {

constexpr std::size_t recent_key_count = 4096;
// Longer keys would allocate in the cache.
constexpr std::size_t max_recent_key_size = 15;

}  // namespace

void accumulate_row(Accumulator& accumulator, const ResolvedFunction& function,
                    std::span<const Value> arguments, EvaluationContext& context,
                    MemoryCharge& charge) {
  if (function.definition->options.is_strict && contains_null(arguments)) {
    return;
  }
  const std::size_t previous_size = accumulator.get_heap_size();
  accumulator.add_row({arguments, function, context});
  if (const std::size_t size = accumulator.get_heap_size(); size > previous_size) {
    charge.add_bytes(size - previous_size);
  }
}

AggregateState::AggregateState(const AggregateCall& call, PlanInstance& instance)
    : accumulator_(call.function.definition->make_accumulator(call.function)) {
  if (!call.is_distinct && call.order_keys.empty()) {
    return;
  }
  ordered_input_ = std::make_unique<OrderedInput>(instance);
  const auto needs_check = [](const ExpressionPtr& key) { return may_mix_field_types(*key); };
  if (std::ranges::any_of(call.order_keys, needs_check, &SortKey::expression) ||
      (call.is_distinct && std::ranges::any_of(call.arguments, needs_check))) {
    ordered_input_->record_check = std::make_unique<RecordKeyCheck>(
        instance, call.order_keys.size() + (call.is_distinct ? call.arguments.size() : 0));
  }
}

void AggregateState::add_row(const AggregateCall& call, std::span<const Value> inputs,
                             PlanInstance& instance, MemoryCharge& charge) {
  const std::span<const Value> arguments = inputs.first(call.arguments.size());
  if (ordered_input_ == nullptr) {
    accumulate_row(*accumulator_, call.function, arguments, *instance.frame.evaluation, charge);
    return;
  }
  if (call.function.definition->options.is_strict && contains_null(arguments)) {
    return;
  }
  OrderedInput& input = *ordered_input_;
  input.key.clear();
  for (std::size_t index = 0; index < call.order_keys.size(); ++index) {
    append_key(input.key, inputs[arguments.size() + index], call.order_keys[index].order);
  }
  if (++input.row_count == 1) {
    charge.add_bytes(sizeof(OrderedInput));
  }
  const std::span<const Value> distinct_values =
      arguments.first(call.is_distinct ? arguments.size() : 0);
  for (const Value& value : distinct_values) {
    append_key(input.key, value);
  }
  if (input.record_check != nullptr) [[unlikely]] {
    const std::span<const Value> order_values =
        inputs.subspan(arguments.size(), call.order_keys.size());
    std::vector<Value> values(order_values.begin(), order_values.end());
    values.insert(values.end(), distinct_values.begin(), distinct_values.end());
    input.record_check->add_key(input.key, values);
  }
  if (call.is_distinct) {
    if (input.row_count == recent_key_count) {
      charge.add_bytes(recent_key_count * sizeof(std::string));
      input.recent_keys.resize(recent_key_count);
    }
    if (!input.recent_keys.empty() && input.key.size() <= max_recent_key_size) {
      std::string& recent_key = input.recent_keys[absl::HashOf(input.key) % recent_key_count];
      if (recent_key == input.key) {
        return;
      }
      recent_key = input.key;
    }
  }
  input.sorter.add_row(input.key, arguments);
}

void AggregateState::add_partial_state(const AggregateCall& call, const Value& state,
                                       std::int64_t row_count, PlanInstance& instance,
                                       MemoryCharge& charge) {
  if (is_mergeable()) {
    const std::size_t previous_size = accumulator_->get_heap_size();
    accumulator_->add_partial_state({{&state, 1}, call.function, *instance.frame.evaluation},
                                    row_count);
    charge.add_bytes(std::max(accumulator_->get_heap_size(), previous_size) - previous_size);
    return;
  }
  const std::size_t input_count = call.arguments.size() + call.order_keys.size();
  for (std::span<const Value> inputs = state.get_elements(); row_count-- > 0;
       inputs = inputs.subspan(input_count)) {
    instance.get_context().check_interrupts();
    add_row(call, inputs, instance, charge);
  }
}

Value AggregateState::finish(const AggregateCall& call, PlanInstance& instance,
                             MemoryCharge& charge) {
  if (ordered_input_ != nullptr) {
    if (call.function.definition->options.has_direct_argument) {
      accumulator_->set_direct_argument(evaluate_expression(*call.arguments[0], instance.frame),
                                        ordered_input_->row_count);
    }
    if (ordered_input_->record_check != nullptr) {
      ordered_input_->record_check->verify_keys();
    }
    Sorter& sorter = ordered_input_->sorter;
    std::string& previous_key = ordered_input_->key;
    previous_key.clear();
    std::vector<Value> arguments(call.arguments.size());
    for (sorter.sort(); sorter.next();) {
      if (!call.is_distinct || sorter.get_key() != previous_key) {
        previous_key = sorter.get_key();
        sorter.read_row(arguments);
        accumulate_row(*accumulator_, call.function, arguments, *instance.frame.evaluation, charge);
      }
    }
    ordered_input_.reset();
  }
  return std::exchange(accumulator_, nullptr)->get_result();
}

}  // namespace quorate::sql
