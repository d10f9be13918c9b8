// INSERT, UPDATE, DELETE and MERGE.

#include "sql/planner/binding/modify_binder.h"

#include <algorithm>

#include "sql/planner/binding/binder_set.h"
#include "sql/table/row_codec.h"
#include "sql/table/row_writer.h"

namespace quorate::sql {
namespace {

bool is_plain_values(const PgQuery__SelectStmt& select) {
  return select.n_values_lists > 0 && select.n_sort_clause == 0 && select.limit_count == nullptr &&
         select.limit_offset == nullptr && select.n_locking_clause == 0 &&
         select.with_clause == nullptr;
}

}  // namespace

BoundQuery ModifyBinder::bind_modification(const Node& statement) {
  const BindingContext::NestedScope nested_scope(binding_context, binding_context.find_scope());
  binding_context.record_write();
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return bind_insert(*statement.insert_stmt);
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      return bind_update(*statement.update_stmt);
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      return bind_delete(*statement.delete_stmt);
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      return bind_merge(*statement.merge_stmt);
    default:
      throw_unsupported(fmt::format("planning a statement of kind {}", get_node_name(statement)));
  }
}

BoundQuery ModifyBinder::bind_insert(const PgQuery__InsertStmt& insert) {
  binders.set_operations.bind_with_clause(insert.with_clause);
  ModifyTarget target = bind_target_table(*insert.relation, CommandKind::insert);
  const Relation& table = *target.node.table;
  require_target_privilege(target, Privilege::insert);
  std::vector<ColumnIndex> columns;
  const auto convert_row = [&](ExpressionList row) {
    if (columns.empty()) {
      columns =
          binders.assignments.bind_insert_columns(target, QUORATE_NODES(insert, cols), row.size());
    }
    binders.assignments.convert_insert_row(row, table, columns, insert.override);
    return row;
  };

  PlanNodePtr input = make_node(SingleRowNode{});
  ExpressionList values;
  if (insert.select_stmt != nullptr && is_plain_values(*insert.select_stmt->select_stmt)) {
    const NodeList row_nodes = QUORATE_NODES(*insert.select_stmt->select_stmt, values_lists);
    const ScopedAssignment clause(
        binding_context.get_scope().clause,
        {.name = "VALUES", .allows_set_functions = row_nodes.size() == 1});
    std::vector<ExpressionList> rows;
    for (const Node* node : row_nodes) {
      ExpressionList row =
          binders.assignments.bind_row_values(get_list_items(*node), /*allows_default=*/true);
      if (!rows.empty() && row.size() != rows[0].size()) {
        throw SqlError(SqlState::syntax_error, "VALUES lists must all be the same length");
      }
      rows.push_back(convert_row(std::move(row)));
    }
    if (rows.size() == 1) {
      values = std::move(rows[0]);
      input = binders.functions.add_set_function_nodes(
          input, std::exchange(binding_context.get_scope().set_functions, {}));
    } else {
      const BoundQuery query = binders.queries.make_values(std::move(rows));
      values = query.get_expressions();
      input = query.root;
    }
  } else if (insert.select_stmt != nullptr) {
    const BoundQuery query =
        binders.queries.bind_query(*insert.select_stmt->select_stmt, {.keeps_unknown_types = true});
    values = convert_row(query.get_expressions());
    input = query.root;
  }
  target.node.actions.push_back(binders.assignments.make_insert_action(table, columns, values));
  if (insert.on_conflict_clause != nullptr) {
    binders.assignments.bind_conflict_clause(*insert.on_conflict_clause, target);
  }
  binding_context.get_scope().entries = {target.new_row};
  return finish_modification(std::move(target), input, QUORATE_NODES(insert, returning_list));
}

BoundQuery ModifyBinder::bind_update(const PgQuery__UpdateStmt& update) {
  binders.set_operations.bind_with_clause(update.with_clause);
  ModifyTarget target = bind_target_table(*update.relation, CommandKind::update);
  const PlanNodePtr input =
      bind_target_rows(target, QUORATE_NODES(update, from_clause), update.where_clause);
  target.node.actions.push_back(
      binders.assignments.bind_update_action(target, QUORATE_NODES(update, target_list)));
  binding_context.get_scope().entries[0] = target.new_row;
  return finish_modification(std::move(target), input, QUORATE_NODES(update, returning_list));
}

BoundQuery ModifyBinder::bind_delete(const PgQuery__DeleteStmt& statement) {
  binders.set_operations.bind_with_clause(statement.with_clause);
  ModifyTarget target = bind_target_table(*statement.relation, CommandKind::remove);
  require_target_privilege(target, Privilege::delete_rows);
  const PlanNodePtr input =
      bind_target_rows(target, QUORATE_NODES(statement, using_clause), statement.where_clause);
  target.node.actions.push_back({.command = CommandKind::remove});
  return finish_modification(std::move(target), input, QUORATE_NODES(statement, returning_list));
}

BoundQuery ModifyBinder::bind_merge(const PgQuery__MergeStmt& merge) {
  binders.set_operations.bind_with_clause(merge.with_clause);
  ModifyTarget target = bind_target_table(*merge.relation, CommandKind::merge);
  const Relation& table = *target.node.table;
  const Node* source_item = merge.source_relation;
  const PlanNodePtr source = binders.from_items.bind_from_clause({&source_item, 1});
  const std::vector<RangeEntry> source_entries = binding_context.get_scope().entries;
  const PlanNodePtr scan = make_node(ScanNode{.table = target.old_row.table});
  binders.from_items.append_entries(binding_context.get_scope().entries, {target.old_row});
  binding_context.get_scope().input_slots.insert_all(scan->produced_slots);
  JoinNode join;
  append_conjuncts(join.conditions, binders.expressions.bind_condition(
                                        *merge.join_condition, {.name = "JOIN conditions"}));

  std::array<bool, 2> has_unconditional_clause = {};
  for (const Node* node : QUORATE_NODES(merge, merge_when_clauses)) {
    const PgQuery__MergeWhenClause& clause = *node->merge_when_clause;
    const bool is_matched = clause.matched != 0;
    if (std::exchange(has_unconditional_clause.at(is_matched ? 1 : 0),
                      clause.condition == nullptr)) {
      throw SqlError(SqlState::syntax_error,
                     "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    const ScopedAssignment entries(
        binding_context.get_scope().entries,
        is_matched ? binding_context.get_scope().entries : source_entries);
    ExpressionList conditions = {
        make_expression(is_matched ? ExpressionKind::is_not_null : ExpressionKind::is_null,
                        types::boolean, {target.old_row.table->indexes[0].keys[0]})};
    if (clause.condition != nullptr) {
      conditions.push_back(
          binders.expressions.bind_condition(*clause.condition, {.name = "MERGE WHEN conditions"}));
    }
    ModifyAction action{.command = CommandKind::select};
    if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
      require_target_privilege(target, Privilege::insert);
      const ScopedAssignment values_clause(binding_context.get_scope().clause, {.name = "VALUES"});
      ExpressionList values = binders.assignments.bind_row_values(QUORATE_NODES(clause, values),
                                                                  /*allows_default=*/true);
      const std::vector<ColumnIndex> columns = binders.assignments.bind_insert_columns(
          target, QUORATE_NODES(clause, target_list), values.size());
      binders.assignments.convert_insert_row(values, table, columns, clause.override);
      action = binders.assignments.make_insert_action(table, columns, values);
      join.kind = JoinKind::left;
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
      action = binders.assignments.bind_update_action(target, QUORATE_NODES(clause, target_list));
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_DELETE) {
      require_target_privilege(target, Privilege::delete_rows);
      action.command = CommandKind::remove;
    }
    action.condition =
        binders.expressions.make_junction(ExpressionKind::logical_and, std::move(conditions));
    target.node.actions.push_back(std::move(action));
  }
  return finish_modification(std::move(target), make_node(std::move(join), {source, scan}), {});
}

ModifyTarget ModifyBinder::bind_target_table(const PgQuery__RangeVar& range, CommandKind command) {
  const Relation& table = binders.from_items.resolve_relation(range);
  const std::string_view alias = range.alias != nullptr ? range.alias->aliasname : range.relname;
  if (table.kind == RelationKind::view) {
    return bind_target_view(table, alias, command);
  }
  if (table.kind == RelationKind::sequence) {
    throw_sql_error(SqlState::wrong_object_type, "cannot change sequence \"{}\"", table.name);
  }
  if (table.kind != RelationKind::table) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for table {}", table.name);
  }
  ModifyTarget target{
      .node = {.command = command,
               .table = &table,
               .write_plan = create_write_plan(table, binding_context.get_statement_context())},
      .old_row = binders.from_items.make_table_entry(table, alias),
      .new_row = binders.from_items.make_table_entry(table, alias)};
  target.old_row.has_explicit_alias = target.new_row.has_explicit_alias = range.alias != nullptr;
  target.relations = {{&table, binding_context.get_view_owner_oid()}};
  for (const ScopeColumn& column : target.old_row.columns) {
    target.table_columns.emplace_back(column.column_index);
  }
  target.node.old_row_slot = target.old_row.table->first_slot;
  target.node.new_row_slot = target.new_row.table->first_slot;
  for (const ColumnIndex index : list_all_columns(table)) {
    const Column& column = table.columns[index];
    if (column.is_visible() && column.generation == ColumnGeneration::stored) {
      target.node.generated_columns.push_back(
          {target.node.new_row_slot + index, apply_default_settings(coercer.coerce_to_column(
                                                 binders.expressions.bind_stored_expression(
                                                     column.default_expression, &target.new_row),
                                                 column))});
    }
  }
  return target;
}

ModifyTarget ModifyBinder::bind_target_view(const Relation& view, std::string_view alias,
                                            CommandKind command) {
  if (command == CommandKind::merge) {
    throw_unsupported("MERGE into a view");
  }
  const Oid writer_oid = binding_context.get_view_owner_oid();
  const BindingContext::OpenView open_view(binding_context, view);
  const PgQuery__SelectStmt& select = open_view.get_query();
  const auto require_updatable = [&](bool is_updatable) {
    if (!is_updatable) {
      throw SqlError(SqlState::object_not_in_prerequisite_state,
                     fmt::format("cannot write to view \"{}\"", view.name))
          .with_detail(
              "Only a view of one table or view, without grouping, window functions, set-returning "
              "functions, DISTINCT, LIMIT or WITH, is automatically updatable.");
    }
  };
  require_updatable(select.n_from_clause == 1 &&
                    select.from_clause[0]->node_case == PG_QUERY__NODE__NODE_RANGE_VAR &&
                    select.with_clause == nullptr && select.n_distinct_clause == 0 &&
                    select.n_group_clause == 0 && select.having_clause == nullptr &&
                    select.limit_count == nullptr && select.limit_offset == nullptr);
  const PgQuery__RangeVar& range = *select.from_clause[0]->range_var;
  ModifyTarget target = bind_target_table(range, command);
  target.relations.emplace_back(&view, writer_oid);

  // Replaces `row` by the view's columns over it, and returns the table's column for each.
  const auto project_row = [&](RangeEntry& row) {
    if (range.alias != nullptr) {
      apply_column_aliases(row.columns, QUORATE_NODES(*range.alias, colnames), "table");
    }
    binding_context.get_scope().entries = {row};
    std::vector<ScopeColumn> columns = binders.queries.bind_targets(
        QUORATE_NODES(select, target_list), {"SELECT", true, true, true});
    require_updatable(binding_context.get_scope().aggregates.empty() &&
                      binding_context.get_scope().windows.empty() &&
                      binding_context.get_scope().set_functions.empty());
    std::vector<std::optional<ColumnIndex>> table_columns;
    for (const ScopeColumn& column : std::span(columns).first(view.columns.size())) {
      const auto source =
          std::ranges::find(row.columns, column.column_index, &ScopeColumn::column_index);
      table_columns.push_back(column.relation == row.relation
                                  ? target.table_columns[source - row.columns.begin()]
                                  : std::nullopt);
    }
    binders.from_items.convert_view_columns(columns, view);
    row = {.alias = std::string(alias),
           .columns = std::move(columns),
           .relation = &view,
           .table = row.table};
    return table_columns;
  };
  project_row(target.new_row);
  target.table_columns = project_row(target.old_row);
  if (select.where_clause != nullptr) {
    append_conjuncts(target.view_conditions,
                     binders.expressions.bind_condition(*select.where_clause, {.name = "WHERE"}));
  }
  return target;
}

void ModifyBinder::require_target_privilege(const ModifyTarget& target, Privilege privilege) {
  for (const auto& [relation, role_oid] : target.relations) {
    binding_context.require_relation_privilege(*relation, privilege, role_oid);
  }
}

PlanNodePtr ModifyBinder::bind_target_rows(const ModifyTarget& target, NodeList from_items,
                                           const Node* condition) {
  const PlanNodePtr scan = make_node(ScanNode{.table = target.old_row.table});
  binding_context.get_scope().entries.push_back(target.old_row);
  binding_context.get_scope().input_slots = scan->produced_slots;
  return binders.queries.add_filter(
      binders.from_items.bind_from_clause(from_items,
                                          make_node(FilterNode{target.view_conditions}, {scan})),
      condition);
}

BoundQuery ModifyBinder::finish_modification(ModifyTarget target, PlanNodePtr input,
                                             NodeList returning_list) {
  BoundQuery query{make_node(std::move(target.node), {std::move(input)})};
  binding_context.get_scope().input_slots = query.root->produced_slots;
  query.columns = binders.queries.bind_targets(returning_list, {.name = "RETURNING"});
  for (ScopeColumn& column : query.columns) {
    column.expression = coercer.resolve_unknown_type(column.expression);
  }
  return query;
}

}  // namespace quorate::sql
