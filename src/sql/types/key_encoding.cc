#include "sql/types/key_encoding.h"

#include <bit>
#include <cmath>
#include <limits>
#include <optional>

#include "common/codec.h"
#include "sql/types/collation.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/text_search/query.h"

namespace quorate::sql {
namespace {

// The first byte of a key. docs/formats/values.md describes the layout.
constexpr unsigned null_first_tag = 0x01;
constexpr unsigned small_integer_tag = 0x20;
constexpr unsigned small_integer_count = 0x80;
constexpr unsigned positive_integer_tag = small_integer_tag + small_integer_count;
constexpr unsigned string_tag = 0xB0;
constexpr unsigned opaque_tag = 0xB1;
constexpr unsigned null_last_tag = 0xFE;
constexpr char escape_byte = '\x01';

void append_big_endian(std::string& output, std::uint64_t bits, unsigned byte_count) {
  const std::uint64_t swapped = __builtin_bswap64(bits);
  output.append(reinterpret_cast<const char*>(&swapped) + 8 - byte_count, byte_count);
}

void append_integer_key(std::string& output, std::int64_t value) {
  const auto bits = static_cast<std::uint64_t>(value);
  if (bits < small_integer_count) {
    output += static_cast<char>(small_integer_tag + bits);
    return;
  }
  const auto byte_count =
      static_cast<unsigned>(std::bit_width((value < 0 ? ~bits : bits) | 1U) + 7) / 8;
  output += static_cast<char>(value < 0 ? small_integer_tag - byte_count
                                        : positive_integer_tag + byte_count - 1);
  append_big_endian(output, bits, byte_count);
}

void append_terminated_key(std::string& output, unsigned tag, std::string_view bytes) {
  output += static_cast<char>(tag);
  while (true) {
    output += consume_while(bytes, [](char byte) { return static_cast<unsigned char>(byte) > 1; });
    if (bytes.empty()) {
      break;
    }
    output += escape_byte;
    output += static_cast<char>(bytes[0] + 1);
    bytes.remove_prefix(1);
  }
  output += '\0';
}

void append_text_key(std::string& output, unsigned tag, std::string_view text,
                     CollationId collation) {
  if (collation.has_linguistic_order()) [[unlikely]] {
    append_terminated_key(output, tag, make_sort_key(text, collation));
  } else {
    append_terminated_key(output, tag, text);
  }
}

void invert_bytes(std::string& output, std::size_t start_offset) {
  for (std::size_t offset = start_offset; offset < output.size(); ++offset) {
    output[offset] = static_cast<char>(~output[offset]);
  }
}

void append_float_body(std::string& output, double value) {
  const double canonical_value = std::isnan(value) ? std::numeric_limits<double>::quiet_NaN()
                                 : value == 0      ? 0.0
                                                   : value;
  const auto bits = std::bit_cast<std::uint64_t>(canonical_value);
  append_big_endian(output, canonical_value < 0 ? ~bits : bits | (std::uint64_t{1} << 63U), 8);
}

void append_numeric_body(std::string& output, const Value& value) {
  const NumericClass numeric_class = get_numeric_class(value);
  const int sign = numeric_class == NumericClass::finite ? get_numeric_sign(value) : 0;
  output += static_cast<char>(4 * (static_cast<int>(numeric_class) + 1) + sign);
  if (sign == 0) {
    return;
  }
  const std::size_t start_offset = output.size();
  const NumericDigits number = get_numeric_digits(value);
  append_integer_key(output, std::ssize(number.digits) - number.scale);
  const std::size_t digit_count = number.digits.find_last_not_of('0') + 1;
  for (std::size_t index = 0; index < digit_count; index += 2) {
    const int low_digit = index + 1 < digit_count ? number.digits[index + 1] - '0' : 0;
    output += static_cast<char>(3 + (number.digits[index] - '0') * 10 + low_digit);
  }
  output += '\x02';
  if (sign < 0) {
    invert_bytes(output, start_offset);
  }
}

void append_json_body(std::string& output, std::string_view json, CollationId collation) {
  const JsonKind kind = get_json_kind(json);
  output += static_cast<char>(3 + static_cast<int>(kind));
  if (kind == JsonKind::string) {
    append_text_key(output, string_tag, decode_json_string(json), collation);
  } else if (kind == JsonKind::number) {
    append_numeric_body(output, parse_numeric(json));
  } else if (kind == JsonKind::boolean) {
    output += json[0];
  } else if (kind != JsonKind::null) {
    const std::vector<JsonChild> children = list_json_children(json);
    append_integer_key(output, std::ssize(children));
    for (const JsonChild& child : children) {
      if (kind == JsonKind::object) {
        append_json_body(output, child.key, collation);
      }
      append_json_body(output, child.value, collation);
    }
  }
}

void append_dimensions(std::string& output, std::span<const ArrayDimension> dimensions) {
  // Follows every lower bound of a one-dimensional array.
  output += static_cast<char>(string_tag + dimensions.size());
  for (const auto field : {&ArrayDimension::length, &ArrayDimension::lower_bound}) {
    for (const ArrayDimension& dimension : dimensions) {
      append_integer_key(output, dimension.*field);
    }
  }
}

std::string make_opaque_body(const Value& value, CollationId collation) {
  std::string body;
  switch (value.get_kind()) {
    case ValueKind::caseless_string:
      body = convert_to_lower_case(value.get_string());
      return collation.has_linguistic_order() ? make_sort_key(body, collation) : body;
    case ValueKind::search_query:
      return std::string(get_query_tree_bytes(value));
    case ValueKind::floating:
      append_float_body(body, value.get_double());
      break;
    case ValueKind::numeric:
      append_numeric_body(body, value);
      break;
    case ValueKind::interval: {
      const Int128 span = get_interval_span(value.get_interval());
      append_integer_key(body, static_cast<std::int64_t>(span >> 32U));
      append_big_endian(body, static_cast<std::uint64_t>(span), 4);
      break;
    }
    case ValueKind::jsonb:
      // PostgreSQL sorts an empty top-level array before every other value.
      if (value.get_string() != "[]") {
        append_json_body(body, value.get_string(), collation);
      }
      break;
    default:
      for (std::size_t index = 0; const Value& element : value.get_elements()) {
        append_key(body, element,
                   {.collation =
                        collation ? get_element_collation(value, index++, collation) : collation});
      }
      body += '\0';
      if (value.is_multidimensional()) {
        append_dimensions(body, value.list_dimensions());
      }
      append_integer_key(body, value.get_lower_bound());
  }
  return body;
}

struct SplitKey {
  unsigned tag;
  // Without the tag and the terminator; still inverted if the key is descending.
  std::string_view body;
};

// Nullopt, consuming nothing, if the tag is unknown or the key is truncated.
[[gnu::always_inline]] inline std::optional<SplitKey> try_consume_key(std::string_view& input,
                                                                      KeyOrder order) {
  if (input.empty()) {
    return std::nullopt;
  }
  const unsigned mask = order.is_descending ? 0xFF : 0;
  const unsigned tag = static_cast<unsigned char>(input[0]) ^ mask;
  std::size_t body_size = 0;
  std::size_t terminator_size = 0;
  if (tag == string_tag || tag == opaque_tag) {
    body_size = std::min(input.find(static_cast<char>(mask), 1), input.size()) - 1;
    terminator_size = 1;
  } else if (tag >= small_integer_tag - 8 && tag < small_integer_tag) {
    body_size = small_integer_tag - tag;
  } else if (tag >= positive_integer_tag && tag < positive_integer_tag + 8) {
    body_size = tag - positive_integer_tag + 1;
  } else if (tag - small_integer_tag >= small_integer_count && tag != null_first_tag &&
             tag != null_last_tag) {
    return std::nullopt;
  }
  if (1 + body_size + terminator_size > input.size()) {
    return std::nullopt;
  }
  const SplitKey key{tag, input.substr(1, body_size)};
  input.remove_prefix(1 + body_size + terminator_size);
  return key;
}

[[noreturn]] void throw_malformed_key(std::size_t size) {
  throw DecodeError(fmt::format("key of {} bytes is truncated or has an unknown tag", size));
}

[[gnu::always_inline]] inline SplitKey consume_key(std::string_view& input, KeyOrder order) {
  const std::optional<SplitKey> key = try_consume_key(input, order);
  if (!key) {
    throw_malformed_key(input.size());
  }
  return *key;
}

Value decode_string_body(std::string_view body, KeyOrder order) {
  if (!order.is_descending && body.find(escape_byte) == std::string_view::npos) {
    return Value::from_string(body);
  }
  const char mask = order.is_descending ? '\xFF' : '\0';
  std::string bytes;
  for (std::size_t index = 0; index < body.size(); ++index) {
    const auto byte = static_cast<char>(body[index] ^ mask);
    if (byte != escape_byte) {
      bytes += byte;
    } else if (++index < body.size()) {
      bytes += static_cast<char>((body[index] ^ mask) - 1);
    } else {
      throw DecodeError("key ends inside an escape sequence");
    }
  }
  return Value::from_string(std::string_view(bytes).substr(
      order.collation.has_linguistic_order() ? bytes.find('\0') + 1 : 0));
}

}  // namespace

void append_key(std::string& output, const Value& value, KeyOrder order) {
  const std::size_t start_offset = output.size();
  switch (value.get_kind()) {
    case ValueKind::null:
      output += static_cast<char>(order.nulls_first ? null_first_tag : null_last_tag);
      return;
    case ValueKind::integer:
      append_integer_key(output, value.get_integer());
      break;
    case ValueKind::string:
      append_text_key(output, string_tag, value.get_string(), order.collation);
      break;
    case ValueKind::padded_string:
      append_text_key(output, opaque_tag, trim_padding(value.get_string()), order.collation);
      break;
    default:
      append_terminated_key(output, opaque_tag, make_opaque_body(value, order.collation));
  }
  if (order.is_descending) {
    invert_bytes(output, start_offset);
  }
}

bool is_key_decodable(Type type) {
  const ValueKind kind = get_descriptor(type).value_kind;
  return kind == ValueKind::integer || kind == ValueKind::string;
}

Value read_key(std::string_view& input, KeyOrder order) {
  const auto [tag, body] = consume_key(input, order);
  if (tag == null_first_tag || tag == null_last_tag) {
    return {};
  }
  if (tag == string_tag) {
    return decode_string_body(body, order);
  }
  if (tag == opaque_tag) {
    throw DecodeError("key of this type cannot be decoded");
  }
  if (body.empty()) {
    return Value::from_integer(tag - small_integer_tag);
  }
  const unsigned mask = order.is_descending ? 0xFF : 0;
  std::uint64_t bits = tag < small_integer_tag ? ~std::uint64_t{0} : 0;
  for (const char byte : body) {
    bits = (bits << 8U) | (static_cast<unsigned char>(byte) ^ mask);
  }
  return Value::from_integer(static_cast<std::int64_t>(bits));
}

bool try_skip_key(std::string_view& input, KeyOrder order) {
  return try_consume_key(input, order).has_value();
}

void skip_key(std::string_view& input, KeyOrder order) {
  consume_key(input, order);
}

}  // namespace quorate::sql
