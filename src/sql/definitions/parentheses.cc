#include "sql/definitions/parentheses.h"

#include "sql/analysis/tree_equality.h"

namespace quorate::sql {
namespace {

// Zero unless the node is an infix operator of arithmetic.
int get_arithmetic_precedence(const ResolvedExpression& expression) {
  if (expression.kind != ResolvedKind::operator_call || expression.arguments.size() != 2) {
    return 0;
  }
  const std::string& name = expression.get_overload().name;
  return name == "+" || name == "-" ? 1 : name == "*" || name == "/" || name == "%" ? 2 : 0;
}

bool is_boolean_operation(const ResolvedExpression& expression) {
  return expression.kind >= ResolvedKind::logical_and &&
         expression.kind <= ResolvedKind::logical_not;
}

}  // namespace

bool is_function_node(const ResolvedExpression& expression) {
  if (expression.kind != ResolvedKind::cast) {
    return expression.kind >= ResolvedKind::function_call &&
           expression.kind <= ResolvedKind::window_call &&
           expression.kind != ResolvedKind::grouping_call;
  }
  const auto is_text = [](Type type) { return get_type_category(type) == TypeCategory::string; };
  const Type source_type = expression.arguments[0]->type;
  const bool converts_through_text =
      is_text(source_type) != is_text(expression.type) && !source_type.is(types::boolean);
  return !is_relabeling(expression) && !is_array_type(expression.type) && !converts_through_text;
}

bool needs_parentheses(const ResolvedExpression& operand, const ResolvedExpression& parent) {
  switch (operand.kind) {
    case ResolvedKind::cast:
      return !is_function_node(operand) && needs_parentheses(*operand.arguments[0], operand);
    case ResolvedKind::operator_call:
      if (const int outer = get_arithmetic_precedence(parent); outer > 0) {
        const int inner = get_arithmetic_precedence(operand);
        return inner < outer || (inner == outer && &operand == parent.arguments[1].get());
      }
      return !is_boolean_operation(parent);
    case ResolvedKind::subquery:
    case ResolvedKind::value_test:
    case ResolvedKind::is_distinct:
      return !is_boolean_operation(parent);
    case ResolvedKind::logical_and:
    case ResolvedKind::logical_not:
      return parent.kind != ResolvedKind::logical_and && parent.kind != ResolvedKind::logical_or;
    case ResolvedKind::logical_or:
      return parent.kind != ResolvedKind::logical_or;
    case ResolvedKind::collation:
    case ResolvedKind::row_comparison:
    case ResolvedKind::any_element:
    case ResolvedKind::all_elements:
      return true;
    default:
      return false;
  }
}

}  // namespace quorate::sql
