// Mathematical functions of numeric.

#include <algorithm>

#include "sql/functions/builtins.h"
#include "sql/functions/numeric_math.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

constexpr std::int64_t max_factorial_argument = 32177;

template <Value (*function)(const Value&)>
Value apply_function(const FunctionCall& call) {
  return function(call[0]);
}

template <RoundingMode mode>
Value round_argument(const FunctionCall& call) {
  const std::int64_t scale = call.get_argument_count() > 1 ? call.get_integer(1) : 0;
  return round_numeric(call[0],
                       static_cast<int>(std::clamp<std::int64_t>(
                           scale, -max_numeric_integer_digit_count - 1, max_numeric_scale)),
                       mode);
}

Value get_sign(const Value& value) {
  return is_nan_numeric(value) ? value : make_numeric(get_numeric_sign(value));
}

Value get_scale(const Value& value) {
  return is_finite_numeric(value) ? Value::from_integer(get_numeric_scale(value)) : Value();
}

Value compute_common_logarithm(const Value& value) {
  return compute_logarithm(make_numeric(10), value);
}

Value raise_numeric(const FunctionCall& call) {
  return compute_power(call[0], call[1]);
}

Value get_result_magnitude(const Value& value, const FunctionCall& call) {
  return round_numeric(get_numeric_sign(value) < 0 ? negate_numeric(value) : value,
                       std::max(get_numeric_scale(call[0]), get_numeric_scale(call[1])));
}

Value compute_gcd(const FunctionCall& call) {
  if (!std::ranges::all_of(call.arguments, is_finite_numeric)) {
    return make_special_numeric(NumericClass::not_a_number);
  }
  Value left = call[0];
  for (Value right = call[1]; get_numeric_sign(right) != 0; std::swap(left, right)) {
    check_interrupts(call);
    left = get_numeric_remainder(left, right);
  }
  return get_result_magnitude(left, call);
}

Value compute_lcm(const FunctionCall& call) {
  const Value divisor = compute_gcd(call);
  return get_numeric_sign(divisor) == 0
             ? divisor
             : get_result_magnitude(
                   multiply_numerics(divide_numerics_integral(call[0], divisor), call[1]), call);
}

// Multiplies halves of the range, so that few products are long.
Value multiply_range(std::int64_t first, std::int64_t last, const FunctionCall& call) {
  if (first == last) {
    return make_numeric(first);
  }
  check_interrupts(call);
  const std::int64_t middle = (first + last) / 2;
  return multiply_numerics(multiply_range(first, middle, call),
                           multiply_range(middle + 1, last, call));
}

Value compute_factorial(const FunctionCall& call) {
  const std::int64_t argument = call.get_integer(0);
  if (argument < 0 || argument > max_factorial_argument) {
    throw_sql_error(SqlState::numeric_value_out_of_range,
                    "factorial argument {} is outside the range 0 to {}", argument,
                    max_factorial_argument);
  }
  return multiply_range(1, std::max<std::int64_t>(argument, 1), call);
}

Value find_bucket(const FunctionCall& call) {
  const std::int64_t bucket_count = call.get_integer(3);
  const int direction = compare_numerics(call[2], call[1]);
  check_bucket_arguments(bucket_count, is_nan_numeric(call[0]) || !is_finite_numeric(call[1]) ||
                                           !is_finite_numeric(call[2]) || direction == 0);
  const auto is_before = [&](const Value& bound) {
    const int order = compare_numerics(call[0], bound);
    return direction > 0 ? order < 0 : order > 0;
  };
  if (is_before(call[1])) {
    return Value::from_integer(0);
  }
  if (!is_before(call[2])) {
    return Value::from_integer(check_integer_range(bucket_count + 1, types::int4));
  }
  const Value position = divide_numerics(
      multiply_numerics(subtract_numerics(call[0], call[1]), make_numeric(bucket_count)),
      subtract_numerics(call[2], call[1]));
  return Value::from_integer(check_integer_range(
      convert_numeric_to_integer(round_numeric(position, 0, RoundingMode::floor), types::int4) + 1,
      types::int4));
}

}  // namespace

void register_numeric_functions(FunctionRegistry& registry) {
  using namespace types;
  const std::pair<const char*, ScalarFunction> unary_functions[] = {
      {"floor", round_argument<RoundingMode::floor>},
      {"ceil", round_argument<RoundingMode::ceiling>},
      {"ceiling", round_argument<RoundingMode::ceiling>},
      {"sign", apply_function<get_sign>},
      {"sqrt", apply_function<compute_square_root>},
      {"exp", apply_function<compute_exponential>},
      {"ln", apply_function<compute_natural_logarithm>},
      {"log", apply_function<compute_common_logarithm>},
      {"log10", apply_function<compute_common_logarithm>},
      {"trim_scale", apply_function<trim_numeric_scale>}};
  for (const auto& [function_name, function] : unary_functions) {
    registry.add_function(function_name, {numeric}, numeric, function);
  }
  registry.add_function("round", {numeric, int4}, numeric,
                        round_argument<RoundingMode::half_away_from_zero>, one_optional_parameter);
  registry.add_function("trunc", {numeric, int4}, numeric,
                        round_argument<RoundingMode::toward_zero>, one_optional_parameter);
  registry.add_function("scale", {numeric}, int4, apply_function<get_scale>);
  registry.add_function("min_scale", {numeric}, int4, [](const FunctionCall& call) {
    return get_scale(trim_numeric_scale(call[0]));
  });
  registry.add_function("log", {numeric, numeric}, numeric, [](const FunctionCall& call) {
    return compute_logarithm(call[0], call[1]);
  });
  registry.add_operator("^", {numeric, numeric}, numeric, raise_numeric);
  registry.add_function("power", {numeric, numeric}, numeric, raise_numeric);
  registry.add_function("pow", {numeric, numeric}, numeric, raise_numeric);
  registry.add_function("gcd", {numeric, numeric}, numeric, compute_gcd);
  registry.add_function("lcm", {numeric, numeric}, numeric, compute_lcm);
  registry.add_function("factorial", {int8}, numeric, compute_factorial);
  registry.add_function("width_bucket", {numeric, numeric, numeric, int4}, int4, find_bucket);
}

}  // namespace quorate::sql
