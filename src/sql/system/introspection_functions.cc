// The functions that tools call beside the system tables, and the helpers of information_schema.

#include <algorithm>

#include <fmt/format.h>

#include "sql/catalog/temporary_schema.h"
#include "sql/system/function_arguments.h"
#include "sql/system/information_schema.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

std::unique_ptr<RowGenerator> list_keywords(const Call&) {
  static const std::map<char, std::string_view> category_names = {
      {'U', "unreserved"},
      {'C', "unreserved (cannot be function or type name)"},
      {'T', "reserved (can be function or type name)"},
      {'R', "reserved"}};
  std::vector<Value> cells;
  for (const auto& [word, category, is_bare_label] : postgresql::list_keywords()) {
    cells.insert(cells.end(),
                 {Value::from_string(word), Value::from_integer(category),
                  Value::from_bool(is_bare_label), Value::from_string(category_names.at(category)),
                  Value::from_string(is_bare_label ? "can be bare label" : "requires AS")});
  }
  return make_list_generator(std::move(cells));
}

Value format_type_list(const Call& call) {
  std::vector<std::string> names;
  for (const Value& oid : call[0].get_elements()) {
    names.push_back(format_value(oid, types::regtype, call.context));
  }
  return Value::from_string(fmt::to_string(fmt::join(names, ", ")));
}

template <auto list_entries>
Value is_builtin_visible(const Call& call) {
  const bool is_listed = std::ranges::any_of(
      list_entries(), [&](const auto& entry) { return entry.oid == get_oid(call, 0); });
  return is_listed ? Value::from_bool(true) : Value();
}

template <auto dimension>
Value get_dimension(const Call& call) {
  return Cell(get_type_dimensions(
                  {get_oid(call, 0), static_cast<std::int32_t>(call.get_integer(1))}).*
              dimension)
      .value;
}

// Throws 42804 unless the record has such a field.
const Value& get_field(const Value& record, std::string_view name, Type type) {
  const std::vector<RecordField>& fields = *record.get_record_shape();
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  if (field == fields.end() || !field->type.is(type)) {
    throw_sql_error(SqlState::datatype_mismatch, "the record has no field {} of type {}", name,
                    format_type(type));
  }
  return record.get_elements()[field - fields.begin()];
}

// The arguments are rows of pg_attribute and pg_type. A domain stands for its base type.
Value get_true_type_field(const Call& call) {
  const Type type = call.function.result_type;
  const Value& kind = get_field(call[1], "typtype", types::internal_char);
  return !kind.is_null() && kind.get_integer() == 'd'
             ? get_field(call[1], type.is(types::oid) ? "typbasetype" : "typtypmod", type)
             : get_field(call[0], type.is(types::oid) ? "atttypid" : "atttypmod", type);
}

Value get_key_property(const Call& call) {
  const Relation* table = get_catalog(call).find_table_of_index(get_oid(call, 0));
  const Index* index = table != nullptr ? table->find_index(get_oid(call, 0)) : nullptr;
  if (index == nullptr || call.get_integer(1) < 1 ||
      call.get_integer(1) > std::ssize(index->keys) + std::ssize(index->included_columns)) {
    return {};
  }
  if (call.get_integer(1) > std::ssize(index->keys)) {
    const std::string_view name = call.get_string(2);
    return name == "returnable" || name == "orderable" || name == "distance_orderable"
               ? Value::from_bool(name == "returnable")
               : Value();
  }
  const KeyOrder order = index->keys[call.get_integer(1) - 1].order;
  const std::map<std::string_view, bool> properties = {{"asc", !order.is_descending},
                                                       {"desc", order.is_descending},
                                                       {"nulls_first", order.nulls_first},
                                                       {"nulls_last", !order.nulls_first},
                                                       {"orderable", true},
                                                       {"distance_orderable", false},
                                                       {"returnable", true},
                                                       {"search_array", true},
                                                       {"search_nulls", true}};
  const auto property = properties.find(call.get_string(2));
  return property != properties.end()
             ? Value::from_bool(property->second && index->token_method.empty())
             : Value();
}

// The arguments are (relation, [column,] includes_triggers).
Value test_updatability(const Call& call) {
  const Relation* relation = get_catalog(call).find_relation(get_oid(call, 0));
  if (call.get_argument_count() == 2) {
    return Value::from_integer(
        relation != nullptr ? get_write_command_mask(get_context(call), *relation, call.get_bool(1))
                            : 0);
  }
  unsigned command_mask = 0;
  if (relation != nullptr) {
    visit_numbered_columns(*relation, [&](const Column& column, int number) {
      if (number == call.get_integer(1)) {
        command_mask =
            get_write_command_mask(get_context(call), *relation, call.get_bool(2),
                                   static_cast<ColumnIndex>(&column - relation->columns.data()));
      }
    });
  }
  return Value::from_bool(is_updatable(command_mask));
}

void register_information_schema_functions(FunctionRegistry& registry) {
  using types::int4, types::oid, types::record;
  constexpr std::pair<const char*, ScalarFunction> dimension_functions[] = {
      {"_pg_char_max_length", get_dimension<&TypeDimensions::character_length>},
      {"_pg_char_octet_length", get_dimension<&TypeDimensions::octet_length>},
      {"_pg_numeric_precision", get_dimension<&TypeDimensions::precision>},
      {"_pg_numeric_precision_radix", get_dimension<&TypeDimensions::radix>},
      {"_pg_numeric_scale", get_dimension<&TypeDimensions::scale>},
      {"_pg_datetime_precision", get_dimension<&TypeDimensions::time_precision>}};
  for (const auto& [name, function] : dimension_functions) {
    registry.add_function(name, {oid, int4}, int4, function);
  }
  registry.add_function("_pg_interval_type", {oid, int4}, types::text,
                        get_dimension<&TypeDimensions::interval_type>);
  registry.add_function("_pg_truetypid", {record, record}, oid, get_true_type_field);
  registry.add_function("_pg_truetypmod", {record, record}, int4, get_true_type_field);
}

}  // namespace

void register_introspection_functions(FunctionRegistry& registry) {
  using types::boolean, types::int4, types::name, types::oid, types::text;
  register_information_schema_functions(registry);
  registry.add_set_returning_function("pg_get_keywords", {},
                                      {{"word", text},
                                       {"catcode", types::internal_char},
                                       {"barelabel", boolean},
                                       {"catdesc", text},
                                       {"baredesc", text}},
                                      list_keywords, stable_options);
  registry.add_function("pg_relation_is_updatable", {types::regclass, boolean}, int4,
                        test_updatability, stable_options);
  registry.add_function("pg_column_is_updatable", {types::regclass, types::int2, boolean}, boolean,
                        test_updatability, stable_options);
  registry.add_function("oidvectortypes", {types::oidvector}, text, format_type_list,
                        stable_options);
  registry.add_function("pg_operator_is_visible", {oid}, boolean,
                        is_builtin_visible<postgresql::list_operators>, stable_options);
  registry.add_function("pg_opclass_is_visible", {oid}, boolean,
                        is_builtin_visible<postgresql::list_operator_classes>, stable_options);
  registry.add_function(
      "pg_opfamily_is_visible", {oid}, boolean,
      [](const Call& call) {
        return std::ranges::count(postgresql::list_operator_classes(), get_oid(call, 0),
                                  &postgresql::OperatorClassEntry::family_oid) > 0
                   ? Value::from_bool(true)
                   : Value();
      },
      stable_options);
  // No such object exists, so every OID is unknown.
  for (const char* kind :
       {"conversion", "statistics_obj", "ts_config", "ts_dict", "ts_parser", "ts_template"}) {
    registry.add_function(
        fmt::format("pg_{}_is_visible", kind), {oid}, boolean, [](const Call&) { return Value(); },
        stable_options);
  }
  registry.add_function("pg_index_column_has_property", {types::regclass, int4, text}, boolean,
                        get_key_property, stable_options);
  registry.add_function(
      "pg_my_temp_schema", {}, oid,
      [](const Call& call) {
        const Schema* schema = get_catalog(call).find_schema(
            expand_schema_alias(temporary_schema_alias, get_context(call).search_path));
        return Value::from_integer(schema != nullptr ? schema->oid : 0);
      },
      stable_options);
  registry.add_function(
      "pg_is_other_temp_schema", {oid}, boolean,
      [](const Call& call) {
        const Schema* schema = get_catalog(call).find_schema(static_cast<Oid>(call.get_integer(0)));
        return Value::from_bool(
            schema != nullptr &&
            is_other_temporary_schema(schema->name, get_context(call).search_path));
      },
      stable_options);
  registry.add_function(
      "pg_tablespace_location", {oid}, text, [](const Call&) { return Value::from_string(""); },
      stable_options);
  for (const Type type : {types::oid, types::text}) {
    registry
        .add_function(
            "row_security_active", {type}, types::boolean,
            [](const Call& call) {
              const Relation* table =
                  get_catalog(call).find_relation(resolve_oid(call, 0, types::regclass));
              return Value::from_bool(
                  table != nullptr &&
                  is_row_security_active(get_catalog(call), get_context(call).role_oid, *table));
            },
            stable_options)
        .min_cluster_version = ClusterVersion::v6;
  }
  registry.add_function(
      "getdatabaseencoding", {}, name, [](const Call&) { return Value::from_string("UTF8"); },
      stable_options);
}

}  // namespace quorate::sql
