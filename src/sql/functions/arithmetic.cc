// The arithmetic and bitwise operators of integers, floats and numeric.

#include "sql/functions/arithmetic.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "sql/functions/builtins.h"
#include "sql/types/floating_point.h"
#include "sql/types/integer.h"
#include "sql/types/numeric.h"

namespace quorate::sql {
namespace {

Value make_integer_result(Int128 value, const FunctionCall& call) {
  return Value::from_integer(check_integer_range(value, call.function.result_type));
}

template <typename Operation>
Value combine_integers(const FunctionCall& call) {
  return make_integer_result(Operation()(Int128{call.get_integer(0)}, Int128{call.get_integer(1)}),
                             call);
}

Value negate_integer(const FunctionCall& call) {
  return make_integer_result(-Int128{call.get_integer(0)}, call);
}

Value divide_integers(const FunctionCall& call) {
  const std::int64_t divisor = call.get_integer(1);
  if (divisor == 0) {
    throw_division_by_zero();
  }
  return divisor == -1 ? negate_integer(call) : Value::from_integer(call.get_integer(0) / divisor);
}

Value get_integer_remainder(const FunctionCall& call) {
  const std::int64_t divisor = call.get_integer(1);
  if (divisor == 0) {
    throw_division_by_zero();
  }
  return Value::from_integer(divisor == -1 ? 0 : call.get_integer(0) % divisor);
}

Value get_integer_magnitude(const FunctionCall& call) {
  return call.get_integer(0) < 0 ? negate_integer(call) : call[0];
}

// The shift count is taken modulo the register width, as in PostgreSQL on x86-64 and AArch64.
template <bool is_left_shift>
Value shift_integer(const FunctionCall& call) {
  const Type type = call.function.result_type;
  const std::int64_t shift_count = call.get_integer(1) & (type.is(types::int8) ? 63 : 31);
  const std::int64_t result =
      is_left_shift ? call.get_integer(0) << shift_count : call.get_integer(0) >> shift_count;
  return Value::from_integer(type.is(types::int8)   ? result
                             : type.is(types::int4) ? static_cast<std::int32_t>(result)
                                                    : static_cast<std::int16_t>(result));
}

std::uint64_t get_unsigned_magnitude(std::int64_t value) {
  return value < 0 ? 0 - static_cast<std::uint64_t>(value) : static_cast<std::uint64_t>(value);
}

Value get_integer_gcd(const FunctionCall& call) {
  return make_integer_result(std::gcd(get_unsigned_magnitude(call.get_integer(0)),
                                      get_unsigned_magnitude(call.get_integer(1))),
                             call);
}

Value get_integer_lcm(const FunctionCall& call) {
  const std::uint64_t left = get_unsigned_magnitude(call.get_integer(0));
  const std::uint64_t right = get_unsigned_magnitude(call.get_integer(1));
  return make_integer_result(left == 0 ? 0 : Int128{left / std::gcd(left, right)} * right, call);
}

// One operation on two float4 values, done in double and rounded, gives the float4 result.
double round_to_type(double value, Type float_type) {
  return float_type.is(types::float4) ? double{static_cast<float>(value)} : value;
}

Value multiply_floats(const FunctionCall& call) {
  const double left = call.get_double(0);
  const double right = call.get_double(1);
  const double product = round_to_type(left * right, call.function.result_type);
  if (std::isinf(product) && !std::isinf(left) && !std::isinf(right)) {
    throw_float_overflow();
  }
  if (product == 0 && left != 0 && right != 0) {
    throw_float_underflow();
  }
  return Value::from_double(product);
}

Value divide_floats(const FunctionCall& call) {
  const double left = call.get_double(0);
  const double right = call.get_double(1);
  if (right == 0 && !std::isnan(left)) {
    throw_division_by_zero();
  }
  const double quotient = round_to_type(left / right, call.function.result_type);
  if (std::isinf(quotient) && !std::isinf(left)) {
    throw_float_overflow();
  }
  if (quotient == 0 && left != 0 && !std::isinf(right)) {
    throw_float_underflow();
  }
  return Value::from_double(quotient);
}

template <int sign>
Value add_signed_float(const FunctionCall& call) {
  return Value::from_double(
      add_floats(call.get_double(0), sign * call.get_double(1), call.function.result_type));
}

template <Value (*operation)(const Value&, const Value&)>
Value combine_numerics(const FunctionCall& call) {
  return operation(call[0], call[1]);
}

Value get_numeric_magnitude(const FunctionCall& call) {
  return get_numeric_sign(call[0]) < 0 ? negate_numeric(call[0]) : call[0];
}

void add_unary_operators(FunctionRegistry& registry, Type type, ScalarFunction negate,
                         ScalarFunction get_magnitude) {
  registry.add_operator("+", {type}, type, [](const FunctionCall& call) { return call[0]; });
  registry.add_operator("-", {type}, type, negate);
  registry.add_operator("@", {type}, type, get_magnitude);
  registry.add_function("abs", {type}, type, get_magnitude);
}

void register_integer_operators(FunctionRegistry& registry) {
  for (const Type type : integer_types) {
    for (const Type right_type : integer_types) {
      const Type result_type =
          get_type_length(type) > get_type_length(right_type) ? type : right_type;
      registry.add_operator("+", {type, right_type}, result_type, combine_integers<std::plus<>>);
      registry.add_operator("-", {type, right_type}, result_type, combine_integers<std::minus<>>);
      registry.add_operator("*", {type, right_type}, result_type,
                            combine_integers<std::multiplies<>>);
      registry.add_operator("/", {type, right_type}, result_type, divide_integers);
    }
    add_unary_operators(registry, type, negate_integer, get_integer_magnitude);
    registry.add_operator("%", {type, type}, type, get_integer_remainder);
    registry.add_function("mod", {type, type}, type, get_integer_remainder);
    registry.add_operator("&", {type, type}, type, combine_integers<std::bit_and<>>);
    registry.add_operator("|", {type, type}, type, combine_integers<std::bit_or<>>);
    registry.add_operator("#", {type, type}, type, combine_integers<std::bit_xor<>>);
    registry.add_operator("~", {type}, type, [](const FunctionCall& call) {
      return Value::from_integer(~call.get_integer(0));
    });
    registry.add_operator("<<", {type, types::int4}, type, shift_integer<true>);
    registry.add_operator(">>", {type, types::int4}, type, shift_integer<false>);
    if (!type.is(types::int2)) {
      registry.add_function("gcd", {type, type}, type, get_integer_gcd);
      registry.add_function("lcm", {type, type}, type, get_integer_lcm);
    }
  }
}

void register_float_operators(FunctionRegistry& registry) {
  for (const Type type : float_types) {
    for (const Type right_type : float_types) {
      const Type result_type = type == right_type ? type : types::float8;
      registry.add_operator("+", {type, right_type}, result_type, add_signed_float<1>);
      registry.add_operator("-", {type, right_type}, result_type, add_signed_float<-1>);
      registry.add_operator("*", {type, right_type}, result_type, multiply_floats);
      registry.add_operator("/", {type, right_type}, result_type, divide_floats);
    }
    add_unary_operators(
        registry, type,
        [](const FunctionCall& call) { return Value::from_double(-call.get_double(0)); },
        [](const FunctionCall& call) { return Value::from_double(std::abs(call.get_double(0))); });
  }
}

void register_numeric_operators(FunctionRegistry& registry) {
  using types::numeric;
  registry.add_operator("+", {numeric, numeric}, numeric, combine_numerics<add_numerics>);
  registry.add_operator("-", {numeric, numeric}, numeric, combine_numerics<subtract_numerics>);
  registry.add_operator("*", {numeric, numeric}, numeric, combine_numerics<multiply_numerics>);
  registry.add_operator("/", {numeric, numeric}, numeric, combine_numerics<divide_numerics>);
  registry.add_operator("%", {numeric, numeric}, numeric, combine_numerics<get_numeric_remainder>);
  registry.add_function("mod", {numeric, numeric}, numeric,
                        combine_numerics<get_numeric_remainder>);
  registry.add_function("div", {numeric, numeric}, numeric,
                        combine_numerics<divide_numerics_integral>);
  add_unary_operators(
      registry, numeric, [](const FunctionCall& call) { return negate_numeric(call[0]); },
      get_numeric_magnitude);
}

}  // namespace

double add_floats(double left, double right, Type float_type) {
  const double sum = round_to_type(left + right, float_type);
  if (std::isinf(sum) && !std::isinf(left) && !std::isinf(right)) {
    throw_float_overflow();
  }
  return sum;
}

void register_arithmetic_operators(FunctionRegistry& registry) {
  register_integer_operators(registry);
  register_float_operators(registry);
  register_numeric_operators(registry);
}

}  // namespace quorate::sql
