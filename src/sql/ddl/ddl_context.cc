#include "sql/ddl/ddl_context.h"

#include <algorithm>
#include <set>

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include "sql/catalog/predefined_roles.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/catalog/temporary_schema.h"
#include "sql/ddl/schema_objects.h"
#include "sql/schema_change/online_change.h"
#include "sql/types/evaluation_scope.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_name_size = 63;

void require_current_database(std::string_view name) {
  if (!name.empty()) {
    EvaluationScope::find_context()
        ->get_service<SchemaSession>()
        .get_context()
        .catalog->require_current_database(name);
  }
}

std::string_view truncate_at_character(std::string_view text, std::size_t size) {
  while (size > 0 && size < text.size() && (static_cast<unsigned char>(text[size]) >> 6U) == 2) {
    --size;
  }
  return text.substr(0, size);
}

std::string join_name(std::string_view first, std::string_view second, std::string_view suffix) {
  const std::size_t available_size = max_name_size - suffix.size() - (second.empty() ? 1 : 2);
  std::size_t first_size = first.size();
  std::size_t second_size = second.size();
  while (first_size + second_size > available_size) {
    --(first_size > second_size ? first_size : second_size);
  }
  return fmt::format("{}{}{}_{}", truncate_at_character(first, first_size),
                     second.empty() ? "" : "_", truncate_at_character(second, second_size), suffix);
}

// A single statement can run again, which is cheaper than reserving identifiers unless it loses.
bool expects_other_changes(const StatementContext& context) {
  const Catalog catalog(context.catalog->select_database(0), nullptr);
  return context.transaction->get_locks().get_implicit_locks().find_history() != nullptr ||
         std::ranges::any_of(catalog.get_schemas(), [](const auto& entry) {
           return is_temporary_schema_name(entry.second->name);
         });
}

}  // namespace

QualifiedName get_name(const PgQuery__RangeVar& range) {
  require_current_database(range.catalogname);
  return {range.schemaname, range.relname};
}

QualifiedName get_name(NodeList name_parts) {
  if (name_parts.size() > 3) {
    throw_sql_error(SqlState::syntax_error, "improper qualified name (too many dotted names): {}",
                    absl::StrJoin(get_strings(name_parts), "."));
  }
  require_current_database(name_parts.size() == 3 ? get_string(*name_parts[0]) : "");
  return {name_parts.size() > 1 ? get_string(*name_parts[name_parts.size() - 2]) : "",
          get_string(*name_parts.back())};
}

std::string get_option_text(const PgQuery__DefElem& option) {
  if (!is_present(option.arg)) {
    return {};
  }
  switch (option.arg->node_case) {
    case PG_QUERY__NODE__NODE_INTEGER:
      return std::to_string(option.arg->integer->ival);
    case PG_QUERY__NODE__NODE_FLOAT:
      return option.arg->float_->fval;
    case PG_QUERY__NODE__NODE_BOOLEAN:
      return option.arg->boolean->boolval != 0 ? "true" : "false";
    case PG_QUERY__NODE__NODE_TYPE_NAME:
      return absl::StrJoin(get_strings(QUORATE_NODES(*option.arg->type_name, names)), ".");
    default:
      return std::string(get_string(*option.arg));
  }
}

std::int64_t get_option_integer(const PgQuery__DefElem& option, const StatementContext& context) {
  return parse_text_value(get_option_text(option), types::int8, *context.evaluation).get_integer();
}

bool get_option_boolean(const PgQuery__DefElem& option) {
  const std::string text = absl::AsciiStrToLower(get_option_text(option));
  if (text.empty() || text == "true" || text == "on" || text == "1") {
    return true;
  }
  if (text != "false" && text != "off" && text != "0") {
    throw_sql_error(SqlState::syntax_error, "{} requires a Boolean value", option.defname);
  }
  return false;
}

void require_distinct_options(NodeList options) {
  std::set<std::string_view> names;
  for (const Node* option : options) {
    if (!names.insert(option->def_elem->defname).second) {
      throw_sql_error(SqlState::syntax_error, "conflicting or redundant options");
    }
  }
}

ColumnIndex resolve_column(const Relation& relation, std::string_view name) {
  const std::optional<ColumnIndex> column = relation.find_column(name);
  if (!column) {
    throw_sql_error(SqlState::undefined_column, R"(column "{}" of relation "{}" does not exist)",
                    name, relation.name);
  }
  return *column;
}

void require_relation_kind(const Relation& relation, RelationKind kind) {
  if (relation.kind != kind || relation.is_materialized_view()) {
    throw_sql_error(SqlState::wrong_object_type, "\"{}\" is not a {}", relation.name,
                    Relation{.kind = kind}.get_kind_name());
  }
}

DdlContext::DdlContext(StatementContext& statement_context, UtilityClient& client,
                       std::string_view statement_source_text, bool is_only_statement)
    : context(statement_context),
      editor(statement_context, !is_only_statement || expects_other_changes(statement_context)),
      catalog(editor.get_catalog()),
      source_text(statement_source_text),
      allows_online_change(is_only_statement && !context.transaction->has_writes()),
      client_(client) {
  require_assumed_role(context);
}

void DdlContext::check_limits() {
  context.check_interrupts();
  EvaluationScope::check_limits(0);
}

void DdlContext::send_notice(std::string message, SqlState sqlstate) {
  client_.send_notice(SqlError(sqlstate, std::move(message)));
}

void DdlContext::report_unless_skipped(bool is_skipped, SqlState sqlstate, std::string message) {
  if (!is_skipped) {
    throw SqlError(sqlstate, std::move(message));
  }
  send_notice(message + ", skipping",
              message.ends_with("already exists") ? sqlstate : SqlState::successful_completion);
}

bool DdlContext::skip_existing_class(Oid schema_oid, std::string_view name, bool if_not_exists) {
  const Oid oid = catalog.find_class_oid(schema_oid, name);
  if (oid != 0) {
    report_unless_skipped(if_not_exists, SqlState::duplicate_table,
                          fmt::format("relation \"{}\" already exists", name));
    await_pending_index(*this, oid);
  }
  return oid != 0;
}

const Schema& DdlContext::resolve_creation_schema(const PgQuery__RangeVar& range) {
  const auto persistence = static_cast<Persistence>(*range.relpersistence);
  const std::string_view name = get_name(range).schema;
  const Schema& schema = resolve_creation_schema(
      persistence == Persistence::temporary && name.empty() ? temporary_schema_alias : name);
  if (persistence ==
      (is_temporary_schema_name(schema.name) ? Persistence::unlogged : Persistence::temporary)) {
    throw_sql_error(SqlState::invalid_table_definition,
                    "schema \"{}\" cannot hold a relation with this persistence", schema.name);
  }
  return schema;
}

const Schema& DdlContext::resolve_creation_schema(std::string_view schema_name) {
  for (const std::string& name : context.search_path) {
    if (schema_name.empty() && !is_temporary_schema_name(name) &&
        (name == temporary_schema_alias || catalog.find_schema(name) != nullptr)) {
      schema_name = name;
    }
  }
  if (schema_name.empty()) {
    throw_sql_error(SqlState::invalid_schema_name, "no schema has been selected to create in");
  }
  if (schema_name == temporary_schema_alias ||
      schema_name == expand_schema_alias(temporary_schema_alias, context.search_path)) {
    require_privilege(catalog, context.role_oid, catalog.get_database(), Privilege::temporary);
    const std::string name = client_.reserve_temporary_schema();
    if (catalog.find_schema(name) == nullptr) {
      editor.put_descriptor(
          make_temporary_schema(editor.allocate_oid(), name, catalog.get_database().oid));
    }
    return catalog.resolve_schema(name);
  }
  const Schema* schema = &catalog.resolve_schema(schema_name);
  if (is_temporary_schema_name(schema_name)) {
    throw SqlError(SqlState::invalid_table_definition,
                   "cannot create objects in the temporary schema of another session");
  }
  if (is_system_schema(schema->oid)) {
    throw_sql_error(SqlState::insufficient_privilege,
                    "permission denied to create objects in system schema \"{}\"", schema->name);
  }
  require_privilege(catalog, context.role_oid, *schema, Privilege::create);
  return *schema;
}

std::optional<Relation> DdlContext::make_relation(const PgQuery__RangeVar& range, RelationKind kind,
                                                  bool if_not_exists) {
  const bool is_unlogged = static_cast<Persistence>(*range.relpersistence) == Persistence::unlogged;
  if (is_unlogged && kind == RelationKind::view) {
    throw SqlError(SqlState::syntax_error, "a view cannot be unlogged");
  }
  const QualifiedName name = get_name(range);
  const Schema& schema = resolve_creation_schema(range);
  if (skip_existing_class(schema.oid, name.name, if_not_exists)) {
    return std::nullopt;
  }
  if (catalog.find_type({schema.name, name.name}, {&schema.name, 1})) {
    throw_sql_error(SqlState::duplicate_object, "type \"{}\" already exists", name.name);
  }
  return Relation{.oid = editor.allocate_oid(),
                  .schema_oid = schema.oid,
                  .name = std::string(name.name),
                  .kind = kind,
                  .access = make_default_access(
                      catalog, context.role_oid, schema.oid,
                      kind == RelationKind::sequence ? GrantTarget::sequence : GrantTarget::table),
                  .is_unlogged = is_unlogged};
}

void DdlContext::require_unused_class_name(Oid schema_oid, std::string_view name) const {
  if (catalog.find_class_oid(schema_oid, name) != 0) {
    throw_sql_error(SqlState::duplicate_table, "relation \"{}\" already exists", name);
  }
}

const Relation* DdlContext::find_owned_relation(QualifiedName name, bool if_exists) {
  if (if_exists && catalog.find_class_oid(name, context.search_path) == 0) {
    send_notice(fmt::format("relation \"{}\" does not exist, skipping", name.name));
    return nullptr;
  }
  if (!name.schema.empty()) {
    std::ignore = catalog.resolve_schema(name.schema, context.search_path);
  }
  const Relation& relation = catalog.resolve_relation(name, context.search_path);
  require_owner(relation);
  return &relation;
}

const Relation& DdlContext::resolve_owned_table(const PgQuery__RangeVar& range) {
  const Relation& table = *find_owned_relation(get_name(range), false);
  require_relation_kind(table, RelationKind::table);
  return table;
}

const EnumDescriptor& DdlContext::resolve_owned_enum(NodeList name_parts) const {
  const QualifiedName name = get_name(name_parts);
  const EnumDescriptor* enumeration = catalog.find_enum(name, context.search_path);
  if (enumeration == nullptr) {
    throw_sql_error(SqlState::undefined_object, "type \"{}\" does not exist", name.to_string());
  }
  require_privilege(catalog, context.role_oid, catalog.get_schema(enumeration->schema_oid),
                    Privilege::usage);
  require_ownership(catalog, context.role_oid, enumeration->access, "type", enumeration->name);
  return *enumeration;
}

const Schema& DdlContext::resolve_owned_schema(std::string_view name) const {
  const Schema& schema = catalog.resolve_schema(name);
  if (is_system_schema(schema.oid)) {
    throw_sql_error(SqlState::insufficient_privilege,
                    "permission denied: \"{}\" is a system schema", name);
  }
  require_ownership(catalog, context.role_oid, schema.access, "schema", name);
  return schema;
}

void DdlContext::require_owner(const Relation& relation) const {
  if (relation.kind == RelationKind::virtual_table) {
    throw_sql_error(SqlState::insufficient_privilege,
                    "permission denied: \"{}\" is a system catalog", relation.name);
  }
  require_privilege(catalog, context.role_oid, catalog.get_schema(relation.schema_oid),
                    Privilege::usage);
  require_ownership(catalog, context.role_oid, relation.access, relation.get_kind_name(),
                    relation.name);
}

Oid DdlContext::resolve_role(const PgQuery__RoleSpec& role, bool allows_public) const {
  switch (role.roletype) {
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING: {
      const Oid oid = catalog.resolve_role(role.rolename).oid;
      if (is_predefined_role(oid)) {
        require_cluster_version(*this, ClusterVersion::v6, "a predefined role");
      }
      return oid;
    }
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC:
      return allows_public ? public_role_oid : catalog.resolve_role("public").oid;
    case PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_SESSION_USER:
      throw_unsupported("SESSION_USER as a role name");
    default:
      return catalog.resolve_role(context.role_oid).oid;
  }
}

std::string DdlContext::choose_name(const Relation& table,
                                    std::span<const std::string> column_names,
                                    std::string_view suffix) const {
  const std::string joined_columns = absl::StrJoin(column_names, "_");
  for (int number = 0;; ++number) {
    std::string name =
        join_name(table.name, joined_columns,
                  number == 0 ? std::string(suffix) : fmt::format("{}{}", suffix, number));
    const bool is_used = catalog.find_class_oid(table.schema_oid, name) != 0 ||
                         std::ranges::any_of(catalog.get_relations(), [&](const auto& entry) {
                           return entry.second->schema_oid == table.schema_oid &&
                                  entry.second->find_constraint(name) != nullptr;
                         });
    if (!is_used) {
      return name;
    }
  }
}

std::vector<const Relation*> DdlContext::list_user_relations() const {
  std::vector<const Relation*> relations;
  for (const auto& [oid, relation] : catalog.get_relations()) {
    if (relation->kind != RelationKind::virtual_table) {
      relations.push_back(relation.get());
    }
  }
  return relations;
}

const DependencyGraph& DdlContext::get_dependency_graph() {
  return editor.get_dependency_graph();
}

std::vector<const Relation*> DdlContext::list_owned_sequences(
    Oid table_oid, std::optional<ColumnIndex> column) const {
  std::vector<const Relation*> sequences = list_user_relations();
  std::erase_if(sequences, [&](const Relation* relation) {
    return !relation->sequence || relation->sequence->owning_table_oid != table_oid ||
           (column && relation->sequence->owning_column != *column);
  });
  return sequences;
}

}  // namespace quorate::sql
