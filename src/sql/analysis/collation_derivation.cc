#include "sql/analysis/collation_derivation.h"

#include "sql/types/collation.h"

namespace quorate::sql {

DerivedCollation merge_collations(std::span<const ResolvedPtr> operands) {
  DerivedCollation result;
  for (const ResolvedPtr& operand : operands) {
    if (operand->has_explicit_collation) {
      if (result.is_explicit && result.collation != operand->type.collation) {
        throw_sql_error(SqlState::collation_mismatch,
                        R"(collation mismatch between explicit collations "{}" and "{}")",
                        result.collation.get_name(), operand->type.collation.get_name());
      }
      result = {operand->type.collation, true};
    } else if (const CollationId collation = get_implicit_collation(operand->type);
               collation && !result.is_explicit && collation != result.collation) {
      result.collation = result.collation ? collations::indeterminate : collation;
    }
  }
  return result;
}

void derive_collation(ResolvedExpression& expression) {
  std::span<const ResolvedPtr> operands = expression.arguments;
  switch (expression.kind) {
    case ResolvedKind::parameter:
    case ResolvedKind::column:
    case ResolvedKind::whole_row:
    case ResolvedKind::placeholder:
    case ResolvedKind::row_constructor:
    case ResolvedKind::field_selection:
    case ResolvedKind::subquery:
      return;
    case ResolvedKind::collation:
      expression.has_explicit_collation = true;
      return;
    case ResolvedKind::simple_case:
      operands = operands.subspan(1);
      break;
    default:
      break;
  }
  const DerivedCollation merged = merge_collations(operands);
  Type& type = expression.type;
  // The declared collation of a domain replaces that of the operands.
  const bool is_declared =
      type.domain_oid != 0 && type.collation && type.collation != merged.collation &&
      (expression.kind == ResolvedKind::cast || expression.kind == ResolvedKind::function_call);
  if (!is_declared && (type.collation || merged.collation || merged.is_explicit) &&
      is_collatable_type(type)) {
    type.collation = merged.collation;
    expression.has_explicit_collation = merged.is_explicit;
  }
}

void reject_collation_conflict(Type type) {
  if (type.collation == collations::indeterminate) {
    throw SqlError(SqlState::collation_mismatch, "collation mismatch between implicit collations")
        .with_hint("Apply the COLLATE clause to one or both expressions.");
  }
}

}  // namespace quorate::sql
