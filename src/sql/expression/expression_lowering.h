#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "sql/analysis/resolved_expression.h"
#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "sql/expression/expression.h"

namespace quorate::sql {

// Turns resolved expressions into executable ones: reduces their forms to the evaluator's, drops
// what does not change a value, and folds constants.
class ExpressionLowering {
 public:
  // The database of `locale_table`, or else that of `context`, supplies the default collation.
  explicit ExpressionLowering(StatementContext& context, const Relation* locale_table = nullptr)
      : context_(context), locale_table_(locale_table) {}
  virtual ~ExpressionLowering() = default;

  ExpressionPtr lower_expression(const ResolvedExpression& expression);

 protected:
  // For a node whose value comes from outside the expression: a column, a whole row, a subquery, or
  // a call that a plan node computes.
  virtual ExpressionPtr lower_reference(const ResolvedExpression& reference) = 0;
  // Returns what replaces the whole node, such as a grouping key, or null.
  virtual ExpressionPtr find_substitute(const ResolvedExpression& /*expression*/) {
    return nullptr;
  }
  virtual ExpressionPtr lower_call(ResolvedFunction function, ExpressionList arguments) {
    return make_call(std::move(function), std::move(arguments));
  }
  // Receives each operation that is not folded.
  virtual void register_operation(Expression& /*operation*/) {}

  ExpressionList lower_expressions(std::span<const ResolvedPtr> expressions);
  // Returns an argument of `call` with the type of the function's parameter.
  ExpressionPtr lower_argument(const ResolvedExpression& call, std::size_t position);
  ExpressionList lower_arguments(const ResolvedExpression& call);
  // Precondition: `expression` has `type`, or is a date or timestamp that is compared as that type.
  ExpressionPtr lower_as_compared(const ResolvedExpression& expression, Type type);
  // `comparisons` has a call of one operator for each pair of fields.
  ExpressionPtr lower_row_comparison(const ResolvedList& comparisons);

  // The function of `call` with its collation, or the operator `operator_name` for its operands.
  ResolvedFunction lower_function(const ResolvedExpression& call,
                                  std::string_view operator_name = {});
  KeyOrder lower_key_order(KeyOrder order, const ResolvedExpression& key);

  // Folds the operation if its arguments are constant.
  ExpressionPtr finish_expression(Expression expression);
  ExpressionPtr finish_expression(ExpressionKind kind, Type type, ExpressionList arguments);
  // Precondition: there is such a cast. An explicit one truncates a long string.
  ExpressionPtr make_conversion(const ExpressionPtr& operand, Type type, bool is_explicit = false);
  ExpressionPtr make_call(ResolvedFunction function, ExpressionList arguments);
  // For the built-in function or operator that has the types of `arguments`.
  ExpressionPtr make_builtin_call(std::string_view name, ExpressionList arguments);
  // The operator `name` for the operand types of `function`.
  [[nodiscard]] ResolvedFunction replace_operator(const ResolvedFunction& function,
                                                  std::string_view name) const;
  ExpressionPtr make_row(ExpressionList fields, RecordShape shape);
  ExpressionPtr make_relation_row(const Relation& relation,
                                  absl::FunctionRef<ExpressionPtr(ColumnIndex)> get_column);
  // The last two parameters are those of a RecordField.
  ExpressionPtr select_field(const ExpressionPtr& record, std::size_t position, Type type,
                             Oid relation_oid = 0, ColumnIndex column_index = 0);
  // Evaluates `value` once, however often the result of `make_body` uses its argument.
  ExpressionPtr make_let(const ExpressionPtr& value,
                         absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> make_body);
  ExpressionPtr make_negation(ExpressionPtr condition);
  ExpressionPtr make_junction(ExpressionKind kind, ExpressionList conditions);

  StatementContext& context_;
  // The values of the placeholders.
  std::span<const ExpressionPtr> placeholders_;
  // The values of the parameters within the body of an inlined function, or null.
  const ExpressionList* inlined_arguments_ = nullptr;

 private:
  DatabaseLocale get_locale();
  // Zero if compare_values() gives the order of an expression of `type`.
  CollationId get_order_collation(Type type);
  ExpressionPtr lower_extremum(const ResolvedExpression& expression);
  ExpressionPtr dispatch_expression(const ResolvedExpression& expression);
  ExpressionPtr lower_default_argument(Oid routine_oid, std::size_t position, Type type);
  // `function` is the operator of `call`, or another comparison of the same types.
  ExpressionPtr apply_operator(const ResolvedExpression& call, ResolvedFunction function,
                               ExpressionList operands);
  ExpressionPtr lower_cast(const ResolvedExpression& cast);
  ExpressionPtr lower_value_test(const ResolvedExpression& test);
  ExpressionPtr lower_simple_case(const ResolvedExpression& expression);
  ExpressionPtr lower_null_if(const ResolvedExpression& expression, Type result_type);
  ExpressionPtr lower_array_comparison(const ResolvedExpression& comparison);
  ExpressionPtr lower_field_selection(const ResolvedExpression& selection);
  ExpressionPtr lower_subscript(const ResolvedExpression& subscript);
  ExpressionPtr widen_compared_value(const ExpressionPtr& value, Type type);

  const Relation* locale_table_;
  std::optional<DatabaseLocale> locale_;
};

}  // namespace quorate::sql
