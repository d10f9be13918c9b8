#include "sql/types/numeric.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include <fmt/format.h>

#include "sql/types/big_decimal.h"
#include "sql/types/floating_point.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr int max_inline_digit_count = 38;

constexpr auto powers_of_ten = [] {
  std::array<Int128, max_inline_digit_count + 1> powers{1};
  for (std::size_t exponent = 1; exponent < powers.size(); ++exponent) {
    powers[exponent] = powers[exponent - 1] * 10;
  }
  return powers;
}();

UnsignedInt128 get_magnitude(Int128 value) {
  return value < 0 ? -static_cast<UnsignedInt128>(value) : static_cast<UnsignedInt128>(value);
}

bool is_inline_coefficient(Int128 coefficient) {
  return get_magnitude(coefficient) < static_cast<UnsignedInt128>(powers_of_ten.back());
}

int count_digits(Int128 coefficient) {
  return static_cast<int>(
      std::ranges::upper_bound(powers_of_ten, static_cast<Int128>(get_magnitude(coefficient))) -
      powers_of_ten.begin());
}

// Multiplies by 10^exponent. Returns false if the product is not an inline coefficient.
bool try_scale_up(Int128& coefficient, int exponent) {
  return exponent == 0 ||
         (exponent <= max_inline_digit_count &&
          !__builtin_mul_overflow(coefficient, powers_of_ten[exponent], &coefficient) &&
          is_inline_coefficient(coefficient));
}

// Two finite inline numbers at their common scale.
struct AlignedPair {
  Int128 left;
  Int128 right;
  int scale;
};

std::optional<AlignedPair> try_align(const Value& left, const Value& right) {
  if (!left.is_inline() || !right.is_inline()) {
    return std::nullopt;
  }
  const auto left_number = left.get_inline<InlineNumeric>();
  const auto right_number = right.get_inline<InlineNumeric>();
  AlignedPair pair{left_number.coefficient, right_number.coefficient,
                   std::max(int{left_number.scale}, int{right_number.scale})};
  if (try_scale_up(pair.left, pair.scale - left_number.scale) &&
      try_scale_up(pair.right, pair.scale - right_number.scale)) {
    return pair;
  }
  return std::nullopt;
}

template <typename Integer>
Integer divide_rounding(const Integer& dividend, const Integer& divisor, RoundingMode mode) {
  Integer quotient = dividend / divisor;
  const Integer remainder = dividend - quotient * divisor;
  if (remainder == 0 || mode == RoundingMode::toward_zero) {
    return quotient;
  }
  const bool is_negative = (dividend < 0) != (divisor < 0);
  bool rounds_away = is_negative == (mode == RoundingMode::floor);
  if (mode == RoundingMode::half_away_from_zero) {
    const Integer remainder_magnitude = remainder < 0 ? Integer(-remainder) : remainder;
    const Integer divisor_magnitude = divisor < 0 ? Integer(-divisor) : divisor;
    rounds_away = remainder_magnitude >= divisor_magnitude - remainder_magnitude;
  }
  return rounds_away ? Integer(quotient + (is_negative ? -1 : 1)) : quotient;
}

// Splits long numbers in halves, because digit-by-digit conversion is quadratic.
BigInteger parse_big_integer(std::string_view digits) {
  if (digits.size() <= 18) {
    std::int64_t value = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), value);
    return value;
  }
  const std::size_t low_size = digits.size() / 2;
  const std::size_t high_size = digits.size() - low_size;
  return parse_big_integer(digits.substr(0, high_size)) *
             get_big_power_of_ten(static_cast<int>(low_size)) +
         parse_big_integer(digits.substr(high_size));
}

void append_digits(std::string& output, bool is_negative, std::string_view digits, int scale) {
  if (is_negative) {
    output += '-';
  }
  const auto fraction_size = static_cast<std::size_t>(scale);
  if (digits.size() > fraction_size) {
    output += digits.substr(0, digits.size() - fraction_size);
    digits = digits.substr(digits.size() - fraction_size);
  } else {
    output += '0';
  }
  if (fraction_size > 0) {
    output.append(".").append(fraction_size - digits.size(), '0').append(digits);
  }
}

Value make_nan() {
  return make_special_numeric(NumericClass::not_a_number);
}

Value make_infinity(int sign) {
  return make_special_numeric(sign == 0  ? NumericClass::not_a_number
                              : sign > 0 ? NumericClass::infinity
                                         : NumericClass::negative_infinity);
}

bool are_finite(const Value& left, const Value& right) {
  return is_finite_numeric(left) && is_finite_numeric(right);
}

// The quotient if an operand is not finite. Throws if `right` is zero.
std::optional<Value> divide_special(const Value& left, const Value& right) {
  if (is_nan_numeric(left) || is_nan_numeric(right)) {
    return make_nan();
  }
  if (get_numeric_sign(right) == 0) {
    throw_division_by_zero();
  }
  if (!is_finite_numeric(right)) {
    return is_finite_numeric(left) ? make_numeric(0) : make_nan();
  }
  if (!is_finite_numeric(left)) {
    return make_infinity(get_numeric_sign(left) * get_numeric_sign(right));
  }
  return std::nullopt;
}

Value divide_to_scale(const Value& left, const Value& right, int scale, RoundingMode mode) {
  const int shift = scale - get_numeric_scale(left) + get_numeric_scale(right);
  if (left.is_inline() && right.is_inline()) {
    Int128 dividend = left.get_inline<InlineNumeric>().coefficient;
    Int128 divisor = right.get_inline<InlineNumeric>().coefficient;
    if (try_scale_up(shift >= 0 ? dividend : divisor, std::abs(shift))) {
      return make_numeric(divide_rounding(dividend, divisor, mode), scale);
    }
  }
  BigInteger dividend = convert_to_big_decimal(left).coefficient;
  BigInteger divisor = convert_to_big_decimal(right).coefficient;
  (shift >= 0 ? dividend : divisor) *= get_big_power_of_ten(std::abs(shift));
  return make_numeric_from_big_decimal({divide_rounding(dividend, divisor, mode), scale});
}

std::optional<NumericClass> parse_special_class(std::string_view word, bool has_sign,
                                                bool is_negative) {
  const std::string lower_case_word = convert_to_lower_case(word);
  if (lower_case_word == "nan" && !has_sign) {
    return NumericClass::not_a_number;
  }
  if (lower_case_word == "inf" || lower_case_word == "infinity") {
    return is_negative ? NumericClass::negative_infinity : NumericClass::infinity;
  }
  return std::nullopt;
}

}  // namespace

void throw_numeric_overflow() {
  throw_sql_error(SqlState::numeric_value_out_of_range, "value overflows numeric format");
}

BigInteger get_big_power_of_ten(int exponent) {
  if (exponent <= max_inline_digit_count) {
    return powers_of_ten[exponent];
  }
  return boost::multiprecision::pow(BigInteger(10), static_cast<unsigned>(exponent));
}

BigDecimal convert_to_big_decimal(const Value& value) {
  if (value.is_inline()) {
    const auto number = value.get_inline<InlineNumeric>();
    return {BigInteger(Int128{number.coefficient}), number.scale};
  }
  const NumericDigits number = get_numeric_digits(value);
  const BigInteger magnitude = parse_big_integer(number.digits);
  return {number.is_negative ? -magnitude : magnitude, number.scale};
}

Value make_numeric_from_big_decimal(const BigDecimal& number) {
  const BigInteger magnitude = abs(number.coefficient);
  if (magnitude < BigInteger(powers_of_ten.back())) {
    return make_numeric(static_cast<Int128>(number.coefficient), number.scale);
  }
  // Refuses an overflow before the quadratic conversion to text; log10(2) exceeds 0.301.
  if (static_cast<double>(msb(magnitude)) * 0.301 - number.scale >
      max_numeric_integer_digit_count) {
    throw_numeric_overflow();
  }
  return make_numeric_from_digits({number.coefficient < 0, magnitude.str(), number.scale});
}

BigInteger rescale_coefficient(const BigDecimal& number, int scale, RoundingMode mode) {
  if (scale >= number.scale) {
    return number.coefficient * get_big_power_of_ten(scale - number.scale);
  }
  return divide_rounding(number.coefficient, get_big_power_of_ten(number.scale - scale), mode);
}

LeadingGroup get_leading_group(const Value& value) {
  NumericDigits number = get_numeric_digits(value);
  if (number.digits.empty()) {
    return {};
  }
  const int exponent = static_cast<int>(number.digits.size()) - number.scale - 1;
  LeadingGroup group{.weight = static_cast<int>(divide_floor(exponent, 4))};
  number.digits.resize(static_cast<std::size_t>(get_floor_remainder(exponent, 4)) + 1, '0');
  std::from_chars(number.digits.data(), number.digits.data() + number.digits.size(), group.value);
  return group;
}

Value make_numeric(Int128 coefficient, int scale) {
  if (scale >= 0 && scale <= max_numeric_scale && is_inline_coefficient(coefficient)) {
    return Value::from_inline(ValueKind::numeric,
                              InlineNumeric{coefficient, static_cast<std::int16_t>(scale)});
  }
  return make_numeric_from_digits(
      {coefficient < 0, fmt::format("{}", get_magnitude(coefficient)), scale});
}

Value make_special_numeric(NumericClass numeric_class) {
  return Value::from_inline(ValueKind::numeric, InlineNumeric{.numeric_class = numeric_class});
}

Value make_numeric_from_digits(NumericDigits number) {
  std::string& digits = number.digits;
  digits.erase(0, digits.find_first_not_of('0'));
  if (number.scale > max_numeric_scale ||
      (!digits.empty() && std::ssize(digits) - number.scale > max_numeric_integer_digit_count)) {
    throw_numeric_overflow();
  }
  if (number.scale < 0) {
    digits.append(digits.empty() ? 0 : static_cast<std::size_t>(-number.scale), '0');
    number.scale = 0;
  }
  if (std::ssize(digits) > max_inline_digit_count) {
    std::string text;
    append_digits(text, number.is_negative, digits, number.scale);
    return Value::from_string(text, ValueKind::numeric);
  }
  Int128 magnitude = 0;
  for (const char digit : digits) {
    magnitude = magnitude * 10 + (digit - '0');
  }
  return make_numeric(number.is_negative ? -magnitude : magnitude, number.scale);
}

Value make_numeric_from_float(double value, Type float_type) {
  std::string text;
  append_float(text, value, float_type, 0);
  return parse_numeric(text);
}

Value parse_numeric(std::string_view text) {
  std::string_view input = trim_whitespace(text);
  const bool has_sign = input.starts_with('+') || input.starts_with('-');
  NumericDigits number{.is_negative = consume_sign(input)};
  if (!input.empty() && is_letter(input[0])) {
    if (const auto numeric_class = parse_special_class(input, has_sign, number.is_negative)) {
      return make_special_numeric(*numeric_class);
    }
  }
  number.digits = consume_while(input, is_digit);
  std::int64_t scale = 0;
  if (consume_character(input, '.')) {
    const std::string_view fraction = consume_while(input, is_digit);
    number.digits += fraction;
    scale = std::ssize(fraction);
  }
  if (number.digits.empty()) {
    throw_invalid_input("numeric", text);
  }
  if (consume_character(input, 'e') || consume_character(input, 'E')) {
    consume_while(input, is_whitespace);
    const bool is_exponent_negative = consume_sign(input);
    const std::string_view digits = consume_while(input, is_digit);
    int exponent = 0;
    const auto error = std::from_chars(digits.data(), digits.data() + digits.size(), exponent).ec;
    if (error == std::errc::invalid_argument) {
      throw_invalid_input("numeric", text);
    }
    if (error != std::errc() || exponent >= std::numeric_limits<int>::max() / 2) {
      throw_numeric_overflow();
    }
    scale += is_exponent_negative ? exponent : -exponent;
  }
  if (!input.empty()) {
    throw_invalid_input("numeric", text);
  }
  number.scale = static_cast<int>(std::min<std::int64_t>(scale, max_numeric_scale + 1));
  return make_numeric_from_digits(std::move(number));
}

void append_numeric(std::string& output, const Value& value) {
  if (!value.is_inline()) {
    output += value.get_string();
  } else if (is_finite_numeric(value)) {
    const NumericDigits number = get_numeric_digits(value);
    append_digits(output, number.is_negative, number.digits, number.scale);
  } else {
    output += is_nan_numeric(value)         ? "NaN"
              : get_numeric_sign(value) > 0 ? "Infinity"
                                            : "-Infinity";
  }
}

NumericClass get_numeric_class(const Value& value) {
  return value.is_inline() ? value.get_inline<InlineNumeric>().numeric_class : NumericClass::finite;
}

int get_numeric_sign(const Value& value) {
  if (!value.is_inline()) {
    return value.get_string().starts_with('-') ? -1 : 1;
  }
  const auto number = value.get_inline<InlineNumeric>();
  if (number.coefficient > 0 || number.numeric_class == NumericClass::infinity) {
    return 1;
  }
  return number.coefficient < 0 || number.numeric_class == NumericClass::negative_infinity ? -1 : 0;
}

int get_numeric_scale(const Value& value) {
  if (value.is_inline()) {
    return value.get_inline<InlineNumeric>().scale;
  }
  const std::string_view text = value.get_string();
  const std::size_t point_index = text.rfind('.');
  return point_index == std::string_view::npos ? 0
                                               : static_cast<int>(text.size() - point_index - 1);
}

NumericDigits get_numeric_digits(const Value& value) {
  NumericDigits number{.is_negative = get_numeric_sign(value) < 0,
                       .scale = get_numeric_scale(value)};
  if (!value.is_inline()) {
    std::ranges::copy_if(value.get_string(), std::back_inserter(number.digits), is_digit);
    number.digits.erase(0, number.digits.find_first_not_of('0'));
  } else if (const auto magnitude = get_magnitude(value.get_inline<InlineNumeric>().coefficient);
             magnitude >> 64U != 0) {
    number.digits = fmt::format("{}", magnitude);
  } else if (magnitude != 0) {
    number.digits = fmt::format_int(static_cast<std::uint64_t>(magnitude)).str();
  }
  return number;
}

std::int64_t convert_numeric_to_integer(const Value& value, Type integer_type) {
  if (!is_finite_numeric(value)) {
    throw_sql_error(SqlState::feature_not_supported, "cannot convert {} to {}",
                    is_nan_numeric(value) ? "NaN" : "infinity", format_type(integer_type));
  }
  const Value rounded = round_numeric(value, 0);
  if (!rounded.is_inline()) {
    throw_integer_out_of_range(integer_type);
  }
  return check_integer_range(rounded.get_inline<InlineNumeric>().coefficient, integer_type);
}

double convert_numeric_to_float(const Value& value, Type float_type) {
  if (value.is_inline() && float_type.is(types::float8) && is_finite_numeric(value)) {
    // Both operands are exact doubles, so the quotient is correctly rounded.
    const auto number = value.get_inline<InlineNumeric>();
    if (get_magnitude(number.coefficient) >> 53U == 0 && number.scale <= 18) {
      return static_cast<double>(static_cast<std::int64_t>(number.coefficient)) /
             static_cast<double>(static_cast<std::int64_t>(powers_of_ten[number.scale]));
    }
  }
  std::string text;
  append_numeric(text, value);
  return parse_float(text, float_type);
}

int compare_numerics(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    return static_cast<int>(get_numeric_class(left)) - static_cast<int>(get_numeric_class(right));
  }
  if (const auto pair = try_align(left, right)) {
    return static_cast<int>(pair->left > pair->right) - static_cast<int>(pair->left < pair->right);
  }
  const int sign = get_numeric_sign(left);
  if (const int sign_difference = sign - get_numeric_sign(right);
      sign_difference != 0 || sign == 0) {
    return sign_difference;
  }
  NumericDigits left_number = get_numeric_digits(left);
  NumericDigits right_number = get_numeric_digits(right);
  const auto exponent_difference = (std::ssize(left_number.digits) - left_number.scale) -
                                   (std::ssize(right_number.digits) - right_number.scale);
  if (exponent_difference != 0) {
    return exponent_difference > 0 ? sign : -sign;
  }
  const std::size_t size = std::max(left_number.digits.size(), right_number.digits.size());
  left_number.digits.resize(size, '0');
  right_number.digits.resize(size, '0');
  return sign * left_number.digits.compare(right_number.digits);
}

Value negate_numeric(const Value& value) {
  if (!is_finite_numeric(value)) {
    return make_infinity(-get_numeric_sign(value));
  }
  if (value.is_inline()) {
    const auto number = value.get_inline<InlineNumeric>();
    return make_numeric(-number.coefficient, number.scale);
  }
  std::string_view text = value.get_string();
  return consume_character(text, '-')
             ? Value::from_string(text, ValueKind::numeric)
             : Value::from_string(std::string("-").append(text), ValueKind::numeric);
}

Value add_numerics(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    if (is_finite_numeric(left) || is_finite_numeric(right)) {
      return is_finite_numeric(left) ? right : left;
    }
    return get_numeric_class(left) == get_numeric_class(right) ? left : make_nan();
  }
  if (const auto pair = try_align(left, right)) {
    if (Int128 sum = 0; !__builtin_add_overflow(pair->left, pair->right, &sum)) {
      return make_numeric(sum, pair->scale);
    }
  }
  const int scale = std::max(get_numeric_scale(left), get_numeric_scale(right));
  return make_numeric_from_big_decimal(
      {rescale_coefficient(convert_to_big_decimal(left), scale) +
           rescale_coefficient(convert_to_big_decimal(right), scale),
       scale});
}

Value subtract_numerics(const Value& left, const Value& right) {
  return add_numerics(left, negate_numeric(right));
}

Value multiply_numerics(const Value& left, const Value& right) {
  if (!are_finite(left, right)) {
    return make_infinity(get_numeric_sign(left) * get_numeric_sign(right));
  }
  const int scale = get_numeric_scale(left) + get_numeric_scale(right);
  if (Int128 product = 0;
      left.is_inline() && right.is_inline() && scale <= max_numeric_scale &&
      !__builtin_mul_overflow(left.get_inline<InlineNumeric>().coefficient,
                              right.get_inline<InlineNumeric>().coefficient, &product)) {
    return make_numeric(product, scale);
  }
  const BigDecimal product{
      convert_to_big_decimal(left).coefficient * convert_to_big_decimal(right).coefficient, scale};
  const int result_scale = std::min(scale, max_numeric_scale);
  return make_numeric_from_big_decimal({rescale_coefficient(product, result_scale), result_scale});
}

Value divide_numerics(const Value& left, const Value& right) {
  if (std::optional<Value> result = divide_special(left, right)) {
    return *result;
  }
  const LeadingGroup dividend = get_leading_group(left);
  const LeadingGroup divisor = get_leading_group(right);
  const int weight = dividend.weight - divisor.weight - (dividend.value <= divisor.value ? 1 : 0);
  const int scale = std::max({min_significant_digit_count - weight * 4, get_numeric_scale(left),
                              get_numeric_scale(right)});
  return divide_to_scale(left, right, std::min(scale, max_result_scale),
                         RoundingMode::half_away_from_zero);
}

Value divide_numerics_integral(const Value& left, const Value& right) {
  if (std::optional<Value> result = divide_special(left, right)) {
    return *result;
  }
  return divide_to_scale(left, right, 0, RoundingMode::toward_zero);
}

Value get_numeric_remainder(const Value& left, const Value& right) {
  const Value quotient = divide_numerics_integral(left, right);
  if (!is_finite_numeric(quotient)) {
    return make_nan();
  }
  return is_finite_numeric(right) ? subtract_numerics(left, multiply_numerics(quotient, right))
                                  : left;
}

Value round_numeric(const Value& value, int scale, RoundingMode mode) {
  const int shift = scale - get_numeric_scale(value);
  if (shift == 0 || !is_finite_numeric(value)) {
    return value;
  }
  if (value.is_inline()) {
    Int128 coefficient = value.get_inline<InlineNumeric>().coefficient;
    if (shift < 0 && -shift <= max_inline_digit_count) {
      return make_numeric(divide_rounding(coefficient, powers_of_ten[-shift], mode), scale);
    }
    if (shift > 0 && try_scale_up(coefficient, shift)) {
      return make_numeric(coefficient, scale);
    }
  }
  return make_numeric_from_big_decimal(
      {rescale_coefficient(convert_to_big_decimal(value), scale, mode), scale});
}

Value trim_numeric_scale(const Value& value) {
  if (!is_finite_numeric(value)) {
    return value;
  }
  NumericDigits number = get_numeric_digits(value);
  if (number.digits.empty()) {
    return make_numeric(0);
  }
  for (; number.scale > 0 && number.digits.back() == '0'; --number.scale) {
    number.digits.pop_back();
  }
  return make_numeric_from_digits(std::move(number));
}

Value apply_numeric_typmod(const Value& value, std::int32_t typmod) {
  if (typmod < typmod_offset || is_nan_numeric(value)) {
    return value;
  }
  const int precision = get_typmod_precision(typmod);
  const int scale = get_typmod_scale(typmod);
  const auto make_error = [&](std::string_view requirement) {
    return SqlError(SqlState::numeric_value_out_of_range, "numeric field overflow")
        .with_detail(
            fmt::format("A field with precision {}, scale {} {}.", precision, scale, requirement));
  };
  if (!is_finite_numeric(value)) {
    throw make_error("cannot hold an infinite value");
  }
  Value rounded = round_numeric(value, scale);
  const int digit_count = rounded.is_inline()
                              ? count_digits(rounded.get_inline<InlineNumeric>().coefficient)
                              : static_cast<int>(get_numeric_digits(rounded).digits.size());
  if (digit_count > 0 && digit_count - get_numeric_scale(rounded) > precision - scale) {
    throw make_error(
        fmt::format("must round to an absolute value less than {}",
                    precision == scale ? "1" : fmt::format("10^{}", precision - scale)));
  }
  return rounded;
}

}  // namespace quorate::sql
