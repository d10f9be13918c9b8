#include "sql/table/violations.h"

#include <vector>

#include <fmt/format.h>

#include "sql/catalog/privileges.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

bool can_client_read(const StatementContext& context, const Relation& table) {
  return can_read_relation(
      *context.catalog, context.calling_role_oid != 0 ? context.calling_role_oid : context.role_oid,
      table);
}

}  // namespace

void throw_violation(StatementContext& context, const Relation& table, Violation violation) {
  SqlError error(violation.sqlstate, std::move(violation.message));
  const Relation& shown_table = violation.shown_table != nullptr ? *violation.shown_table : table;
  if (can_client_read(context, shown_table)) {
    error.detail = std::move(violation.detail);
  }
  error.schema_name = context.catalog->get_schema(table.schema_oid).name;
  error.table_name = table.name;
  error.column_name = violation.column_name;
  error.constraint_name = violation.constraint_name;
  throw std::move(error);
}

void rethrow_conversion_error(StatementContext& context, const Relation& table,
                              const SqlError& error) {
  // Data exceptions, and the unknown names in casts such as that to regclass.
  const std::string error_class(format_sqlstate(error.sqlstate).substr(0, 2));
  if ((error_class == "22" || error_class == "42" || error_class == "3F") &&
      !can_client_read(context, table)) {
    throw_sql_error(error.sqlstate, "a row of \"{}\" is not valid for its pending schema change",
                    table.name);
  }
  throw;
}

void require_existing_values(StatementContext& context, const Relation& table,
                             std::span<const ColumnIndex> columns, std::span<const Value> row) {
  for (const ColumnIndex column : columns) {
    if (row[column].is_null()) {
      const std::string& name = table.columns[column].name;
      throw_violation(
          context, table,
          {.sqlstate = SqlState::not_null_violation,
           .message = fmt::format(R"(column "{}" of relation "{}" contains null values)", name,
                                  table.name),
           .column_name = name});
    }
  }
}

void throw_existing_check_violation(StatementContext& context, const Relation& table,
                                    const Constraint& constraint) {
  throw_violation(
      context, table,
      {.sqlstate = SqlState::check_violation,
       .message = fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)",
                              constraint.name, table.name),
       .constraint_name = constraint.name});
}

std::string describe_columns(const Relation& table, std::span<const ColumnIndex> columns,
                             std::span<const Value> values, const EvaluationContext& context) {
  std::vector<std::string_view> names;
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Column& column = table.columns[columns[index]];
    names.push_back(column.name);
    texts.push_back(format_value(values[index], column.type, context));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(texts, ", "));
}

std::string describe_failing_row(const Relation& table, std::span<const Value> row,
                                 const EvaluationContext& context) {
  constexpr std::size_t max_character_count = 64;
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].is_visible()) {
      std::string text = format_value(row[index], table.columns[index].type, context);
      if (const std::size_t size = find_character_offset(text, max_character_count);
          size < text.size()) {
        text.resize(size);
        text += "...";
      }
      texts.push_back(std::move(text));
    }
  }
  return fmt::format("Failing row contains ({}).", fmt::join(texts, ", "));
}

}  // namespace quorate::sql
