#include "sql/types/storage_encoding.h"

#include <bit>

#include "common/codec.h"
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
  std::string body = encode(value.get_lower_bound());
  for (std::size_t index = 0; index < elements.size(); ++index) {
    if (is_record) {
      const RecordField& field = (*value.get_record_shape())[index];
      Encoder{body}(field.name, field.type);
    }
    append_stored_value(body, elements[index]);
  }
  append_sized(output, is_record ? record_tag : array_tag, body);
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

Value decode_sized_value(unsigned tag, std::string_view body, int depth) {
  Decoder decoder(body);
  switch (tag) {
    case string_tag:
      return Value::from_string(body);
    case padded_string_tag:
      return Value::from_string(body, ValueKind::padded_string);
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
  // Accumulating from the signed last byte extends the sign.
  std::int64_t bits = static_cast<std::int8_t>(body.back());  // NOLINT(bugprone-signed-char-misuse)
  for (std::size_t index = body.size() - 1; index > 0; --index) {
    bits = (bits << 8) | static_cast<std::uint8_t>(body[index - 1]);
  }
  return tag == floating_tag ? Value::from_double(std::bit_cast<double>(bits))
                             : Value::from_integer(bits);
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
  }
}

Value read_stored_value(std::string_view& input) {
  return read_nested_value(input, 0);
}

void skip_stored_value(std::string_view& input) {
  consume_value(input);
}

}  // namespace quorate::sql
