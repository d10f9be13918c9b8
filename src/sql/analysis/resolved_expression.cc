#include "sql/analysis/resolved_expression.h"

#include "sql/analysis/collation_derivation.h"
#include "sql/analysis/statement_limits.h"
#include "sql/analysis/tree_traversal.h"

namespace quorate::sql {

ResolvedPtr make_resolved(ResolvedExpression&& expression) {
  std::uint64_t size = 1;
  for (const ResolvedPtr& argument : expression.arguments) {
    size += argument->size;
  }
  if (expression.call != nullptr) {
    size += expression.call->filter != nullptr ? expression.call->filter->size : 0;
    for (const ResolvedSortKey& key : expression.call->order_keys) {
      size += key.value->size;
    }
  }
  if (expression.query != nullptr) {
    size += count_terms(*expression.query);
  }
  expression.size = check_expression_size(size);
  derive_collation(expression);
  return std::make_shared<const ResolvedExpression>(std::move(expression));
}

ResolvedPtr make_resolved(ResolvedKind kind, Type type, ResolvedList arguments) {
  return make_resolved({.kind = kind, .type = type, .arguments = std::move(arguments)});
}

ResolvedPtr make_resolved_constant(Value value, Type type, int location) {
  return make_resolved({.type = type, .value = std::move(value), .location = location});
}

ResolvedPtr make_resolved_column(RangeId range, std::size_t index, Type type) {
  return make_resolved({.kind = ResolvedKind::column,
                        .type = type,
                        .range = range,
                        .index = static_cast<std::uint32_t>(index)});
}

ResolvedPtr make_placeholder(std::size_t index, Type type) {
  return make_resolved({.kind = ResolvedKind::placeholder,
                        .type = type,
                        .index = static_cast<std::uint32_t>(index)});
}

ResolvedPtr make_resolved_call(ResolvedKind kind, CallDetails call, ResolvedList arguments,
                               std::size_t index) {
  const Type type = call.function.result_type;
  return make_resolved({.kind = kind,
                        .type = type,
                        .arguments = std::move(arguments),
                        .index = static_cast<std::uint32_t>(index),
                        .call = std::make_shared<const CallDetails>(std::move(call))});
}

std::vector<Type> get_types(const ResolvedList& expressions) {
  std::vector<Type> result;
  result.reserve(expressions.size());
  for (const ResolvedPtr& expression : expressions) {
    result.push_back(expression->type);
  }
  return result;
}

RecordShape make_row_shape(const ResolvedList& fields) {
  auto shape = std::make_shared<std::vector<RecordField>>();
  for (const ResolvedPtr& field : fields) {
    shape->push_back({fmt::format("f{}", shape->size() + 1),
                      field->type.is(types::unknown) ? types::text : field->type});
  }
  return shape;
}

bool is_array_of_arrays(const ResolvedExpression& expression) {
  return expression.kind == ResolvedKind::array_constructor && !expression.arguments.empty() &&
         expression.arguments[0]->type.is(expression.type);
}

std::string_view get_underlying_function_name(ValueFunction function) {
  switch (function) {
    case ValueFunction::current_role:
    case ValueFunction::current_user:
    case ValueFunction::user:
      return "current_user";
    case ValueFunction::session_user:
      return "session_user";
    case ValueFunction::current_catalog:
      return "current_database";
    case ValueFunction::current_schema:
      return "current_schema";
    default:
      return "now";
  }
}

bool is_ordered_set_aggregate(std::string_view name) {
  return name == "percentile_cont" || name == "percentile_disc" || name == "mode";
}

}  // namespace quorate::sql
