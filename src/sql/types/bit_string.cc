#include "sql/types/bit_string.h"

#include <charconv>

#include <fmt/format.h>

#include "sql/types/binary_fields.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

constexpr std::int32_t max_declared_length = 83'886'080;
constexpr std::size_t stored_group_size = 7;
// Makes each group of a value greater than its last byte, the number of bits in the last group.
constexpr unsigned stored_group_marker = 0x80;

// Appends one byte per `group_size` digits. The last group is padded with zeros.
void pack_digits(std::string& output, std::string_view digits, std::size_t group_size,
                 unsigned marker) {
  StepCounter steps;
  for (std::size_t offset = 0; offset < digits.size(); offset += group_size) {
    steps.count_step();
    unsigned group = 0;
    for (std::size_t index = offset; index < offset + group_size; ++index) {
      group = 2 * group + (index < digits.size() && digits[index] == '1' ? 1 : 0);
    }
    output += static_cast<char>(marker | group);
  }
}

std::string unpack_digits(std::string_view bytes, std::size_t bit_count, std::size_t group_size) {
  check_value_size(bit_count);
  std::string digits;
  digits.reserve(bit_count + 2 * group_size);
  for (StepCounter steps; const char byte : bytes) {
    steps.count_step();
    for (unsigned mask = 1U << (group_size - 1); mask != 0; mask >>= 1U) {
      digits += (static_cast<unsigned char>(byte) & mask) != 0 ? '1' : '0';
    }
  }
  digits.resize(bit_count);
  return digits;
}

Value parse_bits(std::string_view text, Type, const Context&) {
  const bool is_hex = consume_character(text, 'x') || consume_character(text, 'X');
  if (!is_hex && !consume_character(text, 'b')) {
    std::ignore = consume_character(text, 'B');
  }
  check_value_size(text.size() * (is_hex ? 4 : 1));
  std::string digits;
  for (StepCounter steps; !text.empty(); text.remove_prefix(1)) {
    steps.count_step();
    unsigned number = 0;
    if (std::from_chars(text.begin(), text.begin() + 1, number, is_hex ? 16 : 2).ec !=
        std::errc()) {
      throw_sql_error(SqlState::invalid_text_representation, "\"{}\" is not a valid {} digit",
                      text.substr(0, get_character_size(text[0])),
                      is_hex ? "hexadecimal" : "binary");
    }
    for (unsigned mask = is_hex ? 8 : 1; mask != 0; mask >>= 1U) {
      digits += (number & mask) != 0 ? '1' : '0';
    }
  }
  return make_bit_string(digits);
}

Value read_bits(std::string_view& input, Type, const Context&) {
  const std::size_t bit_count = read_integer<std::uint32_t>(input);
  if (bit_count > INT32_MAX - 7) {
    throw_invalid_binary("invalid length of a bit string");
  }
  return make_bit_string(unpack_digits(read_bytes(input, (bit_count + 7) / 8), bit_count, 8));
}

void write_bits(std::string& output, const Value& value, Type, const Context&) {
  write_integer<std::uint32_t>(output, get_bit_count(value));
  pack_digits(output, get_bit_digits(value), 8, 0);
}

std::int32_t make_length_typmod(Type type, std::span<const std::int32_t> arguments) {
  if (arguments[0] < 1 || arguments[0] > max_declared_length) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "length for type {} must be between 1 and {}", get_descriptor(type).name,
                    max_declared_length);
  }
  return arguments[0];
}

Value constrain_length(const Value& value, Type type, bool is_explicit) {
  const auto length = static_cast<std::size_t>(type.typmod);
  const std::size_t bit_count = get_bit_count(value);
  const bool is_varying = get_descriptor(type).oid == types::varbit.oid;
  if (bit_count == length || (is_varying && bit_count < length)) {
    return value;
  }
  if (!is_explicit && is_varying) {
    throw_sql_error(SqlState::string_data_right_truncation,
                    "bit string too long for type bit varying({})", length);
  }
  if (!is_explicit) {
    throw_sql_error(SqlState::string_data_length_mismatch,
                    "bit string length {} does not match type bit({})", bit_count, length);
  }
  std::string digits = get_bit_digits(value);
  check_value_size(length);
  digits.resize(length, '0');
  return make_bit_string(digits);
}

}  // namespace

Value make_bit_string(std::string_view digits) {
  check_value_size(digits.size());
  std::string bytes;
  pack_digits(bytes, digits, stored_group_size, stored_group_marker);
  if (!digits.empty()) {
    bytes += static_cast<char>((digits.size() - 1) % stored_group_size + 1);
  }
  return Value::from_string(bytes);
}

std::string get_bit_digits(const Value& value) {
  return unpack_digits(value.get_string(), get_bit_count(value), stored_group_size);
}

std::size_t get_bit_count(const Value& value) {
  const std::string_view bytes = value.get_string();
  return bytes.empty()
             ? 0
             : (bytes.size() - 2) * stored_group_size + static_cast<unsigned char>(bytes.back());
}

constexpr TextFormat text_formats::bit_string{
    parse_bits, [](std::string& output, const Value& value, Type, const Context&) {
      output += get_bit_digits(value);
    }};
constexpr BinaryFormat binary_formats::bit_string{read_bits, write_bits};
constexpr TypeModifier type_modifiers::bit_length{
    1, make_length_typmod,
    [](Type type) { return fmt::format("{}({})", get_descriptor(type).sql_name, type.typmod); },
    constrain_length};

}  // namespace quorate::sql
