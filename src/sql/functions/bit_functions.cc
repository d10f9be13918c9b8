// The operators and functions of bit and varbit.

#include <algorithm>
#include <functional>

#include "sql/functions/builtins.h"
#include "sql/types/bit_string.h"
#include "sql/types/integer.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

template <typename Operation>
Value combine_bits(const Value& left, const Value& right) {
  if (get_bit_count(left) != get_bit_count(right)) {
    throw_sql_error(SqlState::string_data_length_mismatch,
                    "cannot combine bit strings of the lengths {} and {}", get_bit_count(left),
                    get_bit_count(right));
  }
  std::string digits = get_bit_digits(left);
  std::ranges::transform(
      digits, get_bit_digits(right), digits.begin(),
      [](char first, char second) { return static_cast<char>('0' | Operation()(first, second)); });
  return make_bit_string(digits);
}

template <typename Operation>
class BitAccumulator final : public Accumulator {
 public:
  void add_row(const Call& call) override {
    bits_ = bits_.is_null() ? call[0] : combine_bits<Operation>(bits_, call[0]);
  }
  [[nodiscard]] Value get_result() const override { return bits_; }
  [[nodiscard]] std::size_t get_heap_size() const override { return bits_.get_heap_size(); }

 private:
  Value bits_;
};

template <typename Operation>
void add_bitwise_operation(FunctionRegistry& registry, const char* operator_name,
                           const char* aggregate_name) {
  registry.add_operator(operator_name, {types::bit, types::bit}, types::bit,
                        [](const Call& call) { return combine_bits<Operation>(call[0], call[1]); });
  registry.add_aggregate(aggregate_name, {types::bit}, types::bit,
                         make_accumulator<BitAccumulator<Operation>>);
}

Value invert_bits(const Call& call) {
  std::string digits = get_bit_digits(call[0]);
  for (char& digit : digits) {
    digit ^= 1;
  }
  return make_bit_string(digits);
}

Value shift_left(const Value& value, std::int64_t distance) {
  std::string digits = get_bit_digits(value);
  const std::size_t bit_count = digits.size();
  const std::size_t count = std::min(static_cast<std::size_t>(std::abs(distance)), bit_count);
  (distance > 0 ? digits.erase(0, count) : digits.insert(0, count, '0')).resize(bit_count, '0');
  return make_bit_string(digits);
}

// `start` is one-based, and may lie outside `digits`.
std::string_view select_digits(std::string_view digits, std::int64_t start,
                               std::int64_t length = UINT32_MAX) {
  if (length < 0) {
    throw_sql_error(SqlState::substring_error, "negative substring length not allowed");
  }
  const auto get_offset = [&](std::int64_t position) {
    return static_cast<std::size_t>(std::clamp<std::int64_t>(position - 1, 0, std::ssize(digits)));
  };
  return digits.substr(0, get_offset(start + length)).substr(get_offset(start));
}

Value get_substring(const Call& call) {
  const std::string digits = get_bit_digits(call[0]);
  return make_bit_string(call.get_argument_count() > 2
                             ? select_digits(digits, call.get_integer(1), call.get_integer(2))
                             : select_digits(digits, call.get_integer(1)));
}

Value overlay_bits(const Call& call) {
  const std::string digits = get_bit_digits(call[0]);
  const std::string replacement = get_bit_digits(call[1]);
  const std::int64_t start = call.get_integer(2);
  const std::int64_t length =
      call.get_argument_count() > 3 ? call.get_integer(3) : std::ssize(replacement);
  std::string result(select_digits(digits, 1, start - 1));
  (result += replacement) +=
      select_digits(digits, check_integer_range(start + length, types::int4));
  return make_bit_string(result);
}

Value find_position(const Call& call) {
  const std::string digits = get_bit_digits(call[0]);
  const std::size_t offset = find_substring(digits, get_bit_digits(call[1]));
  return Value::from_integer(offset < digits.size() ? static_cast<std::int64_t>(offset) + 1 : 0);
}

std::size_t get_bit_index(const Call& call) {
  const auto bit_count = static_cast<std::int64_t>(get_bit_count(call[0]));
  if (call.get_integer(1) < 0 || call.get_integer(1) >= bit_count) {
    throw_sql_error(SqlState::array_subscript_error, "bit index {} out of valid range (0..{})",
                    call.get_integer(1), bit_count - 1);
  }
  return static_cast<std::size_t>(call.get_integer(1));
}

Value set_bit(const Call& call) {
  std::string digits = get_bit_digits(call[0]);
  const std::size_t index = get_bit_index(call);
  if (call.get_integer(2) != 0 && call.get_integer(2) != 1) {
    throw_sql_error(SqlState::invalid_parameter_value, "new bit must be 0 or 1");
  }
  digits[index] = call.get_bool(2) ? '1' : '0';
  return make_bit_string(digits);
}

template <std::size_t unit_size>
Value get_length(const Call& call) {
  return Value::from_integer(
      static_cast<std::int64_t>((get_bit_count(call[0]) + unit_size - 1) / unit_size));
}

}  // namespace

void register_bit_functions(FunctionRegistry& registry) {
  using types::bit, types::int4, types::varbit;
  add_comparison_operators(registry, bit);
  add_comparison_operators(registry, varbit);
  add_bitwise_operation<std::bit_and<>>(registry, "&", "bit_and");
  add_bitwise_operation<std::bit_or<>>(registry, "|", "bit_or");
  add_bitwise_operation<std::bit_xor<>>(registry, "#", "bit_xor");
  registry.add_operator("~", {bit}, bit, invert_bits);
  registry.add_operator("<<", {bit, int4}, bit,
                        [](const Call& call) { return shift_left(call[0], call.get_integer(1)); });
  registry.add_operator(">>", {bit, int4}, bit,
                        [](const Call& call) { return shift_left(call[0], -call.get_integer(1)); });
  registry.add_operator("||", {varbit, varbit}, varbit, [](const Call& call) {
    return make_bit_string(get_bit_digits(call[0]) + get_bit_digits(call[1]));
  });
  registry.add_function("length", {bit}, int4, get_length<1>);
  registry.add_function("bit_length", {bit}, int4, get_length<1>);
  registry.add_function("octet_length", {bit}, int4, get_length<8>);
  registry.add_function("bit_count", {bit}, types::int8, [](const Call& call) {
    return Value::from_integer(std::ranges::count(get_bit_digits(call[0]), '1'));
  });
  registry.add_function("substring", {bit, int4, int4}, bit, get_substring, one_optional_parameter);
  registry.add_function("overlay", {bit, bit, int4, int4}, bit, overlay_bits,
                        one_optional_parameter);
  registry.add_function("position", {bit, bit}, int4, find_position);
  registry.add_function("get_bit", {bit, int4}, int4, [](const Call& call) {
    return Value::from_integer(get_bit_digits(call[0])[get_bit_index(call)] - '0');
  });
  registry.add_function("set_bit", {bit, int4, int4}, bit, set_bit);
}

}  // namespace quorate::sql
