#include "sql/types/cast.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "sql/types/datetime.h"
#include "sql/types/floating_point.h"
#include "sql/types/integer.h"
#include "sql/types/interval.h"
#include "sql/types/json.h"
#include "sql/types/listed_casts.h"
#include "sql/types/numeric.h"
#include "sql/types/range.h"
#include "sql/types/row_conformer.h"
#include "sql/types/text.h"
#include "sql/types/type_modifiers.h"
#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

using Context = EvaluationContext;

struct Conversion {
  CastContext required_context;
  Cast::Function function = nullptr;
  Volatility volatility = Volatility::immutable;
};

bool is_string_type(Type type) {
  return get_type_category(type) == TypeCategory::string;
}

int get_number_rank(Type type) {
  return get_descriptor(type).number_rank;
}

Value convert_number(const Value& value, Type source_type, Type target_type) {
  const bool is_target_numeric = target_type.is(types::numeric);
  if (value.get_kind() == ValueKind::integer) {
    const std::int64_t integer = value.get_integer();
    if (is_float_type(target_type)) {
      return Value::from_double(target_type.is(types::float4) ? double{static_cast<float>(integer)}
                                                              : static_cast<double>(integer));
    }
    return is_target_numeric ? make_numeric(integer)
                             : Value::from_integer(check_integer_range(integer, target_type));
  }
  if (value.get_kind() == ValueKind::numeric) {
    if (is_float_type(target_type)) {
      return Value::from_double(convert_numeric_to_float(value, target_type));
    }
    return is_target_numeric ? value
                             : Value::from_integer(convert_numeric_to_integer(value, target_type));
  }
  if (is_target_numeric) {
    return make_numeric_from_float(value.get_double(), source_type);
  }
  if (is_float_type(target_type)) {
    return Value::from_double(narrow_to_float4(value.get_double()));
  }
  const double rounded = std::rint(value.get_double());
  if (!(rounded >= -0x1p63 && rounded < 0x1p63)) {
    throw_integer_out_of_range(target_type);
  }
  return Value::from_integer(check_integer_range(static_cast<std::int64_t>(rounded), target_type));
}

Value cast_number(const Value& value, const Cast& cast, const Context&) {
  return convert_number(value, cast.source_type, cast.target_type);
}

Value cast_to_oid(const Value& value, const Cast& cast, const Context&) {
  if (cast.source_type.is(types::int8) && !std::in_range<Oid>(value.get_integer())) {
    throw_sql_error(SqlState::numeric_value_out_of_range, "OID out of range");
  }
  return Value::from_integer(static_cast<Oid>(value.get_integer()));
}

Value cast_oid_to_int4(const Value& value, const Cast&, const Context&) {
  return Value::from_integer(static_cast<std::int32_t>(value.get_integer()));
}

Value cast_int4_to_boolean(const Value& value, const Cast&, const Context&) {
  return Value::from_bool(value.get_integer() != 0);
}

Value cast_internal_char(const Value& value, const Cast& cast, const Context&) {
  const std::int64_t integer = value.get_integer();
  if (cast.target_type.is(types::int4)) {
    return Value::from_integer(integer >= 0x80 ? integer - 0x100 : integer);
  }
  if (!std::in_range<std::int8_t>(integer)) {
    throw_integer_out_of_range(types::internal_char);
  }
  return Value::from_integer(static_cast<std::uint8_t>(integer));
}

Value make_string(std::string_view text, Type type) {
  return Value::from_string(type.is(types::name) ? truncate_name(text) : text,
                            type.is(types::bpchar)   ? ValueKind::padded_string
                            : type.is(types::citext) ? ValueKind::caseless_string
                                                     : ValueKind::string);
}

Value cast_string(const Value& value, const Cast& cast, const Context&) {
  if (cast.source_type.is(types::bpchar) && cast.target_type.is(types::name)) {
    // Truncation can expose further trailing spaces.
    return Value::from_string(trim_padding(truncate_name(value.get_string())));
  }
  const std::string_view text = value.get_string();
  return make_string(cast.source_type.is(types::bpchar) ? trim_padding(text) : text,
                     cast.target_type);
}

Value cast_to_string(const Value& value, const Cast& cast, const Context& context) {
  if (cast.source_type.is(types::boolean) && !cast.target_type.is(types::name)) {
    return make_string(value.get_bool() ? "true" : "false", cast.target_type);
  }
  return make_string(format_value(value, cast.source_type, context), cast.target_type);
}

Value cast_from_string(const Value& value, const Cast& cast, const Context& context) {
  // In INTERVAL '1' DAY, the modifier decides the unit of the literal.
  const bool passes_typmod =
      cast.source_type.is(types::unknown) && cast.target_type.is(types::interval);
  return parse_text_value(value.get_string(),
                          passes_typmod ? cast.target_type : cast.target_type.drop_typmod(),
                          context);
}

Value cast_datetime(const Value& value, const Cast& cast, const Context& context) {
  std::int64_t local_timestamp = value.get_integer();
  if (cast.source_type.is(types::date)) {
    local_timestamp = convert_date_to_timestamp(local_timestamp);
  } else if (cast.source_type.is(types::timestamptz)) {
    local_timestamp = convert_utc_to_local(local_timestamp, context.get_settings().time_zone);
  }
  switch (cast.target_type.oid) {
    case types::date.oid:
      return Value::from_integer(convert_timestamp_to_date(local_timestamp));
    case types::time.oid:
      return is_finite_timestamp(local_timestamp)
                 ? Value::from_integer(get_time_part(local_timestamp))
                 : Value();
    case types::timestamptz.oid:
      return Value::from_integer(
          convert_local_to_utc(local_timestamp, context.get_settings().time_zone));
    default:
      return Value::from_integer(local_timestamp);
  }
}

Value cast_time_to_interval(const Value& value, const Cast&, const Context&) {
  return Value::from_interval({.microseconds = value.get_integer()});
}

Value cast_interval_to_time(const Value& value, const Cast&, const Context&) {
  return Value::from_integer(get_time_part(value.get_interval().microseconds));
}

Value cast_jsonb_scalar(const Value& value, const Cast& cast, const Context&) {
  const std::string_view json = value.get_string();
  const bool is_boolean = cast.target_type.is(types::boolean);
  if (const JsonKind kind = get_json_kind(json);
      kind != (is_boolean ? JsonKind::boolean : JsonKind::number)) {
    throw_sql_error(SqlState::invalid_parameter_value, "cannot cast jsonb {} to type {}",
                    kind == JsonKind::number ? "numeric" : get_json_kind_name(kind),
                    format_type(cast.target_type.drop_typmod()));
  }
  return is_boolean ? Value::from_bool(json == "true")
                    : convert_number(parse_numeric(json), types::numeric, cast.target_type);
}

Value transform_elements(const Value& array, const auto& transform) {
  std::vector<Value> elements;
  elements.reserve(array.get_elements().size());
  for (const Value& element : array.get_elements()) {
    elements.push_back(element.is_null() ? Value() : transform(element));
  }
  return Value::from_array(std::move(elements), array.list_dimensions());
}

Value cast_array(const Value& value, const Cast& cast, const Context& context) {
  const Type source_type = get_element_type(cast.source_type);
  const Type target_type = get_element_type(cast.target_type);
  // Only for an integer that becomes a bit string does the modifier decide the conversion.
  const bool keeps_typmod = target_type.is(types::bit) && is_integer_type(source_type);
  const Cast element_cast =
      resolve_cast(source_type, target_type.replace_typmod(keeps_typmod ? target_type.typmod : -1),
                   CastContext::explicit_cast);
  return transform_elements(
      value, [&](const Value& element) { return element_cast.apply(element, context); });
}

Value cast_array_to_vector(const Value& value, const Cast& cast, const Context& /*context*/) {
  const std::span<const Value> elements = value.get_elements();
  if (value.list_dimensions().size() != 1 || std::ranges::any_of(elements, &Value::is_null)) {
    throw_sql_error(SqlState::datatype_mismatch, "array is not a valid {}",
                    format_type(cast.target_type));
  }
  return Value::from_array({elements.begin(), elements.end()}, 0);
}

Value cast_record(const Value& value, const Cast& cast, const Context& context) {
  RecordShape shape = resolve_record_shape(cast.target_type, context);
  const std::vector<RecordField>& source_fields = *value.get_record_shape();
  if (are_versions_of_one_type(source_fields, *shape)) {
    return RowConformer(context).conform_row(value, shape);
  }
  if (source_fields.size() != shape->size()) {
    throw SqlError(SqlState::cannot_coerce,
                   "cannot cast type record to " + format_type(cast.target_type, context.catalog))
        .with_detail(fmt::format("The record has {} fields, and the type has {}.",
                                 source_fields.size(), shape->size()));
  }
  std::vector<Value> fields;
  for (const Value& field : value.get_elements()) {
    const std::size_t index = fields.size();
    fields.push_back(
        resolve_cast(source_fields[index].type, (*shape)[index].type,
                     cast.is_explicit ? CastContext::explicit_cast : CastContext::assignment,
                     context.catalog)
            .apply(field, context));
  }
  return Value::from_record(std::move(fields), std::move(shape));
}

bool is_text_form_context_dependent(Type type) {
  return is_input_context_dependent(type) || is_array_type(type) || type.is(types::record) ||
         type.is(types::interval);
}

std::optional<Conversion> find_integer_conversion(Type source, Type target) {
  using enum CastContext;
  if (is_oid_type(target) && is_integer_type(source)) {
    return Conversion{implicit, cast_to_oid};
  }
  if (is_oid_type(target) && is_oid_type(source) &&
      (source.is(types::oid) || target.is(types::oid))) {
    return Conversion{implicit};
  }
  if (is_oid_type(source) && (target.is(types::int4) || target.is(types::int8))) {
    return Conversion{assignment, target.is(types::int4) ? cast_oid_to_int4 : nullptr};
  }
  if (source.is(types::boolean) && target.is(types::int4)) {
    return Conversion{explicit_cast};
  }
  if (source.is(types::int4) && target.is(types::boolean)) {
    return Conversion{explicit_cast, cast_int4_to_boolean};
  }
  if ((source.is(types::int4) && target.is(types::internal_char)) ||
      (source.is(types::internal_char) && target.is(types::int4))) {
    return Conversion{explicit_cast, cast_internal_char};
  }
  return std::nullopt;
}

std::optional<Conversion> find_datetime_conversion(Type source, Type target) {
  using enum CastContext;
  if (source.is(types::time)) {
    return target.is(types::interval) ? std::optional(Conversion{implicit, cast_time_to_interval})
                                      : std::nullopt;
  }
  if (source.is(types::interval) && target.is(types::time)) {
    return Conversion{assignment, cast_interval_to_time};
  }
  if (get_type_category(source) != TypeCategory::datetime ||
      get_type_category(target) != TypeCategory::datetime ||
      (source.is(types::date) && target.is(types::time))) {
    return std::nullopt;
  }
  const bool uses_zone = source.is(types::timestamptz) || target.is(types::timestamptz);
  return Conversion{source.is(types::date) || target.is(types::timestamptz) ? implicit : assignment,
                    cast_datetime, uses_zone ? Volatility::stable : Volatility::immutable};
}

std::optional<Conversion> find_string_conversion(Type source, Type target) {
  using enum CastContext;
  if (is_string_type(source) && is_string_type(target)) {
    if (source.is(types::citext) || target.is(types::citext)) {
      return Conversion{target.is(types::text) || target.is(types::varchar) ? implicit : assignment,
                        cast_string};
    }
    const bool is_identity =
        !source.is(types::bpchar) && !target.is(types::bpchar) && !target.is(types::name);
    return Conversion{source.is(types::name) && !target.is(types::text) ? assignment : implicit,
                      is_identity ? nullptr : cast_string};
  }
  if (is_string_type(target)) {
    const bool is_implicit = target.is(types::text) &&
                             (source.is(types::internal_char) || source.is(types::pg_node_tree));
    return Conversion{is_implicit ? implicit : assignment, cast_to_string,
                      is_text_form_context_dependent(source) ? Volatility::stable
                      : is_float_type(source) || source.is(types::point)
                          ? Volatility::setting_dependent
                          : Volatility::immutable};
  }
  if (!is_string_type(source) && !source.is(types::unknown)) {
    return std::nullopt;
  }
  CastContext required_context = explicit_cast;
  if (source.is(types::unknown) ||
      (target.is(types::regclass) && (source.is(types::text) || source.is(types::varchar)))) {
    required_context = implicit;
  } else if (target.is(types::internal_char) && !source.is(types::name)) {
    required_context = assignment;
  }
  return Conversion{
      required_context, cast_from_string,
      is_text_form_context_dependent(target) ? Volatility::stable : Volatility::immutable};
}

std::optional<Conversion> find_conversion(Type source, Type target) {
  using enum CastContext;
  if (source.is(target) || (is_composite_type(source) && target.is(types::record))) {
    return Conversion{implicit};
  }
  if (source.is(types::record) && is_composite_type(target)) {
    return Conversion{implicit, cast_record, Volatility::setting_dependent};
  }
  if (source.is(types::unknown) && is_string_type(target)) {
    return Conversion{implicit, find_string_conversion(types::varchar, target)->function};
  }
  if (const int source_rank = get_number_rank(source), target_rank = get_number_rank(target);
      source_rank != 0 && target_rank != 0) {
    const bool is_widening = source_rank < target_rank;
    const bool is_identity = is_widening && (is_integer_type(target) || source.is(types::float4));
    return Conversion{is_widening ? implicit : assignment, is_identity ? nullptr : cast_number};
  }
  if (is_array_type(source) && is_array_type(target) && !is_vector_type(target)) {
    std::optional<Conversion> conversion =
        find_conversion(get_element_type(source), get_element_type(target));
    if (conversion && conversion->function != nullptr) {
      conversion->function = cast_array;
    }
    return conversion;
  }
  if (is_array_type(source) && is_vector_type(target) &&
      get_element_type(source).is(get_element_type(target))) {
    return Conversion{explicit_cast, cast_array_to_vector};
  }
  if (is_multirange_type(target) && source.is(find_range_family(target)->range_type)) {
    return Conversion{explicit_cast, [](const Value& value, const Cast& cast, const Context&) {
                        return make_multirange_value(get_ranges(value, cast.source_type));
                      }};
  }
  if (const ListedCast* cast = find_listed_cast(source, target)) {
    return Conversion{cast->required_context, cast->function};
  }
  if (source.is(types::jsonb) && (target.is(types::boolean) || get_number_rank(target) != 0)) {
    return Conversion{explicit_cast, cast_jsonb_scalar};
  }
  if (source.is(types::jsonb) && target.is(types::json)) {
    return Conversion{assignment, cast_string};
  }
  if (source.is(types::json) && target.is(types::jsonb)) {
    return Conversion{assignment, cast_from_string};
  }
  for (const auto find :
       {find_integer_conversion, find_datetime_conversion, find_string_conversion}) {
    if (const std::optional<Conversion> conversion = find(source, target)) {
      return conversion;
    }
  }
  return std::nullopt;
}

// The candidate for a common type, and the first input of another category, if there is one.
struct CommonTypeChoice {
  Type type = types::unknown;
  std::optional<Type> conflicting_type;
};

bool is_implicitly_castable(Type source, Type target) {
  return find_cast(source, target, CastContext::implicit).has_value();
}

CommonTypeChoice choose_common_type(std::span<const Type> input_types) {
  CommonTypeChoice choice;
  for (const Type type : input_types) {
    if (type.is(types::unknown) || type.is(choice.type)) {
      continue;
    }
    if (!choice.type.is(types::unknown) &&
        get_type_category(type) != get_type_category(choice.type)) {
      choice.conflicting_type = type.drop_typmod();
      return choice;
    }
    if (choice.type.is(types::unknown) ||
        (!is_preferred_type(choice.type) && is_implicitly_castable(choice.type, type) &&
         !is_implicitly_castable(type, choice.type))) {
      choice.type = type.drop_typmod();
    }
  }
  if (choice.type.is(types::unknown)) {
    choice.type = types::text;
  } else if (std::ranges::count(input_types, input_types[0]) == std::ssize(input_types)) {
    choice.type = input_types[0];
  } else if (std::ranges::count(input_types, input_types[0].get_base_type(),
                                &Type::get_base_type) == std::ssize(input_types)) {
    choice.type = input_types[0].get_base_type();
  }
  return choice;
}

}  // namespace

Value Cast::apply(const Value& value, const EvaluationContext& context) const {
  if (checks_domain) [[unlikely]] {
    Cast base_cast = *this;
    base_cast.checks_domain = false;
    base_cast.target_type = target_type.get_base_type();
    Value result = base_cast.apply(value, context);
    check_domain_constraints(result, target_type, context);
    return result;
  }
  if (value.is_null()) {
    return {};
  }
  Value result = function == nullptr ? value : function(value, *this, context);
  return applies_typmod ? apply_typmod(std::move(result), target_type, is_explicit) : result;
}

std::optional<Cast> find_cast(Type source_type, Type target_type, CastContext cast_context) {
  const std::optional<Conversion> conversion = find_conversion(source_type, target_type);
  if (!conversion || conversion->required_context > cast_context) {
    return std::nullopt;
  }
  const bool checks_domain =
      target_type.domain_oid != 0 && target_type.domain_oid != source_type.domain_oid;
  return Cast{.source_type = source_type,
              .target_type = target_type,
              .function = conversion->function,
              .applies_typmod = target_type.typmod >= 0 &&
                                source_type.get_base_type() != target_type.get_base_type(),
              .is_explicit = cast_context == CastContext::explicit_cast,
              .checks_domain = checks_domain,
              // A constraint may call a user's function, which planning must not run.
              .volatility = checks_domain
                                ? std::max(conversion->volatility, Volatility::setting_dependent)
                                : conversion->volatility};
}

Cast resolve_cast(Type source_type, Type target_type, CastContext cast_context,
                  const TypeCatalog* catalog) {
  if (const std::optional<Cast> cast = find_cast(source_type, target_type, cast_context)) {
    return *cast;
  }
  throw_sql_error(SqlState::cannot_coerce, "cannot cast type {} to {}",
                  format_type(source_type.drop_typmod(), catalog),
                  format_type(target_type.drop_typmod(), catalog));
}

Value apply_typmod(Value value, Type type, bool is_explicit) {
  if (type.typmod < 0 || value.is_null()) {
    return value;
  }
  if (is_array_type(type)) {
    return transform_elements(value, [&](const Value& element) {
      return apply_typmod(element, get_element_type(type), is_explicit);
    });
  }
  if (const TypeModifier* modifier = get_descriptor(type).modifier) {
    return modifier->constrain_value(value, type, is_explicit);
  }
  return value;
}

Type select_common_type(std::span<const Type> input_types, std::string_view construct,
                        const TypeCatalog* catalog) {
  const CommonTypeChoice choice = choose_common_type(input_types);
  if (choice.conflicting_type) {
    throw_sql_error(SqlState::datatype_mismatch, "{} types {} and {} cannot be matched", construct,
                    format_type(choice.type, catalog),
                    format_type(*choice.conflicting_type, catalog));
  }
  for (const Type type : input_types) {
    if (!is_implicitly_castable(type, choice.type)) {
      throw_sql_error(SqlState::cannot_coerce, "{} could not convert type {} to {}", construct,
                      format_type(type.drop_typmod(), catalog), format_type(choice.type, catalog));
    }
  }
  return choice.type;
}

std::optional<Type> find_common_type(std::span<const Type> input_types) {
  const CommonTypeChoice choice = choose_common_type(input_types);
  const bool is_valid =
      !choice.conflicting_type && std::ranges::all_of(input_types, [&](Type type) {
        return is_implicitly_castable(type, choice.type);
      });
  return is_valid ? std::optional(choice.type) : std::nullopt;
}

TypedValue parse_number_literal(std::string_view text) {
  std::int64_t integer = 0;
  const char* const end = text.data() + text.size();
  if (const auto result = std::from_chars(text.data(), end, integer);
      result.ec == std::errc() && result.ptr == end) {
    return {Value::from_integer(integer),
            std::in_range<std::int32_t>(integer) ? types::int4 : types::int8};
  }
  return {parse_numeric(text), types::numeric};
}

}  // namespace quorate::sql
