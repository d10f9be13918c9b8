#pragma once

// Prints resolved trees as SQL, with the current names of context.catalog and in the layout of
// PostgreSQL 15, which clients parse.

#include <span>
#include <string>

#include "sql/analysis/resolved_query.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

struct Routine;

enum class SqlStyle : std::uint8_t {
  // These two follow the session's search path and settings.
  parenthesized,
  pretty,
  // Means the same in every session.
  portable,
};

// `table` is the relation of `table_range`.
[[nodiscard]] std::string print_expression(const ResolvedExpression& expression,
                                           const Relation& table, StatementContext& context,
                                           SqlStyle style);
// Names the rows NEW and OLD.
[[nodiscard]] std::string print_trigger_condition(const ResolvedExpression& condition,
                                                  const Relation& table, StatementContext& context,
                                                  SqlStyle style);
// The leading result columns get the names of `columns`.
[[nodiscard]] std::string print_query(const ResolvedQuery& query, std::span<const Column> columns,
                                      StatementContext& context, SqlStyle style);

// For the body of `routine`. The index of a parameter is its position in routine.parameters.
[[nodiscard]] std::string print_statement(const ResolvedQuery& statement, const Routine& routine,
                                          StatementContext& context);
// The only result column of `query`.
[[nodiscard]] std::string print_returned_value(const ResolvedQuery& query, const Routine& routine,
                                               StatementContext& context);

// Whether the search path finds the routine by its name and input types.
[[nodiscard]] bool is_routine_visible(const Routine& routine, const StatementContext& context);
// Quoted, and qualified unless it is visible.
[[nodiscard]] std::string format_routine_name(const Routine& routine,
                                              const StatementContext& context);

// Whether the text has the form `name(...)`, or is a keyword such as CURRENT_DATE.
[[nodiscard]] bool is_printed_as_call(const ResolvedExpression& expression);

// `query` is one of a Policy.
[[nodiscard]] std::string print_policy_condition(const ResolvedQuery& query,
                                                 StatementContext& context, SqlStyle style);

}  // namespace quorate::sql
