// What the body of a routine has beyond a view's query: parameters and modifications.

#include <algorithm>
#include <array>

#include "sql/catalog/routine.h"
#include "sql/definitions/definition_text.h"
#include "sql/definitions/query_writer.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Whether the value is a column of one of ResolvedAction::sources.
bool is_source_column(const ResolvedPtr& value) {
  return value != nullptr && (value->is_implicit_cast() ? is_source_column(value->arguments[0])
                                                        : value->kind == ResolvedKind::placeholder);
}

}  // namespace

std::string print_statement(const ResolvedQuery& statement, const Routine& routine,
                            StatementContext& context) {
  QueryWriter writer(statement, context, SqlStyle::parenthesized, &routine);
  writer.write_query(statement, {{}, false});
  return writer.take_output();
}

std::string print_returned_value(const ResolvedQuery& query, const Routine& routine,
                                 StatementContext& context) {
  QueryWriter writer(query, context, SqlStyle::parenthesized, &routine);
  writer.write_returned_value(query);
  return writer.take_output();
}

void QueryWriter::write_returned_value(const ResolvedQuery& query) {
  const ScopedAssignment current_query(query_, &query);
  write_field(*query.targets[0].value, Casts::hidden);
}

std::string QueryWriter::format_parameter(std::size_t index) const {
  const std::string& name = routine_->parameters[index].name;
  const auto number = static_cast<std::size_t>(std::ranges::count_if(
      std::span(routine_->parameters).first(index + 1), &RoutineParameter::is_input));
  // PostgreSQL 15 misplaces the names that follow an output parameter.
  if (name.empty() || names_.has_alias(routine_->name) || number != index + 1) {
    return fmt::format("${}", number);
  }
  return (names_.has_alias() ? quote_identifier(routine_->name) + "." : "") +
         quote_identifier(name);
}

void QueryWriter::write_modification(const ResolvedQuery& query, ResultNames result_names) {
  const Modification& modification = *query.modification;
  const Relation& target = *modification.target;
  const CommandKind command = modification.command;
  // The aliases of joins decide how the other clauses name their columns.
  std::string from_clause;
  output_.swap(from_clause);
  if (!query.from.empty()) {
    start_clause(command == CommandKind::update ? "FROM" : "USING");
    write_separated(query.from, [&](const FromItem& item) { write_from_item(item); });
  }
  output_.swap(from_clause);

  write_text(command == CommandKind::insert   ? " INSERT INTO "
             : command == CommandKind::update ? " UPDATE "
             : command == CommandKind::merge  ? " MERGE INTO "
                                              : " DELETE FROM ");
  const std::string alias = names_.get_names(modification.old_range).alias;
  if (write_relation_name(target.oid) != alias) {
    write_text(" AS ", quote_identifier(alias));
  }
  if (command == CommandKind::insert) {
    write_inserted_rows(modification.actions[0], target);
  } else if (command == CommandKind::update) {
    write_assignments(modification.actions[0], target);
  }
  write_text(from_clause);
  write_condition(command == CommandKind::merge ? "ON" : "WHERE", query.where);
  if (command == CommandKind::merge) {
    for (const ResolvedAction& action : modification.actions) {
      write_merge_action(action, target);
    }
  }
  if (modification.conflict) {
    write_conflict_clause(*modification.conflict, target);
  }
  if (query.column_count > 0) {
    start_line(2 - level_indent);
    write_text("RETURNING");
    write_targets(query, result_names);
  }
}

void QueryWriter::write_condition(std::string_view keyword, const ResolvedPtr& condition) {
  if (condition != nullptr) {
    start_clause(keyword);
    write_expression(*condition, Casts::hidden);
  }
}

void QueryWriter::write_assigned_value(const ResolvedPtr& value) {
  value == nullptr ? write_text("DEFAULT") : write_field(*value, Casts::hidden);
}

void QueryWriter::write_inserted_rows(const ResolvedAction& action, const Relation& target) {
  constexpr std::array overridings = {"", " OVERRIDING SYSTEM VALUE", " OVERRIDING USER VALUE"};
  if (!action.columns.empty()) {
    write_text(" (", quote_column_names(target, action.columns), ")",
               overridings.at(static_cast<std::size_t>(action.overriding)));
  }
  if (!action.sources.empty()) {
    write_text(" (");
    write_subquery_body(*action.sources[0]);
    write_text(")");
  } else if (action.columns.empty()) {
    write_text(" DEFAULT VALUES");
  } else {
    start_clause("VALUES");
    write_separated(action.rows, [&](const ResolvedList& row) {
      write_text("(");
      write_separated(row, [&](const ResolvedPtr& value) { write_assigned_value(value); });
      write_text(")");
    });
  }
}

void QueryWriter::write_assignments(const ResolvedAction& action, const Relation& target) {
  write_text(" SET ");
  auto source = action.sources.begin();
  for (std::span remaining(action.assignments); !remaining.empty();) {
    write_text(remaining.size() < action.assignments.size() ? ", " : "");
    if (!is_source_column(remaining[0].value)) {
      write_assigned_part(remaining[0], target);
      write_text(" = ");
      write_assigned_value(remaining[0].value);
      remaining = remaining.subspan(1);
      continue;
    }
    const ResolvedQuery& subquery = **source++;
    write_text("(");
    write_separated(remaining.first(subquery.column_count),
                    [&](const ColumnAssignment& part) { write_assigned_part(part, target); });
    write_text(") = (");
    write_subquery_body(subquery);
    write_text(")");
    remaining = remaining.subspan(subquery.column_count);
  }
}

void QueryWriter::write_assigned_part(const ColumnAssignment& assignment, const Relation& target) {
  const Column& column = target.columns[assignment.column];
  write_text(quote_identifier(column.name));
  Type type = column.type;
  for (const std::size_t index : assignment.field_path) {
    const RecordShape shape = context_.catalog->get_relation(type.oid).make_row_shape();
    write_text(".", quote_identifier((*shape)[index].name));
    type = (*shape)[index].type;
  }
  if (const ResolvedPtr& position = assignment.position; position != nullptr) {
    for (const ResolvedPtr& subscript :
         is_array_type(position->type) ? position->arguments : ResolvedList{position}) {
      write_text("[");
      write_expression(*subscript, Casts::hidden);
      write_text("]");
    }
  }
}

void QueryWriter::write_conflict_clause(const ConflictClause& conflict, const Relation& target) {
  write_text(" ON CONFLICT");
  if (!conflict.constraint_name.empty()) {
    write_text(" ON CONSTRAINT ", quote_identifier(conflict.constraint_name));
  } else if (!conflict.keys.empty()) {
    write_text("(");
    write_separated(conflict.keys, [&](const ResolvedPtr& key) {
      if (key->kind == ResolvedKind::column) {
        return write_text(quote_identifier(target.columns[key->index].name));
      }
      write_text("(");
      write_expression(*key);
      write_text(")");
    });
    write_text(")");
    write_condition("WHERE", conflict.predicate);
  }
  if (conflict.action.command != CommandKind::update) {
    return write_text(" DO NOTHING");
  }
  write_text(" DO UPDATE");
  write_assignments(conflict.action, target);
  write_condition("WHERE", conflict.action.condition);
}

void QueryWriter::write_merge_action(const ResolvedAction& action, const Relation& target) {
  start_clause("WHEN");
  write_text(action.is_matched ? "MATCHED" : "NOT MATCHED");
  write_condition("AND", action.condition);
  if (action.command == CommandKind::insert) {
    write_text(" THEN INSERT");
    write_inserted_rows(action, target);
  } else if (action.command == CommandKind::update) {
    write_text(" THEN UPDATE");
    write_assignments(action, target);
  } else {
    write_text(action.command == CommandKind::remove ? " THEN DELETE" : " THEN DO NOTHING");
  }
}

}  // namespace quorate::sql
