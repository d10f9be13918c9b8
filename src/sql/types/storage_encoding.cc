#include "sql/types/storage_encoding.h"

#include <array>
#include <bit>

#include "common/codec.h"
#include "sql/types/array.h"
#include "sql/types/numeric.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

// The first byte of a value. Tags 1 to 8 are integers of that many bytes. docs/formats/values.md
// describes the layout.
enum Tag : std::uint8_t {
  null_tag = 0,
  floating_tag = 9,
  // These are followed by a varint size.
  string_tag = 10,
  padded_string_tag = 11,
  jsonb_tag = 12,
  interval_tag = 13,
  small_numeric_tag = 14,
  numeric_text_tag = 15,
  array_tag = 16,
  record_tag = 17,
  // From cluster version 4 on.
  multidimensional_tag = 18,
  caseless_string_tag = 19,
  search_query_tag = 20,
  // From cluster version 6 on.
  reference_tag = 21,
  // The low bits of these hold the integer or the size.
  small_integer_tag = 0x40,
  short_string_tag = 0x80,
};

constexpr int max_nesting_depth = 1000;

void append_sized(std::string& output, Tag tag, std::string_view body) {
  output += static_cast<char>(tag);
  Encoder{output}(body);
}

void append_stored_integer(std::string& output, std::int64_t value) {
  const auto bits = static_cast<std::uint64_t>(value);
  if (bits < small_integer_tag) {
    output += static_cast<char>(small_integer_tag | bits);
    return;
  }
  const auto byte_count =
      static_cast<std::size_t>(std::bit_width(value < 0 ? ~bits : bits)) / 8 + 1;
  output += static_cast<char>(byte_count);
  output.append(reinterpret_cast<const char*>(&bits), byte_count);
}

void append_stored_numeric(std::string& output, const Value& value) {
  if (value.is_inline() && is_finite_numeric(value)) {
    const auto number = value.get_inline<InlineNumeric>();
    if (const auto coefficient = static_cast<std::int64_t>(number.coefficient);
        coefficient == number.coefficient) {
      append_sized(output, small_numeric_tag,
                   encode(coefficient, static_cast<std::uint16_t>(number.scale)));
      return;
    }
  }
  std::string text;
  append_numeric(text, value);
  append_sized(output, numeric_text_tag, text);
}

void append_stored_composite(std::string& output, const Value& value) {
  const bool is_record = value.get_kind() == ValueKind::record;
  const std::span<const Value> elements = value.get_elements();
  std::string body = value.is_multidimensional() ? encode(value.list_dimensions())
                                                 : encode(value.get_lower_bound());
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (is_record) {
      const RecordField& field = (*value.get_record_shape())[index];
      Encoder{body}(field.name, field.type);
    }
    append_stored_value(body, elements[index]);
  }
  append_sized(output,
               is_record                     ? record_tag
               : value.is_multidimensional() ? multidimensional_tag
                                             : array_tag,
               body);
}

struct SplitValue {
  unsigned tag;
  std::string_view body;
};

[[gnu::always_inline]] inline SplitValue consume_value(std::string_view& input) {
  Decoder decoder(input);
  const unsigned tag = decoder.read_fixed<std::uint8_t>();
  std::size_t body_size = 0;
  if (tag >= short_string_tag) {
    body_size = tag - short_string_tag;
  } else if (tag <= floating_tag) {
    body_size = std::min(tag, 8U);
  } else if (tag < small_integer_tag) {
    body_size = decoder.read_varint();
  }
  const std::string_view body = decoder.read_raw(body_size);
  input = decoder.get_remaining();
  return {tag, body};
}

// Little-endian, of 1 to 8 bytes.
std::int64_t read_signed_bytes(std::string_view body) {
  const std::size_t size = body.size();
  if (size >= sizeof(std::int32_t)) {
    // The two halves may overlap.
    std::uint32_t low_bits = 0;
    std::int32_t high_bits = 0;
    std::memcpy(&low_bits, body.data(), sizeof(low_bits));
    std::memcpy(&high_bits, body.data() + size - sizeof(high_bits), sizeof(high_bits));
    return (std::int64_t{high_bits} << (8 * (size - sizeof(high_bits)))) | low_bits;
  }
  return (std::int64_t{static_cast<std::int8_t>(body[size - 1])} << (8 * (size - 1))) |
         (static_cast<std::uint8_t>(body[size / 2]) << (8 * (size / 2))) |
         static_cast<std::uint8_t>(body[0]);
}

Value read_nested_value(std::string_view& input, int depth);

Value decode_composite(std::string_view body, bool is_record, int depth) {
  if (depth > max_nesting_depth) {
    throw DecodeError(fmt::format("value nesting exceeds {} levels", max_nesting_depth));
  }
  Decoder decoder(body);
  std::int32_t lower_bound = 1;
  decoder(lower_bound);
  std::vector<Value> elements;
  std::vector<RecordField> fields;
  while (!decoder.is_at_end()) {
    if (is_record) {
      RecordField& field = fields.emplace_back();
      decoder(field.name, field.type);
    }
    std::string_view remaining = decoder.get_remaining();
    elements.push_back(read_nested_value(remaining, depth + 1));
    decoder = Decoder(remaining);
  }
  return is_record
             ? Value::from_record(std::move(elements),
                                  std::make_shared<std::vector<RecordField>>(std::move(fields)))
             : Value::from_array(std::move(elements), lower_bound);
}

Value decode_multidimensional_array(std::string_view body, int depth) {
  Decoder decoder(body);
  std::vector<ArrayDimension> dimensions;
  decoder(dimensions);
  const auto is_valid = [](const ArrayDimension& dimension) {
    return std::in_range<std::int32_t>(dimension.lower_bound) &&
           std::in_range<std::int32_t>(dimension.length);
  };
  if (depth > max_nesting_depth || dimensions.size() > max_array_dimension_count ||
      !std::ranges::all_of(dimensions, is_valid)) {
    throw DecodeError("array has invalid dimensions, or is nested too deeply");
  }
  std::vector<Value> elements;
  for (body = decoder.get_remaining(); !body.empty();) {
    elements.push_back(read_nested_value(body, depth + 1));
  }
  try {
    if (elements.size() != count_array_elements(dimensions)) {
      throw DecodeError("array elements do not fill their dimensions");
    }
  } catch (const SqlError& error) {
    throw DecodeError(error.message);
  }
  return Value::from_array(std::move(elements), dimensions);
}

[[gnu::always_inline]] inline Value decode_sized_value(unsigned tag, std::string_view body,
                                                       int depth) {
  Decoder decoder(body);
  switch (tag) {
    case string_tag:
      return Value::from_string(body);
    case padded_string_tag:
      return Value::from_string(body, ValueKind::padded_string);
    case caseless_string_tag:
      return Value::from_string(body, ValueKind::caseless_string);
    case search_query_tag:
      return Value::from_string(body, ValueKind::search_query);
    case multidimensional_tag:
      return decode_multidimensional_array(body, depth);
    case jsonb_tag:
      return Value::from_string(body, ValueKind::jsonb);
    case interval_tag: {
      Interval interval;
      decoder(interval.months, interval.days, interval.microseconds);
      return Value::from_interval(interval);
    }
    case small_numeric_tag: {
      std::int64_t coefficient = 0;
      std::uint16_t scale = 0;
      decoder(coefficient, scale);
      if (scale > max_numeric_scale) {
        throw DecodeError(fmt::format("numeric scale {} is out of range", scale));
      }
      return make_numeric(coefficient, scale);
    }
    case numeric_text_tag:
      try {
        return parse_numeric(body);
      } catch (const SqlError& error) {
        throw DecodeError(error.message);
      }
    case array_tag:
    case record_tag:
      return decode_composite(body, tag == record_tag, depth);
    case reference_tag:
      if (depth > 0) {
        throw DecodeError("an element or a field is a reference");
      }
      return Value::from_reference(decoder.read_varint());
    default:
      throw DecodeError(fmt::format("unknown value tag {}", tag));
  }
}

Value read_nested_value(std::string_view& input, int depth) {
  const auto [tag, body] = consume_value(input);
  if (tag >= short_string_tag) {
    return Value::from_string(body);
  }
  if (tag >= small_integer_tag) {
    return Value::from_integer(tag - small_integer_tag);
  }
  if (tag == null_tag) {
    return {};
  }
  if (tag > floating_tag) {
    return decode_sized_value(tag, body, depth);
  }
  const std::int64_t bits = read_signed_bytes(body);
  return tag == floating_tag ? Value::from_double(std::bit_cast<double>(bits))
                             : Value::from_integer(bits);
}

// Per tag, the size of the whole value, or zero if a varint gives it.
constexpr std::array<std::uint8_t, 256> fixed_value_sizes = [] {
  std::array<std::uint8_t, 256> sizes{};
  for (unsigned tag = 0; tag < sizes.size(); ++tag) {
    sizes.at(tag) = tag >= short_string_tag    ? 1 + tag - short_string_tag
                    : tag >= small_integer_tag ? 1
                    : tag <= floating_tag      ? 1 + std::min(tag, 8U)
                                               : 0;
  }
  return sizes;
}();

// The size of the value that starts `input`, which is not empty.
[[gnu::always_inline]] inline std::size_t measure_value(std::string_view input) {
  std::size_t size = fixed_value_sizes[static_cast<std::uint8_t>(input[0])];
  if (size == 0 && input.size() > 1 && static_cast<std::uint8_t>(input[1]) < 0x80) {
    size = 2 + static_cast<std::uint8_t>(input[1]);
  }
  if (size == 0 || size > input.size()) [[unlikely]] {
    std::string_view remainder = input;
    skip_stored_value(remainder);
    return input.size() - remainder.size();
  }
  return size;
}

// Decodes the common kinds straight into `output`: copying a Value that was just written in parts
// stalls the processor. Returns whether it is a reference.
[[gnu::always_inline]] inline bool assign_value(Value& output, std::string_view encoding) {
  const unsigned tag = static_cast<std::uint8_t>(encoding[0]);
  const std::string_view body(encoding.data() + 1, encoding.size() - 1);
  // A column often mixes both forms of integers, so no branch tells them apart.
  const auto is_small = static_cast<unsigned>(tag - small_integer_tag < small_integer_tag);
  if ((is_small | static_cast<unsigned>(tag - 1 < floating_tag - 1)) != 0) {
    encoding.remove_prefix(1 - is_small);
    output = Value::from_integer(read_signed_bytes(encoding) -
                                 std::int64_t{is_small} * small_integer_tag);
  } else if (tag >= short_string_tag && body.size() <= Value::inline_capacity) {
    std::destroy_at(&output);
    new (&output) Value(Value::from_string(body));
  } else {
    output = Value();
    new (&output) Value(read_nested_value(encoding, 0));
    return tag == reference_tag;
  }
  return false;
}

}  // namespace

void append_stored_value(std::string& output, const Value& value) {
  switch (value.get_kind()) {
    case ValueKind::null:
      output += static_cast<char>(null_tag);
      return;
    case ValueKind::integer:
      return append_stored_integer(output, value.get_integer());
    case ValueKind::floating:
      output += static_cast<char>(floating_tag);
      return Encoder(output).write_fixed(std::bit_cast<std::uint64_t>(value.get_double()));
    case ValueKind::string: {
      const std::string_view bytes = value.get_string();
      if (bytes.size() >= short_string_tag) {
        return append_sized(output, string_tag, bytes);
      }
      output += static_cast<char>(short_string_tag | bytes.size());
      output += bytes;
      return;
    }
    case ValueKind::padded_string:
      return append_sized(output, padded_string_tag, value.get_string());
    case ValueKind::caseless_string:
      return append_sized(output, caseless_string_tag, value.get_string());
    case ValueKind::search_query:
      return append_sized(output, search_query_tag, value.get_string());
    case ValueKind::jsonb:
      return append_sized(output, jsonb_tag, value.get_string());
    case ValueKind::interval: {
      const Interval interval = value.get_interval();
      return append_sized(output, interval_tag,
                          encode(interval.months, interval.days, interval.microseconds));
    }
    case ValueKind::numeric:
      return append_stored_numeric(output, value);
    case ValueKind::array:
    case ValueKind::record:
      return append_stored_composite(output, value);
    case ValueKind::reference: {
      std::string body;
      Encoder(body).write_varint(value.get_referenced_size());
      return append_sized(output, reference_tag, body);
    }
  }
}

Value read_stored_value(std::string_view& input) {
  return read_nested_value(input, 0);
}

bool read_stored_fields(std::string_view input, std::span<const StoredField> fields,
                        std::span<Value> row) {
  bool has_reference = false;
  for (const StoredField& field : fields) {
    for (unsigned count = field.skipped_count; count > 0 && !input.empty(); --count) {
      input.remove_prefix(measure_value(input));
    }
    if (input.empty()) [[unlikely]] {
      row[field.column] = field.missing_value;
      continue;
    }
    const std::size_t size = measure_value(input);
    has_reference |= assign_value(row[field.column], {input.data(), size});
    input.remove_prefix(size);
  }
  return has_reference;
}

void skip_stored_value(std::string_view& input) {
  consume_value(input);
}

std::string_view take_stored_value(std::string_view& input) {
  const char* begin = input.data();
  consume_value(input);
  return {begin, input.data()};
}

bool starts_with_reference(std::string_view input) {
  return input.front() == static_cast<char>(reference_tag);
}

}  // namespace quorate::sql
