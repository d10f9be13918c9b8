#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/privileges.h"
#include "sql/ddl/definition_changes.h"
#include "sql/ddl/schema_objects.h"
#include "sql/ddl/statements.h"
#include "sql/definitions/stored_definition.h"
#include "sql/functions/registry.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {
namespace {

void require_rule(bool is_satisfied, SqlState sqlstate, std::string_view message) {
  if (!is_satisfied) {
    throw SqlError(sqlstate, std::string(message));
  }
}

void validate_timing(const Relation& relation, const Trigger& trigger,
                     const PgQuery__CreateTrigStmt& statement) {
  const bool is_instead = trigger.timing == TriggerTiming::instead_of;
  const bool truncates = trigger.has_event(TriggerEvent::truncate);
  if (relation.kind == RelationKind::view) {
    require_rule(
        !truncates && (is_instead || !trigger.is_for_each_row), SqlState::wrong_object_type,
        fmt::format("\"{}\" is a view, whose row triggers must be INSTEAD OF", relation.name));
  } else {
    require_relation_kind(relation, is_instead ? RelationKind::view : RelationKind::table);
  }
  require_rule(!truncates || !trigger.is_for_each_row, SqlState::feature_not_supported,
               "TRUNCATE FOR EACH ROW triggers are not supported");
  require_rule(!is_instead || (trigger.is_for_each_row && statement.n_columns == 0 &&
                               !is_present(statement.when_clause)),
               SqlState::feature_not_supported,
               "an INSTEAD OF trigger must be FOR EACH ROW, without columns and WHEN");
}

void add_transition_table(Trigger& trigger, const Relation& relation,
                          const PgQuery__TriggerTransition& transition) {
  using enum SqlState;
  require_rule(transition.is_table != 0 && !trigger.has_event(TriggerEvent::truncate),
               feature_not_supported, "REFERENCING supports only tables, and not TRUNCATE");
  require_relation_kind(relation, RelationKind::table);
  require_rule(trigger.timing == TriggerTiming::after, invalid_object_definition,
               "only an AFTER trigger can have transition tables");
  require_rule(std::has_single_bit(trigger.events) && trigger.columns.empty(),
               feature_not_supported,
               "a trigger with transition tables must have one event and no column list");
  std::string& name = transition.is_new != 0 ? trigger.new_table_name : trigger.old_table_name;
  require_rule(name.empty() && !trigger.has_event(transition.is_new != 0 ? TriggerEvent::remove
                                                                         : TriggerEvent::insert),
               invalid_object_definition,
               "each transition table can be named once, and only if the event has such rows");
  name = transition.name;
  require_rule(trigger.new_table_name != trigger.old_table_name, invalid_object_definition,
               "OLD TABLE and NEW TABLE need different names");
}

StoredDefinition make_condition(DdlContext& ddl, const Relation& relation, const Trigger& trigger,
                                const Node& expression) {
  const ResolvedPtr condition = analyze_definition(
      ddl, expression,
      {&relation, types::boolean, "trigger WHEN conditions", /*has_old_row=*/true});
  walk_expressions(*condition, [&](const ResolvedExpression& node, std::size_t) {
    const bool is_new = node.range == table_range;
    require_rule(
        !node.reads_range() ||
            (trigger.is_for_each_row &&
             !trigger.has_event(is_new ? TriggerEvent::remove : TriggerEvent::insert)),
        SqlState::invalid_object_definition,
        fmt::format("the WHEN condition of this trigger cannot read {}", is_new ? "NEW" : "OLD"));
    if (node.reads_range() && is_new && trigger.timing == TriggerTiming::before) {
      require_rule(node.kind != ResolvedKind::table_oid, SqlState::feature_not_supported,
                   "the WHEN condition of a BEFORE trigger cannot read a system column of NEW");
      for (const ColumnIndex column : list_read_columns(node, relation)) {
        require_rule(
            relation.columns[column].generation != ColumnGeneration::stored,
            SqlState::invalid_object_definition,
            "the WHEN condition of a BEFORE trigger cannot read a generated column of NEW");
      }
    }
    return true;
  });
  return store_expression(*condition, relation, ddl.context);
}

Oid resolve_trigger_function(const DdlContext& ddl, NodeList name_parts) {
  const QualifiedName name = get_name(name_parts);
  for (const Routine* routine : ddl.catalog.list_routines(name, ddl.context.search_path)) {
    if (routine->list_input_type_oids().empty()) {
      if (!name.schema.empty()) {
        require_privilege(ddl.catalog, ddl.context.role_oid,
                          ddl.catalog.get_schema(routine->schema_oid), Privilege::usage);
      }
      require_privilege(ddl.catalog, ddl.context.role_oid, *routine);
      require_rule(routine->result_type.is(types::trigger), SqlState::invalid_object_definition,
                   fmt::format("function {} must return type trigger", name.name));
      return routine->oid;
    }
  }
  if (name.name == "suppress_redundant_updates_trigger" || name.name == "tsvector_update_trigger" ||
      name.name == "tsvector_update_trigger_column") {
    return postgresql::list_overloads(name.name)[0]->oid;
  }
  throw_sql_error(SqlState::undefined_function, "function {}() does not exist", name.to_string());
}

void require_unused_trigger_name(const Relation& relation, std::string_view name) {
  if (std::ranges::count(relation.triggers, name, &Trigger::name) > 0) {
    throw_sql_error(SqlState::duplicate_object, R"(trigger "{}" for relation "{}" already exists)",
                    name, relation.name);
  }
}

std::string describe_missing_trigger(const Relation& relation, std::string_view name) {
  return fmt::format(R"(trigger "{}" for table "{}" does not exist)", name, relation.name);
}

void edit_trigger(DdlContext& ddl, const Relation& relation, std::string_view name,
                  absl::FunctionRef<void(Trigger&)> edit) {
  ddl.editor.edit_relation(relation.oid, [&](Relation& edited) {
    const auto trigger = std::ranges::find(edited.triggers, name, &Trigger::name);
    require_rule(trigger != edited.triggers.end(), SqlState::undefined_object,
                 describe_missing_trigger(relation, name));
    edit(*trigger);
    std::ranges::sort(edited.triggers, {}, &Trigger::name);
  });
}

}  // namespace

void create_trigger(DdlContext& ddl, const PgQuery__CreateTrigStmt& statement) {
  const Relation& relation =
      ddl.catalog.resolve_relation(get_name(*statement.relation), ddl.context.search_path);
  Trigger trigger{.oid = ddl.editor.allocate_oid(),
                  .name = statement.trigname,
                  .arguments = get_strings(QUORATE_NODES(statement, args)),
                  .timing = static_cast<TriggerTiming>(statement.timing),
                  .events = static_cast<std::uint8_t>(statement.events),
                  .is_for_each_row = statement.row != 0,
                  .is_constraint = statement.isconstraint != 0,
                  .is_deferrable = statement.deferrable != 0,
                  .is_initially_deferred = statement.initdeferred != 0};
  validate_timing(relation, trigger, statement);
  require_privilege(ddl.catalog, ddl.context.role_oid, relation, Privilege::trigger);
  if (statement.constrrel != nullptr) {
    throw_unsupported("FROM in a constraint trigger");
  }
  for (const std::string& name : get_strings(QUORATE_NODES(statement, columns))) {
    const ColumnIndex column = trigger.columns.emplace_back(resolve_column(relation, name));
    require_rule(std::ranges::count(trigger.columns, column) == 1, SqlState::duplicate_column,
                 fmt::format("column \"{}\" specified more than once", name));
  }
  for (const Node* node : QUORATE_NODES(statement, transition_rels)) {
    add_transition_table(trigger, relation, *node->trigger_transition);
  }
  if (is_present(statement.when_clause)) {
    trigger.condition = make_condition(ddl, relation, trigger, *statement.when_clause);
  }
  trigger.function_oid = resolve_trigger_function(ddl, QUORATE_NODES(statement, funcname));

  const auto old_trigger = std::ranges::find(relation.triggers, trigger.name, &Trigger::name);
  if (statement.replace != 0 && old_trigger != relation.triggers.end() &&
      !old_trigger->is_constraint) {
    trigger.oid = old_trigger->oid;
    trigger.comment = old_trigger->comment;
    return edit_trigger(ddl, relation, trigger.name, [&](Trigger& edited) { edited = trigger; });
  }
  require_unused_trigger_name(relation, trigger.name);
  require_rule(relation.triggers.size() < max_table_element_count, SqlState::program_limit_exceeded,
               fmt::format("a relation can have at most {} triggers", max_table_element_count));
  ddl.editor.edit_relation(relation.oid, [&](Relation& edited) {
    edited.triggers.push_back(trigger);
    std::ranges::sort(edited.triggers, {}, &Trigger::name);
  });
}

void drop_trigger(DdlContext& ddl, NodeList name_parts, bool if_exists) {
  const std::string_view name = get_string(*name_parts.back());
  const Relation* relation =
      ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), if_exists);
  if (relation == nullptr) {
    return;
  }
  if (std::ranges::count(relation->triggers, name, &Trigger::name) == 0) {
    return ddl.report_unless_skipped(if_exists, SqlState::undefined_object,
                                     describe_missing_trigger(*relation, name));
  }
  ddl.editor.edit_relation(relation->oid, [&](Relation& edited) {
    std::erase_if(edited.triggers, [&](const Trigger& trigger) { return trigger.name == name; });
  });
}

void rename_trigger(DdlContext& ddl, const PgQuery__RenameStmt& statement) {
  const Relation& relation = *ddl.find_owned_relation(get_name(*statement.relation), false);
  edit_trigger(ddl, relation, statement.subname, [&](Trigger& trigger) {
    require_unused_trigger_name(relation, statement.newname);
    trigger.name = statement.newname;
  });
}

void comment_on_trigger(DdlContext& ddl, const PgQuery__CommentStmt& statement) {
  const NodeList name_parts = get_list_items(*statement.object);
  edit_trigger(ddl,
               *ddl.find_owned_relation(get_name(name_parts.first(name_parts.size() - 1)), false),
               get_string(*name_parts.back()),
               [&](Trigger& trigger) { trigger.comment = statement.comment; });
}

bool try_set_trigger_mode(DdlContext& ddl, const Relation& table,
                          const PgQuery__AlterTableCmd& command) {
  constexpr std::pair<PgQuery__AlterTableType, TriggerMode> modes[] = {
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig, TriggerMode::origin},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableAlwaysTrig, TriggerMode::always},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableReplicaTrig, TriggerMode::replica},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig, TriggerMode::disabled},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser, TriggerMode::origin},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser, TriggerMode::disabled},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll, TriggerMode::origin},
      {PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll, TriggerMode::disabled}};
  const auto* entry = std::ranges::find(modes, command.subtype,
                                        &std::pair<PgQuery__AlterTableType, TriggerMode>::first);
  if (entry == std::end(modes)) {
    return false;
  }
  const auto set_mode = [entry](Trigger& trigger) { trigger.mode = entry->second; };
  if (*command.name != '\0') {
    edit_trigger(ddl, table, command.name, set_mode);
    return true;
  }
  const bool includes_foreign_keys =
      (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll ||
       command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll) &&
      (table.ignores_foreign_keys || !table.referencing_table_oids.empty() ||
       std::ranges::count(table.constraints, ConstraintKind::foreign_key, &Constraint::kind) > 0);
  ddl.editor.edit_relation(table.oid, [&](Relation& edited) {
    std::ranges::for_each(edited.triggers, set_mode);
    if (includes_foreign_keys) {
      require_rule(is_superuser(ddl.catalog, ddl.context.role_oid),
                   SqlState::insufficient_privilege,
                   "permission denied: only a superuser can disable or enable foreign keys");
      edited.ignores_foreign_keys = entry->second == TriggerMode::disabled;
      edited.enforced_foreign_key_oids.clear();
    }
  });
  return true;
}

}  // namespace quorate::sql
