#include "sql/session/compiled/compilable_plans.h"

#include <algorithm>
#include <array>

#include "sql/planner/plan_body.h"
#include "sql/table/index_cursor.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {
namespace {

// Larger plans gain nothing, and their traversal would need checks of the stack.
constexpr std::uint32_t max_node_depth = 32;

constexpr auto compilable_volatile_functions =
    std::to_array<std::string_view>({"clock_timestamp", "currval", "gen_random_uuid", "lastval",
                                     "nextval", "random", "uuid_generate_v4"});

bool is_compilable_function(const ResolvedFunction& function) {
  const FunctionDefinition* definition = function.definition;
  return definition == nullptr ||
         (definition->routine_oid == 0 &&
          (definition->options.volatility != Volatility::volatile_call ||
           std::ranges::count(compilable_volatile_functions, definition->name) != 0));
}

bool is_compilable_expression(const ExpressionPtr& expression) {
  bool is_compilable = !expression->calls_routine;
  visit_expression(*expression, [&](const Expression& part) {
    is_compilable &= is_compilable_function(part.function);
  });
  return is_compilable;
}

// A referential action may fire the triggers of another table.
bool only_checks_references(const ModifyAction& action, const WritePlan& plan) {
  return std::ranges::all_of(plan.incoming_foreign_keys, [&](const ForeignKey& foreign_key) {
    const ReferentialAction referential_action =
        action.command == CommandKind::update   ? foreign_key.constraint->update_action
        : action.command == CommandKind::remove ? foreign_key.constraint->delete_action
                                                : ReferentialAction::no_action;
    return referential_action == ReferentialAction::no_action ||
           referential_action == ReferentialAction::restrict;
  });
}

bool is_compilable_modification(const ModifyNode& modify) {
  const WritePlan* plan = modify.write_plan.get();
  if (plan == nullptr || plan->triggers != nullptr || plan->mirror != nullptr ||
      plan->table->partitioning || plan->table->has_row_security) {
    return false;
  }
  bool is_compilable = true;
  const auto check_expression = [&](const StandaloneExpression& expression) {
    is_compilable &= expression.root == nullptr || is_compilable_expression(expression.root);
  };
  if (plan->generated_columns) {
    plan->generated_columns->visit_expressions(check_expression);
  }
  for (const WritePlan::Check& check : plan->checks) {
    check_expression(check.condition.get_expression());
  }
  for (const IndexEntryEncoder& index : plan->secondary_indexes) {
    is_compilable &= index.get_index().is_ready && !index.calls_routine();
  }
  for (const ModifyAction& action : modify.actions) {
    is_compilable &= only_checks_references(action, *plan);
  }
  return is_compilable &&
         (!modify.conflict_action || only_checks_references(*modify.conflict_action, *plan));
}

bool has_compilable_details(const PlanNode& node) {
  const auto are_compilable_calls = [](const auto& calls) {
    return std::ranges::all_of(
        calls, [](const auto& call) { return is_compilable_function(call.function); });
  };
  return std::visit(
      Overloaded{
          [](const ScanNode& scan) {
            return scan.index != nullptr && !scan.layout->may_have_stale_entries();
          },
          [](const ModifyNode& modify) { return is_compilable_modification(modify); },
          [&](const AggregateNode& aggregate) { return are_compilable_calls(aggregate.calls); },
          [&](const SetFunctionNode& function) { return are_compilable_calls(function.calls); },
          []<typename Details>(const Details&) {
            return std::is_same_v<Details, SingleRowNode> || std::is_same_v<Details, ValuesNode> ||
                   std::is_same_v<Details, FilterNode> || std::is_same_v<Details, ProjectNode> ||
                   std::is_same_v<Details, JoinNode> || std::is_same_v<Details, LookupNode> ||
                   std::is_same_v<Details, SortNode> || std::is_same_v<Details, UniqueNode> ||
                   std::is_same_v<Details, LimitNode> ||
                   std::is_same_v<Details, CommonTableScanNode>;
          },
      },
      node.details);
}

bool is_compilable_node(const PlanNodePtr& node) {
  if (node->depth > max_node_depth || !has_compilable_details(*node)) {
    return false;
  }
  bool is_compilable = true;
  visit_node_expressions(std::as_const(node->details), [&](const ExpressionPtr& expression) {
    is_compilable &= is_compilable_expression(expression);
  });
  return is_compilable && std::ranges::all_of(node->children, is_compilable_node);
}

bool is_compilable_query(const auto& query) {
  return query.root == nullptr || (is_compilable_node(query.root) &&
                                   std::ranges::all_of(query.outputs, is_compilable_expression));
}

}  // namespace

bool is_compilable_plan(const Plan& plan) {
  const PlanBody& body = *plan.body;
  const auto is_compilable_part = [](const auto& part) { return is_compilable_query(*part); };
  return plan.procedure == nullptr && !plan.has_session_literals && !body.explain &&
         !body.calls_routine && body.row_security_table == nullptr &&
         std::ranges::none_of(plan.parameter_types, depends_on_catalog) &&
         is_compilable_query(body) && std::ranges::all_of(body.subqueries, is_compilable_part) &&
         std::ranges::all_of(body.common_tables, is_compilable_part);
}

}  // namespace quorate::sql
