#pragma once

#include <optional>
#include <span>

#include "sql/catalog/descriptors.h"
#include "sql/expression/stored_expression.h"

namespace quorate::sql {

// The condition of a table's or a domain's CHECK constraint. Unlike an index expression, it follows
// the settings of the session that evaluates it. Immutable and thread-safe.
class CheckCondition {
 public:
  // Refers to neither `table` nor `constraint` afterwards.
  CheckCondition(const Relation& table, const Constraint& constraint, StatementContext& context);

  // True if the result is true or NULL.
  [[nodiscard]] bool accepts_row(std::span<const Value> row, StatementContext& context) const {
    const Value result = depends_on_session_ ? evaluate_in_session(row, context)
                                             : expression_.evaluate(row, *context.evaluation);
    return result.is_null() || result.get_bool();
  }

  [[nodiscard]] const StandaloneExpression& get_expression() const { return expression_; }
  // Whether two statements may get different results for one row.
  [[nodiscard]] bool depends_on_session() const { return depends_on_session_; }

 private:
  [[nodiscard]] Value evaluate_in_session(std::span<const Value> row,
                                          StatementContext& context) const;

  StandaloneExpression expression_;
  bool depends_on_session_;
};

// Tests a CHECK constraint on the stored rows of a table whose columns change their types. A row
// whose writer had other settings may fail it before the change too, and is then kept. Immutable
// and thread-safe.
class RetypedCheck {
 public:
  // `constraint` belongs to `new_table`. Both must outlive this object.
  RetypedCheck(const Relation& old_table, const Relation& new_table, const Constraint& constraint,
               StatementContext& context);

  // Throws 23514.
  void require_valid_row(std::span<const Value> old_row, std::span<const Value> new_row,
                         StatementContext& context) const;

 private:
  const Relation* table_;
  const Constraint* constraint_;
  CheckCondition condition_;
  // Set if it was valid, and depends on the session.
  std::optional<CheckCondition> old_condition_;
};

}  // namespace quorate::sql
