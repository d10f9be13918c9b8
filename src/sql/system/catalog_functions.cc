#include "sql/system/catalog_functions.h"

#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/definition_text.h"
#include "sql/functions/registry.h"
#include "sql/system/builtin_tables.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/function_arguments.h"
#include "sql/system/partition_tables.h"
#include "sql/system/routine_tables.h"
#include "sql/system/system_tables.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/text.h"
#include "sql/types/text_encoding.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr FunctionOptions stable_with_option{.volatility = Volatility::stable,
                                             .optional_parameter_count = 1};

Value get_expression_text(const FunctionCall& call) {
  return format_node_tree(call.get_string(0), get_oid(call, 1), get_context(call),
                          get_optional_bool(call, 2));
}

Value get_index_definition(const FunctionCall& call) {
  const Relation* table = get_catalog(call).find_table_of_index(get_oid(call, 0));
  if (table == nullptr) {
    return {};
  }
  const Index& index = *table->find_index(get_oid(call, 0));
  const auto key_number =
      static_cast<std::size_t>(call.get_argument_count() > 1 ? call.get_integer(1) : 0);
  const bool is_pretty = get_optional_bool(call, 2);
  if (key_number == 0) {
    return Value::from_string(format_index_definition(*table, index, get_context(call), is_pretty));
  }
  const std::vector<IndexKey> keys = list_index_attributes(*table, index);
  return Value::from_string(
      key_number > keys.size()
          ? ""
          : format_index_key(*table, keys[key_number - 1], get_context(call), is_pretty));
}

Value get_constraint_definition(const FunctionCall& call) {
  for (const auto& [oid, table] : get_catalog(call).get_relations()) {
    if (const Constraint* constraint = table->find_constraint(get_oid(call, 0))) {
      return Value::from_string(format_constraint_definition(*table, *constraint, get_context(call),
                                                             get_optional_bool(call, 1)));
    }
  }
  return get_other_constraint_definition(call);
}

Value get_view_definition(const FunctionCall& call) {
  const Relation* view = get_catalog(call).find_relation(resolve_oid(call, 0, types::regclass));
  return view != nullptr && !view->view_query.empty()
             ? Value::from_string(
                   format_view_definition(*view, get_context(call), get_optional_bool(call, 1)))
             : Value();
}

Value get_rule_definition(const FunctionCall& call) {
  // The OID of a view's rule follows the view's.
  const Relation* view = get_catalog(call).find_relation(get_oid(call, 0) - 1);
  return view != nullptr && !view->view_query.empty()
             ? Value::from_string(
                   format_view_rule(*view, get_context(call), get_optional_bool(call, 1)))
             : Value();
}

Value get_serial_sequence(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Relation* table = catalog.find_relation(resolve_oid(call, 0, types::regclass));
  const auto column = table != nullptr ? table->find_column(call.get_string(1)) : std::nullopt;
  if (!column) {
    throw_sql_error(SqlState::undefined_column, R"(column "{}" of relation "{}" does not exist)",
                    call.get_string(1), call.get_string(0));
  }
  for (const auto& [oid, relation] : catalog.get_relations()) {
    if (relation->sequence && relation->sequence->owning_table_oid == table->oid &&
        relation->sequence->owning_column == *column) {
      return Value::from_string(quote_relation_name(catalog, *relation));
    }
  }
  return {};
}

Value get_role_name(const FunctionCall& call) {
  const Role* role = get_catalog(call).find_role(get_oid(call, 0));
  return Value::from_string(role != nullptr ? role->name
                                            : fmt::format("unknown (OID={})", get_oid(call, 0)));
}

Value is_class_visible(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Oid oid = get_oid(call, 0);
  const Relation* relation = catalog.find_relation(oid);
  const Relation* table = catalog.find_table_of_index(oid);
  if (relation == nullptr && table == nullptr) {
    return {};
  }
  const std::string& name = relation != nullptr ? relation->name : table->find_index(oid)->name;
  return Value::from_bool(catalog.find_class_oid({{}, name}, get_context(call).search_path) == oid);
}

Value is_type_visible(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  if (const std::optional<CatalogName> name = catalog.find_type_name(get_oid(call, 0))) {
    const std::optional<Type> type =
        catalog.find_type({{}, name->name}, get_context(call).search_path);
    return Value::from_bool(type && type->get_declared_oid() == get_defining_oid(get_oid(call, 0)));
  }
  return find_builtin_type(get_oid(call, 0)) != nullptr ? Value::from_bool(true) : Value();
}

// OIDs are distinct across classes, so the class argument of obj_description() adds nothing.
Value find_comment(const FunctionCall& call, std::int64_t column_number) {
  Value result;
  visit_comments(get_catalog(call), [&](Oid oid, Oid, int number, const std::string& comment) {
    if (oid == get_oid(call, 0) && number == column_number) {
      result = Value::from_string(comment);
    }
  });
  return result;
}

// Estimates the stored bytes of a table's rows, its secondary indexes or both, or of one index.
template <bool includes_rows, bool includes_indexes>
Value estimate_relation_size(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Oid oid = get_oid(call, 0);
  const Relation* relation = catalog.find_relation(oid);
  const Relation* table = relation != nullptr ? relation : catalog.find_table_of_index(oid);
  if (table == nullptr) {
    return {};
  }
  get_context(call).transaction->record_untraced_read();
  std::uint64_t byte_count = 0;
  for (const Index& index : table->indexes) {
    const bool is_clustered = &index == &table->get_clustered_index();
    if (relation != nullptr ? (is_clustered ? includes_rows : includes_indexes)
                            : index.oid == oid && !is_clustered && includes_rows) {
      const std::string prefix = make_storage_prefix(index.storage_id);
      byte_count +=
          get_context(call).transaction->estimate_range_size({prefix, get_prefix_end(prefix)});
    }
  }
  return Value::from_integer(static_cast<std::int64_t>(byte_count));
}

std::unique_ptr<RowGenerator> split_options(const FunctionCall& call) {
  std::vector<Value> cells;
  for (const Value& element : call[0].get_elements()) {
    const std::string_view option = element.is_null() ? "" : element.get_string();
    const std::size_t separator = option.find('=');
    cells.insert(
        cells.end(),
        {Value::from_string(option.substr(0, separator)),
         separator != option.npos ? Value::from_string(option.substr(separator + 1)) : Value()});
  }
  return make_list_generator(std::move(cells));
}

std::unique_ptr<RowGenerator> number_elements(const FunctionCall& call) {
  std::vector<Value> cells;
  for (const Value& element : call[0].get_elements()) {
    cells.insert(cells.end(), {element, Value::from_integer(std::ssize(cells) / 2 + 1)});
  }
  return make_list_generator(std::move(cells));
}

Value estimate_database_size(const FunctionCall& call) {
  const Database* database = find_database_argument(call, 0);
  if (database == nullptr) {
    return {};
  }
  StatementContext& context = get_context(call);
  require_privilege(*context.catalog, context.role_oid, *database, Privilege::connect);
  const Catalog catalog = context.catalog->select_database(database->oid);
  const ScopedAssignment selected_catalog(context.catalog, &catalog);
  std::int64_t byte_count = 0;
  for (const auto& [oid, relation] : get_catalog(call).get_relations()) {
    const Value argument = Value::from_integer(oid);
    byte_count += estimate_relation_size<true, true>({{&argument, 1}, call.function, call.context})
                      .get_integer();
  }
  return Value::from_integer(byte_count);
}

// A relation has no forks but the main one.
Value estimate_fork_size(const FunctionCall& call) {
  const std::string_view fork = call.get_string(1);
  if (fork != "main" && fork != "fsm" && fork != "vm" && fork != "init") {
    throw SqlError(SqlState::invalid_parameter_value, "invalid fork name");
  }
  const Value size = estimate_relation_size<true, false>(call);
  return size.is_null() || fork == "main" ? size : Value::from_integer(0);
}

void register_size_functions(FunctionRegistry& registry) {
  for (const Type type : {types::name, types::oid}) {
    registry.add_function("pg_database_size", {type}, types::int8, estimate_database_size,
                          stable_options);
  }
  registry.add_function("pg_relation_size", {types::regclass, types::text}, types::int8,
                        estimate_fork_size, stable_options);
}

Value describe_function(const FunctionCall& call) {
  if (const Routine* routine = get_catalog(call).find_routine(get_oid(call, 0))) {
    return describe_routine(*routine, call.function.definition->name, get_context(call));
  }
  const std::optional<BuiltinFunction> function =
      BuiltinFunction::from_oid(get_oid(call, 0), *get_context(call).functions);
  if (!function) {
    return {};
  }
  const std::string& name = call.function.definition->name;
  if (name == "pg_function_is_visible") {
    return Value::from_bool(true);
  }
  if (name == "pg_get_functiondef") {
    return Value::from_string(
        fmt::format("CREATE OR REPLACE FUNCTION pg_catalog.{}({})\n RETURNS {}\n LANGUAGE "
                    "internal\nAS $function${}$function$\n",
                    quote_identifier(function->entry.name), function->format_parameters(true),
                    function->format_result(), function->entry.name));
  }
  return Value::from_string(name == "pg_get_function_result"
                                ? function->format_result()
                                : function->format_parameters(name == "pg_get_function_arguments"));
}

// Stored definitions may pass the boolean, which PostgreSQL does not accept.
void register_routine_functions(FunctionRegistry& registry) {
  for (const char* name : {"pg_get_functiondef", "pg_get_function_result",
                           "pg_get_function_arguments", "pg_get_function_identity_arguments"}) {
    registry.add_function(name, {types::oid, types::boolean}, types::text, describe_function,
                          stable_with_option);
  }
  registry.add_function("pg_get_triggerdef", {types::oid, types::boolean}, types::text,
                        get_trigger_definition, stable_with_option);
  registry.add_definitions_since(ClusterVersion::v4, register_user_routine_functions);
  registry.add_function("pg_function_is_visible", {types::oid}, types::boolean, describe_function,
                        stable_options);
}

// Clients call these on rows of the empty system tables, or to learn that a feature is absent.
void register_absent_feature_functions(FunctionRegistry& registry) {
  const auto return_null = [](const FunctionCall&) { return Value(); };
  registry.add_function("pg_get_statisticsobjdef_columns", {types::oid, types::boolean},
                        types::text, return_null, stable_with_option);
  registry.add_function(
      "shobj_description", {types::oid, types::name}, types::text,
      [](const FunctionCall& call) {
        const Database* database = get_catalog(call).find_database(get_oid(call, 0));
        return database != nullptr && call.get_string(1) == "pg_database"
                   ? make_nullable_text(database->comment)
                   : Value();
      },
      stable_options);
  registry.add_function(
      "pg_relation_is_publishable", {types::regclass}, types::boolean,
      [](const FunctionCall&) { return Value::from_bool(false); }, stable_options);
}

}  // namespace

void register_catalog_functions(FunctionRegistry& registry) {
  using types::boolean, types::int4, types::int8, types::name, types::oid, types::regclass,
      types::text;
  register_sequence_functions(registry);
  register_privilege_functions(registry);
  register_partition_functions(registry);
  register_absent_feature_functions(registry);
  register_routine_functions(registry);
  registry.add_definitions_since(ClusterVersion::v4, register_introspection_functions);
  registry.add_definitions_since(ClusterVersion::v4, register_size_functions);
  registry.add_function("pg_get_expr", {types::pg_node_tree, oid, boolean}, text,
                        get_expression_text, stable_with_option);
  registry.add_function("pg_get_indexdef", {oid}, text, get_index_definition, stable_options);
  registry.add_function("pg_get_indexdef", {oid, int4, boolean}, text, get_index_definition,
                        stable_options);
  registry.add_function("pg_get_constraintdef", {oid, boolean}, text, get_constraint_definition,
                        stable_with_option);
  registry.add_function("pg_get_viewdef", {oid, boolean}, text, get_view_definition,
                        stable_with_option);
  registry.add_function("pg_get_viewdef", {text, boolean}, text, get_view_definition,
                        stable_with_option);
  registry.add_function("pg_get_ruledef", {oid, boolean}, text, get_rule_definition,
                        stable_with_option);
  registry.add_function("pg_get_serial_sequence", {text, text}, text, get_serial_sequence,
                        stable_options);
  registry.add_function("pg_get_userbyid", {oid}, name, get_role_name, stable_options);
  registry.add_function("pg_table_is_visible", {oid}, boolean, is_class_visible, stable_options);
  registry.add_function("pg_type_is_visible", {oid}, boolean, is_type_visible, stable_options);
  registry.add_function(
      "pg_collation_is_visible", {oid}, boolean,
      [](const FunctionCall&) { return Value::from_bool(true); }, stable_options);
  registry.add_function(
      "obj_description", {oid, name}, text,
      [](const FunctionCall& call) { return find_comment(call, 0); }, stable_with_option);
  registry.add_function(
      "col_description", {oid, int4}, text,
      [](const FunctionCall& call) { return find_comment(call, call.get_integer(1)); },
      stable_options);
  registry
      .add_function(
          "pg_char_to_encoding", {name}, int4,
          [](const FunctionCall& call) {
            const TextEncoding* encoding = find_encoding(call.get_string(0));
            return Value::from_integer(encoding != nullptr ? encoding->number : -1);
          },
          stable_options)
      .min_cluster_version = ClusterVersion::v6;
  registry.add_function(
      "pg_encoding_to_char", {int4}, name,
      [](const FunctionCall& call) {
        const auto number = static_cast<std::size_t>(call.get_integer(0));
        return Value::from_string(number < list_encodings().size() ? list_encodings()[number].name
                                                                   : "");
      },
      stable_options);
  registry.add_function("pg_table_size", {regclass}, int8, estimate_relation_size<true, false>,
                        stable_options);
  registry.add_function("pg_relation_size", {regclass}, int8, estimate_relation_size<true, false>,
                        stable_options);
  registry.add_function("pg_indexes_size", {regclass}, int8, estimate_relation_size<false, true>,
                        stable_options);
  registry.add_function("pg_total_relation_size", {regclass}, int8,
                        estimate_relation_size<true, true>, stable_options);
  registry.add_set_returning_function("pg_options_to_table", {types::text_array},
                                      {{"option_name", text}, {"option_value", text}},
                                      split_options);
  registry.add_set_returning_function("_pg_expandarray", {types::anyarray},
                                      {{"x", types::anyelement}, {"n", int4}}, number_elements);
}

}  // namespace quorate::sql
