// json_populate_record() and its relatives.

#include "sql/functions/builtins.h"
#include "sql/functions/json_support.h"
#include "sql/types/array.h"
#include "sql/types/user_types.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

Value convert_json(std::string_view json, Type type, const Value& base,
                   const EvaluationContext& context);

// The fields that `object` lacks come from `base`, which may be NULL.
Value convert_object(std::string_view object, Type type, const Value& base,
                     const EvaluationContext& context) {
  if (base.is_null() && !is_composite_type(type)) {
    throw SqlError(SqlState::feature_not_supported,
                   "the first argument must have a composite type, or be a record");
  }
  if (get_json_kind(object) != JsonKind::object) {
    throw_sql_error(SqlState::invalid_parameter_value, "cannot populate a record from a JSON {}",
                    get_json_kind_name(get_json_kind(object)));
  }
  const RecordShape shape =
      base.is_null() ? resolve_record_shape(type, context) : base.get_record_shape();
  std::vector<Value> fields;
  for (const RecordField& field : *shape) {
    const Value old_value = base.is_null() ? Value() : base.get_elements()[fields.size()];
    const std::optional<std::string_view> member = find_json_member(object, field.name);
    fields.push_back(member || base.is_null()
                         ? convert_json(member.value_or("null"), field.type, old_value, context)
                         : old_value);
  }
  return Value::from_record(std::move(fields), shape);
}

Value convert_array(std::string_view array, Type element_type, const EvaluationContext& context,
                    std::size_t dimension_count = 1) {
  if (get_json_kind(array) != JsonKind::array) {
    throw SqlError(SqlState::invalid_text_representation, "expected JSON array");
  }
  const std::vector<JsonChild> children = list_json_children(array);
  const bool is_nested = !children.empty() && get_json_kind(children[0].value) == JsonKind::array;
  if (is_nested && dimension_count == max_array_dimension_count) {
    throw_sql_error(SqlState::program_limit_exceeded, "a JSON array has more than {} dimensions",
                    max_array_dimension_count);
  }
  std::vector<Value> elements;
  elements.reserve(children.size());
  for (const JsonChild& child : children) {
    elements.push_back(is_nested
                           ? convert_array(child.value, element_type, context, dimension_count + 1)
                           : convert_json(child.value, element_type, {}, context));
  }
  return is_nested ? stack_arrays(elements) : Value::from_array(std::move(elements));
}

Value convert_json(std::string_view json, Type type, const Value& base,
                   const EvaluationContext& context) {
  const JsonKind kind = get_json_kind(json);
  Value value;
  if (kind == JsonKind::string && !type.is(types::json) && !type.is(types::jsonb)) {
    value = parse_text_value(decode_json_string(json), type.get_base_type(), context);
  } else if (kind != JsonKind::null) {
    value = is_array_type(type)
                ? convert_array(json, get_element_type(type.get_base_type()), context)
            : is_row_type(type) ? convert_object(json, type, base, context)
                                : parse_text_value(json, type.get_base_type(), context);
  }
  if (type.domain_oid != 0) {
    check_domain_constraints(value, type, context);
  }
  return value;
}

Value populate_from_object(const FunctionCall& call, std::string_view object) {
  const Type type = call.function.argument_types[0];
  if (!is_row_type(type)) {
    throw_sql_error(SqlState::datatype_mismatch, "the first argument of {} must have a row type",
                    call.function.definition->name);
  }
  return get_json_kind(object) == JsonKind::object
             ? convert_json(object, type, call.arguments[0], call.context)
             : convert_object(object, type, call.arguments[0], call.context);
}

Value populate_record(const FunctionCall& call) {
  return call.arguments[1].is_null() ? call.arguments[0]
                                     : populate_from_object(call, get_json_argument(call, 1));
}

std::unique_ptr<RowGenerator> populate_records(const FunctionCall& call) {
  const std::string_view array = call.arguments[1].is_null() ? "[]" : get_json_argument(call, 1);
  if (get_json_kind(array) != JsonKind::array) {
    throw_sql_error(SqlState::invalid_parameter_value, "{} needs a JSON array",
                    call.function.definition->name);
  }
  std::vector<Value> records;
  for (const JsonChild& child : list_json_children(array)) {
    records.push_back(populate_from_object(call, child.value));
  }
  return make_list_generator(std::move(records));
}

}  // namespace

void register_json_record_functions(FunctionRegistry& registry) {
  constexpr FunctionOptions options{.volatility = Volatility::stable, .is_strict = false};
  for (const Type type : {types::json, types::jsonb}) {
    const std::string name = format_type(type) + "_populate_record";
    registry.add_function(name, {types::anyelement, type}, types::anyelement, populate_record,
                          options);
    registry.add_set_returning_function(name + "set", {types::anyelement, type},
                                        {{"", types::anyelement}}, populate_records, options);
  }
}

}  // namespace quorate::sql
