// INSERT, UPDATE, DELETE and MERGE.

#include <algorithm>
#include <ranges>

#include "sql/catalog/domain.h"
#include "sql/catalog/privileges.h"
#include "sql/definitions/stored_definition.h"
#include "sql/planner/predicates.h"
#include "sql/planner/query_lowering.h"
#include "sql/table/row_codec.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

// As in PostgreSQL, a NULL that needs no conversion is no default.
bool has_default(const Domain& domain, StatementContext& context) {
  if (domain.default_expression.empty()) {
    return false;
  }
  const ResolvedPtr value = load_expression(domain.default_expression, {}, {}, context);
  return !value->is_constant() || !value->value.is_null() || value->type.typmod != -1 ||
         is_domain_type(value->type);
}

// Decided without the definitions of the referencing tables.
bool may_remove_unique_key(const ModifyNode& modify) {
  const Relation& table = *modify.table;
  const auto may_remove_key = [&table](const ModifyAction& action) {
    if (action.command != CommandKind::update) {
      return action.command == CommandKind::remove;
    }
    const auto may_change_key = [&](const IndexKey& key) {
      return key.column && (action.values[*key.column] != nullptr ||
                            table.columns[*key.column].generation == ColumnGeneration::stored);
    };
    // A trigger can change any column, and a row can leave its partition.
    return !table.triggers.empty() || table.partitioning ||
           std::ranges::any_of(table.indexes, [&](const Index& index) {
             return index.is_unique && std::ranges::any_of(index.keys, may_change_key);
           });
  };
  return std::ranges::any_of(modify.actions, may_remove_key) ||
         (modify.conflict_action && may_remove_key(*modify.conflict_action));
}

// As columns of the relation that the statement names.
std::vector<ColumnIndex> list_assigned_columns(const ResolvedAction& action) {
  std::vector<ColumnIndex> columns = action.columns;
  columns.resize(action.rows.empty() ? 0 : action.rows[0].size());
  for (const ColumnAssignment& assignment : action.assignments) {
    columns.push_back(assignment.column);
  }
  return columns;
}

}  // namespace

LoweredQuery QueryLowering::lower_modification(const Modification& modification) {
  is_writing_ = true;
  ModifyTarget target =
      lower_target(*modification.target, modification.alias, modification.command,
                   modification.target->kind == RelationKind::view && reads_target(modification));
  target.excludes_partitions |= modification.excludes_partitions;
  target.is_read = target.node.table->has_row_security && reads_target(modification);
  ranges_[modification.old_range] = target.old_row;
  ranges_[modification.new_range] = target.new_row;
  PlanNodePtr input;
  if (modification.command == CommandKind::insert) {
    input = lower_insert(modification, target);
  } else if (modification.command == CommandKind::merge) {
    input = lower_merge(modification, target);
  } else {
    input = lower_from_clause(
        make_node(FilterNode{target.view_conditions},
                  {target.view_rows != nullptr ? target.view_rows : lower_target_scan(target)}));
    if (level_->query.where != nullptr) {
      input = make_node(FilterNode{lower_conjuncts(level_->query.where)}, {input});
    }
    const ScopedAssignment definitions(level_->uses_definitions, true);
    target.node.actions.push_back(lower_action(modification.actions[0], target));
  }
  add_action_policies(target);
  if (const Relation& table = *target.node.table; table.kind != RelationKind::view) {
    target.node.write_plan = create_write_plan(table,
                                               may_remove_unique_key(target.node)
                                                   ? ModificationCause::statement
                                                   : ModificationCause::key_preserving_statement,
                                               context_);
  }
  LoweredQuery query{make_node(std::move(target.node), {std::move(input)})};
  const ScopedAssignment definitions(level_->uses_definitions, true);
  for (const NamedValue& column : level_->query.targets) {
    query.columns.push_back(lower_expression(*column.value));
  }
  return query;
}

PlanNodePtr QueryLowering::lower_insert(const Modification& modification, ModifyTarget& target) {
  const ResolvedAction& action = modification.actions[0];
  const Relation& table = *target.node.table;
  require_target_privilege(target, Privilege::insert, list_assigned_columns(action));
  const std::vector<ColumnIndex> columns = list_insert_columns(action, target);
  const LoweredQuery source = action.sources.empty() ? LoweredQuery{make_node(SingleRowNode{})}
                                                     : lower_query(*action.sources[0]);
  std::vector<ExpressionList> rows;
  rows.reserve(action.rows.size());
  for (const ResolvedList& row : action.rows) {
    const ScopedAssignment placeholders(placeholders_, source.columns);
    rows.push_back(lower_insert_row(row, table, columns, action.overriding));
    for (std::size_t position = 0; position < row.size(); ++position) {
      if (const auto entry = target.view_defaults.find(columns[position]);
          row[position] == nullptr && entry != target.view_defaults.end()) {
        rows.back()[position] = lower_default_value(*entry->second.first, entry->second.second);
      }
    }
  }
  LoweredQuery input = rows.size() > 1 ? make_values(rows)
                                       : LoweredQuery{add_set_function_nodes(source.root), rows[0]};
  // The select list is evaluated in its own order, before any column default.
  ProjectNode projection;
  for (ExpressionPtr& value : input.columns) {
    if (!action.sources.empty() && (value->is_volatile() || contains_subquery(*value))) {
      value = assign_to_new_slot(value, projection.assignments, "?column?");
    }
  }
  target.node.actions.push_back(make_insert_action(table, columns, input.columns));
  const std::span given_columns = std::span(columns).first(input.columns.size());
  for (const auto& [column, view_column] : target.view_defaults) {
    if (std::ranges::count(given_columns, column) == 0) {
      target.node.actions.back().values[column] =
          lower_default_value(*view_column.first, view_column.second);
    }
  }
  // An error in a constant must not consume a value of a sequence.
  if (body_.has_nextval_call) {
    for (const ExpressionList& row : rows) {
      for (const ExpressionPtr& value : row) {
        record_constant_parts(value);
      }
    }
  }

  if (const std::optional<ConflictClause>& conflict = modification.conflict) {
    target.node.conflict_target = lower_conflict_target(*conflict, target);
    target.node.conflict_action = ModifyAction{.command = CommandKind::select};
    if (conflict->action.command == CommandKind::update) {
      (ranges_[modification.excluded_range] = target.new_row).is_target = false;
      ranges_[modification.excluded_range].checks_columns = true;
      target.node.conflict_action = lower_action(conflict->action, target);
      target.node.conflict_action->condition = lower_clause(conflict->action.condition);
      target.node.conflict_view_conditions = target.view_conditions;
    }
  }
  return projection.assignments.empty() ? input.root
                                        : make_node(std::move(projection), {input.root});
}

PlanNodePtr QueryLowering::lower_merge(const Modification& modification, ModifyTarget& target) {
  const PlanNodePtr source = lower_from_clause();
  JoinNode join{.conditions = lower_conjuncts(level_->query.where)};
  const ScopedAssignment definitions(level_->uses_definitions, true);
  for (const ResolvedAction& action : modification.actions) {
    ExpressionList conditions = {
        make_expression(action.is_matched ? ExpressionKind::is_not_null : ExpressionKind::is_null,
                        types::boolean, {target.table->find_presence_marker()})};
    if (action.condition != nullptr) {
      conditions.push_back(lower_clause(action.condition));
    }
    if (action.command == CommandKind::insert) {
      join.kind = JoinKind::left;
    }
    target.node.actions.push_back(lower_action(action, target));
    target.node.actions.back().condition =
        make_junction(ExpressionKind::logical_and, std::move(conditions));
  }
  return make_node(std::move(join), {source, lower_target_scan(target)});
}

// The caller sets the condition. An insert has one row of values.
ModifyAction QueryLowering::lower_action(const ResolvedAction& action, const ModifyTarget& target) {
  if (action.command == CommandKind::update) {
    require_target_privilege(target, Privilege::update, list_assigned_columns(action));
    return lower_update_action(action, target);
  }
  if (action.command == CommandKind::insert) {
    require_target_privilege(target, Privilege::insert, list_assigned_columns(action));
    const Relation& table = *target.node.table;
    const std::vector<ColumnIndex> columns = list_insert_columns(action, target);
    return make_insert_action(table, columns,
                              lower_insert_row(action.rows[0], table, columns, action.overriding));
  }
  require_target_privilege(
      target, action.command == CommandKind::remove ? Privilege::delete_rows : Privilege::select);
  return {.command = action.command};
}

QueryLowering::ModifyTarget QueryLowering::lower_target(const Relation& relation,
                                                        std::string_view alias, CommandKind command,
                                                        bool reads_view) {
  require_modifiable_relation(relation);
  const bool is_view = relation.kind == RelationKind::view;
  if (is_view && std::ranges::none_of(relation.triggers, [command](const Trigger& trigger) {
        return trigger.is_for_each_row && trigger.has_event(get_trigger_event(command));
      })) {
    return lower_target_view(relation, command, reads_view);
  }
  ModifyTarget target{
      .node = {.command = command,
               .table = &relation,
               .view_triggers = is_view ? create_trigger_plan(relation, context_) : nullptr},
      .old_row = make_table_range(relation, alias, /*needs_indexes=*/true),
      .new_row = make_table_range(relation, alias, /*needs_indexes=*/false),
      .relations = {{&relation, get_reading_role()}}};
  target.table = target.old_row.table;
  target.old_row.is_target = target.new_row.is_target = true;
  target.node.old_row_slot = target.table->first_slot;
  target.node.new_row_slot = target.new_row.table->first_slot;
  for (const ColumnIndex index : list_all_columns(relation)) {
    target.table_columns.emplace_back(index);
  }
  if (is_view && command != CommandKind::insert) {
    target.view_rows = lower_view_rows(relation, target.node.old_row_slot);
  }
  return target;
}

PlanNodePtr QueryLowering::lower_target_scan(const ModifyTarget& target) {
  LoweredRange row{.relation = target.node.table, .table = target.table};
  PlanNodePtr scan = lower_table_scan(row, target.excludes_partitions);
  return add_policy_filter(
      std::move(scan), lower_target_policies(target, target.node.command, RowVersion::existing));
}

PlanNodePtr QueryLowering::lower_view_rows(const Relation& view, Slot first_slot) {
  LoweredQuery query = lower_query(OpenView(*this, view).get_query());
  convert_view_columns(query.columns, view);
  ProjectNode projection;
  for (const ExpressionPtr& column : query.columns) {
    projection.assignments.push_back({first_slot++, column});
  }
  return make_node(std::move(projection), {query.root});
}

const RelationSource* QueryLowering::find_updatable_source(const ResolvedQuery& query) {
  if (query.from.size() != 1 || !query.common_tables.empty() ||
      query.distinctness != Distinctness::all || query.is_grouped() || query.is_limited() ||
      query.has_window_calls || query.has_set_calls) {
    return nullptr;
  }
  return query.from[0].find_source<RelationSource>();
}

QueryLowering::ModifyTarget QueryLowering::lower_target_view(const Relation& view,
                                                             CommandKind command, bool reads_view) {
  const Oid writer_oid = get_reading_role();
  const OpenView open_view(*this, view);
  const ResolvedQuery& query = open_view.get_query();
  const auto throw_not_updatable = [&](std::string detail) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("cannot write to view \"{}\"", view.name))
        .with_detail(std::move(detail));
  };
  const RelationSource* source = find_updatable_source(query);
  if (source == nullptr) {
    throw_not_updatable(
        "Only a view of one table or view, without grouping, window functions, set-returning "
        "functions, DISTINCT, LIMIT or WITH, is automatically updatable.");
  }
  const FromItem& item = query.from[0];
  const NestedLevel level(*this, query);
  ModifyTarget target = lower_target(context_.catalog->get_relation(source->oid), get_alias(item),
                                     command, reads_view);
  target.relations.push_back({&view, writer_oid});
  target.excludes_partitions |= source->excludes_partitions;

  std::vector<std::optional<ColumnIndex>> table_columns;
  for (const NamedValue& column : query.get_columns().first(view.columns.size())) {
    const std::optional<ColumnIndex> source_column =
        column.value->kind == ResolvedKind::column
            ? std::optional(static_cast<ColumnIndex>(column.value->index))
            : std::nullopt;
    target.relations.back().source_columns.push_back(source_column);
    table_columns.push_back(source_column ? target.table_columns[*source_column] : std::nullopt);
  }
  if (command != CommandKind::remove &&
      table_columns == std::vector<std::optional<ColumnIndex>>(table_columns.size())) {
    throw_not_updatable("None of its columns is a column of its table.");
  }
  for (std::size_t index = 0; index < table_columns.size(); ++index) {
    const Domain* domain = context_.catalog->find_domain(view.columns[index].type.domain_oid);
    if (table_columns[index] && domain != nullptr && has_default(*domain, context_) &&
        target.node.table->columns[*table_columns[index]].generation != ColumnGeneration::stored) {
      target.view_defaults[*table_columns[index]] = {&view, static_cast<ColumnIndex>(index)};
    }
  }
  target.table_columns = std::move(table_columns);
  // The old row is last, because the view's condition reads it too.
  for (LoweredRange* row : {&target.new_row, &target.old_row}) {
    ranges_[item.range] = std::exchange(*row, {.relation = &view, .is_target = true});
    ranges_[item.range].is_target = reads_view;
    for (const NamedValue& column : query.get_columns()) {
      row->columns.push_back(lower_expression(*column.value));
    }
    convert_view_columns(row->columns, view);
  }
  std::ranges::copy(lower_conjuncts(query.where), std::back_inserter(target.view_conditions));
  return target;
}

void QueryLowering::require_target_privilege(const ModifyTarget& target, Privilege privilege,
                                             std::vector<ColumnIndex> columns) {
  // The order of the checks determines the error, and that of the mapping is the opposite.
  for (const TargetRelation& entry : target.relations) {
    require_privilege(*entry.relation, privilege, entry.role_oid);
  }
  for (const auto& [relation, role_oid, source_columns] : std::views::reverse(target.relations)) {
    require_privilege(*relation, privilege, role_oid, columns);
    for (ColumnIndex& column : columns) {
      column = column < source_columns.size() ? source_columns[column].value_or(system_column_index)
                                              : system_column_index;
    }
  }
}

}  // namespace quorate::sql
