#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/stored_definition.h"

namespace quorate::sql {
namespace {

StoredDefinition make_policy_query(DdlContext& ddl, const Relation& table, Node* condition) {
  const ParsedStatement parsed =
      parse_statements("SELECT FROM " + quote_relation_name(ddl.catalog, table)).at(0);
  Node node = *parsed.node;
  PgQuery__SelectStmt select = *node.select_stmt;
  select.where_clause = condition;
  node.select_stmt = &select;
  return store_query(*analyze_stored_query(ddl, node), ddl.context);
}

// `statement` is CREATE POLICY or ALTER POLICY.
void apply_clauses(DdlContext& ddl, const Relation& table, Policy& policy, const auto& statement) {
  if (is_present(statement.with_check) &&
      (policy.command == PolicyCommand::select || policy.command == PolicyCommand::remove)) {
    throw SqlError(SqlState::syntax_error, "WITH CHECK cannot be applied to SELECT or DELETE");
  }
  if (is_present(statement.qual) && policy.command == PolicyCommand::insert) {
    throw SqlError(SqlState::syntax_error, "only WITH CHECK expression allowed for INSERT");
  }
  if (statement.n_roles > 0) {
    policy.role_oids.clear();
  }
  for (const Node* role : QUORATE_NODES(statement, roles)) {
    policy.role_oids.push_back(ddl.resolve_role(*role->role_spec, /*allows_public=*/true));
  }
  if (std::ranges::count(policy.role_oids, public_role_oid) != 0) {
    policy.role_oids = {public_role_oid};
  }
  if (is_present(statement.qual)) {
    policy.using_query = make_policy_query(ddl, table, statement.qual);
  }
  if (is_present(statement.with_check)) {
    policy.check_query = make_policy_query(ddl, table, statement.with_check);
  }
}

// Null, after a notice, if there is none and `if_exists` is set.
const Policy* find_policy(DdlContext& ddl, const Relation& table, std::string_view name,
                          bool if_exists = false) {
  const auto policy = std::ranges::find(table.policies, name, &Policy::name);
  if (policy != table.policies.end()) {
    return &*policy;
  }
  ddl.report_unless_skipped(
      if_exists, SqlState::undefined_object,
      fmt::format(R"(policy "{}" for table "{}" does not exist)", name, table.name));
  return nullptr;
}

void erase_policy(Relation& table, Oid oid) {
  std::erase_if(table.policies, [&](const Policy& policy) { return policy.oid == oid; });
}

void store_policy(DdlContext& ddl, const Relation& table, const Policy& policy) {
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    erase_policy(edited, policy.oid);
    if (std::ranges::count(edited.policies, policy.name, &Policy::name) != 0) {
      throw_sql_error(SqlState::duplicate_object, R"(policy "{}" for table "{}" already exists)",
                      policy.name, table.name);
    }
    if (edited.policies.size() == max_table_element_count) {
      throw_sql_error(SqlState::program_limit_exceeded, "a table can have at most {} policies",
                      max_table_element_count);
    }
    edited.policies.push_back(policy);
    std::ranges::sort(edited.policies, {}, &Policy::name);
  });
}

}  // namespace

void create_policy(DdlContext& ddl, const PgQuery__CreatePolicyStmt& statement) {
  require_cluster_version(ddl, ClusterVersion::v6, "row security");
  const Relation& table = ddl.resolve_owned_table(*statement.table);
  const std::string_view command = statement.cmd_name;
  Policy policy{.oid = ddl.editor.allocate_oid(),
                .name = statement.policy_name,
                .command = command == "select"   ? PolicyCommand::select
                           : command == "insert" ? PolicyCommand::insert
                           : command == "update" ? PolicyCommand::update
                           : command == "delete" ? PolicyCommand::remove
                                                 : PolicyCommand::all,
                .is_permissive = statement.permissive != 0};
  apply_clauses(ddl, table, policy, statement);
  store_policy(ddl, table, policy);
}

void alter_policy(DdlContext& ddl, const PgQuery__AlterPolicyStmt& statement) {
  const Relation& table = ddl.resolve_owned_table(*statement.table);
  Policy policy = *find_policy(ddl, table, statement.policy_name);
  apply_clauses(ddl, table, policy, statement);
  store_policy(ddl, table, policy);
}

void drop_policy(DdlContext& ddl, NodeList name_parts, bool if_exists) {
  const Relation* table =
      ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), if_exists);
  if (const Policy* policy =
          table != nullptr ? find_policy(ddl, *table, get_string(*name_parts.back()), if_exists)
                           : nullptr) {
    ddl.editor.edit_relation(table->oid,
                             [&](Relation& edited) { erase_policy(edited, policy->oid); });
  }
}

void rename_policy(DdlContext& ddl, const PgQuery__RenameStmt& statement) {
  const Relation& table = ddl.resolve_owned_table(*statement.relation);
  Policy policy = *find_policy(ddl, table, statement.subname);
  policy.name = statement.newname;
  store_policy(ddl, table, policy);
}

void comment_on_policy(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const NodeList name_parts = get_list_items(*statement.object);
  const Relation& table =
      *ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), false);
  Policy policy = *find_policy(ddl, table, get_string(*name_parts.back()));
  policy.comment = statement.comment;
  store_policy(ddl, table, policy);
}

void set_row_security_flag(DdlContext& ddl, const Relation& table, bool Relation::* flag,
                           bool value) {
  if (table.*flag != value) {
    require_cluster_version(ddl, ClusterVersion::v6, "row security");
    ddl.editor.edit_relation(table.oid, [&](Relation& edited) { edited.*flag = value; });
  }
}

}  // namespace quorate::sql
