// INSERT, UPDATE, DELETE and MERGE.

#include <algorithm>

#include "sql/planner/binder.h"
#include "sql/planner/predicates.h"
#include "sql/table/row_codec.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

bool is_plain_values(const PgQuery__SelectStmt& select) {
  return select.n_values_lists > 0 && select.n_sort_clause == 0 && select.limit_count == nullptr &&
         select.limit_offset == nullptr && select.n_locking_clause == 0 &&
         select.with_clause == nullptr;
}

}  // namespace

BoundQuery Binder::bind_modification(const Node& statement) {
  const NestedScope nested_scope(*this, scope_);
  is_writing_ = true;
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

BoundQuery Binder::bind_insert(const PgQuery__InsertStmt& insert) {
  bind_with_clause(insert.with_clause);
  ModifyTarget target = bind_target_table(*insert.relation, CommandKind::insert);
  const Relation& table = *target.node.table;
  require_target_privilege(target, Privilege::insert);
  std::vector<ColumnIndex> columns;
  const auto convert_row = [&](ExpressionList row) {
    if (columns.empty()) {
      columns = bind_insert_columns(target, QUORATE_NODES(insert, cols), row.size());
    }
    convert_insert_row(row, table, columns, insert.override);
    return row;
  };

  PlanNodePtr input = make_node(SingleRowNode{});
  ExpressionList values;
  if (insert.select_stmt != nullptr && is_plain_values(*insert.select_stmt->select_stmt)) {
    const NodeList row_nodes = QUORATE_NODES(*insert.select_stmt->select_stmt, values_lists);
    const ScopedAssignment clause(
        scope_->clause, {.name = "VALUES", .allows_set_functions = row_nodes.size() == 1});
    std::vector<ExpressionList> rows;
    for (const Node* node : row_nodes) {
      ExpressionList row = bind_row_values(get_list_items(*node), /*allows_default=*/true);
      if (!rows.empty() && row.size() != rows[0].size()) {
        throw SqlError(SqlState::syntax_error, "VALUES lists must all be the same length");
      }
      rows.push_back(convert_row(std::move(row)));
    }
    if (rows.size() == 1) {
      values = std::move(rows[0]);
      input = add_set_function_nodes(input, std::exchange(scope_->set_functions, {}));
    } else {
      const BoundQuery query = make_values(std::move(rows));
      values = query.get_expressions();
      input = query.root;
    }
  } else if (insert.select_stmt != nullptr) {
    const BoundQuery query =
        bind_query(*insert.select_stmt->select_stmt, {.keeps_unknown_types = true});
    values = convert_row(query.get_expressions());
    // The select list is evaluated in its own order, before any column default.
    ProjectNode projection;
    for (ExpressionPtr& value : values) {
      if (value != nullptr && (value->is_volatile() || contains_subquery(*value))) {
        value = assign_to_new_slot(value, projection.assignments, "?column?");
      }
    }
    input = projection.assignments.empty() ? query.root
                                           : make_node(std::move(projection), {query.root});
  }
  target.node.actions.push_back(make_insert_action(table, columns, values));
  if (insert.on_conflict_clause != nullptr) {
    bind_conflict_clause(*insert.on_conflict_clause, target);
  }
  scope_->entries = {target.new_row};
  return finish_modification(std::move(target), input, QUORATE_NODES(insert, returning_list));
}

BoundQuery Binder::bind_update(const PgQuery__UpdateStmt& update) {
  bind_with_clause(update.with_clause);
  ModifyTarget target = bind_target_table(*update.relation, CommandKind::update);
  const PlanNodePtr input =
      bind_target_rows(target, QUORATE_NODES(update, from_clause), update.where_clause);
  target.node.actions.push_back(bind_update_action(target, QUORATE_NODES(update, target_list)));
  scope_->entries[0] = target.new_row;
  return finish_modification(std::move(target), input, QUORATE_NODES(update, returning_list));
}

BoundQuery Binder::bind_delete(const PgQuery__DeleteStmt& statement) {
  bind_with_clause(statement.with_clause);
  ModifyTarget target = bind_target_table(*statement.relation, CommandKind::remove);
  require_target_privilege(target, Privilege::delete_rows);
  const PlanNodePtr input =
      bind_target_rows(target, QUORATE_NODES(statement, using_clause), statement.where_clause);
  target.node.actions.push_back({.command = CommandKind::remove});
  return finish_modification(std::move(target), input, QUORATE_NODES(statement, returning_list));
}

BoundQuery Binder::bind_merge(const PgQuery__MergeStmt& merge) {
  bind_with_clause(merge.with_clause);
  ModifyTarget target = bind_target_table(*merge.relation, CommandKind::merge);
  const Relation& table = *target.node.table;
  const Node* source_item = merge.source_relation;
  const PlanNodePtr source = bind_from_clause({&source_item, 1});
  const std::vector<RangeEntry> source_entries = scope_->entries;
  const PlanNodePtr scan = make_node(ScanNode{.table = target.old_row.table});
  append_entries(scope_->entries, {target.old_row});
  scope_->input_slots.insert_all(scan->produced_slots);
  JoinNode join;
  append_conjuncts(join.conditions,
                   bind_condition(*merge.join_condition, {.name = "JOIN conditions"}));

  std::array<bool, 2> has_unconditional_clause = {};
  for (const Node* node : QUORATE_NODES(merge, merge_when_clauses)) {
    const PgQuery__MergeWhenClause& clause = *node->merge_when_clause;
    const bool is_matched = clause.matched != 0;
    if (std::exchange(has_unconditional_clause.at(is_matched ? 1 : 0),
                      clause.condition == nullptr)) {
      throw SqlError(SqlState::syntax_error,
                     "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    const ScopedAssignment entries(scope_->entries, is_matched ? scope_->entries : source_entries);
    ExpressionList conditions = {
        make_expression(is_matched ? ExpressionKind::is_not_null : ExpressionKind::is_null,
                        types::boolean, {target.old_row.table->indexes[0].keys[0]})};
    if (clause.condition != nullptr) {
      conditions.push_back(bind_condition(*clause.condition, {.name = "MERGE WHEN conditions"}));
    }
    ModifyAction action{.command = CommandKind::select};
    if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
      require_target_privilege(target, Privilege::insert);
      const ScopedAssignment values_clause(scope_->clause, {.name = "VALUES"});
      ExpressionList values =
          bind_row_values(QUORATE_NODES(clause, values), /*allows_default=*/true);
      const std::vector<ColumnIndex> columns =
          bind_insert_columns(target, QUORATE_NODES(clause, target_list), values.size());
      convert_insert_row(values, table, columns, clause.override);
      action = make_insert_action(table, columns, values);
      join.kind = JoinKind::left;
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
      action = bind_update_action(target, QUORATE_NODES(clause, target_list));
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_DELETE) {
      require_target_privilege(target, Privilege::delete_rows);
      action.command = CommandKind::remove;
    } else {
      require_target_privilege(target, Privilege::select);
    }
    action.condition = make_junction(ExpressionKind::logical_and, std::move(conditions));
    target.node.actions.push_back(std::move(action));
  }
  return finish_modification(std::move(target), make_node(std::move(join), {source, scan}), {});
}

Binder::ModifyTarget Binder::bind_target_table(const PgQuery__RangeVar& range,
                                               CommandKind command) {
  const Relation& table = resolve_relation(range);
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
               .write_plan = create_write_plan(table, ModificationCause::statement, context_)},
      .old_row = make_table_entry(table, alias),
      .new_row = make_table_entry(table, alias)};
  target.old_row.has_explicit_alias = target.new_row.has_explicit_alias = range.alias != nullptr;
  target.relations = {{&table, view_owner_oid_}};
  for (const ScopeColumn& column : target.old_row.columns) {
    target.table_columns.emplace_back(column.column_index);
  }
  target.node.old_row_slot = target.old_row.table->first_slot;
  target.node.new_row_slot = target.new_row.table->first_slot;
  return target;
}

std::vector<bool> Binder::list_updatable_columns(const Relation& view) {
  const ModifyTarget target = bind_target_view(view, view.name, CommandKind::update);
  std::vector<bool> flags;
  flags.reserve(target.table_columns.size());
  for (const std::optional<ColumnIndex>& column : target.table_columns) {
    flags.push_back(column.has_value());
  }
  return flags;
}

bool Binder::has_multirow_calls(const PgQuery__SelectStmt& select, const RangeEntry& row) const {
  // A write does not evaluate ORDER BY, so its subqueries and privileges must stay out of body_.
  PlanBody body;
  body.slot_names.resize(body_.slot_names.size());
  Binder binder(context_, {.allows_parameters = false, .literal_context = literal_context_}, body);
  binder.open_views_ = open_views_;
  binder.view_owner_oid_ = view_owner_oid_;
  binder.row_columns_ = row_columns_;
  const NestedScope nested_scope(binder, nullptr);
  Scope& scope = *binder.scope_;
  scope.entries = {row};
  scope.input_slots = row.table->get_slots();
  scope.window_definitions = QUORATE_NODES(select, window_clause);
  TargetList targets{
      binder.bind_targets(QUORATE_NODES(select, target_list), {"SELECT", true, true, true})};
  targets.visible_count = targets.columns.size();
  for (const Node* node : QUORATE_NODES(select, sort_clause)) {
    binder.find_target(targets, *node->sort_by->node, {"ORDER BY", true, true, true});
  }
  binder.check_window_definitions();
  return !scope.aggregates.empty() || !scope.windows.empty() || !scope.set_functions.empty();
}

Binder::ModifyTarget Binder::bind_target_view(const Relation& view, std::string_view alias,
                                              CommandKind command) {
  if (command == CommandKind::merge) {
    throw_unsupported("MERGE into a view");
  }
  const Oid writer_oid = view_owner_oid_;
  const OpenView open_view(*this, view);
  const PgQuery__SelectStmt& select = *unwrap_view_query(&open_view.get_query())->select_stmt;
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

  for (RangeEntry* row : {&target.new_row, &target.old_row}) {
    hide_later_columns(*row);
    if (range.alias != nullptr) {
      apply_column_aliases(row->columns, QUORATE_NODES(*range.alias, colnames), "table");
    }
  }
  require_updatable(!has_multirow_calls(select, target.old_row));

  // Replaces `row` by the view's columns over it, and returns the table's column for each.
  const auto project_row = [&](RangeEntry& row) {
    scope_->entries = {row};
    std::vector<ScopeColumn> columns =
        bind_targets(QUORATE_NODES(select, target_list), {"SELECT", true, true, true});
    std::vector<std::optional<ColumnIndex>> table_columns;
    for (const ScopeColumn& column : columns) {
      const auto source =
          std::ranges::find(row.columns, column.column_index, &ScopeColumn::column_index);
      table_columns.push_back(column.relation == row.relation
                                  ? target.table_columns[source - row.columns.begin()]
                                  : std::nullopt);
    }
    convert_view_columns(columns, view);
    table_columns.resize(columns.size());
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
                     bind_condition(*select.where_clause, {.name = "WHERE"}));
  }
  return target;
}

void Binder::require_target_privilege(const ModifyTarget& target, Privilege privilege) {
  for (const auto& [relation, role_oid] : target.relations) {
    const ScopedAssignment role(view_owner_oid_, role_oid);
    require_relation_privilege(*relation, privilege);
  }
}

PlanNodePtr Binder::bind_target_rows(const ModifyTarget& target, NodeList from_items,
                                     const Node* condition) {
  const PlanNodePtr scan = make_node(ScanNode{.table = target.old_row.table});
  scope_->entries.push_back(target.old_row);
  scope_->input_slots = scan->produced_slots;
  return add_filter(
      bind_from_clause(from_items, make_node(FilterNode{target.view_conditions}, {scan})),
      condition);
}

BoundQuery Binder::finish_modification(ModifyTarget target, PlanNodePtr input,
                                       NodeList returning_list) {
  BoundQuery query{make_node(std::move(target.node), {std::move(input)})};
  scope_->input_slots = query.root->produced_slots;
  query.columns = bind_targets(returning_list, {.name = "RETURNING"});
  for (ScopeColumn& column : query.columns) {
    column.expression = resolve_unknown_type(column.expression);
  }
  return query;
}

}  // namespace quorate::sql
