// The values that INSERT and UPDATE give to columns, and ON CONFLICT.

#include <algorithm>

#include "sql/planner/binder.h"
#include "sql/planner/predicates.h"
#include "sql/table/row_codec.h"

namespace quorate::sql {
namespace {

bool is_default_keyword(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT;
}

std::string describe_generation(const Column& column) {
  return fmt::format(
      column.generation == ColumnGeneration::stored
          ? fmt::runtime("Column \"{}\" is a generated column.")
          : fmt::runtime("Column \"{}\" is an identity column defined as GENERATED ALWAYS."),
      column.name);
}

bool contains_all(const ExpressionList& list, const ExpressionList& elements) {
  return std::ranges::all_of(elements, [&](const ExpressionPtr& element) {
    return find_expression(list, *element).has_value();
  });
}

}  // namespace

ColumnIndex Binder::ModifyTarget::get_table_column(std::size_t position) const {
  if (!table_columns[position]) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot write to computed column \"{}\" of view \"{}\"",
                    old_row.columns[position].name, old_row.relation->name);
  }
  return *table_columns[position];
}

ColumnIndex Binder::ModifyTarget::resolve_table_column(std::string_view name) const {
  if (const ScopeColumn* column = find_named_column(old_row.columns, name)) {
    return get_table_column(column - old_row.columns.data());
  }
  throw_sql_error(SqlState::undefined_column, "column \"{}\" of relation \"{}\" does not exist",
                  name, old_row.relation->name);
}

ExpressionPtr Binder::bind_default_value(const Relation& table, ColumnIndex column_index) {
  const Column& column = table.columns[column_index];
  if (column.default_expression.empty() || column.generation == ColumnGeneration::stored) {
    return make_constant({}, column.type);
  }
  ExpressionPtr& value = default_values_[&column];
  if (value == nullptr) {
    const ScopedAssignment stored(is_in_stored_expression_, true);
    value = coerce_to_column(bind_stored_expression(column.default_expression, nullptr), column);
  }
  return value;
}

std::vector<ColumnIndex> Binder::bind_insert_columns(const ModifyTarget& target, NodeList names,
                                                     std::size_t value_count) {
  std::vector<ColumnIndex> columns;
  for (const Node* node : names) {
    try {
      if (node->res_target->n_indirection > 0) {
        throw_unsupported("inserting into an element or a field of a column");
      }
      const ColumnIndex index = target.resolve_table_column(node->res_target->name);
      if (std::ranges::count(columns, index) > 0) {
        throw_sql_error(SqlState::duplicate_column, "column \"{}\" specified more than once",
                        node->res_target->name);
      }
      columns.push_back(index);
    } catch (SqlError& error) {
      set_error_position(error, node->res_target->location);
      throw;
    }
  }
  const std::size_t column_count =
      names.empty() ? std::min(value_count, target.table_columns.size()) : names.size();
  while (columns.size() < column_count) {
    const ColumnIndex index = target.get_table_column(columns.size());
    if (std::ranges::count(columns, index) > 0) {
      throw_sql_error(SqlState::syntax_error, "multiple assignments to same column \"{}\"",
                      target.node.table->columns[index].name);
    }
    columns.push_back(index);
  }
  if (value_count != columns.size()) {
    throw SqlError(SqlState::syntax_error, value_count > columns.size()
                                               ? "INSERT has more expressions than target columns"
                                               : "INSERT has more target columns than expressions");
  }
  return columns;
}

ExpressionList Binder::bind_row_values(NodeList nodes, bool allows_default) {
  ExpressionList values;
  values.reserve(nodes.size());
  for (const Node* node : nodes) {
    if (node->node_case == PG_QUERY__NODE__NODE_COLUMN_REF ||
        node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION) {
      std::vector<ScopeColumn> fields;
      append_expanded_columns(fields, *node);
      std::ranges::transform(fields, std::back_inserter(values), &ScopeColumn::expression);
    } else {
      values.push_back(allows_default && is_default_keyword(*node) ? nullptr
                                                                   : bind_expression(*node));
    }
  }
  return values;
}

void Binder::convert_insert_row(ExpressionList& values, const Relation& table,
                                const std::vector<ColumnIndex>& columns,
                                PgQuery__OverridingKind overriding) {
  for (std::size_t position = 0; position < values.size(); ++position) {
    const Column& column = table.columns[columns[position]];
    ExpressionPtr& value = values[position];
    if (value != nullptr) {
      value = coerce_to_column(value, column);
      const bool is_stored = column.generation == ColumnGeneration::stored;
      if (is_stored || (column.generation == ColumnGeneration::identity_always &&
                        overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_NOT_SET)) {
        throw SqlError(
            SqlState::generated_always,
            fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name))
            .with_detail(describe_generation(column))
            .with_hint(is_stored ? "" : "Use OVERRIDING SYSTEM VALUE to override.");
      }
    }
    if (value == nullptr || (column.generation != ColumnGeneration::none &&
                             overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE)) {
      value = bind_default_value(table, columns[position]);
    }
  }
}

ModifyAction Binder::make_insert_action(const Relation& table,
                                        const std::vector<ColumnIndex>& columns,
                                        const ExpressionList& values) {
  ModifyAction action{.command = CommandKind::insert,
                      .values = ExpressionList(table.columns.size())};
  for (std::size_t position = 0; position < values.size(); ++position) {
    action.values[columns[position]] = values[position];
  }
  for (const ColumnIndex index : list_all_columns(table)) {
    if (action.values[index] == nullptr && table.columns[index].is_visible()) {
      action.values[index] = bind_default_value(table, index);
    }
  }
  return action;
}

ModifyAction Binder::bind_update_action(const ModifyTarget& target, NodeList assignments) {
  const Relation& table = *target.node.table;
  require_target_privilege(target, Privilege::update);
  const ScopedAssignment clause(scope_->clause, {.name = "UPDATE"});
  ModifyAction action{.command = CommandKind::update,
                      .values = ExpressionList(table.columns.size())};
  ExpressionList row_values;
  for (const Node* node : assignments) {
    const PgQuery__ResTarget& assignment = *node->res_target;
    try {
      // Null stands for DEFAULT.
      ExpressionPtr value;
      if (assignment.val->node_case == PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) {
        const PgQuery__MultiAssignRef& reference = *assignment.val->multi_assign_ref;
        if (reference.colno == 1) {
          row_values = bind_multiple_assignment(reference);
        }
        value = row_values[reference.colno - 1];
      } else if (!is_default_keyword(*assignment.val)) {
        value = bind_expression(*assignment.val);
      }

      const ColumnIndex index = target.resolve_table_column(assignment.name);
      const Column& column = table.columns[index];
      ExpressionPtr& column_value = action.values[index];
      // DEFAULT means that of the view's column, which has none.
      if (value == nullptr && target.old_row.relation != &table && assignment.n_indirection == 0) {
        value = make_constant({}, column.type);
      }
      if (value != nullptr && (column.generation == ColumnGeneration::stored ||
                               column.generation == ColumnGeneration::identity_always)) {
        throw SqlError(SqlState::generated_always,
                       fmt::format("column \"{}\" can only be updated to DEFAULT", column.name))
            .with_detail(describe_generation(column));
      }
      if (assignment.n_indirection > 0) {
        const Node& step = *assignment.indirection[0];
        if (assignment.n_indirection > 1 || step.node_case != PG_QUERY__NODE__NODE_A_INDICES ||
            step.a_indices->is_slice != 0 || !is_array_type(column.type) || value == nullptr) {
          throw_unsupported("assigning to a part of a column other than one array element");
        }
        const Column element{.name = column.name, .type = get_element_type(column.type)};
        column_value = finish_expression(
            ExpressionKind::element_update, column.type,
            {column_value != nullptr
                 ? column_value
                 : make_slot_reference(target.node.old_row_slot + index, column.type),
             bind_array_position(*step.a_indices->uidx), coerce_to_column(value, element)});
      } else if (column_value != nullptr) {
        throw_sql_error(SqlState::syntax_error, "multiple assignments to same column \"{}\"",
                        column.name);
      } else {
        column_value =
            value != nullptr ? coerce_to_column(value, column) : bind_default_value(table, index);
        record_constant_parts(column_value);
      }
    } catch (SqlError& error) {
      set_error_position(error, assignment.location);
      throw;
    }
  }
  return action;
}

ExpressionList Binder::bind_multiple_assignment(const PgQuery__MultiAssignRef& assignment) {
  const Node& source = *assignment.source;
  ExpressionList values;
  if (source.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    values = bind_row_values(QUORATE_NODES(*source.row_expr, args), /*allows_default=*/true);
  } else if (source.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
             source.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK) {
    const BoundQuery query = bind_subquery_body(*source.sub_link->subselect);
    const ExpressionPtr record =
        make_subquery({.root = query.root, .outputs = {make_row(query.columns)}}, types::record);
    if (record->is_volatile()) {
      throw_unsupported("a volatile correlated subquery in a multiple-column assignment");
    }
    for (std::size_t index = 0; index < query.columns.size(); ++index) {
      values.push_back(select_field(record, index));
    }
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

void Binder::bind_conflict_clause(const PgQuery__OnConflictClause& clause, ModifyTarget& target) {
  scope_->entries = {target.old_row};
  if (clause.infer != nullptr) {
    target.node.conflict_arbiters = infer_arbiters(*clause.infer, target.old_row);
  }
  if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_NOTHING) {
    target.node.conflict_action = ModifyAction{.command = CommandKind::select};
    return;
  }
  if (clause.infer == nullptr) {
    throw SqlError(SqlState::syntax_error,
                   "ON CONFLICT DO UPDATE requires inference specification or constraint name")
        .with_hint("For example, ON CONFLICT (column_name).");
  }
  RangeEntry excluded{.alias = "excluded", .columns = target.new_row.columns};
  for (ScopeColumn& column : excluded.columns) {
    column.relation = nullptr;
  }
  scope_->entries.push_back(std::move(excluded));
  ModifyAction action = bind_update_action(target, QUORATE_NODES(clause, target_list));
  if (clause.where_clause != nullptr) {
    action.condition = bind_condition(*clause.where_clause, {.name = "WHERE"});
  }
  target.node.conflict_action = std::move(action);
  target.node.conflict_view_conditions = target.view_conditions;
}

std::vector<const Index*> Binder::infer_arbiters(const PgQuery__InferClause& clause,
                                                 const RangeEntry& target) {
  const Relation& table = *target.table->relation;
  if (*clause.conname != '\0') {
    const Constraint* constraint = table.find_constraint(clause.conname);
    // The index of a pending constraint does not have every row yet.
    if (constraint == nullptr ||
        (constraint->has_own_index() && !table.find_index(constraint->index_oid)->is_ready)) {
      throw_sql_error(SqlState::undefined_object,
                      "constraint \"{}\" for table \"{}\" does not exist", clause.conname,
                      table.name);
    }
    if (constraint->kind != ConstraintKind::primary_key &&
        constraint->kind != ConstraintKind::unique) {
      throw SqlError(SqlState::wrong_object_type,
                     "constraint in ON CONFLICT clause has no associated index");
    }
    require_relation_privilege(*target.relation, Privilege::select);
    return {table.find_index(constraint->index_oid)};
  }

  ExpressionList keys;
  for (const Node* node : QUORATE_NODES(clause, index_elems)) {
    const PgQuery__IndexElem& element = *node->index_elem;
    if (element.n_collation > 0 || element.n_opclass > 0) {
      throw_unsupported("a collation or an operator class in ON CONFLICT");
    }
    if (element.expr != nullptr) {
      keys.push_back(bind_in_clause(*element.expr, {.name = "index expressions"}));
    } else if (const ScopeColumn* column = find_named_column(target.columns, element.name)) {
      keys.push_back(use_column(*column));
    } else {
      throw_sql_error(SqlState::undefined_column, "column \"{}\" does not exist", element.name);
    }
  }
  ExpressionList conditions;
  if (clause.where_clause != nullptr) {
    append_conjuncts(conditions,
                     bind_condition(*clause.where_clause, {.name = "index predicates"}));
  }
  std::vector<const Index*> arbiters;
  for (const BoundIndex& index : target.table->indexes) {
    if (index.index->is_unique && index.index->is_ready && contains_all(index.keys, keys) &&
        contains_all(keys, index.keys) &&
        is_implied(index.predicate_conjuncts, conditions, [&](const ExpressionPtr& condition) {
          return finish_expression(*condition)->value.is_true();
        })) {
      arbiters.push_back(index.index);
    }
  }
  if (arbiters.empty()) {
    throw SqlError(SqlState::invalid_column_reference,
                   "there is no unique or exclusion constraint matching the ON CONFLICT "
                   "specification");
  }
  return arbiters;
}

}  // namespace quorate::sql
