#include "sql/system/catalog_functions.h"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/definitions/definition_text.h"
#include "sql/functions/registry.h"
#include "sql/system/expression_nodes.h"
#include "sql/system/system_tables.h"
#include "sql/table/row_codec.h"
#include "sql/table/sequences.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr FunctionOptions stable{.volatility = Volatility::stable};
constexpr FunctionOptions stable_with_option{.volatility = Volatility::stable,
                                             .optional_parameter_count = 1};

StatementContext& get_context(const FunctionCall& call) {
  return call.context.get_service<SchemaSession>().get_context();
}

const Catalog& get_catalog(const FunctionCall& call) {
  return *get_context(call).catalog;
}

Oid get_oid(const FunctionCall& call, std::size_t index) {
  return static_cast<Oid>(call.get_integer(index));
}

// Accepts an OID, or a name in the syntax of `reference_type`.
Oid resolve_oid(const FunctionCall& call, std::size_t index, Type reference_type) {
  return call[index].get_kind() == ValueKind::integer
             ? get_oid(call, index)
             : static_cast<Oid>(
                   parse_text_value(call.get_string(index), reference_type, call.context)
                       .get_integer());
}

bool get_optional_bool(const FunctionCall& call, std::size_t index) {
  return index < call.get_argument_count() && call.get_bool(index);
}

class RowListGenerator final : public RowGenerator {
 public:
  explicit RowListGenerator(std::vector<Row> rows) : rows_(std::move(rows)) {}

  bool generate_row(std::span<Value> row) override {
    if (next_index_ == rows_.size()) {
      return false;
    }
    std::ranges::move(rows_[next_index_++], row.begin());
    return true;
  }

 private:
  std::vector<Row> rows_;
  std::size_t next_index_ = 0;
};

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
  return Value::from_string(
      key_number > index.keys.size()
          ? ""
          : format_index_key(*table, index.keys[key_number - 1], get_context(call), is_pretty));
}

Value get_constraint_definition(const FunctionCall& call) {
  for (const auto& [oid, table] : get_catalog(call).get_relations()) {
    if (const Constraint* constraint = table->find_constraint(get_oid(call, 0))) {
      return Value::from_string(format_constraint_definition(*table, *constraint, get_context(call),
                                                             get_optional_bool(call, 1)));
    }
  }
  return {};
}

Value get_view_definition(const FunctionCall& call) {
  const Relation* view = get_catalog(call).find_relation(resolve_oid(call, 0, types::regclass));
  return view != nullptr && view->kind == RelationKind::view
             ? Value::from_string(
                   format_view_definition(*view, get_context(call), get_optional_bool(call, 1)))
             : Value();
}

Value get_rule_definition(const FunctionCall& call) {
  // The OID of a view's rule follows the view's.
  const Relation* view = get_catalog(call).find_relation(get_oid(call, 0) - 1);
  return view != nullptr && view->kind == RelationKind::view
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
  if (const EnumDescriptor* enumeration = catalog.find_enum(get_defining_oid(get_oid(call, 0)))) {
    return Value::from_bool(
        catalog.find_enum({{}, enumeration->name}, get_context(call).search_path) == enumeration);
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

Value get_default_access_list(const FunctionCall& call) {
  const auto kind = static_cast<char>(call.get_integer(0));
  const Oid owner = get_oid(call, 1);
  const std::uint16_t privileges = kind == 'r'   ? all_table_privileges
                                   : kind == 's' ? all_sequence_privileges
                                   : kind == 'n' ? all_schema_privileges
                                                 : combine_privileges(Privilege::usage);
  std::vector<Value> items;
  if (kind == 'T') {
    items.push_back(Value::from_string(
        format_access_item(get_catalog(call), public_role_oid, owner, privileges)));
  }
  items.push_back(
      Value::from_string(format_access_item(get_catalog(call), owner, owner, privileges)));
  return Value::from_array(std::move(items));
}

// The arguments are ([role,] object, privileges).
Oid get_tested_role(const FunctionCall& call) {
  if (call.get_argument_count() == 2) {
    return get_context(call).role_oid;
  }
  if (call[0].get_kind() == ValueKind::integer) {
    return get_oid(call, 0);
  }
  return call.get_string(0) == "public" ? public_role_oid
                                        : get_catalog(call).resolve_role(call.get_string(0)).oid;
}

Value has_any_privilege(const FunctionCall& call, const auto* descriptor,
                        std::uint16_t valid_privileges) {
  if (descriptor == nullptr) {
    return {};
  }
  bool is_granted = false;
  const std::vector<std::string> keywords =
      absl::StrSplit(absl::AsciiStrToLower(std::string(call.arguments.back().get_string())), ',');
  for (std::string keyword : keywords) {
    absl::StripAsciiWhitespace(&keyword);
    const PrivilegeName* name =
        std::ranges::find(privilege_names, keyword, &PrivilegeName::keyword);
    if (name == std::end(privilege_names) ||
        (combine_privileges(name->privilege) & valid_privileges) == 0) {
      throw_sql_error(SqlState::invalid_parameter_value, "unrecognized privilege type: \"{}\"",
                      keyword);
    }
    is_granted |= has_privilege(get_catalog(call), get_tested_role(call), descriptor->access,
                                name->privilege);
  }
  return Value::from_bool(is_granted);
}

Value has_relation_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regclass);
  return has_any_privilege(call, get_catalog(call).find_relation(oid), all_table_privileges);
}

Value has_sequence_privilege(const FunctionCall& call) {
  const Oid oid = resolve_oid(call, call.get_argument_count() - 2, types::regclass);
  const Relation* relation = get_catalog(call).find_relation(oid);
  if (relation != nullptr && !relation->sequence) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a sequence", relation->name);
  }
  return has_any_privilege(call, relation, all_sequence_privileges);
}

Value has_schema_privilege(const FunctionCall& call) {
  const Value& schema = call[call.get_argument_count() - 2];
  return has_any_privilege(
      call,
      schema.get_kind() == ValueKind::integer
          ? get_catalog(call).find_schema(static_cast<Oid>(schema.get_integer()))
          : &get_catalog(call).resolve_schema(schema.get_string()),
      all_schema_privileges);
}

Value has_role(const FunctionCall& call) {
  const Catalog& catalog = get_catalog(call);
  const Value& role = call[call.get_argument_count() - 2];
  const Oid role_oid = role.get_kind() == ValueKind::integer
                           ? static_cast<Oid>(role.get_integer())
                           : catalog.resolve_role(role.get_string()).oid;
  const bool tests_usage =
      absl::AsciiStrToLower(std::string(call.arguments.back().get_string())) == "usage";
  return Value::from_bool((tests_usage ? has_privileges_of_role : is_member_of_role)(
      catalog, get_tested_role(call), role_oid));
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
  std::vector<Row> rows;
  for (const Value& element : call[0].get_elements()) {
    const std::string_view option = element.is_null() ? "" : element.get_string();
    const std::size_t separator = option.find('=');
    rows.push_back(
        {Value::from_string(option.substr(0, separator)),
         separator != option.npos ? Value::from_string(option.substr(separator + 1)) : Value()});
  }
  return std::make_unique<RowListGenerator>(std::move(rows));
}

std::unique_ptr<RowGenerator> number_elements(const FunctionCall& call) {
  std::vector<Row> rows;
  for (const Value& element : call[0].get_elements()) {
    rows.push_back({element, Value::from_integer(std::ssize(rows) + 1)});
  }
  return std::make_unique<RowListGenerator>(std::move(rows));
}

void register_privilege_functions(FunctionRegistry& registry) {
  for (const auto& [name, function] :
       {std::pair("has_table_privilege", &has_relation_privilege),
        std::pair("has_sequence_privilege", &has_sequence_privilege),
        std::pair("has_any_column_privilege", &has_relation_privilege),
        std::pair("has_schema_privilege", &has_schema_privilege),
        std::pair("pg_has_role", &has_role)}) {
    for (const Type object_type : {types::text, types::oid}) {
      registry.add_function(name, {object_type, types::text}, types::boolean, function, stable);
      for (const Type role_type : {types::name, types::oid}) {
        registry.add_function(name, {role_type, object_type, types::text}, types::boolean, function,
                              stable);
      }
    }
  }
  registry.add_function("acldefault", {types::internal_char, types::oid}, types::aclitem_array,
                        get_default_access_list, stable);
}

// Clients call these on rows of the empty system tables, or to learn that a feature is absent.
void register_absent_feature_functions(FunctionRegistry& registry) {
  const auto return_null = [](const FunctionCall&) { return Value(); };
  for (const char* name :
       {"pg_get_triggerdef", "pg_get_partkeydef", "pg_get_functiondef", "pg_get_function_result",
        "pg_get_function_arguments", "pg_get_function_identity_arguments",
        "pg_get_statisticsobjdef_columns"}) {
    registry.add_function(name, {types::oid, types::boolean}, types::text, return_null,
                          stable_with_option);
  }
  registry.add_function("shobj_description", {types::oid, types::name}, types::text, return_null,
                        stable);
  registry.add_function("pg_function_is_visible", {types::oid}, types::boolean, return_null,
                        stable);
  registry.add_function(
      "pg_relation_is_publishable", {types::regclass}, types::boolean,
      [](const FunctionCall&) { return Value::from_bool(false); }, stable);
  registry.add_set_returning_function(
      "pg_partition_ancestors", {types::regclass}, {{"relid", types::regclass}},
      [](const FunctionCall&) -> std::unique_ptr<RowGenerator> {
        return std::make_unique<RowListGenerator>(std::vector<Row>());
      },
      stable);
}

}  // namespace

void register_catalog_functions(FunctionRegistry& registry) {
  using types::boolean, types::int4, types::int8, types::name, types::oid, types::regclass,
      types::text;
  register_sequence_functions(registry);
  register_privilege_functions(registry);
  register_absent_feature_functions(registry);
  registry.add_function("pg_get_expr", {types::pg_node_tree, oid, boolean}, text,
                        get_expression_text, stable_with_option);
  registry.add_function("pg_get_indexdef", {oid}, text, get_index_definition, stable);
  registry.add_function("pg_get_indexdef", {oid, int4, boolean}, text, get_index_definition,
                        stable);
  registry.add_function("pg_get_constraintdef", {oid, boolean}, text, get_constraint_definition,
                        stable_with_option);
  registry.add_function("pg_get_viewdef", {oid, boolean}, text, get_view_definition,
                        stable_with_option);
  registry.add_function("pg_get_viewdef", {text, boolean}, text, get_view_definition,
                        stable_with_option);
  registry.add_function("pg_get_ruledef", {oid, boolean}, text, get_rule_definition,
                        stable_with_option);
  registry.add_function("pg_get_serial_sequence", {text, text}, text, get_serial_sequence, stable);
  registry.add_function("pg_get_userbyid", {oid}, name, get_role_name, stable);
  registry.add_function("pg_table_is_visible", {oid}, boolean, is_class_visible, stable);
  registry.add_function("pg_type_is_visible", {oid}, boolean, is_type_visible, stable);
  registry.add_function(
      "pg_collation_is_visible", {oid}, boolean,
      [](const FunctionCall&) { return Value::from_bool(true); }, stable);
  registry.add_function(
      "obj_description", {oid, name}, text,
      [](const FunctionCall& call) { return find_comment(call, 0); }, stable_with_option);
  registry.add_function(
      "col_description", {oid, int4}, text,
      [](const FunctionCall& call) { return find_comment(call, call.get_integer(1)); }, stable);
  registry.add_function(
      "pg_encoding_to_char", {int4}, name,
      [](const FunctionCall& call) {
        constexpr std::int64_t utf8_encoding = 6;
        return Value::from_string(call.get_integer(0) == utf8_encoding ? "UTF8" : "");
      },
      stable);
  registry.add_function("pg_table_size", {regclass}, int8, estimate_relation_size<true, false>,
                        stable);
  registry.add_function("pg_relation_size", {regclass}, int8, estimate_relation_size<true, false>,
                        stable);
  registry.add_function("pg_indexes_size", {regclass}, int8, estimate_relation_size<false, true>,
                        stable);
  registry.add_function("pg_total_relation_size", {regclass}, int8,
                        estimate_relation_size<true, true>, stable);
  registry.add_set_returning_function("pg_options_to_table", {types::text_array},
                                      {{"option_name", text}, {"option_value", text}},
                                      split_options);
  registry.add_set_returning_function("_pg_expandarray", {types::anyarray},
                                      {{"x", types::anyelement}, {"n", int4}}, number_elements);
}

}  // namespace quorate::sql
