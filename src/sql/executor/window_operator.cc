#include <array>

#include <absl/container/inlined_vector.h>

#include "sql/executor/plan_instance.h"
#include "sql/executor/window_aggregate.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

enum class WindowFunction : std::uint8_t {
  row_number,
  rank,
  dense_rank,
  percent_rank,
  cume_dist,
  ntile,
  lag,
  lead,
  first_value,
  last_value,
  nth_value,
  aggregate,
};

WindowFunction identify_function(const FunctionDefinition& definition) {
  constexpr std::array<std::string_view, 11> names = {
      "row_number", "rank", "dense_rank",  "percent_rank", "cume_dist", "ntile",
      "lag",        "lead", "first_value", "last_value",   "nth_value"};
  return static_cast<WindowFunction>(std::ranges::find(names, definition.name) - names.begin());
}

[[noreturn]] void throw_invalid_offset() {
  throw SqlError(SqlState::invalid_preceding_or_following_size,
                 "invalid preceding or following size in window function");
}

bool is_valid_offset(const Value& offset, Type type, const EvaluationContext& context) {
  const auto compare_with = [&](std::string_view text) {
    return compare_values(offset, parse_text_value(text, type.drop_typmod(), context));
  };
  const bool has_special_values = type.is(types::float8) || type.is(types::numeric);
  if (has_special_values && compare_with("Infinity") == 0) {
    throw_unsupported("an infinite RANGE offset");
  }
  return compare_with("0") >= 0 && !(has_special_values && compare_with("NaN") == 0);
}

class WindowCallState {
 public:
  // Appends the expressions whose values it needs for each row to `columns`.
  WindowCallState(const WindowNode& window, const WindowCall& call, PlanInstance& instance,
                  ExpressionList& columns, std::vector<GuardedColumns>& guards)
      : window_(window),
        call_(call),
        instance_(instance),
        function_(identify_function(*call.function.definition)),
        first_argument_column_(columns.size()),
        aggregate_(call, instance, columns.size()) {
    if (function_ == WindowFunction::aggregate || function_ == WindowFunction::ntile) {
      columns.insert(columns.end(), call.arguments.begin(), call.arguments.end());
    } else {
      for (const Slot slot : collect_slots(call.arguments)) {
        argument_slots_.push_back(slot);
        columns.push_back(make_slot_reference(slot, types::unknown));
      }
    }
    if (call.filter != nullptr) {
      guards.push_back({first_argument_column_, columns.size()});
      columns.push_back(call.filter);
    }
    for (Bound* bound : {&start_, &end_}) {
      bound->definition = bound == &start_ ? &call.start : &call.end;
      bound->key_column = columns.size();
      if (bound->definition->range_key != nullptr) {
        columns.insert(columns.end(),
                       {bound->definition->range_key, bound->definition->range_limit});
      }
    }
  }

  void evaluate_offsets() {
    for (Bound* bound : {&start_, &end_}) {
      if (bound->definition->offset == nullptr) {
        continue;
      }
      const std::string_view name = bound == &start_ ? "starting" : "ending";
      const Value offset = evaluate_expression(*bound->definition->offset, instance_.frame);
      if (offset.is_null()) {
        throw_sql_error(SqlState::null_value_not_allowed, "frame {} offset must not be null", name);
      }
      bound->has_valid_offset =
          is_valid_offset(offset, bound->definition->offset->type, *instance_.frame.evaluation);
      if (call_.unit != FrameUnit::range) {
        if (!bound->has_valid_offset) {
          throw_invalid_offset();
        }
        const Position distance = std::min<Position>(offset.get_integer(), INT64_MAX / 4);
        bound->offset = bound->definition->kind == FrameBoundKind::preceding ? -distance : distance;
      }
    }
  }

  void start_partition() {
    start_.range_position = end_.range_position = first_bucket_position_ = 0;
    aggregate_.clear();
  }

  Value compute_result(WindowPartition& partition) {
    const auto divide = [](Position dividend, Position divisor) {
      return Value::from_double(
          divisor > 0 ? static_cast<double>(dividend) / static_cast<double>(divisor) : 0);
    };
    switch (function_) {
      case WindowFunction::row_number:
        return Value::from_integer(partition.position + 1);
      case WindowFunction::rank:
        return Value::from_integer(partition.find_group_start(partition.group_index) + 1);
      case WindowFunction::dense_rank:
        return Value::from_integer(partition.group_index + 1);
      case WindowFunction::percent_rank:
        return divide(partition.find_group_start(partition.group_index),
                      partition.count_rows() - 1);
      case WindowFunction::cume_dist:
        return divide(partition.find_group_start(partition.group_index + 1),
                      partition.count_rows());
      case WindowFunction::ntile:
        return compute_ntile(partition);
      case WindowFunction::lag:
      case WindowFunction::lead:
        return compute_neighbor(partition);
      case WindowFunction::aggregate:
        return aggregate_.compute_result(partition, find_frame(partition));
      default:
        return compute_frame_value(partition);
    }
  }

 private:
  struct Bound {
    const FrameBound* definition = nullptr;
    // ROWS and GROUPS: the signed distance from the current row or group.
    Position offset = 0;
    // RANGE: the column of the key, followed by that of the limit, and the previous result.
    std::size_t key_column = 0;
    Position range_position = 0;
    // An invalid RANGE offset is an error only for a row whose key is not NULL.
    bool has_valid_offset = true;
  };

  // Returns the first position of the frame, or for `end_` the position after it.
  Position find_bound(Bound& bound, WindowPartition& partition) {
    const Position end_shift = &bound == &end_ ? 1 : 0;
    if (bound.definition->kind == FrameBoundKind::unbounded) {
      return end_shift > 0 ? partition.count_rows() : 0;
    }
    if (call_.unit == FrameUnit::rows) {
      return partition.clamp_position(partition.position + bound.offset + end_shift);
    }
    const Value limit = bound.definition->range_key != nullptr
                            ? partition.get_value(partition.position, bound.key_column + 1)
                            : Value();
    if (limit.is_null()) {
      return partition.find_group_start(partition.group_index + bound.offset + end_shift);
    }
    if (!bound.has_valid_offset) {
      throw_invalid_offset();
    }
    const KeyOrder order = window_.order_keys[0].order;
    for (Position& position = bound.range_position; partition.has_row(position); ++position) {
      const Value key = partition.get_value(position, bound.key_column);
      const int sign = key.is_null()         ? (order.nulls_first ? -1 : 1)
                       : order.is_descending ? compare_values(limit, key)
                                             : compare_values(key, limit);
      if (sign >= end_shift) {
        break;
      }
    }
    return bound.range_position;
  }

  FrameParts find_frame(WindowPartition& partition) {
    const Position begin = find_bound(start_, partition);
    const Position end = std::max(begin, find_bound(end_, partition));
    if (call_.exclusion == FrameExclusion::none) {
      return {PositionRange{begin, end}};
    }
    const PositionRange current_row{partition.position, partition.position + 1};
    const PositionRange excluded =
        call_.exclusion == FrameExclusion::current_row
            ? current_row
            : PositionRange{partition.find_group_start(partition.group_index),
                            partition.find_group_start(partition.group_index + 1)};
    const auto clip = [&](PositionRange range) {
      return PositionRange{std::clamp(range.begin, begin, end), std::clamp(range.end, begin, end)};
    };
    return {clip({0, excluded.begin}),
            call_.exclusion == FrameExclusion::ties ? clip(current_row) : PositionRange{},
            clip({excluded.end, end})};
  }

  Value compute_ntile(WindowPartition& partition) {
    const Value argument = partition.get_value(first_bucket_position_, first_argument_column_);
    if (argument.is_null()) {
      ++first_bucket_position_;
      return {};
    }
    const Position bucket_count = argument.get_integer();
    if (bucket_count <= 0) {
      throw SqlError(SqlState::invalid_argument_for_ntile_function,
                     "argument of ntile must be greater than zero");
    }
    // The first buckets have one row more.
    const Position small_size = partition.count_rows() / bucket_count;
    const Position large_count = partition.count_rows() % bucket_count;
    const Position large_row_count = large_count * (small_size + 1);
    const Position position = partition.position - first_bucket_position_;
    return Value::from_integer(1 + (position < large_row_count
                                        ? position / (small_size + 1)
                                        : large_count + (position - large_row_count) / small_size));
  }

  // Only the rows whose value is used evaluate an argument, because the others' may fail.
  Value evaluate_argument(WindowPartition& partition, Position position, std::size_t index) {
    const Expression& argument = *call_.arguments[index];
    const std::span<const Value> inputs =
        partition.get_row(position).subspan(first_argument_column_, argument_slots_.size());
    // The input expects its slots as it left them.
    Frame& frame = instance_.frame;
    absl::InlinedVector<Value, 4> input_values;
    for (const Slot slot : argument_slots_) {
      input_values.push_back(std::exchange(frame.slots[slot], inputs[input_values.size()]));
    }
    Value result = evaluate_expression(argument, frame);
    for (std::size_t input = 0; input < input_values.size(); ++input) {
      frame.slots[argument_slots_[input]] = std::move(input_values[input]);
    }
    return result;
  }

  Value compute_neighbor(WindowPartition& partition) {
    const auto get_argument = [&](std::size_t index, const Value& default_value) {
      return index < call_.arguments.size()
                 ? evaluate_argument(partition, partition.position, index)
                 : default_value;
    };
    const Value distance = get_argument(1, Value::from_integer(1));
    if (distance.is_null()) {
      return {};
    }
    const Position position =
        partition.position + distance.get_integer() * (function_ == WindowFunction::lag ? -1 : 1);
    return partition.has_row(position) ? evaluate_argument(partition, position, 0)
                                       : get_argument(2, Value());
  }

  Value compute_frame_value(WindowPartition& partition) {
    const FrameParts parts = find_frame(partition);
    Position index = 0;
    if (function_ == WindowFunction::last_value) {
      index = -1;
      for (const PositionRange part : parts) {
        index += part.end - part.begin;
      }
    } else if (function_ == WindowFunction::nth_value) {
      const Value number = evaluate_argument(partition, partition.position, 1);
      if (!number.is_null() && number.get_integer() <= 0) {
        throw SqlError(SqlState::invalid_argument_for_nth_value_function,
                       "argument of nth_value must be greater than zero");
      }
      index = number.is_null() ? -1 : number.get_integer() - 1;
    }
    for (const PositionRange part : parts) {
      if (index >= 0 && index < part.end - part.begin) {
        return evaluate_argument(partition, part.begin + index, 0);
      }
      index -= part.end - part.begin;
    }
    return {};
  }

  const WindowNode& window_;
  const WindowCall& call_;
  PlanInstance& instance_;
  WindowFunction function_;
  std::size_t first_argument_column_;
  // For evaluate_argument(), whose columns hold these slots instead of the arguments.
  std::vector<Slot> argument_slots_;
  // ntile() starts at the first row whose argument is not NULL.
  Position first_bucket_position_ = 0;

  Bound start_;
  Bound end_;
  WindowAggregate aggregate_;
};

class WindowOperator final : public Operator {
 public:
  WindowOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance), window_(std::get<WindowNode>(node.details)) {
    ExpressionList columns;
    std::vector<GuardedColumns> guards;
    for (const WindowCall& call : window_.calls) {
      calls_.push_back(
          std::make_unique<WindowCallState>(window_, call, plan_instance, columns, guards));
    }
    partition_.emplace(window_, std::move(columns), std::move(guards),
                       plan_instance.create_operator(*node.children[0]), plan_instance);
  }

  void open() override {
    for (const auto& call : calls_) {
      call->evaluate_offsets();
    }
    partition_->open();
  }

  bool next() override {
    instance.get_context().check_interrupts();
    if (!partition_->advance()) {
      return false;
    }
    for (std::size_t index = 0; index < calls_.size(); ++index) {
      if (partition_->position == 0) {
        calls_[index]->start_partition();
      }
      frame.slots[window_.calls[index].slot] = calls_[index]->compute_result(*partition_);
    }
    restore_slots(window_.saved_slots, partition_->get_saved_values());
    return true;
  }

  void reset() override {
    partition_->reset();
    for (const auto& call : calls_) {
      call->start_partition();
    }
  }

 private:
  const WindowNode& window_;
  std::vector<std::unique_ptr<WindowCallState>> calls_;
  std::optional<WindowPartition> partition_;
};

}  // namespace

OperatorPtr make_window_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<WindowOperator>(node, instance);
}

}  // namespace quorate::sql
