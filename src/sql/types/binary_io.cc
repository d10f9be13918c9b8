// The binary half of value_io.h.

#include <bit>
#include <charconv>

#include <fmt/format.h>

#include "sql/types/array.h"
#include "sql/types/binary_fields.h"
#include "sql/types/binary_string.h"
#include "sql/types/cast.h"
#include "sql/types/catalog_types.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/text_encoding.h"
#include "sql/types/user_types.h"
#include "sql/types/value_formats.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

constexpr std::uint16_t numeric_positive = 0x0000;
constexpr std::uint16_t numeric_negative = 0x4000;
constexpr std::uint16_t numeric_nan = 0xC000;
constexpr std::uint16_t numeric_infinity = 0xD000;
constexpr std::uint16_t numeric_negative_infinity = 0xF000;
constexpr char jsonb_version = 1;
constexpr Oid first_unstable_oid = 10'000;
// PostgreSQL's limit. A lower count that the input cannot hold is reported as missing data.
constexpr std::uint32_t max_declared_element_count = 134'217'727;

Value read_numeric(std::string_view& input) {
  const int group_count = read_integer<std::uint16_t>(input);
  const int weight = read_integer<std::int16_t>(input);
  const auto sign = read_integer<std::uint16_t>(input);
  const int scale = read_integer<std::uint16_t>(input);
  if (scale > max_numeric_scale) {
    throw_invalid_binary("numeric scale is out of range");
  }
  NumericDigits number{.is_negative = sign == numeric_negative,
                       .scale = 4 * (group_count - weight - 1)};
  for (int index = 0; index < group_count; ++index) {
    const auto group = read_integer<std::uint16_t>(input);
    if (group > 9999) {
      throw_invalid_binary("numeric digit exceeds 9999");
    }
    append_integer(number.digits, group, 4);
  }
  switch (sign) {
    case numeric_nan:
      return make_special_numeric(NumericClass::not_a_number);
    case numeric_infinity:
      return make_special_numeric(NumericClass::infinity);
    case numeric_negative_infinity:
      return make_special_numeric(NumericClass::negative_infinity);
    case numeric_positive:
    case numeric_negative:
      break;
    default:
      throw_invalid_binary("unknown numeric sign");
  }
  const auto digit_count = std::ssize(number.digits) + scale - number.scale;
  number.digits.resize(static_cast<std::size_t>(std::max<std::ptrdiff_t>(digit_count, 0)), '0');
  number.scale = scale;
  return make_numeric_from_digits(std::move(number));
}

void write_numeric(std::string& output, const Value& value) {
  if (!is_finite_numeric(value)) {
    const int sign = get_numeric_sign(value);
    write_integer<std::uint32_t>(output, 0);
    write_integer<std::uint16_t>(output, sign == 0  ? numeric_nan
                                         : sign > 0 ? numeric_infinity
                                                    : numeric_negative_infinity);
    // PostgreSQL reports this scale for the infinities.
    write_integer<std::uint16_t>(output, sign == 0 ? 0 : 32);
    return;
  }
  NumericDigits number = get_numeric_digits(value);
  std::string& digits = number.digits;
  std::int64_t weight = 0;
  if (!digits.empty()) {
    const std::int64_t exponent = std::ssize(digits) - number.scale - 1;
    weight = divide_floor(exponent, 4);
    digits.insert(0, static_cast<std::size_t>(3 - get_floor_remainder(exponent, 4)), '0');
    digits.resize((digits.find_last_not_of('0') + 4) / 4 * 4, '0');
  }
  write_integer<std::uint16_t>(output, digits.size() / 4);
  write_integer<std::int16_t>(output, weight);
  write_integer<std::uint16_t>(output, number.is_negative ? numeric_negative : numeric_positive);
  write_integer<std::uint16_t>(output, number.scale);
  for (std::size_t offset = 0; offset < digits.size(); offset += 4) {
    int group = 0;
    std::from_chars(digits.data() + offset, digits.data() + offset + 4, group);
    write_integer<std::uint16_t>(output, group);
  }
}

Value read_array(std::string_view& input, Type array_type, const EvaluationContext& context) {
  const Type element_type = get_element_type(array_type);
  const auto dimension_count = read_integer<std::int32_t>(input);
  check_dimension_count(static_cast<std::size_t>(std::max(dimension_count, 0)));
  if (dimension_count < 0 || read_integer<std::uint32_t>(input) > 1) {
    throw_invalid_binary("invalid array header");
  }
  // An enum has another OID in the database that wrote the data.
  if (const Oid element_oid = read_integer<Oid>(input);
      element_oid != element_type.oid &&
      std::max(element_oid, element_type.oid) < first_unstable_oid) {
    throw_sql_error(SqlState::datatype_mismatch,
                    "binary data has array element type {} instead of expected {}", element_oid,
                    element_type.oid);
  }
  if (dimension_count > 1 && is_vector_type(array_type)) {
    throw_invalid_binary("vector has several dimensions");
  }
  std::vector<ArrayDimension> dimensions(static_cast<std::size_t>(dimension_count));
  std::size_t element_count = dimensions.empty() ? 0 : 1;
  for (ArrayDimension& dimension : dimensions) {
    dimension.length = read_integer<std::uint32_t>(input);
    dimension.lower_bound = read_integer<std::int32_t>(input);
  }
  for (const ArrayDimension& dimension : dimensions) {
    element_count *= static_cast<std::size_t>(dimension.length);
    if (element_count > max_declared_element_count || dimension.get_upper_bound() >= INT32_MAX ||
        std::min(element_count, input.size() / 4) > max_array_element_count) {
      std::ignore = count_array_elements(dimensions);
    }
  }
  std::vector<Value> elements;
  elements.reserve(std::min<std::size_t>(element_count, input.size() / 4));
  while (elements.size() < element_count) {
    const auto size = read_integer<std::int32_t>(input);
    if (size < -1 || size > std::ssize(input)) {
      throw_invalid_binary("insufficient data left in message");
    }
    if (size == -1 && is_vector_type(array_type)) {
      throw_invalid_binary("vector contains NULL");
    }
    elements.push_back(size == -1
                           ? Value()
                           : parse_binary_value(read_bytes(input, static_cast<std::size_t>(size)),
                                                element_type, context));
  }
  return Value::from_array(std::move(elements), dimensions);
}

void write_array(std::string& output, const Value& array, Type array_type,
                 const EvaluationContext& context) {
  const Type element_type = get_element_type(array_type);
  const std::span<const Value> elements = array.get_elements();
  const std::vector<ArrayDimension> dimensions = array.list_dimensions();
  write_integer<std::int32_t>(output, dimensions.size());
  write_integer<std::int32_t>(output, std::ranges::any_of(elements, &Value::is_null));
  write_integer<Oid>(output, element_type.oid);
  for (const ArrayDimension& dimension : dimensions) {
    write_integer<std::int32_t>(output, dimension.length);
    write_integer<std::int32_t>(output, dimension.lower_bound);
  }
  for (const Value& element : elements) {
    append_sized_binary_value(output, element, element_type, context);
  }
}

Value read_record(std::string_view& input, Type type, const EvaluationContext& context) {
  RecordShape shape = resolve_record_shape(type, context);
  if (const auto count = read_integer<std::int32_t>(input); count != std::ssize(*shape)) {
    throw_sql_error(SqlState::datatype_mismatch, "binary record has {} fields instead of {}", count,
                    shape->size());
  }
  std::vector<Value> fields;
  for (const RecordField& field : *shape) {
    if (const Oid oid = read_integer<Oid>(input);
        oid != field.type.oid && std::max(oid, field.type.oid) < first_unstable_oid) {
      throw_sql_error(SqlState::datatype_mismatch, "binary field \"{}\" has type {} instead of {}",
                      field.name, oid, field.type.oid);
    }
    const auto size = read_integer<std::uint32_t>(input);
    if (size == UINT32_MAX) {
      check_domain_constraints(fields.emplace_back(), field.type, context);
    } else {
      fields.push_back(parse_binary_value(read_bytes(input, size), field.type, context));
    }
  }
  return Value::from_record(std::move(fields), std::move(shape));
}

// A driver checks the fields of a composite type against pg_attribute, which has their domains. It
// looks up nothing for an anonymous record, so it could not decode a domain there.
void write_record(std::string& output, const Value& record, Type record_type,
                  const EvaluationContext& context) {
  const std::span<const Value> fields = record.get_elements();
  write_integer<std::int32_t>(output, fields.size());
  for (std::size_t index = 0; index < fields.size(); ++index) {
    const Type type = (*record.get_record_shape())[index].type;
    write_integer<Oid>(output, is_composite_type(record_type) ? type.get_declared_oid() : type.oid);
    append_sized_binary_value(output, fields[index], type, context);
  }
}

template <typename Integer>
Value read_integer_value(std::string_view& input, Type, const Context&) {
  return Value::from_integer(read_integer<Integer>(input));
}

Value read_date(std::string_view& input, Type, const Context&) {
  const std::int64_t date = read_integer<std::int32_t>(input);
  return Value::from_integer(is_finite_date(date) ? check_date_range(date) : date);
}

Value read_time(std::string_view& input, Type, const Context&) {
  const auto time = read_integer<std::int64_t>(input);
  if (time < 0 || time > microseconds_per_day) {
    throw_sql_error(SqlState::datetime_field_overflow, "time out of range");
  }
  return Value::from_integer(time);
}

Value read_timestamp(std::string_view& input, Type, const Context&) {
  const auto timestamp = read_integer<std::int64_t>(input);
  return Value::from_integer(is_finite_timestamp(timestamp) ? check_timestamp_range(timestamp)
                                                            : timestamp);
}

Value read_text(std::string_view& input, Type type, const Context& context) {
  return parse_client_text(std::exchange(input, {}), type.drop_typmod(), context);
}

template <typename Integer>
void write_integer_value(std::string& output, const Value& value, Type, const Context&) {
  write_integer<Integer>(output, value.get_integer());
}

template <typename Integer>
constexpr BinaryFormat integer_format{read_integer_value<Integer>, write_integer_value<Integer>};

void write_string(std::string& output, const Value& value, Type, const Context&) {
  output += value.get_string();
}

}  // namespace

namespace binary_formats {

constexpr BinaryFormat array{read_array, write_array};

constexpr BinaryFormat boolean{[](std::string_view& input, Type, const Context&) {
                                 return Value::from_bool(read_integer<std::uint8_t>(input) != 0);
                               },
                               write_integer_value<std::uint8_t>};

constexpr BinaryFormat bytea{[](std::string_view& input, Type, const Context&) {
                               return Value::from_string(std::exchange(input, {}));
                             },
                             write_string};

constexpr BinaryFormat date{read_date, write_integer_value<std::int32_t>};

constexpr BinaryFormat fixed_string{
    [](std::string_view& input, Type type, const Context&) {
      return Value::from_string(read_bytes(input, static_cast<std::size_t>(get_type_length(type))));
    },
    write_string};

constexpr BinaryFormat float4{
    [](std::string_view& input, Type, const Context&) {
      return Value::from_double(std::bit_cast<float>(read_integer<std::uint32_t>(input)));
    },
    [](std::string& output, const Value& value, Type, const Context&) {
      write_integer<std::uint32_t>(
          output, std::bit_cast<std::uint32_t>(static_cast<float>(value.get_double())));
    }};

constexpr BinaryFormat float8{
    [](std::string_view& input, Type, const Context&) {
      return Value::from_double(std::bit_cast<double>(read_integer<std::uint64_t>(input)));
    },
    [](std::string& output, const Value& value, Type, const Context&) {
      write_integer<std::uint64_t>(output, std::bit_cast<std::uint64_t>(value.get_double()));
    }};

constexpr BinaryFormat interval{[](std::string_view& input, Type, const Context&) {
                                  return Value::from_interval({read_integer<std::int64_t>(input),
                                                               read_integer<std::int32_t>(input),
                                                               read_integer<std::int32_t>(input)});
                                },
                                [](std::string& output, const Value& value, Type, const Context&) {
                                  write_integer<std::int64_t>(output,
                                                              value.get_interval().microseconds);
                                  write_integer<std::int32_t>(output, value.get_interval().days);
                                  write_integer<std::int32_t>(output, value.get_interval().months);
                                }};

constexpr BinaryFormat jsonb{
    [](std::string_view& input, Type type, const Context& context) {
      if (read_integer<char>(input) != jsonb_version) {
        throw_invalid_binary("unsupported jsonb version number");
      }
      return read_text(input, type, context);
    },
    [](std::string& output, const Value& value, Type type, const Context& context) {
      append_client_text(output += jsonb_version, value, type, context);
    }};

constexpr BinaryFormat numeric{
    [](std::string_view& input, Type, const Context&) { return read_numeric(input); },
    [](std::string& output, const Value& value, Type, const Context&) {
      write_numeric(output, value);
    }};

constexpr BinaryFormat record{read_record, write_record};

constexpr BinaryFormat same_as_text{read_text, append_client_text};

constexpr BinaryFormat int2 = integer_format<std::int16_t>;
constexpr BinaryFormat int4 = integer_format<std::int32_t>;
constexpr BinaryFormat int8 = integer_format<std::int64_t>;
constexpr BinaryFormat internal_char = integer_format<std::uint8_t>;
constexpr BinaryFormat oid = integer_format<std::uint32_t>;

constexpr BinaryFormat time{read_time, write_integer_value<std::int64_t>};

constexpr BinaryFormat timestamp{read_timestamp, write_integer_value<std::int64_t>};

}  // namespace binary_formats

Value parse_binary_value(std::string_view bytes, Type type, const EvaluationContext& context) {
  if (is_domain_type(type)) [[unlikely]] {
    Value value = parse_binary_value(bytes, type.get_base_type(), context);
    check_domain_constraints(value, type, context);
    return value;
  }
  Value value = get_descriptor(type).binary_format->read_value(bytes, type, context);
  if (!bytes.empty()) {
    throw_invalid_binary(fmt::format("{} trailing bytes", bytes.size()));
  }
  return type.typmod < 0 ? value : apply_typmod(std::move(value), type, false);
}

void append_sized_binary_value(std::string& output, const Value& value, Type type,
                               const EvaluationContext& context) {
  write_integer<std::int32_t>(output, -1);
  if (!value.is_null()) {
    const std::size_t start_offset = output.size();
    append_binary_value(output, value, type, context);
    boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&output[start_offset - 4]),
                                 static_cast<std::uint32_t>(output.size() - start_offset));
  }
}

void append_binary_value(std::string& output, const Value& value, Type type,
                         const EvaluationContext& context) {
  get_descriptor(type).binary_format->append_value(output, value, type, context);
}

}  // namespace quorate::sql
