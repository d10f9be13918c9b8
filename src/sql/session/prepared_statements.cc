#include "sql/session/prepared_statements.h"

#include <utility>

#include "sql/types/sql_error.h"

namespace quorate::sql {

PreparedStatement& PreparedStatementSet::resolve_statement(std::string_view name) {
  if (PreparedStatement* statement = find_statement(name)) {
    return *statement;
  }
  SqlError error(SqlState::invalid_sql_statement_name,
                 name.empty() ? "unnamed prepared statement does not exist"
                              : fmt::format("prepared statement \"{}\" does not exist", name));
  throw SqlError(std::move(error));
}

void PreparedStatementSet::check_new_name(std::string_view name) {
  if (name.empty()) {
    return;
  }
  if (statements_.contains(name)) {
    throw_sql_error(SqlState::duplicate_prepared_statement,
                    "prepared statement \"{}\" already exists", name);
  }
  if (statements_.size() >= max_prepared_statement_count) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a session cannot have more than {} prepared statements",
                    max_prepared_statement_count);
  }
}

std::optional<PreparedStatement> PreparedStatementSet::replace_statement(
    std::string_view name, std::optional<PreparedStatement> statement) {
  const auto position = statements_.find(name);
  if (position == statements_.end()) {
    if (statement) {
      statements_.emplace(name, std::move(*statement));
    }
    return std::nullopt;
  }
  if (statement) {
    return std::exchange(position->second, std::move(*statement));
  }
  return std::move(statements_.extract(position).mapped());
}

void PreparedStatementSet::remove_named_statements() {
  absl::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
}

}  // namespace quorate::sql
