#include "sql/functions/numeric_math.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "sql/types/big_decimal.h"
#include "sql/types/floating_point.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// Intermediate results are binary fixed-point numbers with this many bits beyond those needed.
constexpr int guard_bit_count = 96;
// exp() overflows at this argument.
constexpr double max_exponential_argument = 6000;

int convert_digits_to_bits(double digit_count) {
  return static_cast<int>(std::max(digit_count, 0.0) * 3.33) + guard_bit_count;
}

// log10(|value|), which may be far outside the range of double. Precondition: finite and not zero.
double estimate_log10(const Value& value) {
  const NumericDigits number = get_numeric_digits(value);
  return std::log10(parse_float("." + number.digits.substr(0, 18), types::float8)) +
         static_cast<double>(std::ssize(number.digits) - number.scale);
}

// Saturates instead of overflowing.
double estimate_double(const Value& value) {
  const int sign = get_numeric_sign(value);
  if (sign == 0 || std::abs(estimate_log10(value)) < 300) {
    return convert_numeric_to_float(value, types::float8);
  }
  return estimate_log10(value) > 0 ? sign * 1e300 : 0;
}

int choose_scale(int result_weight, int minimum_scale) {
  return std::min(std::max(min_significant_digit_count - result_weight, minimum_scale),
                  max_result_scale);
}

Value round_quotient(const BigInteger& dividend, const BigInteger& divisor, int scale) {
  const BigDecimal extended{dividend * get_big_power_of_ten(scale + 1) / divisor, scale + 1};
  return make_numeric_from_big_decimal({rescale_coefficient(extended, scale), scale});
}

// 2 * atanh((x - 1) / (x + 1)) for a fixed-point x in [1, 2].
BigInteger compute_small_logarithm(const BigInteger& value, int bit_count) {
  const BigInteger one = BigInteger(1) << bit_count;
  BigInteger term = ((value - one) << bit_count) / (value + one);
  const BigInteger square = (term * term) >> bit_count;
  BigInteger sum = 0;
  for (int divisor = 1; term != 0; divisor += 2) {
    sum += term / divisor;
    term = (term * square) >> bit_count;
  }
  return sum * 2;
}

// ln(|value|) as a fixed-point number.
BigInteger compute_fixed_logarithm(const Value& value, int bit_count) {
  const BigDecimal number = convert_to_big_decimal(value);
  const BigInteger divisor = get_big_power_of_ten(number.scale);
  const int extra_bit_count = static_cast<int>(msb(divisor)) + 1;
  const BigInteger scaled = (abs(number.coefficient) << (bit_count + extra_bit_count)) / divisor;
  const int shift = static_cast<int>(msb(scaled)) - bit_count;
  return compute_small_logarithm(scaled >> shift, bit_count) +
         (shift - extra_bit_count) * compute_small_logarithm(BigInteger(2) << bit_count, bit_count);
}

// exp(argument) for a fixed-point argument below 2^13 in magnitude.
Value round_exponential(const BigInteger& argument, int bit_count, int scale) {
  constexpr int halving_count = 32;
  const BigInteger one = BigInteger(1) << bit_count;
  const BigInteger reduced = abs(argument) >> halving_count;
  BigInteger sum = 0;
  BigInteger term = one;
  for (int divisor = 1; term != 0; ++divisor) {
    sum += term;
    term = ((term * reduced) >> bit_count) / divisor;
  }
  for (int index = 0; index < halving_count; ++index) {
    sum = (sum * sum) >> bit_count;
  }
  return argument < 0 ? round_quotient(one, sum, scale) : round_quotient(sum, one, scale);
}

// The decimal exponent of ln(value).
int estimate_logarithm_weight(const Value& value) {
  if (compare_numerics(value, make_numeric(9, 1)) >= 0 &&
      compare_numerics(value, make_numeric(11, 1)) <= 0) {
    const NumericDigits difference = get_numeric_digits(subtract_numerics(value, make_numeric(1)));
    return difference.digits.empty()
               ? 0
               : static_cast<int>(difference.digits.size()) - difference.scale - 1;
  }
  // PostgreSQL estimates from two base-10000 digits, which matters near e^10.
  const Value leading_digits =
      round_numeric(value, std::min(4 - 4 * get_leading_group(value).weight, max_numeric_scale),
                    RoundingMode::toward_zero);
  return static_cast<int>(
      std::log10(std::abs(estimate_log10(leading_digits) * std::numbers::ln10)));
}

// Bounds the work for arguments that are extremely close to 1.
void check_working_precision(double digit_count) {
  if (digit_count > 8 * max_result_scale) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "numeric computation needs more than {} digits", 8 * max_result_scale);
  }
}

bool is_integral(const Value& value) {
  return compare_numerics(value, round_numeric(value, 0)) == 0;
}

bool is_odd(const Value& value) {
  return is_finite_numeric(value) &&
         get_numeric_sign(get_numeric_remainder(value, make_numeric(2))) != 0;
}

Value raise_special(const Value& base, const Value& exponent) {
  const int exponent_sign = get_numeric_sign(exponent);
  if (compare_numerics(base, make_numeric(1)) == 0 ||
      (exponent_sign == 0 && !is_nan_numeric(exponent))) {
    return make_numeric(1);
  }
  if (is_nan_numeric(base) || is_nan_numeric(exponent)) {
    return make_special_numeric(NumericClass::not_a_number);
  }
  const bool is_negative = get_numeric_sign(base) < 0;
  const int magnitude_order =
      compare_numerics(is_negative ? negate_numeric(base) : base, make_numeric(1));
  if (magnitude_order == 0 || (magnitude_order > 0) != (exponent_sign > 0)) {
    return make_numeric(magnitude_order == 0 ? 1 : 0);
  }
  return make_special_numeric(is_negative && is_odd(exponent) ? NumericClass::negative_infinity
                                                              : NumericClass::infinity);
}

Value raise_by_logarithm(const Value& base, const Value& exponent, double result_log10, int scale) {
  if (result_log10 * std::numbers::ln10 >= max_exponential_argument) {
    throw_numeric_overflow();
  }
  if (result_log10 < -scale - 2) {
    return make_numeric(0, scale);
  }
  const double digit_count =
      scale + std::max(result_log10, 0.0) + std::max(estimate_log10(exponent), 0.0);
  check_working_precision(digit_count);
  const int bit_count = convert_digits_to_bits(digit_count);
  const BigDecimal factor = convert_to_big_decimal(exponent);
  const Value magnitude =
      round_exponential(compute_fixed_logarithm(base, bit_count) * factor.coefficient /
                            get_big_power_of_ten(factor.scale),
                        bit_count, scale);
  return get_numeric_sign(base) < 0 && is_odd(exponent) ? negate_numeric(magnitude) : magnitude;
}

}  // namespace

void check_square_root_argument(int sign) {
  if (sign < 0) {
    throw_sql_error(SqlState::invalid_argument_for_power_function,
                    "cannot take square root of a negative number");
  }
}

void check_logarithm_argument(int sign) {
  if (sign <= 0) {
    throw_sql_error(SqlState::invalid_argument_for_logarithm, "cannot take logarithm of {}",
                    sign == 0 ? "zero" : "a negative number");
  }
}

void check_power_arguments(int base_sign, bool is_exponent_negative, bool is_exponent_integral) {
  if (base_sign == 0 && is_exponent_negative) {
    throw_sql_error(SqlState::invalid_argument_for_power_function,
                    "zero raised to a negative power is undefined");
  }
  if (base_sign < 0 && !is_exponent_integral) {
    throw_sql_error(SqlState::invalid_argument_for_power_function,
                    "a negative number raised to a non-integer power yields a complex result");
  }
}

void check_bucket_arguments(std::int64_t bucket_count, bool has_invalid_bounds) {
  if (bucket_count <= 0 || has_invalid_bounds) {
    throw_sql_error(SqlState::invalid_argument_for_width_bucket_function, "{}",
                    bucket_count <= 0 ? "count must be greater than zero"
                                      : "bounds must be finite and different, and operand not NaN");
  }
}

Value compute_square_root_to_scale(const Value& value, int scale) {
  const BigInteger radicand = rescale_coefficient(convert_to_big_decimal(value), 2 * (scale + 1),
                                                  RoundingMode::toward_zero);
  return make_numeric_from_big_decimal(
      {rescale_coefficient({sqrt(radicand), scale + 1}, scale), scale});
}

Value compute_square_root(const Value& value) {
  check_square_root_argument(get_numeric_sign(value));
  if (!is_finite_numeric(value)) {
    return value;
  }
  return compute_square_root_to_scale(
      value, choose_scale(get_leading_group(value).weight * 2 + 1, get_numeric_scale(value)));
}

Value compute_exponential(const Value& value) {
  if (!is_finite_numeric(value)) {
    return get_numeric_sign(value) < 0 ? make_numeric(0) : value;
  }
  const double argument = estimate_double(value);
  if (argument >= max_exponential_argument) {
    throw_numeric_overflow();
  }
  if (argument <= -max_exponential_argument) {
    return make_numeric(0, max_result_scale);
  }
  const double result_log10 = argument * std::numbers::log10e;
  const int scale = choose_scale(static_cast<int>(result_log10), get_numeric_scale(value));
  const int bit_count = convert_digits_to_bits(scale + std::max(result_log10, 0.0));
  const BigDecimal number = convert_to_big_decimal(value);
  return round_exponential(
      number.coefficient * (BigInteger(1) << bit_count) / get_big_power_of_ten(number.scale),
      bit_count, scale);
}

Value compute_natural_logarithm(const Value& value) {
  check_logarithm_argument(is_nan_numeric(value) ? 1 : get_numeric_sign(value));
  if (!is_finite_numeric(value)) {
    return value;
  }
  const int scale = choose_scale(estimate_logarithm_weight(value), get_numeric_scale(value));
  const int bit_count = convert_digits_to_bits(scale);
  return round_quotient(compute_fixed_logarithm(value, bit_count), BigInteger(1) << bit_count,
                        scale);
}

Value compute_logarithm(const Value& base, const Value& value) {
  if (is_nan_numeric(base) || is_nan_numeric(value)) {
    return make_special_numeric(NumericClass::not_a_number);
  }
  check_logarithm_argument(std::min(get_numeric_sign(base), get_numeric_sign(value)));
  if (!is_finite_numeric(base)) {
    return divide_numerics(value, base);
  }
  if (!is_finite_numeric(value)) {
    return value;
  }
  if (compare_numerics(base, make_numeric(1)) == 0) {
    throw_division_by_zero();
  }
  const int base_weight = estimate_logarithm_weight(base);
  const int scale = choose_scale(estimate_logarithm_weight(value) - base_weight,
                                 std::max(get_numeric_scale(base), get_numeric_scale(value)));
  const int digit_count = scale - 2 * std::min(base_weight, 0);
  check_working_precision(digit_count);
  const int bit_count = convert_digits_to_bits(digit_count);
  return round_quotient(compute_fixed_logarithm(value, bit_count),
                        compute_fixed_logarithm(base, bit_count), scale);
}

Value compute_power(const Value& base, const Value& exponent) {
  if (!is_nan_numeric(base) && !is_nan_numeric(exponent)) {
    check_power_arguments(get_numeric_sign(base), get_numeric_sign(exponent) < 0,
                          is_integral(exponent));
  }
  if (!is_finite_numeric(base) || !is_finite_numeric(exponent)) {
    return raise_special(base, exponent);
  }
  const double approximate_exponent = estimate_double(exponent);
  const bool is_small_integer = is_integral(exponent) && approximate_exponent >= INT32_MIN &&
                                approximate_exponent <= INT32_MAX;
  const int integer_power_scale = choose_scale(0, get_numeric_scale(base));
  if (get_numeric_sign(exponent) == 0) {
    return round_numeric(make_numeric(1), integer_power_scale);
  }
  if (get_numeric_sign(base) == 0) {
    return make_numeric(0, is_small_integer ? integer_power_scale : min_significant_digit_count);
  }
  // log1p() keeps the estimate accurate for a base close to 1.
  const Value magnitude = get_numeric_sign(base) < 0 ? negate_numeric(base) : base;
  const double base_log10 =
      std::abs(estimate_log10(base)) < 0.1
          ? std::log1p(estimate_double(subtract_numerics(magnitude, make_numeric(1)))) *
                std::numbers::log10e
          : estimate_log10(base);
  const double result_log10 = base_log10 * approximate_exponent;
  if (!is_small_integer) {
    return raise_by_logarithm(
        base, exponent, result_log10,
        choose_scale(static_cast<int>(std::clamp(result_log10, -1e4, 1e4)),
                     std::max(get_numeric_scale(base), get_numeric_scale(exponent))));
  }
  const BigDecimal number = convert_to_big_decimal(base);
  const double exact_digit_count =
      std::abs(approximate_exponent) * (number.scale + std::max(estimate_log10(base), 0.0));
  if (exact_digit_count > max_numeric_integer_digit_count) {
    if (result_log10 * std::numbers::ln10 >= max_exponential_argument &&
        result_log10 < max_numeric_integer_digit_count) {
      throw_unsupported("a power of a fraction with a result of more than 2,600 digits");
    }
    return raise_by_logarithm(base, exponent, result_log10, integer_power_scale);
  }
  const auto power = static_cast<unsigned>(std::abs(approximate_exponent));
  const BigInteger numerator = pow(number.coefficient, power);
  const BigInteger denominator = pow(get_big_power_of_ten(number.scale), power);
  return approximate_exponent > 0 ? round_quotient(numerator, denominator, integer_power_scale)
                                  : round_quotient(denominator, numerator, integer_power_scale);
}

}  // namespace quorate::sql
