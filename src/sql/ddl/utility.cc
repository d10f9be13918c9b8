#include "sql/ddl/utility.h"

#include <algorithm>
#include <set>
#include <tuple>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "sql/catalog/extensions.h"
#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/copy/copy.h"
#include "sql/ddl/catalog_edit_checks.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/feed_statements.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/sequence_statements.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/dependency_graph.h"
#include "sql/definitions/name_mentions.h"
#include "sql/table/partitions.h"
#include "sql/table/table_lock.h"
#include "sql/table/triggers.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

// The statement's leading keywords, such as "CREATE TRIGGER", derived from its node's name.
std::string describe_statement(const Node& node) {
  std::string_view name = get_node_name(node);
  if (node.node_case == PG_QUERY__NODE__NODE_DEFINE_STMT) {
    return "CREATE " + get_object_type_name(node.define_stmt->kind);
  }
  name = name.substr(0, name.rfind("Stmt"));
  std::string words;
  for (const char letter : name) {
    words.append(absl::ascii_isupper(letter) && !words.empty() ? " " : "");
    words.push_back(absl::ascii_toupper(letter));
  }
  return absl::StrReplaceAll(words,
                             {{"TRIGGER", "TRIGGER"}, {"TRIG", "TRIGGER"}, {"DB", " DATABASE"}});
}

std::string make_alter_tag(PgQuery__ObjectType type) {
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT   ? "ALTER TABLE"
         : type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMCONSTRAINT ? "ALTER DOMAIN"
         : type == PG_QUERY__OBJECT_TYPE__OBJECT_ATTRIBUTE     ? "ALTER TYPE"
                                                           : "ALTER " + get_object_type_name(type);
}

std::string make_rename_tag(const PgQuery__RenameStmt& statement) {
  return make_alter_tag(statement.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN
                            ? statement.relation_type
                            : statement.rename_type);
}

void lock_tables(const PgQuery__LockStmt& statement, const StatementContext& context,
                 const UtilityOptions& options) {
  if (options.is_only_statement) {
    throw_sql_error(SqlState::no_active_sql_transaction,
                    "LOCK TABLE can only be used in transaction blocks");
  }
  const auto mode = static_cast<LockMode>(statement.mode);
  for (const Node* node : QUORATE_NODES(statement, relations)) {
    const Relation& table =
        context.catalog->resolve_relation(get_name(*node->range_var), context.search_path);
    const auto is_granted = [&](Privilege privilege) {
      return has_privilege(*context.catalog, context.role_oid, table.access, privilege);
    };
    const Privilege privilege = mode == LockMode::access_share       ? Privilege::select
                                : is_granted(Privilege::delete_rows) ? Privilege::delete_rows
                                : is_granted(Privilege::truncate)    ? Privilege::truncate
                                : mode == LockMode::row_exclusive && is_granted(Privilege::insert)
                                    ? Privilege::insert
                                    : Privilege::update;
    require_privilege(*context.catalog, context.role_oid, table, privilege);
    // The snapshot already keeps the table readable, so pg_dump pays no round trip per table.
    if (mode != LockMode::access_share) {
      if (table.kind == RelationKind::view && !table.is_materialized_view()) {
        throw_unsupported("LOCK TABLE of a view in a mode other than ACCESS SHARE");
      }
      require_relation_kind(table, RelationKind::table);
      context.transaction->require_certification();
      for (const Relation* member : node->range_var->inh != 0
                                        ? list_partition_tree(*context.catalog, table)
                                        : std::vector{&table}) {
        lock_committed_table(
            context, *member, mode,
            statement.nowait != 0 ? LockWaitPolicy::no_wait : LockWaitPolicy::wait);
      }
    }
  }
}

// Appends the partitions' copies of the last of `constraints`, which is among table.*elements.
void append_partition_copies(const Catalog& catalog, const Relation& table, auto elements,
                             std::vector<Constraint>& constraints) {
  std::set<Oid> oids = {constraints.back().oid};
  for (const Relation* member : list_partition_tree(catalog, table)) {
    for (const auto& copy : member->*elements) {
      if (oids.contains(copy.parent_oid)) {
        oids.insert(copy.oid);
        constraints.push_back({.oid = copy.oid,
                               .name = copy.name,
                               .is_deferrable = copy.is_deferrable,
                               .is_initially_deferred = copy.is_initially_deferred});
      }
    }
  }
}

// Every constraint and constraint trigger of that name in the first schema that has one.
std::vector<Constraint> resolve_constraints(QualifiedName name, const StatementContext& context) {
  const Catalog& catalog = *context.catalog;
  const SearchPath schema_names =
      name.schema.empty()
          ? context.search_path
          : SearchPath(&catalog.resolve_schema(name.schema, context.search_path).name, 1);
  // A reported search would conflict with every schema change.
  const Catalog unobserved_catalog(catalog, /*observer=*/nullptr);
  std::vector<Constraint> constraints;
  for (const std::string& schema_name : schema_names) {
    for (const auto& [oid, table] : unobserved_catalog.get_relations()) {
      if (unobserved_catalog.get_schema(table->schema_oid).name != schema_name) {
        continue;
      }
      const std::size_t previous_count = constraints.size();
      if (const Constraint* constraint = table->find_constraint(name.name)) {
        constraints.push_back(*constraint);
        append_partition_copies(catalog, *table, &Relation::constraints, constraints);
      }
      for (const Trigger& trigger : table->triggers) {
        if (trigger.is_constraint && trigger.name == name.name) {
          constraints.push_back(
              {.oid = trigger.oid, .name = trigger.name, .is_deferrable = trigger.is_deferrable});
          append_partition_copies(catalog, *table, &Relation::triggers, constraints);
        }
      }
      if (constraints.size() != previous_count) {
        std::ignore = catalog.find_relation(oid);
      }
    }
    if (!constraints.empty()) {
      return constraints;
    }
  }
  // The absence depends on every table.
  std::ignore = catalog.get_relations();
  throw_sql_error(SqlState::undefined_object, "constraint \"{}\" does not exist", name.name);
}

void set_constraint_timing(const PgQuery__ConstraintsSetStmt& statement,
                           StatementContext& context) {
  SchemaSession& session = SchemaSession::from_context(context);
  const bool is_deferred = statement.deferred != 0;
  ConstraintTiming& timing = session.savepoint_state.constraint_timing;
  const WritePosition position = context.transaction->get_write_position();
  if (statement.n_constraints == 0) {
    timing.set_all_deferred(is_deferred, position);
  }
  std::set<Oid> named_oids;
  for (const Node* node : QUORATE_NODES(statement, constraints)) {
    for (const Constraint& constraint : resolve_constraints(get_name(*node->range_var), context)) {
      if (is_deferred && !constraint.is_deferrable) {
        throw_sql_error(SqlState::wrong_object_type, "constraint \"{}\" is not deferrable",
                        constraint.name);
      }
      timing.set_deferred(constraint, is_deferred, position);
      named_oids.insert(constraint.oid);
    }
  }
  if (!is_deferred) {
    session.run_selected_checks([&](const DeferredCheck& check) {
      // A trigger that has run meanwhile may have deferred the constraint again.
      return (named_oids.empty() || named_oids.contains(check.constraint_oid)) &&
             !timing.is_deferred(Constraint{.oid = check.constraint_oid});
    });
  }
}

// Returns the command tag, or nullopt if `node` is not a statement about extensions.
std::optional<std::string> try_run_extension_statement(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT) {
    require_builtin_extension(node.create_extension_stmt->extname);
    return "CREATE EXTENSION";
  }
  if (node.node_case == PG_QUERY__NODE__NODE_COMMENT_STMT &&
      node.comment_stmt->objtype == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION) {
    require_builtin_extension(get_string(*node.comment_stmt->object));
    return "COMMENT";
  }
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_STMT &&
      node.drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION) {
    for (const Node* name : QUORATE_NODES(*node.drop_stmt, objects)) {
      if (node.drop_stmt->missing_ok == 0) {
        require_builtin_extension(get_string(*name));
      }
    }
    return "DROP EXTENSION";
  }
  return std::nullopt;
}

// Adds the objects that may read a domain of `oids`, directly or through types and routines.
void add_domain_users(std::set<Oid>& oids, DdlContext& ddl) {
  const Catalog& catalog = ddl.editor.get_old_catalog();
  std::vector<Oid> users;
  std::ranges::copy_if(oids, std::back_inserter(users),
                       [&](Oid oid) { return catalog.find_domain(oid) != nullptr; });
  if (users.empty()) {
    return;
  }
  // These have no recorded dependencies.
  std::vector<std::pair<const Routine*, std::string>> quoted_bodies;
  for (const auto& [oid, routine] : catalog.get_routines()) {
    if (!routine->has_standard_body) {
      quoted_bodies.emplace_back(routine.get(), absl::AsciiStrToLower(routine->body));
    }
  }
  std::set<Oid> visited_oids(users.begin(), users.end());
  const auto add_user = [&](Oid oid) {
    if (visited_oids.insert(oid).second) {
      users.push_back(oid);
    }
  };
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends the indirect users.
  for (std::size_t index = 0; index < users.size(); ++index) {
    const Oid oid = users[index];
    const Relation* relation = catalog.find_relation(oid);
    for (const DefinitionSite& site : ddl.editor.get_dependency_graph().find_dependents({oid})) {
      add_user(site.relation_oid);
    }
    if (relation != nullptr && relation->kind == RelationKind::table) {
      continue;
    }
    const std::string_view name = catalog.list_names(oid).at(0).name;
    const std::string lower_case_name = absl::AsciiStrToLower(std::string(name));
    for (const auto& [routine, lower_case_body] : quoted_bodies) {
      ddl.context.check_interrupts();
      if (!visited_oids.contains(routine->oid) &&
          absl::StrContains(lower_case_body, lower_case_name) &&
          mentions_name(routine->body, name)) {
        add_user(routine->oid);
      }
    }
  }
  oids.merge(visited_oids);
}

// Without those that the transaction has created.
std::vector<Oid> list_changed_tables(DdlContext& ddl) {
  std::set<Oid> affected_oids = ddl.editor.get_changed_oids();
  std::erase_if(affected_oids,
                [&](Oid oid) { return ddl.editor.get_relisted_oids().contains(oid); });
  add_domain_users(affected_oids, ddl);
  std::vector<Oid> oids;
  for (const Oid oid : affected_oids) {
    const Relation* table = ddl.editor.get_old_catalog().find_relation(oid);
    if (table != nullptr && table->kind == RelationKind::table &&
        get_committed_catalog(ddl.context)->find_relation(oid) != nullptr) {
      oids.push_back(oid);
    }
  }
  return oids;
}

// Whether the load of a partition, which a restore does not order before the table's indexes,
// reads the table.
bool is_read_by_partitions(const Catalog& catalog, const Relation& table) {
  return table.partitioning || table.parent_oid != 0 ||
         std::ranges::any_of(table.referencing_table_oids,
                             [&](Oid oid) { return catalog.get_relation(oid).parent_oid != 0; });
}

// These wait for no writer in PostgreSQL, so a client may run them beside its own open block. But
// a parallel restore comments on constraints, indexes, triggers and policies beside its loads.
bool waits_for_writers(const DdlContext& ddl, const Node& statement) {
  if (statement.node_case != PG_QUERY__NODE__NODE_COMMENT_STMT) {
    return statement.node_case != PG_QUERY__NODE__NODE_GRANT_STMT;
  }
  const PgQuery__ObjectType type = statement.comment_stmt->objtype;
  if (type == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE || type == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    return false;
  }
  const Catalog& catalog = ddl.editor.get_old_catalog();
  return type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMCONSTRAINT ||
         std::ranges::any_of(ddl.editor.get_changed_oids(), [&](Oid oid) {
           const Relation* table = catalog.find_relation(oid);
           return table != nullptr && is_read_by_partitions(catalog, *table);
         });
}

bool is_constraint_validation(const Node* command) {
  return command->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint;
}

// False for the changes that PostgreSQL runs beside FOR UPDATE, so that a client may run them
// beside its own open block.
bool conflicts_with_row_locks(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return !std::ranges::all_of(
          QUORATE_NODES(*statement.alter_table_stmt, cmds), [](const Node* node) {
            const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
            return is_constraint_validation(node) ||
                   (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint &&
                    command.def->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN);
          });
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return statement.drop_stmt->concurrent == 0;
    case PG_QUERY__NODE__NODE_ALTER_DOMAIN_STMT:
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
    case PG_QUERY__NODE__NODE_CREATE_STMT:
    case PG_QUERY__NODE__NODE_INDEX_STMT:
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return false;
    default:
      return true;
  }
}

// Call after `statement` has run.
WriterExclusionMode choose_exclusion_mode(const DdlContext& ddl, const Node& statement) {
  const bool is_online = (ddl.allows_online_change &&
                          SchemaSession::from_context(ddl.context).has_post_commit_tasks()) ||
                         (statement.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
                          std::ranges::all_of(QUORATE_NODES(*statement.alter_table_stmt, cmds),
                                              is_constraint_validation)) ||
                         (statement.node_case == PG_QUERY__NODE__NODE_INDEX_STMT &&
                          statement.index_stmt->concurrent != 0) ||
                         (statement.node_case == PG_QUERY__NODE__NODE_DROP_STMT &&
                          statement.drop_stmt->concurrent != 0);
  return is_online ? WriterExclusionMode::online_at_commit : WriterExclusionMode::queued;
}

class StatementRunner {
 public:
  StatementRunner(const ParsedStatement& statement, StatementContext& context,
                  UtilityClient& client, const UtilityOptions& options)
      : statement_(statement), context_(context), client_(client), options_(options) {}

  std::string run_statement() {
    const Node& node = *statement_.node;
    if (std::string tag = find_feed_command_tag(node); !tag.empty()) {
      return run_ddl(std::move(tag), run_feed_statement, node);
    }
    if (std::optional<std::string> tag = try_run_extension_statement(node)) {
      return *tag;
    }
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_COPY_STMT:
        return fmt::format(
            "COPY {}", execute_copy(*node.copy_stmt, statement_.source_text, context_, client_));
      case PG_QUERY__NODE__NODE_VACUUM_STMT:
        return execute_vacuum(*node.vacuum_stmt, context_, client_, options_);
      case PG_QUERY__NODE__NODE_LOCK_STMT:
        lock_tables(*node.lock_stmt, context_, options_);
        return "LOCK TABLE";
      case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
        set_constraint_timing(*node.constraints_set_stmt, context_);
        return "SET CONSTRAINTS";
      case PG_QUERY__NODE__NODE_CREATE_STMT:
        return run_ddl("CREATE TABLE", create_table, *node.create_stmt);
      case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT: {
        const PgQuery__CreateTableAsStmt& create = *node.create_table_as_stmt;
        if (create.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW) {
          std::optional<std::uint64_t> row_count;
          const std::string tag = run_ddl(
              "CREATE MATERIALIZED VIEW",
              [&](DdlContext& ddl, const auto& syntax) {
                row_count = create_materialized_view(ddl, syntax);
              },
              create);
          return row_count ? fmt::format("SELECT {}", *row_count) : tag;
        }
        return run_create_table_as(*create.into, *create.query, create.if_not_exists != 0);
      }
      case PG_QUERY__NODE__NODE_REFRESH_MAT_VIEW_STMT:
        return run_ddl("REFRESH MATERIALIZED VIEW", refresh_materialized_view,
                       *node.refresh_mat_view_stmt);
      case PG_QUERY__NODE__NODE_REINDEX_STMT:
        return run_ddl("REINDEX", rebuild_indexes, *node.reindex_stmt);
      case PG_QUERY__NODE__NODE_SELECT_STMT:
        return run_select_into(node);
      case PG_QUERY__NODE__NODE_INDEX_STMT:
        return run_ddl("CREATE INDEX", create_index, *node.index_stmt);
      case PG_QUERY__NODE__NODE_DROP_STMT:
        return run_ddl("DROP " + get_object_type_name(node.drop_stmt->remove_type), drop_objects,
                       *node.drop_stmt);
      case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
        return try_truncate_empty_table(context_, client_, *node.truncate_stmt)
                   ? "TRUNCATE TABLE"
                   : run_truncate(*node.truncate_stmt);
      case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
        return run_ddl(
            node.create_function_stmt->is_procedure != 0 ? "CREATE PROCEDURE" : "CREATE FUNCTION",
            [&](DdlContext& ddl, const auto& syntax) {
              create_routine(ddl, syntax, statement_.text);
            },
            *node.create_function_stmt);
      case PG_QUERY__NODE__NODE_DEFINE_STMT:
        if (node.define_stmt->kind != PG_QUERY__OBJECT_TYPE__OBJECT_AGGREGATE) {
          throw_unsupported(describe_statement(node));
        }
        return run_ddl("CREATE AGGREGATE", create_aggregate, *node.define_stmt);
      case PG_QUERY__NODE__NODE_ALTER_FUNCTION_STMT:
        return run_ddl(make_alter_tag(node.alter_function_stmt->objtype), alter_routine,
                       *node.alter_function_stmt);
      case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
        return run_ddl("CREATE TRIGGER", create_trigger, *node.create_trig_stmt);
      case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
        return run_ddl("CREATE POLICY", create_policy, *node.create_policy_stmt);
      case PG_QUERY__NODE__NODE_ALTER_POLICY_STMT:
        return run_ddl("ALTER POLICY", alter_policy, *node.alter_policy_stmt);
      case PG_QUERY__NODE__NODE_COMPOSITE_TYPE_STMT:
        return run_ddl("CREATE TYPE", create_composite_type, *node.composite_type_stmt);
      case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
        return run_ddl("CREATE DOMAIN", create_domain, *node.create_domain_stmt);
      case PG_QUERY__NODE__NODE_ALTER_DOMAIN_STMT:
        return run_ddl("ALTER DOMAIN", alter_domain, *node.alter_domain_stmt);
      case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
        return run_ddl("CREATE SEQUENCE", create_sequence, *node.create_seq_stmt);
      case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
        return run_ddl("ALTER SEQUENCE", alter_sequence, *node.alter_seq_stmt);
      case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
        return run_ddl(make_alter_tag(node.alter_table_stmt->objtype), alter_table,
                       *node.alter_table_stmt);
      case PG_QUERY__NODE__NODE_RENAME_STMT:
        return run_ddl(make_rename_tag(*node.rename_stmt), rename_object, *node.rename_stmt);
      case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
        return run_ddl(make_alter_tag(node.alter_object_schema_stmt->object_type), move_object,
                       *node.alter_object_schema_stmt);
      case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
        return run_ddl(make_alter_tag(node.alter_owner_stmt->object_type), change_object_owner,
                       *node.alter_owner_stmt);
      case PG_QUERY__NODE__NODE_VIEW_STMT:
        return run_ddl("CREATE VIEW", create_view, *node.view_stmt);
      case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
        return run_ddl("CREATE SCHEMA", create_schema, *node.create_schema_stmt);
      case PG_QUERY__NODE__NODE_CREATEDB_STMT:
        return run_ddl("CREATE DATABASE", create_database, *node.createdb_stmt);
      case PG_QUERY__NODE__NODE_ALTER_DATABASE_STMT:
        return run_ddl("ALTER DATABASE", alter_database, *node.alter_database_stmt);
      case PG_QUERY__NODE__NODE_ALTER_DATABASE_SET_STMT:
        return run_ddl("ALTER DATABASE", alter_database_setting, *node.alter_database_set_stmt);
      case PG_QUERY__NODE__NODE_DROPDB_STMT:
        return run_ddl("DROP DATABASE", drop_database, *node.dropdb_stmt);
      case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
        return run_ddl("CREATE TYPE", create_enum, *node.create_enum_stmt);
      case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
        return run_ddl(
            "ALTER TYPE",
            [&](DdlContext& ddl, const auto& syntax) { alter_enum(ddl, syntax, statement_.text); },
            *node.alter_enum_stmt);
      case PG_QUERY__NODE__NODE_COMMENT_STMT:
        return run_ddl("COMMENT", set_comment, *node.comment_stmt);
      case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
        return run_ddl("CREATE ROLE", create_role, *node.create_role_stmt);
      case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
        return run_ddl("ALTER ROLE", alter_role, *node.alter_role_stmt);
      case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
        return run_ddl("ALTER ROLE", alter_role_setting, *node.alter_role_set_stmt);
      case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
        return run_ddl("ALTER DEFAULT PRIVILEGES", alter_default_privileges,
                       *node.alter_default_privileges_stmt);
      case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
        return run_ddl("DROP ROLE", drop_roles, *node.drop_role_stmt);
      case PG_QUERY__NODE__NODE_GRANT_STMT:
        return run_ddl(node.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE", grant_privileges,
                       *node.grant_stmt);
      case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
        return run_ddl(node.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE",
                       grant_roles, *node.grant_role_stmt);
      default:
        throw_unsupported(describe_statement(node));
    }
  }

 private:
  std::string run_ddl(std::string tag, auto execute, const auto& syntax) {
    if (context_.is_read_only) {
      throw_sql_error(SqlState::read_only_sql_transaction,
                      "cannot execute {} in a read-only transaction", tag);
    }
    DdlContext ddl(context_, client_, statement_.source_text, options_.is_only_statement);
    execute(ddl, syntax);
    propagate_to_partitions(ddl, *statement_.node);
    finish_catalog_edit(ddl,
                        waits_for_writers(ddl, *statement_.node)
                            ? std::optional(choose_exclusion_mode(ddl, *statement_.node))
                            : std::nullopt,
                        conflicts_with_row_locks(*statement_.node));
    return tag;
  }

  std::string run_truncate(const PgQuery__TruncateStmt& statement) {
    const std::vector<Oid> table_oids = list_truncated_tables(context_, client_, statement);
    for (const Oid oid : table_oids) {
      SchemaSession::from_context(context_).utility_relations.push_back({oid});
    }
    StatementTriggers triggers(context_);
    for (const Oid oid : table_oids) {
      if (const auto plan = create_trigger_plan(context_.catalog->get_relation(oid), context_)) {
        triggers.begin_operation(plan, TriggerEvent::truncate);
      }
    }
    std::string tag = run_ddl(
        "TRUNCATE TABLE",
        [&](DdlContext& ddl, const auto& syntax) { truncate_tables(ddl, syntax, table_oids); },
        statement);
    triggers.finish_operations();
    return tag;
  }

  std::string run_create_table_as(const PgQuery__IntoClause& into, const Node& query,
                                  bool if_not_exists) {
    std::optional<std::uint64_t> row_count;
    const std::string tag = run_ddl(
        "CREATE TABLE AS",
        [&](DdlContext& ddl, const Node& select) {
          row_count = create_table_as(ddl, into, select, if_not_exists, options_);
        },
        query);
    return row_count ? fmt::format("SELECT {}", *row_count) : tag;
  }

  std::string run_select_into(Node node) {
    PgQuery__SelectStmt select = *node.select_stmt;
    const PgQuery__IntoClause* into = std::exchange(select.into_clause, nullptr);
    if (into == nullptr) {
      throw_unsupported("SELECT INTO with a set operation");
    }
    node.select_stmt = &select;
    return run_create_table_as(*into, node, false);
  }

  const ParsedStatement& statement_;
  StatementContext& context_;
  UtilityClient& client_;
  const UtilityOptions& options_;
};

}  // namespace

void finish_catalog_edit(DdlContext& ddl, std::optional<WriterExclusionMode> exclusion_mode,
                         bool conflicts_with_row_locks) {
  check_row_type_changes(ddl);
  check_indexed_functions(ddl);
  check_published_tables(ddl);
  if (exclusion_mode) {
    Transaction& transaction = *ddl.context.transaction;
    std::vector<std::string> list_keys;
    std::ranges::transform(ddl.editor.get_relisted_oids(), std::back_inserter(list_keys),
                           make_partition_list_key);
    wait_for_table_writers(transaction, ddl.editor.get_old_catalog(), list_changed_tables(ddl),
                           *exclusion_mode, conflicts_with_row_locks,
                           /*includes_ancestors=*/list_keys.empty());
    transaction.get_locks().exclude_table_writers(std::move(list_keys),
                                                  WriterExclusionMode::online_at_commit);
  }
  ddl.editor.finish();
}

std::string get_object_type_name(PgQuery__ObjectType type) {
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, type)->name;
  return absl::StrReplaceAll(std::string(name),
                             {{"OBJECT_", ""}, {"MATVIEW", "MATERIALIZED VIEW"}, {"_", " "}});
}

std::string execute_utility_statement(const ParsedStatement& statement, StatementContext& context,
                                      UtilityClient& client, const UtilityOptions& options) {
  const EvaluationScope scope(*context.evaluation);
  SchemaSession& session = SchemaSession::from_context(context);
  // A routine that the statement calls may replace the catalog to which it refers.
  const std::shared_ptr<const Catalog> catalog = session.get_uncertified_catalog();
  const absl::Cleanup release_relations = [&session, count = session.utility_relations.size()] {
    session.utility_relations.resize(count);
  };
  return StatementRunner(statement, context, client, options).run_statement();
}

}  // namespace quorate::sql
