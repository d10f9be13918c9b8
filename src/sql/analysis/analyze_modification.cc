// INSERT, UPDATE, DELETE and MERGE.

#include <algorithm>
#include <array>

#include "sql/analysis/query_analyzer.h"
#include "sql/types/user_types.h"

namespace quorate::sql {
namespace {

bool is_plain_values(const PgQuery__SelectStmt& select) {
  return select.n_values_lists > 0 && select.n_sort_clause == 0 && select.limit_count == nullptr &&
         select.limit_offset == nullptr && select.n_locking_clause == 0 &&
         select.with_clause == nullptr;
}

ResolvedAction make_insert_action(PgQuery__OverridingKind overriding) {
  return {.command = CommandKind::insert,
          .overriding = overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE
                            ? Overriding::system_value
                        : overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE
                            ? Overriding::user_value
                            : Overriding::none};
}

ColumnIndex resolve_target_column(const Relation& target, std::string_view name) {
  if (const std::optional<ColumnIndex> column = target.find_column(name)) {
    return *column;
  }
  throw_sql_error(SqlState::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
                  name, target.name);
}

// Makes the names of `entry` mean another version of its row.
void assign_range(RangeEntry& entry, RangeId range) {
  entry.range = range;
  for (ScopeColumn& column : entry.columns) {
    column.range = range;
  }
  for (ScopeColumn& column : entry.row_columns) {
    column.range = range;
  }
}

// Returns the values of the query's columns within `action`.
ResolvedList add_source(ResolvedAction& action, const QueryPtr& query) {
  std::size_t index = 0;
  for (const QueryPtr& source : action.sources) {
    index += source->column_count;
  }
  action.sources.push_back(query);
  ResolvedList values;
  for (const NamedValue& column : query->get_columns()) {
    // An untyped literal or parameter gets the type of the column that receives it.
    const Type type = column.value->type;
    values.push_back(type.is(types::unknown) ? column.value : make_placeholder(index, type));
    ++index;
  }
  return values;
}

}  // namespace

QueryPtr QueryAnalyzer::analyze_modification(const Node& statement) {
  const NestedScope scope(names_);
  const auto modification = std::make_shared<Modification>();
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      analyze_insert(*statement.insert_stmt, *modification);
      break;
    case PG_QUERY__NODE__NODE_UPDATE_STMT:
      analyze_update(*statement.update_stmt, *modification);
      break;
    case PG_QUERY__NODE__NODE_DELETE_STMT:
      analyze_delete(*statement.delete_stmt, *modification);
      break;
    case PG_QUERY__NODE__NODE_MERGE_STMT:
      analyze_merge(*statement.merge_stmt, *modification);
      break;
    default:
      throw_unsupported(fmt::format("planning a statement of kind {}", get_node_name(statement)));
  }
  scope->query->modification = modification;
  return scope->query;
}

void QueryAnalyzer::analyze_insert(const PgQuery__InsertStmt& insert, Modification& modification) {
  analyze_with_clause(insert.with_clause);
  RangeEntry row = analyze_target(*insert.relation, CommandKind::insert, modification);
  const Relation& target = *modification.target;
  const NodeList column_names = QUORATE_NODES(insert, cols);
  ResolvedAction& action = modification.actions.emplace_back(make_insert_action(insert.override));
  if (insert.select_stmt == nullptr) {
    action.rows.emplace_back();
  } else if (const PgQuery__SelectStmt& select = *insert.select_stmt->select_stmt;
             is_plain_values(select)) {
    const ScopedAssignment clause(
        get_scope().clause, {.name = "VALUES", .allows_set_functions = select.n_values_lists == 1});
    for (const Node* node : QUORATE_NODES(select, values_lists)) {
      add_insert_row(action, target, column_names,
                     analyze_row_values(get_list_items(*node), /*allows_default=*/true));
    }
  } else {
    add_insert_row(action, target, column_names,
                   add_source(action, analyze_select(select, UnknownTypes::keep)));
  }
  if (insert.on_conflict_clause != nullptr) {
    modification.excluded_range = names_.allocate_range();
    modification.conflict =
        analyze_conflict_clause(*insert.on_conflict_clause, row, modification.excluded_range);
  }
  assign_range(row, modification.new_range);
  get_scope().entries.push_back(std::move(row));
  analyze_returning_list(QUORATE_NODES(insert, returning_list));
}

void QueryAnalyzer::analyze_update(const PgQuery__UpdateStmt& update, Modification& modification) {
  analyze_with_clause(update.with_clause);
  get_scope().entries.push_back(
      analyze_target(*update.relation, CommandKind::update, modification));
  analyze_from_clause(QUORATE_NODES(update, from_clause));
  get_query().where = analyze_condition(update.where_clause, {.name = "WHERE"});
  modification.actions.push_back(
      analyze_assignments(*modification.target, QUORATE_NODES(update, target_list)));
  assign_range(get_scope().entries[0], modification.new_range);
  analyze_returning_list(QUORATE_NODES(update, returning_list));
}

void QueryAnalyzer::analyze_delete(const PgQuery__DeleteStmt& statement,
                                   Modification& modification) {
  analyze_with_clause(statement.with_clause);
  get_scope().entries.push_back(
      analyze_target(*statement.relation, CommandKind::remove, modification));
  analyze_from_clause(QUORATE_NODES(statement, using_clause));
  get_query().where = analyze_condition(statement.where_clause, {.name = "WHERE"});
  modification.actions.push_back({.command = CommandKind::remove});
  analyze_returning_list(QUORATE_NODES(statement, returning_list));
}

void QueryAnalyzer::analyze_merge(const PgQuery__MergeStmt& merge, Modification& modification) {
  Scope& scope = get_scope();
  if (merge.with_clause != nullptr && merge.with_clause->recursive != 0) {
    throw SqlError(SqlState::syntax_error, "WITH RECURSIVE is not supported for MERGE statement");
  }
  analyze_with_clause(merge.with_clause);
  const RangeEntry old_row = analyze_target(*merge.relation, CommandKind::merge, modification);
  const Relation& target = *modification.target;
  if (target.kind == RelationKind::view) {
    throw_unsupported("MERGE into a view");
  }
  const Node* source_item = merge.source_relation;
  analyze_from_clause({&source_item, 1});
  const std::vector<RangeEntry> source_entries = scope.entries;
  names_.append_entries(scope.entries, {old_row});
  scope.query->where = analyze_condition(merge.join_condition, {.name = "JOIN conditions"});

  std::array<bool, 2> has_unconditional_clause = {};
  for (const Node* node : QUORATE_NODES(merge, merge_when_clauses)) {
    const PgQuery__MergeWhenClause& clause = *node->merge_when_clause;
    const bool is_matched = clause.matched != 0;
    if (std::exchange(has_unconditional_clause.at(is_matched ? 1 : 0),
                      clause.condition == nullptr)) {
      throw SqlError(SqlState::syntax_error,
                     "unreachable WHEN clause specified after unconditional WHEN clause");
    }
    const ScopedAssignment entries(scope.entries, is_matched ? scope.entries : source_entries);
    ResolvedPtr condition = analyze_condition(clause.condition, {.name = "MERGE WHEN conditions"});
    ResolvedAction action;
    if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
      const ScopedAssignment values_clause(scope.clause, {.name = "VALUES"});
      action = make_insert_action(clause.override);
      add_insert_row(action, target, QUORATE_NODES(clause, target_list),
                     analyze_row_values(QUORATE_NODES(clause, values), /*allows_default=*/true));
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
      action = analyze_assignments(target, QUORATE_NODES(clause, target_list));
    } else if (clause.command_type == PG_QUERY__CMD_TYPE__CMD_DELETE) {
      action.command = CommandKind::remove;
    }
    action.is_matched = is_matched;
    action.condition = std::move(condition);
    modification.actions.push_back(std::move(action));
  }
}

RangeEntry QueryAnalyzer::analyze_target(const PgQuery__RangeVar& range, CommandKind command,
                                         Modification& modification) {
  const Relation& target = resolve_relation(range);
  require_modifiable_relation(target);
  modification = {.command = command,
                  .target = &target,
                  .excludes_partitions = target.partitioning && range.inh == 0,
                  .alias = range.alias != nullptr ? range.alias->aliasname : range.relname,
                  .old_range = names_.allocate_range(),
                  .new_range = names_.allocate_range()};
  RangeEntry entry = names_.make_relation_entry(target, modification.alias, modification.old_range);
  entry.has_explicit_alias = range.alias != nullptr;
  names_.hide_unbound_columns(entry, /*alias_count=*/0);
  return entry;
}

void QueryAnalyzer::analyze_returning_list(NodeList targets) {
  analyze_targets(targets, {.name = "RETURNING"});
  for (NamedValue& column : get_query().targets) {
    column.value = coercer_.resolve_unknown_type(column.value);
  }
}

std::vector<ColumnIndex> QueryAnalyzer::resolve_insert_columns(const Relation& target,
                                                               NodeList names,
                                                               std::size_t value_count) {
  std::vector<ColumnIndex> columns;
  for (const Node* node : names) {
    try {
      if (node->res_target->n_indirection > 0) {
        throw_unsupported("inserting into an element or a field of a column");
      }
      const ColumnIndex index = resolve_target_column(target, node->res_target->name);
      if (std::ranges::count(columns, index) > 0) {
        throw_sql_error(SqlState::duplicate_column, "column \"{}\" specified more than once",
                        node->res_target->name);
      }
      columns.push_back(index);
    } catch (SqlError& error) {
      coercer_.set_error_position(error, node->res_target->location);
      throw;
    }
  }
  for (ColumnIndex index = 0; const Column& column : target.columns) {
    if (names.empty() && column.is_visible() && columns.size() < value_count) {
      columns.push_back(index);
    }
    ++index;
  }
  if (value_count != columns.size()) {
    throw SqlError(SqlState::syntax_error, value_count > columns.size()
                                               ? "INSERT has more expressions than target columns"
                                               : "INSERT has more target columns than expressions");
  }
  return columns;
}

void QueryAnalyzer::add_insert_row(ResolvedAction& action, const Relation& target,
                                   NodeList column_names, ResolvedList row) {
  if (action.rows.empty()) {
    action.columns = resolve_insert_columns(target, column_names, row.size());
  } else if (row.size() != action.columns.size()) {
    throw SqlError(SqlState::syntax_error, "VALUES lists must all be the same length");
  }
  for (std::size_t position = 0; position < row.size(); ++position) {
    if (row[position] != nullptr) {
      row[position] =
          coercer_.coerce_to_column(row[position], target.columns[action.columns[position]]);
    }
  }
  action.rows.push_back(std::move(row));
}

ResolvedAction QueryAnalyzer::analyze_assignments(const Relation& target, NodeList assignments) {
  const ScopedAssignment clause(get_scope().clause, {.name = "UPDATE"});
  ResolvedAction action{.command = CommandKind::update};
  ResolvedList row_values;
  for (const Node* node : assignments) {
    const PgQuery__ResTarget& syntax = *node->res_target;
    try {
      ColumnAssignment assignment{.location = syntax.location};
      if (syntax.val->node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) {
        const PgQuery__MultiAssignRef& reference = *syntax.val->multi_assign_ref;
        if (reference.colno == 1) {
          row_values = analyze_multiple_assignment(reference, action);
        }
        assignment.value = row_values[reference.colno - 1];
      } else if (syntax.val->node_case != PG_QUERY__NODE__NODE_SET_TO_DEFAULT) {
        assignment.value = analyze_expression(*syntax.val);
      }
      assignment.column = resolve_target_column(target, syntax.name);
      const Column& column = target.columns[assignment.column];
      if (syntax.n_indirection > 0 && is_composite_type(column.type) &&
          assignment.value != nullptr) {
        Type type = column.type;
        for (const Node* step : QUORATE_NODES(syntax, indirection)) {
          if (step->node_case != PG_QUERY__NODE__NODE_STRING || !is_composite_type(type)) {
            throw_unsupported("assigning to a part of a field other than its own fields");
          }
          const RecordShape shape = resolve_record_shape(type, *context_.evaluation);
          const auto field = std::ranges::find(*shape, get_string(*step), &RecordField::name);
          if (field == shape->end()) {
            throw_sql_error(SqlState::undefined_column, "type {} has no field \"{}\"",
                            coercer_.describe_type(type), get_string(*step));
          }
          assignment.field_path.push_back(field - shape->begin());
          type = field->type;
        }
        assignment.value =
            coercer_.coerce_to_column(assignment.value, {.name = column.name, .type = type});
      } else if (syntax.n_indirection > 0) {
        ResolvedList positions;
        for (const Node* step : QUORATE_NODES(syntax, indirection)) {
          if (step->node_case != PG_QUERY__NODE__NODE_A_INDICES || step->a_indices->is_slice != 0 ||
              !is_array_type(column.type) || assignment.value == nullptr) {
            throw_unsupported("assigning to a part of a column other than one array element");
          }
          positions.push_back(analyze_array_position(*step->a_indices->uidx));
        }
        // Those of several dimensions are passed as an array.
        assignment.position = positions.size() == 1 ? positions[0]
                                                    : make_resolved(ResolvedKind::array_constructor,
                                                                    types::int4_array, positions);
        assignment.value = coercer_.coerce_to_column(
            assignment.value, {.name = column.name, .type = get_element_type(column.type)});
      } else if (assignment.value != nullptr) {
        assignment.value = coercer_.coerce_to_column(assignment.value, column);
      }
      action.assignments.push_back(std::move(assignment));
    } catch (SqlError& error) {
      coercer_.set_error_position(error, syntax.location);
      throw;
    }
  }
  return action;
}

ResolvedList QueryAnalyzer::analyze_multiple_assignment(const PgQuery__MultiAssignRef& assignment,
                                                        ResolvedAction& action) {
  const Node& source = *assignment.source;
  ResolvedList values;
  if (source.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    values = analyze_row_values(QUORATE_NODES(*source.row_expr, args), /*allows_default=*/true);
  } else if (source.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
             source.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    values = add_source(action, analyze_subquery_body(*source.sub_link->subselect));
  } else {
    throw SqlError(SqlState::feature_not_supported,
                   "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() "
                   "expression");
  }
  if (values.size() != static_cast<std::size_t>(assignment.ncolumns)) {
    throw SqlError(SqlState::syntax_error, "number of columns does not match number of values");
  }
  return values;
}

ConflictClause QueryAnalyzer::analyze_conflict_clause(const PgQuery__OnConflictClause& clause,
                                                      const RangeEntry& old_row,
                                                      RangeId excluded_range) {
  const ScopedAssignment entries(get_scope().entries, {old_row});
  ConflictClause result;
  if (clause.infer != nullptr) {
    result.constraint_name = clause.infer->conname;
    for (const Node* node : QUORATE_NODES(*clause.infer, index_elems)) {
      const PgQuery__IndexElem& element = *node->index_elem;
      if (element.n_collation > 0 || element.n_opclass > 0) {
        throw_unsupported("a collation or an operator class in ON CONFLICT");
      }
      if (element.expr != nullptr) {
        result.keys.push_back(analyze_in_clause(*element.expr, {.name = "index expressions"}));
      } else if (const ScopeColumn* column = find_named_column(old_row.columns, element.name)) {
        result.keys.push_back(column->make_reference());
      } else {
        throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", element.name);
      }
    }
    result.predicate = analyze_condition(clause.infer->where_clause, {.name = "index predicates"});
  }
  if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_NOTHING) {
    return result;
  }
  if (clause.infer == nullptr) {
    throw SqlError(SqlState::syntax_error,
                   "ON CONFLICT DO UPDATE requires inference specification or constraint name")
        .with_hint("For example, ON CONFLICT (column_name).");
  }
  assign_range(
      get_scope().entries.emplace_back(RangeEntry{
          .alias = "excluded", .columns = old_row.columns, .row_columns = old_row.row_columns}),
      excluded_range);
  result.action = analyze_assignments(*old_row.relation, QUORATE_NODES(clause, target_list));
  result.action.condition = analyze_condition(clause.where_clause, {.name = "WHERE"});
  return result;
}

void require_modifiable_relation(const Relation& relation) {
  if (relation.kind == RelationKind::sequence || relation.is_materialized_view()) {
    throw_sql_error(SqlState::wrong_object_type, "cannot change {} \"{}\"",
                    relation.get_kind_name(), relation.name);
  }
  if (relation.kind == RelationKind::virtual_table) {
    throw_sql_error(SqlState::insufficient_privilege, "permission denied for table {}",
                    relation.name);
  }
}

}  // namespace quorate::sql
