// The values that INSERT and UPDATE give to columns, and the arbiters of ON CONFLICT.

#include <algorithm>

#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/privileges.h"
#include "sql/definitions/stored_definition.h"
#include "sql/parser/parser.h"
#include "sql/planner/conflict_arbiters.h"
#include "sql/planner/query_lowering.h"
#include "sql/table/row_codec.h"
#include "sql/types/user_types.h"

namespace quorate::sql {
namespace {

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

const Index& resolve_arbiter_constraint(const Relation& table, std::string_view name) {
  const Constraint* constraint = table.find_constraint(name);
  // The index of a pending constraint does not have every row yet.
  if (constraint == nullptr ||
      (constraint->has_own_index() && !table.find_index(constraint->index_oid)->is_ready)) {
    throw_sql_error(SqlState::undefined_object, "constraint \"{}\" for table \"{}\" does not exist",
                    name, table.name);
  }
  if (!constraint->has_own_index()) {
    throw SqlError(SqlState::wrong_object_type,
                   "constraint in ON CONFLICT clause has no associated index");
  }
  return *table.find_index(constraint->index_oid);
}

}  // namespace

ColumnIndex QueryLowering::ModifyTarget::get_table_column(ColumnIndex column) const {
  if (!table_columns[column]) {
    throw_sql_error(SqlState::feature_not_supported,
                    "cannot write to computed column \"{}\" of view \"{}\"",
                    old_row.relation->columns[column].name, old_row.relation->name);
  }
  return *table_columns[column];
}

ExpressionPtr QueryLowering::lower_default_value(const Relation& table, ColumnIndex column_index) {
  const Column& column = table.columns[column_index];
  if ((column.default_expression.empty() && !is_domain_type(column.type)) ||
      column.generation == ColumnGeneration::stored) {
    return make_constant({}, column.type);
  }
  ExpressionPtr& value = default_values_[&column];
  if (value == nullptr) {
    const ScopedAssignment forbidden(forbids_subqueries_, true);
    value = lower_expression(*load_default_value(column, table, context_));
  }
  return value;
}

std::vector<ColumnIndex> QueryLowering::list_insert_columns(const ResolvedAction& action,
                                                            const ModifyTarget& target) {
  std::vector<ColumnIndex> columns;
  for (const ColumnIndex column : action.columns) {
    const ColumnIndex index = target.get_table_column(column);
    if (std::ranges::count(columns, index) > 0) {
      throw_sql_error(SqlState::syntax_error, "multiple assignments to same column \"{}\"",
                      target.node.table->columns[index].name);
    }
    columns.push_back(index);
  }
  return columns;
}

ExpressionList QueryLowering::lower_insert_row(const ResolvedList& row, const Relation& table,
                                               const std::vector<ColumnIndex>& columns,
                                               Overriding overriding) {
  ExpressionList values;
  values.reserve(row.size());
  for (std::size_t position = 0; position < row.size(); ++position) {
    const Column& column = table.columns[columns[position]];
    const bool is_stored = column.generation == ColumnGeneration::stored;
    if (row[position] != nullptr &&
        (is_stored || (column.generation == ColumnGeneration::identity_always &&
                       overriding == Overriding::none))) {
      throw SqlError(
          SqlState::generated_always,
          fmt::format("cannot insert a non-DEFAULT value into column \"{}\"", column.name))
          .with_detail(describe_generation(column))
          .with_hint(is_stored ? "" : "Use OVERRIDING SYSTEM VALUE to override.");
    }
    const bool uses_default =
        row[position] == nullptr || (column.is_identity() && overriding == Overriding::user_value);
    values.push_back(uses_default ? lower_default_value(table, columns[position])
                                  : lower_expression(*row[position]));
  }
  return values;
}

ModifyAction QueryLowering::make_insert_action(const Relation& table,
                                               const std::vector<ColumnIndex>& columns,
                                               const ExpressionList& values) {
  ModifyAction action{.command = CommandKind::insert,
                      .values = ExpressionList(table.columns.size())};
  for (std::size_t position = 0; position < values.size(); ++position) {
    action.values[columns[position]] = values[position];
  }
  for (const ColumnIndex index : list_all_columns(table)) {
    if (action.values[index] == nullptr && table.columns[index].is_visible()) {
      action.values[index] = lower_default_value(table, index);
    }
  }
  return action;
}

ModifyAction QueryLowering::lower_update_action(const ResolvedAction& action,
                                                const ModifyTarget& target) {
  ExpressionList source_columns;
  for (const QueryPtr& source : action.sources) {
    std::ranges::copy(lower_row_subquery(*source), std::back_inserter(source_columns));
  }
  if (std::ranges::any_of(source_columns, &Expression::is_volatile)) {
    throw_unsupported("a volatile correlated subquery in a multiple-column assignment");
  }
  const ScopedAssignment placeholders(placeholders_, source_columns);
  ModifyAction result{.command = CommandKind::update,
                      .values = ExpressionList(target.node.table->columns.size())};
  for (const ColumnAssignment& assignment : action.assignments) {
    try {
      lower_assignment(assignment, target, result.values);
    } catch (SqlError& error) {
      error.position = get_error_position(source_text_, assignment.location);
      throw;
    }
  }
  // The assigned parts may violate the domain of the whole value.
  for (const ColumnAssignment& assignment : action.assignments) {
    const ColumnIndex index = target.get_table_column(assignment.column);
    if (const Type type = target.node.table->columns[index].type; is_domain_type(type)) {
      result.values[index] = make_conversion(result.values[index], type);
    }
  }
  return result;
}

ExpressionPtr QueryLowering::replace_field(const ExpressionPtr& row,
                                           std::span<const std::size_t> path,
                                           const ExpressionPtr& value) {
  if (path.empty()) {
    return value;
  }
  const RecordShape shape = resolve_record_shape(row->type, *context_.evaluation);
  // `row` contains the values of the earlier assignments, which must be evaluated once.
  return make_let(row, [&](const ExpressionPtr& old_row) {
    ExpressionList fields;
    for (const RecordField& field : *shape) {
      fields.push_back(select_field(old_row, fields.size(), field.type));
    }
    fields[path[0]] = replace_field(fields[path[0]], path.subspan(1), value);
    return make_conversion(make_row(std::move(fields), shape), row->type);
  });
}

void QueryLowering::lower_assignment(const ColumnAssignment& assignment, const ModifyTarget& target,
                                     ExpressionList& values) {
  const Relation& table = *target.node.table;
  const ColumnIndex index = target.get_table_column(assignment.column);
  const Column& column = table.columns[index];
  ExpressionPtr value = assignment.value != nullptr ? lower_expression(*assignment.value) : nullptr;
  // DEFAULT means that of the view's column, which has at most that of its domain.
  if (value == nullptr && target.old_row.relation != &table) {
    value = lower_default_value(*target.old_row.relation, assignment.column);
  }
  if (value != nullptr && (column.generation == ColumnGeneration::stored ||
                           column.generation == ColumnGeneration::identity_always)) {
    throw SqlError(SqlState::generated_always,
                   fmt::format("column \"{}\" can only be updated to DEFAULT", column.name))
        .with_detail(describe_generation(column));
  }
  if (assignment.position != nullptr || !assignment.field_path.empty()) {
    const Type type = is_domain_type(column.type) ? column.type.get_base_type() : column.type;
    const ExpressionPtr container =
        values[index] != nullptr ? values[index]
                                 : make_slot_reference(target.node.old_row_slot + index, type);
    values[index] =
        assignment.position != nullptr
            ? finish_expression(ExpressionKind::element_update, type,
                                {container, lower_expression(*assignment.position), value})
            : replace_field(container, assignment.field_path, value);
    return;
  }
  if (values[index] != nullptr) {
    throw_sql_error(SqlState::syntax_error, "multiple assignments to same column \"{}\"",
                    column.name);
  }
  values[index] = value != nullptr ? value : lower_default_value(table, index);
  record_constant_parts(values[index]);
}

ConflictTarget QueryLowering::lower_conflict_target(const ConflictClause& clause,
                                                    const ModifyTarget& target) {
  if (!clause.constraint_name.empty()) {
    const Index& index = resolve_arbiter_constraint(*target.node.table, clause.constraint_name);
    std::vector<ColumnIndex> columns;
    columns.reserve(index.keys.size());
    for (const IndexKey& key : index.keys) {
      columns.push_back(target.relations.size() == 1 ? key.column.value_or(system_column_index)
                                                     : system_column_index);
    }
    require_privilege(*target.old_row.relation, Privilege::select, get_reading_role(), columns);
    if (!target.node.table->column_grants.empty() && target.relations.size() > 1) {
      require_privilege(*target.node.table, Privilege::select, target.relations[0].role_oid,
                        columns);
    }
    if (!index.is_unique && clause.action.command == CommandKind::update) {
      throw SqlError(SqlState::wrong_object_type,
                     "ON CONFLICT DO UPDATE not supported with exclusion constraints");
    }
    return {.arbiters = {&index}};
  }
  if (clause.keys.empty()) {
    return {};
  }
  const ScopedAssignment forbidden(forbids_subqueries_, true);
  const ExpressionList keys = lower_expressions(clause.keys);
  // In an index from cluster version 3, NULLIF has the type in which it compares.
  ExpressionList version_3_keys = keys;
  for (std::size_t position = 0; const ResolvedPtr& key : clause.keys) {
    if (key->kind == ResolvedKind::null_if) {
      version_3_keys[position] = lower_as_compared(*key, key->call->function.argument_types[0]);
    }
    ++position;
  }
  ConflictTarget result{.conditions = lower_conjuncts(clause.predicate)};
  for (const BoundIndex& index : target.table->indexes) {
    const auto has_keys = [&](const ExpressionList& list) {
      return contains_all(index.keys, list) && contains_all(list, index.keys);
    };
    if (index.index->is_unique && index.index->is_ready &&
        (has_keys(keys) || has_keys(version_3_keys))) {
      result.candidates.push_back(index);
    }
  }
  if (result.candidates.empty()) {
    throw_missing_arbiter();
  }
  if (clause.predicate == nullptr || !contains_kind(*clause.predicate, ResolvedKind::parameter)) {
    return {.arbiters = select_arbiters(result, {}, *context_.evaluation)};
  }
  return result;
}

}  // namespace quorate::sql
