#include "sql/executor/window_aggregate.h"

#include "sql/executor/aggregate_state.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"

namespace quorate::sql {
namespace {

// Whether f(f(a), f(b)) is exactly f(a, b), in any order. Floating-point sums are not.
bool can_combine_results(const ResolvedFunction& function) {
  const std::string& name = function.definition->name;
  if (function.definition->routine_oid != 0) {
    return false;
  }
  return name == "min" || name == "max" || name == "every" || name.starts_with("bool_") ||
         name.starts_with("bit_") ||
         (name == "sum" && (function.argument_types[0].is(types::numeric) ||
                            function.argument_types[0].is(types::interval)));
}

}  // namespace

WindowAggregate::WindowAggregate(const WindowCall& call, PlanInstance& instance,
                                 std::size_t first_column)
    : call_(call),
      instance_(instance),
      first_column_(first_column),
      combines_results_(can_combine_results(call.function)),
      charge_(instance.memory) {}

Value WindowAggregate::compute_result(WindowPartition& partition, const FrameParts& parts) {
  if (call_.exclusion != FrameExclusion::none) {
    restart_at(0);
    for (const PositionRange part : parts) {
      add_rows(partition, part);
    }
    return accumulator_->get_result();
  }
  const PositionRange frame = parts[0];
  if (accumulator_ != nullptr && frame == previous_frame_) {
    return previous_result_;
  }
  if (accumulator_ == nullptr || frame.begin < previous_frame_.begin ||
      frame.end < accumulated_.end || frame.begin > accumulated_.end) {
    restart_at(frame.begin);
  } else if (frame.begin > accumulated_.begin && combines_results_) {
    compute_suffix_results(partition, frame);
  } else if (!remove_rows_before(partition, frame.begin)) {
    restart_at(frame.begin);
  }
  add_rows(partition, {accumulated_.end, frame.end});
  accumulated_.end = frame.end;
  previous_frame_ = frame;
  previous_result_ = accumulator_->get_result();
  if (frame.begin < accumulated_.begin) {
    previous_result_ =
        combine_results(suffix_results_[accumulated_.begin - frame.begin - 1], previous_result_);
  }
  return previous_result_;
}

void WindowAggregate::clear() {
  accumulator_.reset();
  suffix_results_ = std::vector<Value>();
  previous_result_ = Value();
  charge_.clear();
}

std::optional<std::span<const Value>> WindowAggregate::get_arguments(WindowPartition& partition,
                                                                     Position position) {
  instance_.get_context().check_interrupts();
  const std::span<const Value> row = partition.get_row(position).subspan(first_column_);
  const std::span<const Value> arguments = row.first(call_.arguments.size());
  if ((call_.filter != nullptr && !row[arguments.size()].is_true()) ||
      (call_.function.definition->options.is_strict && contains_null(arguments))) {
    return std::nullopt;
  }
  return arguments;
}

void WindowAggregate::add_rows(WindowPartition& partition, PositionRange range) {
  for (Position position = range.begin; position < range.end; ++position) {
    if (const auto arguments = get_arguments(partition, position)) {
      accumulate_row(*accumulator_, call_.function, *arguments, *instance_.frame.evaluation,
                     charge_);
    }
  }
}

void WindowAggregate::restart_at(Position position) {
  accumulator_ = call_.function.definition->make_accumulator(call_.function);
  accumulated_ = {position, position};
  suffix_results_.clear();
  charge_.clear();
}

bool WindowAggregate::remove_rows_before(WindowPartition& partition, Position position) {
  for (; accumulated_.begin < position; ++accumulated_.begin) {
    const auto arguments = get_arguments(partition, accumulated_.begin);
    if (arguments &&
        !accumulator_->remove_row({*arguments, call_.function, *instance_.frame.evaluation})) {
      return false;
    }
  }
  return true;
}

void WindowAggregate::compute_suffix_results(WindowPartition& partition, PositionRange frame) {
  restart_at(frame.end);
  for (Position position = frame.end; position-- > frame.begin;) {
    add_rows(partition, {position, position + 1});
    suffix_results_.push_back(accumulator_->get_result());
    charge_.add_bytes(sizeof(Value));
  }
  accumulator_ = call_.function.definition->make_accumulator(call_.function);
}

Value WindowAggregate::combine_results(const Value& first, const Value& second) {
  if (first.is_null() || second.is_null()) {
    return first.is_null() ? second : first;
  }
  const auto accumulator = call_.function.definition->make_accumulator(call_.function);
  for (const Value* result : {&first, &second}) {
    accumulator->add_row({{result, 1}, call_.function, *instance_.frame.evaluation});
  }
  return accumulator->get_result();
}

}  // namespace quorate::sql
