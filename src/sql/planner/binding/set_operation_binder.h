#pragma once

#include "sql/planner/binding/from_binder.h"

namespace quorate::sql {

// Binds UNION, INTERSECT and EXCEPT, and WITH queries, whose recursive form is a union.
class SetOperationBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  BoundQuery bind_set_operation(const PgQuery__SelectStmt& select);
  void bind_with_clause(const PgQuery__WithClause* clause);
  std::optional<FromItem> bind_common_table_reference(std::string_view name,
                                                      std::string_view alias);
  // Those whose recursive term is being bound.
  [[nodiscard]] const std::vector<const CommonTableBinding*>& get_open_recursive_tables() const {
    return open_recursive_tables_;
  }

 private:
  BoundQuery combine_queries(const PgQuery__SelectStmt& select, BoundQuery left, BoundQuery right);
  BoundQuery bind_recursive_query(const PgQuery__CommonTableExpr& definition,
                                  CommonTableBinding& binding);

  std::vector<const CommonTableBinding*> open_recursive_tables_;
};

}  // namespace quorate::sql
