#include "sql/planner/standalone_expression.h"

#include "sql/analysis/analysis.h"

namespace quorate::sql {

StandaloneExpression bind_standalone_expression(const PgQuery__Node& expression,
                                                StatementContext& context,
                                                const ExpressionOptions& options) {
  const ResolvedPtr resolved = analyze_standalone_expression(
      expression, {options.table, options.target_type, options.clause_name}, context,
      {.source_text = options.source_text});
  return lower_standalone_expression(*resolved, options.table, context);
}

}  // namespace quorate::sql
