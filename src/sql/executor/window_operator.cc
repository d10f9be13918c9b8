// Window functions. One partition at a time is buffered; results are computed as rows are emitted.

#include <array>

#include "sql/executor/aggregate_state.h"
#include "sql/executor/plan_instance.h"
#include "sql/executor/row_hash_table.h"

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

// Positions within a partition.
using Position = std::int64_t;

struct PositionRange {
  Position begin = 0;
  Position end = 0;

  friend bool operator==(PositionRange, PositionRange) = default;
};

// The current row and its partition.
struct Partition {
  Partition(PlanInstance& instance, std::size_t width) : rows(instance, width) {}

  [[nodiscard]] Position get_size() const { return static_cast<Position>(rows.get_row_count()); }
  [[nodiscard]] Value get_value(Position position, std::size_t column) {
    return rows.get_row(position)[column];
  }
  [[nodiscard]] PositionRange get_peers() const {
    return {group_starts[group_index], group_starts[group_index + 1]};
  }

  RowStore rows;
  // Where each group of peers starts, followed by the partition's size.
  std::vector<Position> group_starts;
  Position position = 0;
  Position group_index = 0;
};

class WindowCallState {
 public:
  // Appends the expressions whose values it needs for each row to `columns`.
  WindowCallState(const WindowNode& window, const WindowCall& call, PlanInstance& instance,
                  ExpressionList& columns)
      : window_(window),
        call_(call),
        instance_(instance),
        function_(identify_function(*call.function.definition)),
        first_argument_column_(columns.size()),
        charge_(instance.memory) {
    columns.insert(columns.end(), call.arguments.begin(), call.arguments.end());
    filter_column_ = columns.size();
    if (call.filter != nullptr) {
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
      const Value zero = resolve_cast(types::unknown, bound->definition->offset->type.drop_typmod(),
                                      CastContext::implicit)
                             .apply(Value::from_string("0"), *instance_.frame.evaluation);
      if (compare_values(offset, zero) < 0) {
        throw_sql_error(SqlState::invalid_preceding_or_following_size,
                        "frame {} offset must not be negative", name);
      }
      if (call_.unit != FrameUnit::range) {
        const Position distance = std::min<Position>(offset.get_integer(), INT64_MAX / 4);
        bound->offset = bound->definition->kind == FrameBoundKind::preceding ? -distance : distance;
      }
    }
  }

  void start_partition() {
    start_.range_position = end_.range_position = 0;
    accumulator_.reset();
    aggregate_result_ = Value();
    charge_.clear();
  }

  Value compute_result(Partition& partition) {
    const PositionRange peers = partition.get_peers();
    const auto size = static_cast<double>(partition.get_size());
    switch (function_) {
      case WindowFunction::row_number:
        return Value::from_integer(partition.position + 1);
      case WindowFunction::rank:
        return Value::from_integer(peers.begin + 1);
      case WindowFunction::dense_rank:
        return Value::from_integer(partition.group_index + 1);
      case WindowFunction::percent_rank:
        return Value::from_double(size > 1 ? static_cast<double>(peers.begin) / (size - 1) : 0);
      case WindowFunction::cume_dist:
        return Value::from_double(static_cast<double>(peers.end) / size);
      case WindowFunction::ntile:
        return compute_ntile(partition);
      case WindowFunction::lag:
      case WindowFunction::lead:
        return compute_neighbor(partition);
      case WindowFunction::aggregate:
        return compute_aggregate(partition);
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
  };
  // A frame without its excluded rows.
  using FrameParts = std::array<PositionRange, 3>;

  // Returns the first position of the frame, or for `end_` the position after it.
  Position find_bound(Bound& bound, Partition& partition) {
    const Position end_shift = &bound == &end_ ? 1 : 0;
    if (bound.definition->kind == FrameBoundKind::unbounded) {
      return end_shift * partition.get_size();
    }
    if (call_.unit == FrameUnit::rows) {
      return std::clamp<Position>(partition.position + bound.offset + end_shift, 0,
                                  partition.get_size());
    }
    const Value limit = bound.definition->range_key != nullptr
                            ? partition.get_value(partition.position, bound.key_column + 1)
                            : Value();
    if (limit.is_null()) {
      return partition
          .group_starts[std::clamp<Position>(partition.group_index + bound.offset + end_shift, 0,
                                             std::ssize(partition.group_starts) - 1)];
    }
    const KeyOrder order = window_.order_keys[0].order;
    for (Position& position = bound.range_position; position < partition.get_size(); ++position) {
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

  FrameParts find_frame(Partition& partition) {
    const Position begin = find_bound(start_, partition);
    const Position end = std::max(begin, find_bound(end_, partition));
    if (call_.exclusion == FrameExclusion::none) {
      return {PositionRange{begin, end}};
    }
    const PositionRange current_row{partition.position, partition.position + 1};
    const PositionRange excluded =
        call_.exclusion == FrameExclusion::current_row ? current_row : partition.get_peers();
    const auto clip = [&](PositionRange range) {
      return PositionRange{std::clamp(range.begin, begin, end), std::clamp(range.end, begin, end)};
    };
    return {clip({0, excluded.begin}),
            call_.exclusion == FrameExclusion::ties ? clip(current_row) : PositionRange{},
            clip({excluded.end, partition.get_size()})};
  }

  Value compute_ntile(Partition& partition) const {
    const Value argument = partition.get_value(0, first_argument_column_);
    if (argument.is_null()) {
      return {};
    }
    const Position bucket_count = argument.get_integer();
    if (bucket_count <= 0) {
      throw SqlError(SqlState::invalid_argument_for_ntile_function,
                     "argument of ntile must be greater than zero");
    }
    // The first buckets have one row more.
    const Position small_size = partition.get_size() / bucket_count;
    const Position large_count = partition.get_size() % bucket_count;
    const Position large_row_count = large_count * (small_size + 1);
    return Value::from_integer(
        1 + (partition.position < large_row_count
                 ? partition.position / (small_size + 1)
                 : large_count + (partition.position - large_row_count) / small_size));
  }

  Value compute_neighbor(Partition& partition) const {
    const auto get_argument = [&](std::size_t index, const Value& default_value) {
      return index < call_.arguments.size()
                 ? partition.get_value(partition.position, first_argument_column_ + index)
                 : default_value;
    };
    const Value distance = get_argument(1, Value::from_integer(1));
    if (distance.is_null()) {
      return {};
    }
    const Position position =
        partition.position + distance.get_integer() * (function_ == WindowFunction::lag ? -1 : 1);
    return position >= 0 && position < partition.get_size()
               ? partition.get_value(position, first_argument_column_)
               : get_argument(2, Value());
  }

  Value compute_frame_value(Partition& partition) {
    const FrameParts parts = find_frame(partition);
    Position index = 0;
    if (function_ == WindowFunction::last_value) {
      index = -1;
      for (const PositionRange part : parts) {
        index += part.end - part.begin;
      }
    } else if (function_ == WindowFunction::nth_value) {
      const Value number = partition.get_value(partition.position, first_argument_column_ + 1);
      if (!number.is_null() && number.get_integer() <= 0) {
        throw SqlError(SqlState::invalid_argument_for_nth_value_function,
                       "argument of nth_value must be greater than zero");
      }
      index = number.is_null() ? -1 : number.get_integer() - 1;
    }
    for (const PositionRange part : parts) {
      if (index >= 0 && index < part.end - part.begin) {
        return partition.get_value(part.begin + index, first_argument_column_);
      }
      index -= part.end - part.begin;
    }
    return {};
  }

  // A frame that only grew extends the previous state; any other is aggregated anew.
  Value compute_aggregate(Partition& partition) {
    FrameParts parts = find_frame(partition);
    const PositionRange frame = parts[0];
    if (accumulator_ != nullptr && call_.exclusion == FrameExclusion::none &&
        frame.begin == aggregated_.begin && frame.end >= aggregated_.end) {
      if (frame == aggregated_) {
        return aggregate_result_;
      }
      parts[0].begin = aggregated_.end;
    } else {
      accumulator_ = call_.function.definition->make_accumulator(call_.function);
      charge_.clear();
    }
    for (const PositionRange part : parts) {
      for (Position position = part.begin; position < part.end; ++position) {
        instance_.get_context().check_interrupts();
        const std::span<const Value> row = partition.rows.get_row(position);
        if (call_.filter == nullptr || row[filter_column_].is_true()) {
          accumulate_row(*accumulator_, call_.function,
                         row.subspan(first_argument_column_, call_.arguments.size()),
                         *instance_.frame.evaluation, charge_);
        }
      }
    }
    aggregated_ = frame;
    aggregate_result_ = accumulator_->get_result();
    return aggregate_result_;
  }

  const WindowNode& window_;
  const WindowCall& call_;
  PlanInstance& instance_;
  WindowFunction function_;
  std::size_t first_argument_column_;
  std::size_t filter_column_ = 0;
  Bound start_;
  Bound end_;
  std::unique_ptr<Accumulator> accumulator_;
  PositionRange aggregated_;
  Value aggregate_result_;
  MemoryCharge charge_;
};

class WindowOperator final : public Operator {
 public:
  WindowOperator(const PlanNode& node, PlanInstance& plan_instance)
      : Operator(plan_instance),
        window_(std::get<WindowNode>(node.details)),
        input_(plan_instance.create_operator(*node.children[0])),
        keys_(window_.partition_keys),
        charge_(plan_instance.memory) {
    std::ranges::transform(window_.order_keys, std::back_inserter(keys_), &SortKey::expression);
    for (const WindowCall& call : window_.calls) {
      calls_.push_back(std::make_unique<WindowCallState>(window_, call, plan_instance, columns_));
    }
    row_.resize(columns_.size() + window_.saved_slots.size());
    key_values_.resize(keys_.size());
    previous_key_values_.resize(keys_.size());
    partition_.emplace(plan_instance, row_.size());
  }

  void open() override {
    clear_partition();
    for (const auto& call : calls_) {
      call->evaluate_offsets();
    }
    input_.open();
    has_pending_row_ = read_row();
  }

  bool next() override {
    instance.get_context().check_interrupts();
    Partition& partition = *partition_;
    if (++partition.position >= partition.get_size() && !load_partition()) {
      return false;
    }
    if (partition.position == partition.get_peers().end) {
      ++partition.group_index;
    }
    restore_slots(window_.saved_slots,
                  partition.rows.get_row(partition.position).data() + columns_.size());
    for (std::size_t index = 0; index < calls_.size(); ++index) {
      frame.slots[window_.calls[index].slot] = calls_[index]->compute_result(partition);
    }
    return true;
  }

  void reset() override {
    clear_partition();
    partition_->group_starts.shrink_to_fit();
    for (std::vector<Value>* values : {&row_, &key_values_, &previous_key_values_}) {
      std::ranges::fill(*values, Value());
    }
  }

 private:
  bool read_row() {
    if (!input_.next()) {
      return false;
    }
    previous_key_values_.swap(key_values_);
    evaluate_expressions(keys_, frame, key_values_.data());
    evaluate_expressions(columns_, frame, row_.data());
    save_slots(window_.saved_slots, row_.data() + columns_.size());
    return true;
  }

  void clear_partition() {
    partition_->rows.clear();
    partition_->group_starts.clear();
    partition_->position = partition_->group_index = 0;
    charge_.clear();
    for (const auto& call : calls_) {
      call->start_partition();
    }
  }

  bool load_partition() {
    if (!has_pending_row_) {
      return false;
    }
    clear_partition();
    // The input expects its slots as it left them.
    restore_slots(window_.saved_slots, row_.data() + columns_.size());
    Partition& partition = *partition_;
    do {
      if (partition.get_size() == 0 || !are_rows_equal(key_values_, previous_key_values_)) {
        partition.group_starts.push_back(partition.get_size());
        charge_.add_bytes(sizeof(Position));
      }
      partition.rows.append_row(row_);
      has_pending_row_ = read_row();
    } while (has_pending_row_ &&
             are_rows_equal(std::span(key_values_).first(window_.partition_keys.size()),
                            previous_key_values_));
    partition.group_starts.push_back(partition.get_size());
    return true;
  }

  const WindowNode& window_;
  Operator& input_;
  // The partition keys, then the order keys.
  ExpressionList keys_;
  // A buffered row has the values of these, then the saved slots.
  ExpressionList columns_;
  std::vector<std::unique_ptr<WindowCallState>> calls_;
  std::optional<Partition> partition_;
  MemoryCharge charge_;
  // The row that was read last and is not buffered yet.
  bool has_pending_row_ = false;
  std::vector<Value> row_;
  std::vector<Value> key_values_;
  std::vector<Value> previous_key_values_;
};

}  // namespace

OperatorPtr make_window_operator(const PlanNode& node, PlanInstance& instance) {
  return std::make_unique<WindowOperator>(node, instance);
}

}  // namespace quorate::sql
