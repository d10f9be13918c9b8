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
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

std::int64_t parse_internal_char(std::string_view text) {
  const bool is_octal = text.size() == 4 && text[0] == '\\' && text[1] <= '3' &&
                        text.find_first_not_of("01234567", 1) == std::string_view::npos;
  return text.empty()
             ? 0
             : static_cast<unsigned char>(is_octal ? decode_escaped_bytes(text)[0] : text[0]);
}

Value parse_unconstrained_value(std::string_view text, Type type,
                                const EvaluationContext& context) {
  switch (type.oid) {
    case types::text.oid:
    case types::varchar.oid:
    case types::unknown.oid:
    case types::pg_node_tree.oid:
    case types::aclitem.oid:
      return Value::from_string(text);
    case types::bpchar.oid:
      return Value::from_string(text, ValueKind::padded_string);
    case types::name.oid:
      return Value::from_string(truncate_name(text));
    case types::void_type.oid:
      return Value::from_string("");
    case types::int2.oid:
    case types::int4.oid:
    case types::int8.oid:
    case types::oid.oid:
    case types::xid.oid:
      return Value::from_integer(parse_integer(text, type));
    case types::boolean.oid:
      return Value::from_bool(parse_boolean(text));
    case types::internal_char.oid:
      return Value::from_integer(parse_internal_char(text));
    case types::float4.oid:
    case types::float8.oid:
      return Value::from_double(parse_float(text, type));
    case types::numeric.oid:
      return parse_numeric(text);
    case types::date.oid:
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
      return Value::from_integer(parse_datetime(text, type, context));
    case types::interval.oid:
      return Value::from_interval(parse_interval(text, type.typmod));
    case types::bytea.oid:
      return Value::from_string(parse_bytea(text));
    case types::uuid.oid:
      return Value::from_string(parse_uuid(text));
    case types::json.oid:
      validate_json(text);
      return Value::from_string(text);
    case types::jsonb.oid:
      return parse_jsonb(text);
    default:
      break;
  }
  if (is_enum_type(type)) {
    return Value::from_integer(parse_enum(text, type, context));
  }
  if (is_array_type(type)) {
    return parse_array_text(text, type, context);
  }
  if (is_oid_type(type)) {
    return Value::from_integer(parse_object_reference(text, type, context));
  }
  throw_unsupported(fmt::format("input of type {} (OID {})", format_type(type), type.oid));
}

void append_integer_kind(std::string& output, std::int64_t value, Type type,
                         const EvaluationContext& context) {
  switch (type.oid) {
    case types::int2.oid:
    case types::int4.oid:
    case types::int8.oid:
    case types::oid.oid:
    case types::xid.oid:
      return append_integer(output, value);
    case types::boolean.oid:
      return output.push_back(value != 0 ? 't' : 'f');
    case types::internal_char.oid:
      if (value >= 0x80) {
        output += fmt::format("\\{:o}", value);
      } else if (value != 0) {
        output += static_cast<char>(value);
      }
      return;
    case types::date.oid:
    case types::time.oid:
    case types::timestamp.oid:
    case types::timestamptz.oid:
      return append_datetime(output, value, type, context.get_settings().time_zone);
    default:
      if (is_enum_type(type)) {
        output += get_enum_label(value, type, context);
      } else {
        output += format_object_reference(static_cast<Oid>(value), type, context);
      }
  }
}

}  // namespace

Value parse_text_value(std::string_view text, Type type, const EvaluationContext& context) {
  validate_utf8(text);
  Value value = parse_unconstrained_value(text, type, context);
  return type.typmod < 0 ? value : apply_typmod(std::move(value), type, false);
}

void append_text_value(std::string& output, const Value& value, Type type,
                       const EvaluationContext& context) {
  switch (value.get_kind()) {
    case ValueKind::integer:
      return append_integer_kind(output, value.get_integer(), type, context);
    case ValueKind::floating:
      return append_float(output, value.get_double(), type,
                          context.get_settings().extra_float_digits);
    case ValueKind::numeric:
      return append_numeric(output, value);
    case ValueKind::interval:
      return context.get_settings().prints_iso_intervals
                 ? append_iso_interval(output, value.get_interval())
                 : append_interval(output, value.get_interval());
    case ValueKind::array:
      return append_array_text(output, value, type, context);
    case ValueKind::record:
      return append_record_text(output, value, context);
    default:
      if (type.is(types::bytea)) {
        append_hex(output.append("\\x"), value.get_string());
      } else if (type.is(types::uuid)) {
        append_uuid(output, value.get_string());
      } else {
        output += value.get_string();
      }
  }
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
  if (is_array_type(type)) {
    return is_input_context_dependent(get_element_type(type));
  }
  return get_type_category(type) == TypeCategory::datetime || is_enum_type(type) ||
         (is_oid_type(type) && !type.is(types::oid));
}

}  // namespace quorate::sql
