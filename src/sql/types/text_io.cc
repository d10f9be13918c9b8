// The text half of value_io.h.

#include <fmt/format.h>

#include "sql/types/binary_string.h"
#include "sql/types/cast.h"
#include "sql/types/catalog_types.h"
#include "sql/types/composite_text.h"
#include "sql/types/datetime.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/floating_point.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/numeric.h"
#include "sql/types/text.h"
#include "sql/types/user_types.h"
#include "sql/types/value_formats.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

std::int64_t parse_internal_char(std::string_view text) {
  const bool is_octal = text.size() == 4 && text[0] == '\\' && text[1] <= '3' &&
                        text.find_first_not_of("01234567", 1) == std::string_view::npos;
  return text.empty()
             ? 0
             : static_cast<unsigned char>(is_octal ? decode_escaped_bytes(text)[0] : text[0]);
}

void append_internal_char(std::string& output, const Value& value, Type, const Context&) {
  if (const std::int64_t byte = value.get_integer(); byte >= 0x80) {
    output += fmt::format("\\{:o}", byte);
  } else if (byte != 0) {
    output += static_cast<char>(byte);
  }
}

void append_interval_value(std::string& output, const Value& value, Type, const Context& context) {
  if (context.get_settings().prints_iso_intervals) {
    append_iso_interval(output, value.get_interval());
  } else {
    append_interval(output, value.get_interval());
  }
}

void append_string(std::string& output, const Value& value, Type, const Context&) {
  output += value.get_string();
}

Value refuse_input(std::string_view, Type type, const Context&) {
  throw_unsupported(fmt::format("input of type {} (OID {})", format_type(type), type.oid));
}

}  // namespace

namespace text_formats {

constexpr TextFormat array{parse_array_text, append_array_text};

constexpr TextFormat boolean{[](std::string_view text, Type, const Context&) {
                               return Value::from_bool(parse_boolean(text));
                             },
                             [](std::string& output, const Value& value, Type, const Context&) {
                               output.push_back(value.get_bool() ? 't' : 'f');
                             }};

constexpr TextFormat bytea{[](std::string_view text, Type, const Context&) {
                             return Value::from_string(parse_bytea(text));
                           },
                           [](std::string& output, const Value& value, Type, const Context&) {
                             append_hex(output.append("\\x"), value.get_string());
                           }};

constexpr TextFormat datetime{
    [](std::string_view text, Type type, const Context& context) {
      return Value::from_integer(parse_datetime(text, type, context));
    },
    [](std::string& output, const Value& value, Type type, const Context& context) {
      append_datetime(output, value.get_integer(), type, context.get_settings().time_zone);
    },
    /*is_input_context_dependent=*/true};

constexpr TextFormat enumeration{
    [](std::string_view text, Type type, const Context& context) {
      return Value::from_integer(parse_enum(text, type, context));
    },
    [](std::string& output, const Value& value, Type type, const Context& context) {
      output += get_enum_label(value.get_integer(), type, context);
    },
    /*is_input_context_dependent=*/true};

constexpr TextFormat floating{
    [](std::string_view text, Type type, const Context&) {
      return Value::from_double(parse_float(text, type));
    },
    [](std::string& output, const Value& value, Type type, const Context& context) {
      append_float(output, value.get_double(), type, context.get_settings().extra_float_digits);
    }};

constexpr TextFormat integer{[](std::string_view text, Type type, const Context&) {
                               return Value::from_integer(parse_integer(text, type));
                             },
                             [](std::string& output, const Value& value, Type, const Context&) {
                               append_integer(output, value.get_integer());
                             }};

constexpr TextFormat internal_char{[](std::string_view text, Type, const Context&) {
                                     return Value::from_integer(parse_internal_char(text));
                                   },
                                   append_internal_char};

constexpr TextFormat interval{[](std::string_view text, Type type, const Context&) {
                                return Value::from_interval(parse_interval(text, type.typmod));
                              },
                              append_interval_value};

constexpr TextFormat json{[](std::string_view text, Type, const Context&) {
                            validate_json(text);
                            return Value::from_string(text);
                          },
                          append_string};

constexpr TextFormat jsonb{
    [](std::string_view text, Type, const Context&) { return parse_jsonb(text); }, append_string};

constexpr TextFormat name{[](std::string_view text, Type, const Context&) {
                            return Value::from_string(truncate_name(text));
                          },
                          append_string};

constexpr TextFormat numeric{
    [](std::string_view text, Type, const Context&) { return parse_numeric(text); },
    [](std::string& output, const Value& value, Type, const Context&) {
      append_numeric(output, value);
    }};

constexpr TextFormat object_reference{
    [](std::string_view text, Type type, const Context& context) {
      return Value::from_integer(parse_object_reference(text, type, context));
    },
    [](std::string& output, const Value& value, Type type, const Context& context) {
      output += format_object_reference(static_cast<Oid>(value.get_integer()), type, context);
    },
    /*is_input_context_dependent=*/true};

constexpr TextFormat record{
    parse_record_text,
    [](std::string& output, const Value& value, Type, const Context& context) {
      append_record_text(output, value, context);
    },
    /*is_input_context_dependent=*/true};

constexpr TextFormat string{[](std::string_view text, Type type, const Context&) {
                              return Value::from_string(text, get_descriptor(type).value_kind);
                            },
                            append_string};

constexpr TextFormat unsupported{refuse_input, append_string};

constexpr TextFormat uuid{[](std::string_view text, Type, const Context&) {
                            return Value::from_string(parse_uuid(text));
                          },
                          [](std::string& output, const Value& value, Type, const Context&) {
                            append_uuid(output, value.get_string());
                          }};

constexpr TextFormat void_type{
    [](std::string_view, Type, const Context&) { return Value::from_string(""); }, append_string};

}  // namespace text_formats

Value parse_text_value(std::string_view text, Type type, const EvaluationContext& context) {
  if (type.domain_oid != 0) [[unlikely]] {
    Value value = parse_text_value(text, type.get_base_type(), context);
    check_domain_constraints(value, type, context);
    return value;
  }
  validate_utf8(text);
  Value value = get_descriptor(type).text_format->parse_value(text, type, context);
  return type.typmod < 0 ? value : apply_typmod(std::move(value), type, false);
}

void append_text_value(std::string& output, const Value& value, Type type,
                       const EvaluationContext& context) {
  get_descriptor(type).text_format->append_value(output, value, type, context);
}

std::string format_value(const Value& value, Type type, const EvaluationContext& context) {
  if (value.is_null()) {
    return "null";
  }
  EvaluationScope::check_allocation(value.get_heap_size());
  std::string text;
  append_text_value(text, value, type, context);
  return text;
}

bool is_input_context_dependent(Type type) {
  return get_descriptor(get_scalar_type(type)).text_format->is_input_context_dependent;
}

}  // namespace quorate::sql
