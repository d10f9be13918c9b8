#include "sql/expression/stored_expression.h"

#include "sql/definitions/stored_definition.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_lowering.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

// Column i of the table is in slot i. The old row of a trigger follows.
class RowExpressionLowering final : public ExpressionLowering {
 public:
  RowExpressionLowering(const Relation* table, StatementContext& context)
      : ExpressionLowering(context, table), table_(table) {}

 private:
  ExpressionPtr lower_reference(const ResolvedExpression& reference) override {
    const auto first_slot =
        static_cast<Slot>(reference.range == old_row_range ? table_->columns.size() : 0);
    if (reference.kind == ResolvedKind::column) {
      return make_slot_reference(first_slot + reference.index, reference.type);
    }
    if (reference.kind == ResolvedKind::table_oid) {
      return make_constant(Value::from_integer(table_->oid), types::oid);
    }
    return make_relation_row(*table_, [&](ColumnIndex index) {
      return make_slot_reference(first_slot + index, table_->columns[index].type);
    });
  }

  const Relation* table_;
};

// The domain of a column checks its value under the writer's settings, whatever computes it.
ExpressionPtr apply_defaults_below_domain(const ExpressionPtr& value) {
  if (value->kind != ExpressionKind::cast || !value->cast.checks_domain) {
    return apply_default_settings(value);
  }
  Expression conversion = *value;
  conversion.type = conversion.cast.target_type = value->cast.target_type.get_base_type();
  conversion.cast.checks_domain = false;
  return make_expression(
      {.kind = ExpressionKind::cast,
       .type = value->type,
       .arguments = {apply_default_settings(make_expression(conversion))},
       .cast = resolve_cast(conversion.type, value->cast.target_type, CastContext::assignment)});
}

}  // namespace

Value StandaloneExpression::evaluate(std::span<const Value> row, EvaluationContext& context) const {
  const EvaluationScope scope(context);
  // Only operators assign slots, and a standalone expression has none.
  Frame frame{.slots = const_cast<Value*>(row.data()), .evaluation = &context};
  return evaluate_expression(*root, frame);
}

StandaloneExpression lower_standalone_expression(const ResolvedExpression& expression,
                                                 const Relation* table, StatementContext& context) {
  const EvaluationScope scope(*context.evaluation);
  const ExpressionPtr root = RowExpressionLowering(table, context).lower_expression(expression);
  return {.type = root->type,
          .volatility = root->volatility,
          .column_positions = {root->slots.begin(), root->slots.end()},
          .root = root};
}

StandaloneExpression bind_table_expression(const StoredDefinition& definition,
                                           StatementContext& context, const Relation& table,
                                           std::optional<Type> target_type) {
  StandaloneExpression expression = lower_standalone_expression(
      *load_expression(definition, table, target_type, context), &table, context);
  expression.root = apply_default_settings(expression.root);
  return expression;
}

StandaloneExpression bind_column_expression(const StoredDefinition& definition,
                                            StatementContext& context, const Relation& table,
                                            const Column& column) {
  StandaloneExpression expression = lower_standalone_expression(
      *load_expression(definition, table, column.type, context), &table, context);
  if (column.generation == ColumnGeneration::stored) {
    expression.root = apply_defaults_below_domain(expression.root);
  }
  return expression;
}

}  // namespace quorate::sql
