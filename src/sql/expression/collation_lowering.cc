// The methods of ExpressionLowering that give calls and sort keys their collation.

#include <algorithm>

#include "sql/analysis/collation_derivation.h"
#include "sql/catalog/database_locale.h"
#include "sql/expression/expression_lowering.h"
#include "sql/functions/collated_functions.h"
#include "sql/types/collation.h"

namespace quorate::sql {
namespace {

bool may_have_linguistic_field(Type type, const Catalog& catalog) {
  type = get_scalar_type(type);
  const Relation* relation = is_composite_type(type) ? catalog.find_relation(type.oid) : nullptr;
  return relation == nullptr
             ? is_row_type(type)
             : std::ranges::any_of(relation->columns, [&](const Column& column) {
                 return column.is_visible() && (column.type.collation.has_linguistic_order() ||
                                                may_have_linguistic_field(column.type, catalog));
               });
}

}  // namespace

DatabaseLocale ExpressionLowering::get_locale() {
  if (!locale_) {
    locale_ = get_database_locale(context_.catalog, locale_table_);
  }
  return *locale_;
}

CollationId ExpressionLowering::get_order_collation(Type type) {
  const CollationId own_collation = get_implicit_collation(type);
  const CollationId collation = own_collation ? own_collation : get_locale().default_collation;
  const Type scalar_type = get_scalar_type(type);
  if (collation.has_linguistic_order() &&
      (is_collatable_type(type) || is_row_type(scalar_type) || scalar_type.is(types::jsonb))) {
    return collation;
  }
  return may_have_linguistic_field(type, *context_.catalog) ? collations::c : CollationId();
}

KeyOrder ExpressionLowering::lower_key_order(KeyOrder order, const ResolvedExpression& key) {
  order.collation = get_order_collation(key.type);
  return order;
}

ResolvedFunction ExpressionLowering::lower_function(const ResolvedExpression& call,
                                                    std::string_view operator_name) {
  ResolvedFunction function = operator_name.empty()
                                  ? call.call->function
                                  : replace_operator(call.call->function, operator_name);
  const CollationId input_collation = merge_collations(call.arguments).collation;
  const FunctionDefinition& definition = *function.definition;
  if (definition.routine_oid != 0) {
    for (Type& type : function.argument_types) {
      type.collation = is_collatable_type(type) ? input_collation : CollationId();
    }
    function.collation = input_collation;
  } else if (definition.comparison) {
    Type type =
        function.argument_types[0].is(types::name) ? types::text : function.argument_types[0];
    type.collation = input_collation;
    // The parameter type `record` would hide that no field has a collation.
    if (const CollationId collation = get_order_collation(
            is_composite_type(call.arguments[0]->type) ? call.arguments[0]->type : type)) {
      collate_comparison(function, collation);
    }
  } else {
    const CollationId collation =
        input_collation ? input_collation : get_locale().default_collation;
    if (collation.has_unicode_rules() &&
        std::ranges::any_of(function.argument_types, is_collatable_type)) {
      function.collation = collation;
    } else if (definition.kind == FunctionKind::aggregate) {
      function.collation = get_order_collation(call.type);
    }
  }
  function.locale = get_locale();
  return function;
}

ExpressionPtr ExpressionLowering::lower_extremum(const ResolvedExpression& expression) {
  const bool is_greatest = expression.kind == ResolvedKind::greatest;
  ExpressionList arguments = lower_expressions(expression.arguments);
  if (const CollationId collation = get_order_collation(expression.type)) {
    return make_call(make_collated_extremum(is_greatest, expression.type, collation),
                     std::move(arguments));
  }
  return finish_expression(is_greatest ? ExpressionKind::greatest : ExpressionKind::least,
                           expression.type, std::move(arguments));
}

}  // namespace quorate::sql
