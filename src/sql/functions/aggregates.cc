// The general-purpose aggregates.

#include <functional>

#include "sql/functions/arithmetic.h"
#include "sql/functions/builtins.h"
#include "sql/types/collation.h"
#include "sql/types/comparison.h"
#include "sql/types/interval.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

class CountAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall&) override { ++row_count_; }
  bool remove_row(const FunctionCall&) override {
    --row_count_;
    return true;
  }
  [[nodiscard]] std::optional<Value> get_partial_state() const override { return Value(); }
  void add_partial_state(const FunctionCall&, std::int64_t row_count) override {
    row_count_ += row_count;
  }
  [[nodiscard]] Value get_result() const override { return Value::from_integer(row_count_); }

 private:
  std::int64_t row_count_ = 0;
};

class IntegerSumAccumulator final : public Accumulator {
 public:
  explicit IntegerSumAccumulator(const ResolvedFunction& function)
      : result_type_(function.result_type), is_average_(function.definition->name == "avg") {}

  void add_row(const FunctionCall& call) override {
    sum_ += call.get_integer(0);
    ++row_count_;
  }

  bool remove_row(const FunctionCall& call) override {
    sum_ -= call.get_integer(0);
    --row_count_;
    return true;
  }

  [[nodiscard]] std::optional<Value> get_partial_state() const override {
    return make_numeric(sum_);
  }

  void add_partial_state(const FunctionCall& call, std::int64_t row_count) override {
    sum_ += call[0].get_inline<InlineNumeric>().coefficient;
    row_count_ += row_count;
  }

  [[nodiscard]] Value get_result() const override {
    if (row_count_ == 0) {
      return {};
    }
    if (is_average_) {
      return divide_numerics(make_numeric(sum_), make_numeric(row_count_));
    }
    return result_type_.is(types::numeric)
               ? make_numeric(sum_)
               : Value::from_integer(check_integer_range(sum_, result_type_));
  }

 private:
  Type result_type_;
  bool is_average_;
  Int128 sum_ = 0;
  std::int64_t row_count_ = 0;
};

using CombineFunction = void (*)(Value& state, const FunctionCall& call);
using AverageFunction = Value (*)(const Value& sum, std::int64_t row_count);

// Starts from the first value and combines the others into it.
template <CombineFunction combine, AverageFunction compute_average, bool is_associative>
class FoldAccumulator : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    if (row_count_++ == 0) {
      state_ = call[0];
    } else {
      combine(state_, call);
    }
  }

  [[nodiscard]] std::optional<Value> get_partial_state() const override {
    return is_associative ? std::optional(state_) : std::nullopt;
  }

  void add_partial_state(const FunctionCall& call, std::int64_t row_count) override {
    add_row(call);
    row_count_ += row_count - 1;
  }

  [[nodiscard]] Value get_result() const override {
    if constexpr (compute_average != nullptr) {
      return row_count_ == 0 ? Value() : compute_average(state_, row_count_);
    }
    return state_;
  }

  [[nodiscard]] std::size_t get_heap_size() const override { return state_.get_heap_size(); }

 protected:
  Value state_;
  std::int64_t row_count_ = 0;
};

template <CombineFunction combine, AverageFunction compute_average = nullptr>
constexpr AccumulatorFactory make_fold =
    make_accumulator<FoldAccumulator<combine, compute_average, true>>;

// For sums whose rounding or overflow depends on how their terms are grouped.
template <CombineFunction combine, AverageFunction compute_average = nullptr>
constexpr AccumulatorFactory make_sequential_fold =
    make_accumulator<FoldAccumulator<combine, compute_average, false>>;

void add_float(Value& sum, const FunctionCall& call) {
  sum = Value::from_double(
      add_floats(sum.get_double(), call.get_double(0), call.function.result_type));
}

Value average_float(const Value& sum, std::int64_t row_count) {
  // Adding zero turns -0 into 0, as a sum that starts from zero would.
  return Value::from_double((sum.get_double() + 0.0) / static_cast<double>(row_count));
}

void add_numeric(Value& sum, const FunctionCall& call) {
  const auto term = call[0].get_inline<InlineNumeric>();
  auto total = sum.get_inline<InlineNumeric>();
  const auto is_small = [](const Value& value, const InlineNumeric& number) {
    return value.is_inline() && number.numeric_class == NumericClass::finite &&
           number.coefficient == static_cast<std::int64_t>(number.coefficient);
  };
  if (term.scale == total.scale && is_small(call[0], term) && is_small(sum, total)) {
    total.coefficient += term.coefficient;
    sum = Value::from_inline(ValueKind::numeric, total);
  } else {
    sum = add_numerics(sum, call[0]);
  }
}

Value average_numeric(const Value& sum, std::int64_t row_count) {
  return divide_numerics(sum, make_numeric(row_count));
}

class NumericAverage final : public FoldAccumulator<add_numeric, average_numeric, true> {
 public:
  void add_row(const FunctionCall& call) override {
    has_uniform_scale_ =
        has_uniform_scale_ && call[0].is_inline() && is_finite_numeric(call[0]) &&
        (row_count_ == 0 || (state_.is_inline() && call[0].get_inline<InlineNumeric>().scale ==
                                                       state_.get_inline<InlineNumeric>().scale));
    FoldAccumulator::add_row(call);
  }

  // The sum has the greatest scale of its terms, which a subtraction does not lower.
  bool remove_row(const FunctionCall& call) override {
    if (has_uniform_scale_) {
      state_ = subtract_numerics(state_, call[0]);
      --row_count_;
    }
    return has_uniform_scale_;
  }

 private:
  bool has_uniform_scale_ = true;
};

void add_interval(Value& sum, const FunctionCall& call) {
  sum = Value::from_interval(add_intervals(sum.get_interval(), call[0].get_interval()));
}

Value average_interval(const Value& sum, std::int64_t row_count) {
  return Value::from_interval(divide_interval(sum.get_interval(), static_cast<double>(row_count)));
}

template <typename Test>
void keep_extreme(Value& extreme, const FunctionCall& call) {
  const CollationId collation = call.function.collation;
  if (Test()(collation ? compare_collated(call[0], extreme, collation)
                       : compare_values(call[0], extreme),
             0)) {
    extreme = call[0];
  }
}

template <typename Operation>
void combine_bits(Value& bits, const FunctionCall& call) {
  bits = Value::from_integer(Operation()(bits.get_integer(), call.get_integer(0)));
}

class StringAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    if (call[0].is_null()) {
      return;
    }
    if (has_rows_ && !call[1].is_null()) {
      text_ += call.get_string(1);
    }
    has_rows_ = true;
    check_value_size(text_.size() + call.get_string(0).size());
    text_ += call.get_string(0);
  }

  [[nodiscard]] Value get_result() const override {
    return has_rows_ ? Value::from_string(text_) : Value();
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return text_.size(); }

 private:
  bool has_rows_ = false;
  std::string text_;
};

class ArrayAccumulator final : public Accumulator {
 public:
  void add_row(const FunctionCall& call) override {
    heap_size_ += sizeof(Value) + call[0].get_heap_size();
    check_value_size(heap_size_);
    elements_.push_back(call[0]);
  }

  [[nodiscard]] Value get_result() const override {
    return elements_.empty() ? Value() : Value::from_array(elements_);
  }
  [[nodiscard]] std::size_t get_heap_size() const override { return heap_size_; }

 private:
  std::vector<Value> elements_;
  std::size_t heap_size_ = 0;
};

}  // namespace

void add_extremum_aggregates(FunctionRegistry& registry, Type type) {
  registry.add_aggregate("min", {type}, type, make_fold<keep_extreme<std::less_equal<>>>)
      .requires_comparable_elements = true;
  registry.add_aggregate("max", {type}, type, make_fold<keep_extreme<std::greater_equal<>>>)
      .requires_comparable_elements = true;
}

void register_aggregates(FunctionRegistry& registry) {
  using namespace types;
  registry.add_aggregate("count", {}, int8, make_accumulator<CountAccumulator>);
  registry.add_aggregate("count", {any}, int8, make_accumulator<CountAccumulator>);
  for (const Type type : integer_types) {
    registry.add_aggregate("sum", {type}, type.is(int8) ? numeric : int8,
                           make_accumulator<IntegerSumAccumulator>);
    registry.add_aggregate("avg", {type}, numeric, make_accumulator<IntegerSumAccumulator>);
    registry.add_aggregate("bit_and", {type}, type, make_fold<combine_bits<std::bit_and<>>>);
    registry.add_aggregate("bit_or", {type}, type, make_fold<combine_bits<std::bit_or<>>>);
    registry.add_aggregate("bit_xor", {type}, type, make_fold<combine_bits<std::bit_xor<>>>);
  }
  for (const Type type : float_types) {
    registry.add_aggregate("sum", {type}, type, make_sequential_fold<add_float>);
    registry.add_aggregate("avg", {type}, float8, make_sequential_fold<add_float, average_float>);
  }
  registry.add_aggregate("sum", {numeric}, numeric, make_fold<add_numeric>);
  registry.add_aggregate("avg", {numeric}, numeric, make_accumulator<NumericAverage>);
  registry.add_aggregate("sum", {interval}, interval, make_sequential_fold<add_interval>);
  registry.add_aggregate("avg", {interval}, interval,
                         make_sequential_fold<add_interval, average_interval>);
  for (const Type type : {int2, int4, int8, float4, float8, numeric, text, bpchar, oid, date,
                          types::time, timestamp, timestamptz, interval, anyarray, anyenum}) {
    add_extremum_aggregates(registry, type);
  }
  for (const char* aggregate_name : {"bool_and", "every"}) {
    registry.add_aggregate(aggregate_name, {boolean}, boolean,
                           make_fold<combine_bits<std::bit_and<>>>);
  }
  registry.add_aggregate("bool_or", {boolean}, boolean, make_fold<combine_bits<std::bit_or<>>>);
  for (const Type type : {text, bytea}) {
    registry.add_aggregate("string_agg", {type, type}, type, make_accumulator<StringAccumulator>,
                           non_strict_options);
  }
  registry.add_aggregate("array_agg", {anynonarray}, anyarray, make_accumulator<ArrayAccumulator>,
                         non_strict_options);
}

}  // namespace quorate::sql
