// Mathematical functions of double precision, and random().

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "common/random.h"
#include "sql/functions/builtins.h"
#include "sql/functions/numeric_math.h"
#include "sql/types/floating_point.h"
#include "sql/types/integer.h"

namespace quorate::sql {
namespace {

constexpr double radians_per_degree = std::numbers::pi / 180;

// Reports a result that left the range although the arguments were finite and not zero.
double check_result(double result, std::initializer_list<double> arguments) {
  const auto is_ordinary = [](double value) { return std::isfinite(value) && value != 0; };
  if (std::ranges::all_of(arguments, is_ordinary)) {
    if (std::isinf(result)) {
      throw_float_overflow();
    }
    if (result == 0) {
      throw_float_underflow();
    }
  }
  return result;
}

// A NaN from an argument that is not NaN means that the argument is outside the domain.
template <double (*function)(double)>
Value apply_function(const FunctionCall& call) {
  const double result = function(call.get_double(0));
  if (std::isnan(result) && !std::isnan(call.get_double(0))) {
    throw_sql_error(SqlState::numeric_value_out_of_range, "input is out of range");
  }
  return Value::from_double(result);
}

double get_sign(double value) {
  return static_cast<int>(value > 0) - static_cast<int>(value < 0);
}

double compute_float_square_root(double value) {
  check_square_root_argument(static_cast<int>(get_sign(value)));
  return std::sqrt(value);
}

template <double (*compute_logarithm)(double)>
double compute_checked_logarithm(double value) {
  check_logarithm_argument(std::isnan(value) ? 1 : static_cast<int>(get_sign(value)));
  return compute_logarithm(value);
}

double compute_float_exponential(double value) {
  return check_result(std::exp(value), {value});
}

double convert_to_degrees(double value) {
  return check_result(value / radians_per_degree, {value});
}

double convert_to_radians(double value) {
  return check_result(value * radians_per_degree, {value});
}

double compute_cotangent(double value) {
  return 1 / std::tan(value);
}

Value raise_float(const FunctionCall& call) {
  const double base = call.get_double(0);
  const double exponent = call.get_double(1);
  if (!std::isnan(base) && !std::isnan(exponent)) {
    check_power_arguments(static_cast<int>(get_sign(base)), exponent < 0,
                          std::floor(exponent) == exponent);
  }
  return Value::from_double(check_result(std::pow(base, exponent), {base, exponent}));
}

Value find_float_bucket(const FunctionCall& call) {
  const double operand = call.get_double(0);
  const double low = call.get_double(1);
  const double high = call.get_double(2);
  const std::int64_t bucket_count = call.get_integer(3);
  check_bucket_arguments(bucket_count, std::isnan(operand) || !std::isfinite(low) ||
                                           !std::isfinite(high) || low == high);
  if (low < high ? operand < low : operand > low) {
    return Value::from_integer(0);
  }
  if (low < high ? operand >= high : operand <= high) {
    return Value::from_integer(check_integer_range(bucket_count + 1, types::int4));
  }
  const auto count = static_cast<double>(bucket_count);
  const double position = count * (operand - low) / (high - low);
  return Value::from_integer(
      check_integer_range(static_cast<std::int64_t>(std::fmin(position, count)) + 1, types::int4));
}

// PostgreSQL 15's generator, so that setseed() gives the same sequence: xoroshiro128**, seeded by
// SplitMix64.
void seed_random_state(std::array<std::uint64_t, 2>& state, std::uint64_t seed) {
  for (std::uint64_t& word : state) {
    word = seed += 0x9E3779B97F4A7C15U;
    word = (word ^ (word >> 30U)) * 0xBF58476D1CE4E5B9U;
    word = (word ^ (word >> 27U)) * 0x94D049BB133111EBU;
    word ^= word >> 31U;
  }
}

Value generate_random(const FunctionCall& call) {
  auto& [first, second] = call.context.variables.random_state;
  if (first == 0 && second == 0) {
    seed_random_state(call.context.variables.random_state, generate_random_id());
  }
  const std::uint64_t bits = std::rotl(first * 5, 7) * 9;
  second ^= first;
  first = std::rotl(first, 24) ^ second ^ (second << 16U);
  second = std::rotl(second, 37);
  return Value::from_double(static_cast<double>(bits >> 12U) * 0x1p-52);
}

Value set_random_seed(const FunctionCall& call) {
  if (!(std::abs(call.get_double(0)) <= 1)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "setseed parameter {} is out of allowed range [-1,1]", call.get_double(0));
  }
  seed_random_state(
      call.context.variables.random_state,
      static_cast<std::uint64_t>(static_cast<std::int64_t>((0x1p52 - 1) * call.get_double(0))));
  return Value::from_string("");
}

}  // namespace

void register_math_functions(FunctionRegistry& registry) {
  using namespace types;
  const std::pair<const char*, ScalarFunction> unary_functions[] = {
      {"round", apply_function<std::rint>},
      {"trunc", apply_function<std::trunc>},
      {"floor", apply_function<std::floor>},
      {"ceil", apply_function<std::ceil>},
      {"ceiling", apply_function<std::ceil>},
      {"sign", apply_function<get_sign>},
      {"sqrt", apply_function<compute_float_square_root>},
      {"cbrt", apply_function<std::cbrt>},
      {"exp", apply_function<compute_float_exponential>},
      {"ln", apply_function<compute_checked_logarithm<std::log>>},
      {"log", apply_function<compute_checked_logarithm<std::log10>>},
      {"log10", apply_function<compute_checked_logarithm<std::log10>>},
      {"degrees", apply_function<convert_to_degrees>},
      {"radians", apply_function<convert_to_radians>},
      {"sin", apply_function<std::sin>},
      {"cos", apply_function<std::cos>},
      {"tan", apply_function<std::tan>},
      {"cot", apply_function<compute_cotangent>},
      {"asin", apply_function<std::asin>},
      {"acos", apply_function<std::acos>},
      {"atan", apply_function<std::atan>},
      {"sinh", apply_function<std::sinh>},
      {"cosh", apply_function<std::cosh>},
      {"tanh", apply_function<std::tanh>},
      {"asinh", apply_function<std::asinh>},
      {"acosh", apply_function<std::acosh>},
      {"atanh", apply_function<std::atanh>}};
  for (const auto& [function_name, function] : unary_functions) {
    registry.add_function(function_name, {float8}, float8, function);
  }
  registry.add_operator("|/", {float8}, float8, apply_function<compute_float_square_root>);
  registry.add_operator("||/", {float8}, float8, apply_function<std::cbrt>);
  registry.add_operator("^", {float8, float8}, float8, raise_float);
  registry.add_function("power", {float8, float8}, float8, raise_float);
  registry.add_function("pow", {float8, float8}, float8, raise_float);
  registry.add_function("atan2", {float8, float8}, float8, [](const FunctionCall& call) {
    return Value::from_double(std::atan2(call.get_double(0), call.get_double(1)));
  });
  registry.add_function("pi", {}, float8,
                        [](const FunctionCall&) { return Value::from_double(std::numbers::pi); });
  registry.add_function("width_bucket", {float8, float8, float8, int4}, int4, find_float_bucket);
  registry.add_function("random", {}, float8, generate_random, volatile_options);
  registry.add_function("setseed", {float8}, void_type, set_random_seed, volatile_options);
}

}  // namespace quorate::sql
