#include "sql/expression/stored_expression.h"

#include "sql/catalog/schema_session.h"
#include "sql/expression/evaluator.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

const StoredExpressionBinder& get_binder(const StatementContext& context) {
  return SchemaSession::from_context(context).get_service().get_expression_binder();
}

}  // namespace

Value StandaloneExpression::evaluate(std::span<const Value> row, EvaluationContext& context) const {
  const EvaluationScope scope(context);
  // Only operators assign slots, and a standalone expression has none.
  Frame frame{.slots = const_cast<Value*>(row.data()), .evaluation = &context};
  return evaluate_expression(*root, frame);
}

StandaloneExpression bind_table_expression(std::string_view expression_text,
                                           StatementContext& context, const Relation& table,
                                           std::optional<Type> target_type) {
  return get_binder(context).bind_table_expression(expression_text, context, table, target_type);
}

StandaloneExpression bind_column_expression(std::string_view expression_text,
                                            StatementContext& context, const Relation& table,
                                            const Column& column) {
  return get_binder(context).bind_column_expression(expression_text, context, table, column);
}

std::string format_stored_regclass(Oid oid) {
  return fmt::format("'{}'::regclass", oid);
}

}  // namespace quorate::sql
