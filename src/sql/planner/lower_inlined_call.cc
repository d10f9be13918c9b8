// Calls of SQL functions that are replaced by their bodies, so that indexes and workers serve them.

#include <algorithm>

#include "sql/analysis/analysis.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/catalog/routine.h"
#include "sql/catalog/routine_runner.h"
#include "sql/catalog/schema_session.h"
#include "sql/planner/predicates.h"
#include "sql/planner/query_lowering.h"

namespace quorate::sql {
namespace {

// Per statement. Bounds the planning of functions that each call the next several times.
constexpr std::size_t max_inlined_call_count = 64;
constexpr std::uint32_t max_inlined_argument_size = 8;

bool is_repeatable(const ExpressionPtr& argument) {
  // The body may have a `let` of its own.
  bool reads_let_value = false;
  visit_expression(*argument, [&](const Expression& part) {
    reads_let_value |= part.kind == ExpressionKind::let_value;
  });
  return !reads_let_value && !argument->is_volatile() && !argument->calls_routine &&
         argument->size <= max_inlined_argument_size && !contains_subquery(*argument);
}

bool selects_plain_value(const ResolvedQuery& query) {
  return query.targets.size() == 1 && query.common_tables.empty() && query.from.empty() &&
         query.values.empty() && !query.set_operation && query.where == nullptr &&
         !query.is_grouped() && !query.is_limited() && !query.has_window_calls &&
         !query.has_set_calls && !contains_kind(*query.targets[0].value, ResolvedKind::subquery);
}

bool has_volatile_call(const ResolvedQuery& query) {
  bool is_found = false;
  walk_expressions(query, [&](const ResolvedExpression& node, std::size_t) {
    is_found |= node.call != nullptr && node.call->function.definition != nullptr &&
                node.call->function.definition->options.volatility == Volatility::volatile_call;
    return !is_found;
  });
  return is_found;
}

}  // namespace

std::optional<LoweredQuery> QueryLowering::try_inline_function(const ResolvedFunction& function,
                                                               const ExpressionList& arguments) {
  const Oid oid = function.definition->routine_oid;
  if (oid == 0) [[likely]] {
    return std::nullopt;
  }
  // A query's call must remain equal to that of an index.
  if (forbids_subqueries_) {
    retained_routine_oids_.insert(oid);
  }
  const Routine& routine = context_.catalog->resolve_routine(oid);
  if (!routine.may_be_inlined() || retained_routine_oids_.contains(oid) || function.collation ||
      !std::ranges::all_of(arguments, is_repeatable) ||
      ++inlined_call_count_ > max_inlined_call_count) {
    return std::nullopt;
  }
  const std::optional<AnalyzedStatement> statement =
      SchemaSession::from_context(context_).get_routine_runner().analyze_inlinable_body(routine);
  if (!statement || has_volatile_call(*statement->query) ||
      (!routine.returns_set &&
       (is_composite_type(routine.result_type) || !selects_plain_value(*statement->query)))) {
    return std::nullopt;
  }
  body_.inlined_routine_oids.insert(oid);
  body_.used_schema_oids.insert(statement->used_schema_oids.begin(),
                                statement->used_schema_oids.end());
  const ScopedAssignment parameters(inlined_arguments_, &arguments);
  // A recursive call stays a call.
  retained_routine_oids_.insert(oid);
  // The body reads tables as the current role, also within a view.
  const ScopedAssignment views(open_views_, {});
  const ScopedAssignment current_role(reading_role_oid_, Oid{0});
  const ScopedAssignment ranges(ranges_, {});
  const ScopedAssignment level(level_, nullptr);
  LoweredQuery query = lower_query(*statement->query);
  retained_routine_oids_.erase(oid);
  return query;
}

ExpressionPtr QueryLowering::lower_call(ResolvedFunction function, ExpressionList arguments) {
  const std::optional<LoweredQuery> body = try_inline_function(function, arguments);
  return body ? relabel_expression(body->columns[0], function.result_type)
              : make_call(std::move(function), std::move(arguments));
}

}  // namespace quorate::sql
