#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"

namespace quorate::sql {

struct Violation {
  SqlState sqlstate;
  std::string message;
  std::string detail;
  std::string_view constraint_name;
  std::string_view column_name;
  // The table whose values `detail` shows, if not the constraint's.
  const Relation* shown_table = nullptr;
};

// Waits until the transaction's reads are known to be current, so that a lagging node reports a
// conflict instead of a violation that no longer exists. Omits the detail unless
// can_read_relation().
[[noreturn]] void throw_violation(StatementContext& context, const Relation& table,
                                  Violation violation);

// Call while handling `error`, from the conversion of a row for a pending rewrite. Rethrows it, but
// without a message that may quote a stored value unless can_read_relation().
[[noreturn]] void rethrow_conversion_error(StatementContext& context, const Relation& table,
                                           const SqlError& error);

// Both report the violations of a row that a schema change finds. The first requires that
// `columns` are not NULL.
void require_existing_values(StatementContext& context, const Relation& table,
                             std::span<const ColumnIndex> columns, std::span<const Value> row);
[[noreturn]] void throw_existing_check_violation(StatementContext& context, const Relation& table,
                                                 const Constraint& constraint);

// "(a, b)=(1, 2)". `values` has one element per element of `columns`.
[[nodiscard]] std::string describe_columns(const Relation& table,
                                           std::span<const ColumnIndex> columns,
                                           std::span<const Value> values,
                                           const EvaluationContext& context);
// "Failing row contains (1, 2)."
[[nodiscard]] std::string describe_failing_row(const Relation& table, std::span<const Value> row,
                                               const EvaluationContext& context);

}  // namespace quorate::sql
