#include <algorithm>
#include <map>

#include "sql/catalog/privileges.h"
#include "sql/catalog/schema_session.h"
#include "sql/ddl/alter_column.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/partitioning.h"
#include "sql/ddl/publications.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_elements.h"
#include "sql/schema_change/online_change.h"
#include "sql/table/partitions.h"

namespace quorate::sql {
namespace {

using Command = PgQuery__AlterTableCmd;

// As in PostgreSQL, drops run first and constraints are added last, whatever the written order.
int get_execution_phase(const Command* command) {
  switch (command->subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return 0;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return is_present(command->def) ? 4 : 0;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return 1;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return 2;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return 3;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return command->def->constraint->n_keys > 0 ? 4 : 5;
    default:
      return 6;
  }
}

const Constraint* find_named_constraint(DdlContext& ddl, const Relation& table,
                                        std::string_view name, bool if_exists) {
  const Constraint* constraint = table.find_constraint(name);
  if (constraint == nullptr) {
    ddl.report_unless_skipped(
        if_exists, SqlState::undefined_object,
        fmt::format(R"(constraint "{}" of relation "{}" does not exist)", name, table.name));
  }
  return constraint;
}

void edit_constraint(DdlContext& ddl, const Relation& table, const Constraint& constraint,
                     absl::FunctionRef<void(Constraint&)> edit) {
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    edit(*std::ranges::find(edited.constraints, constraint.oid, &Constraint::oid));
  });
}

void validate_named_constraint(DdlContext& ddl, const Relation& table, const Command& command) {
  const Constraint& constraint = *find_named_constraint(ddl, table, command.name, false);
  if (constraint.has_own_index()) {
    throw_sql_error(SqlState::wrong_object_type,
                    R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)",
                    constraint.name, table.name);
  }
  if (!constraint.is_validated) {
    edit_constraint(ddl, table, constraint, [](Constraint& edited) {
      // Otherwise the statement that is still adding it could no longer remove it.
      if (edited.pending_validation == PendingValidation::none) {
        edited.pending_validation = PendingValidation::keep_on_failure;
      }
    });
    complete_pending_change(ddl, table.oid, constraint.oid);
  }
}

void alter_constraint_timing(DdlContext& ddl, const Relation& table, const Command& command) {
  const PgQuery__Constraint& syntax = *command.def->constraint;
  const Constraint& constraint = *find_named_constraint(ddl, table, syntax.conname, false);
  if (constraint.kind != ConstraintKind::foreign_key) {
    throw_sql_error(SqlState::wrong_object_type,
                    R"(constraint "{}" of relation "{}" is not a foreign key constraint)",
                    constraint.name, table.name);
  }
  edit_constraint(ddl, table, constraint, [&](Constraint& edited) {
    edited.is_deferrable = syntax.deferrable != 0;
    edited.is_initially_deferred = syntax.initdeferred != 0;
  });
}

// USING is no part of a descriptor, so propagate_to_partitions() cannot repeat it.
void alter_tree_column_types(DdlContext& ddl, const Relation& root,
                             std::span<const Command* const> commands) {
  if (root.parent_oid != 0) {
    throw_sql_error(SqlState::invalid_table_definition, "cannot alter inherited column \"{}\"",
                    commands[0]->name);
  }
  const std::vector<const Relation*> tree = list_partition_tree(ddl.catalog, root);
  std::ranges::for_each(tree, [&](const Relation* member) { ddl.require_owner(*member); });
  for (const Relation* member : tree) {
    for (const Command* command : commands) {
      reject_partition_key_column(ddl, *member, resolve_column(*member, command->name));
    }
  }
  // The statement's drops come first, in the partitions too.
  propagate_drops(ddl, root.oid);
  alter_column_types(ddl, tree, commands);
}

// The changes that PostgreSQL refuses for a partitioned table. propagate_to_partitions() finds the
// others that would make a partition differ from it.
void check_partitioned_table_command(const Relation& table, const Command& command, bool is_only) {
  const auto reject_foreign_key = [&](const Node* node) {
    if (node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN &&
        (is_only || node->constraint->skip_validation != 0)) {
      throw_sql_error(SqlState::wrong_object_type,
                      "a foreign key of the partitioned table \"{}\" cannot be added with {}",
                      table.name, is_only ? "ONLY" : "NOT VALID");
    }
  };
  const auto reject_only = [&](SqlState sqlstate) {
    if (is_only && !table.partitioning->partitions.empty()) {
      throw SqlError(sqlstate, fmt::format("the change must apply to the partitions of \"{}\" too",
                                           table.name))
          .with_hint("Omit ONLY.");
    }
  };
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return reject_foreign_key(command.def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      if (!table.find_column(command.def->column_def->colname)) {
        reject_only(SqlState::invalid_table_definition);
        std::ranges::for_each(QUORATE_NODES(*command.def->column_def, constraints),
                              reject_foreign_key);
      }
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      if (const Constraint* constraint = table.find_constraint(command.name);
          constraint != nullptr && constraint->kind == ConstraintKind::check) {
        reject_only(SqlState::invalid_table_definition);
      }
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      if (table.find_column(command.name)) {
        reject_only(SqlState::invalid_table_definition);
      }
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return reject_only(SqlState::feature_not_supported);
    default:
      return;
  }
}

bool has_online_form_for_partitions(const Command& command, bool is_only) {
  if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint) {
    const PgQuery__ConstrType type = command.def->constraint->contype;
    return !is_only && (type == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY ||
                        type == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE);
  }
  return command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType ||
         command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition;
}

[[noreturn]] void throw_unsupported_command(const Command& command, std::string_view object_name) {
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__alter_table_type__descriptor, command.subtype)
          ->name;
  throw_unsupported(
      fmt::format("ALTER {} action {}", object_name, name.substr(name.find('_') + 1)));
}

void run_table_command(DdlContext& ddl, const Relation& table, const Command& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      return drop_named_column(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return alter_column_default(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return set_not_null(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return drop_not_null(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return add_identity(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity:
      return alter_identity(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
      return drop_generation(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return add_constraint(ddl, table.oid, make_table_constraint_clause(*command.def->constraint));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DetachPartition:
      return run_partition_command(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return validate_named_constraint(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return alter_constraint_timing(ddl, table, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      if (const Constraint* constraint =
              find_named_constraint(ddl, table, command.name, command.missing_ok != 0)) {
        ObjectDropper(ddl, command.behavior).drop_constraint(table.oid, constraint->oid);
      }
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStorage:
      return set_column_storage(ddl, table, command);
    // These tune PostgreSQL's storage and statistics, or restate what always holds here.
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStatistics:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetOptions:
      std::ignore = resolve_column(table, command.name);
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetCompression:
      return validate_compression(get_string(*command.def),
                                  table.columns[resolve_column(table, command.name)].type);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ReplicaIdentity:
      return set_replica_identity(ddl, table, *command.def->replica_identity_stmt);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetLogged:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged:
      return set_unlogged(ddl, table,
                          command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetUnLogged);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ClusterOn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropCluster:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropOids:
      return;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity:
      return set_row_security_flag(
          ddl, table, &Relation::has_row_security,
          command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity:
      return set_row_security_flag(
          ddl, table, &Relation::forces_row_security,
          command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity);
    default:
      if (!try_set_trigger_mode(ddl, table, command)) {
        throw_unsupported_command(command, "TABLE");
      }
  }
}

// For the properties in which a partition may differ from `root`, which precedes the command.
void repeat_in_partitions(DdlContext& ddl, const Relation& root, const Command& command) {
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableAlwaysTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableReplicaTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser:
      return propagate_trigger_modes(ddl, ddl.catalog.get_relation(root.oid), command.name, false);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll:
      return propagate_trigger_modes(ddl, ddl.catalog.get_relation(root.oid), {},
                                     is_superuser(ddl.catalog, ddl.context.role_oid));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      // That change follows the removal of the partitions' primary keys.
      if (root.columns[resolve_column(root, command.name)].is_not_null) {
        return;
      }
      break;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropExpression:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetStorage:
      break;
    default:
      return;
  }
  const std::vector<const Relation*> tree = list_partition_tree(ddl.catalog, root);
  for (const Relation* member : std::span(tree).subspan(1)) {
    ddl.check_limits();
    ddl.require_owner(*member);
    // A column that the statement adds is copied later.
    if (member->find_column(command.name)) {
      run_table_command(ddl, *member, command);
    }
  }
}

}  // namespace

std::multimap<int, const Command*> order_commands(const PgQuery__AlterTableStmt& statement) {
  std::multimap<int, const Command*> commands;
  for (const Node* node : QUORATE_NODES(statement, cmds)) {
    commands.emplace(get_execution_phase(node->alter_table_cmd), node->alter_table_cmd);
  }
  return commands;
}

void drop_named_column(DdlContext& ddl, const Relation& table, const Command& command) {
  if (const std::optional<ColumnIndex> column = table.find_column(command.name)) {
    if (table.parent_oid != 0) {
      throw_sql_error(SqlState::invalid_table_definition, "cannot drop inherited column \"{}\"",
                      command.name);
    }
    ObjectDropper(ddl, command.behavior).drop_column(table.oid, *column);
  } else {
    ddl.report_unless_skipped(
        command.missing_ok != 0, SqlState::undefined_column,
        fmt::format(R"(column "{}" of relation "{}" does not exist)", command.name, table.name));
  }
}

void alter_table(DdlContext& ddl, const PgQuery__AlterTableStmt& statement) {
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE) {
    return alter_composite_type(ddl, statement);
  }
  const std::multimap<int, const Command*> commands = order_commands(statement);
  const std::string object_name = get_object_type_name(statement.objtype);
  if (statement.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    const Command& command = *commands.begin()->second;
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AttachPartition) {
      return attach_partition_index(ddl, *statement.relation, *command.def->partition_cmd->name);
    }
    throw_unsupported_command(command, object_name);
  }
  const Relation* named =
      ddl.find_owned_relation(get_name(*statement.relation), statement.missing_ok != 0);
  if (named == nullptr) {
    return;
  }
  ddl.get_client().require_unused_relation(*named, "ALTER TABLE");
  for (const Relation* member : list_partition_tree(ddl.catalog, *named)) {
    SchemaSession::from_context(ddl.context).run_deferred_checks(member->oid);
  }
  if (named->partitioning) {
    for (const auto& [phase, command] : commands) {
      check_partitioned_table_command(*named, *command, statement.relation->inh == 0);
    }
  }
  ddl.allows_online_change &=
      !named->partitioning ||
      has_online_form_for_partitions(*commands.begin()->second, statement.relation->inh == 0);

  // A failed online validation undoes only its own subcommand.
  ddl.allows_online_change &= commands.size() == 1;
  std::vector<const Command*> option_commands;
  std::vector<const Command*> type_commands;
  std::vector<const Command*> column_commands;
  for (const auto& [phase, command] : commands) {
    ddl.check_limits();
    const Relation& relation = ddl.catalog.get_relation(named->oid);
    const bool resets_options = command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions;
    const bool changes_options =
        resets_options || command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions;
    if (command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
      change_relation_owner(ddl, relation, *command->newowner);
    } else if (relation.kind == RelationKind::view && changes_options) {
      const NodeList options = get_list_items(*command->def);
      ddl.editor.edit_relation(relation.oid, [&](Relation& view) {
        apply_view_options(ddl, view, options, resets_options);
      });
    } else if (relation.is_materialized_view() && changes_options) {
      option_commands.push_back(command);
    } else if (statement.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE) {
      throw_unsupported_command(*command, object_name);
    } else {
      require_relation_kind(relation, RelationKind::table);
      if (changes_options) {
        option_commands.push_back(command);
      } else if (command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) {
        type_commands.push_back(command);
        if (type_commands.size() == commands.count(phase)) {
          alter_tree_column_types(ddl, *named, type_commands);
        }
      } else if (command->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) {
        column_commands.push_back(command);
        if (column_commands.size() == commands.count(phase)) {
          add_columns(ddl, relation.oid, column_commands);
        }
      } else {
        run_table_command(ddl, relation, *command);
        if (relation.partitioning && statement.relation->inh != 0) {
          repeat_in_partitions(ddl, relation, *command);
        }
      }
    }
  }
  if (!option_commands.empty()) {
    alter_table_options(ddl, ddl.catalog.get_relation(named->oid), option_commands);
  }
}

}  // namespace quorate::sql
