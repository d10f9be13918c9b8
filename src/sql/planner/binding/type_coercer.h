#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/planner/binding/binding_context.h"

namespace quorate::sql {

inline constexpr std::size_t max_parameter_count = 65535;

// Converts expressions to the types that their uses require. In doing so it reads literals, infers
// the types of parameters and folds constants.
class TypeCoercer {
 public:
  TypeCoercer(BindingContext& binding_context, const PlanOptions& options);

  // Folds constants, and arranges for an invariant value to be computed once per execution.
  ExpressionPtr finish_expression(Expression expression);
  ExpressionPtr finish_expression(ExpressionKind kind, Type type, ExpressionList arguments);
  // Returns null if there is no such cast.
  ExpressionPtr try_coerce(const ExpressionPtr& expression, Type type, CastContext cast_context);
  ExpressionPtr coerce_expression(const ExpressionPtr& expression, Type type,
                                  CastContext cast_context = CastContext::implicit);
  ExpressionPtr coerce_argument(const ExpressionPtr& expression, Type type,
                                std::string_view construct);
  ExpressionPtr coerce_to_column(const ExpressionPtr& expression, const Column& column);
  ExpressionPtr resolve_unknown_type(const ExpressionPtr& expression);
  Type coerce_to_common_type(ExpressionList& expressions, std::string_view construct);
  void coerce_arguments(ExpressionList& arguments, const ResolvedFunction& function);
  void require_comparable_type(Type type, std::string_view operator_kind) const;
  ExpressionPtr bind_parameter(const PgQuery__ParamRef& reference);

  // Whether this occurrence of a parameter still has the type `unknown`.
  [[nodiscard]] bool is_untyped_parameter(const ExpressionPtr& parameter) const {
    return untyped_parameters_.contains(parameter);
  }
  // Throws 42P18 if a type could not be inferred.
  std::vector<Type> take_parameter_types();
  // See Plan.
  std::vector<Type> take_literal_input_types() { return std::move(literal_input_types_); }
  [[nodiscard]] bool has_session_literals() const { return has_session_literals_; }

 private:
  ExpressionPtr coerce_literal(const ExpressionPtr& literal, const Cast& cast);
  ExpressionPtr infer_parameter_type(const Expression& parameter, Type type);

  BindingContext& binding_context_;
  bool allows_parameters_;
  std::vector<Type> parameter_types_;
  std::vector<Type> literal_input_types_;
  absl::flat_hash_set<ExpressionPtr> untyped_parameters_;
  const EvaluationContext* literal_context_;
  bool has_session_literals_ = false;
};

}  // namespace quorate::sql
