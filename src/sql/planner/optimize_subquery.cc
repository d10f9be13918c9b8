// Subqueries and WITH queries are planned once each, on first use.

#include <algorithm>

#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

constexpr double assumed_subquery_start_count = 100;

Request make_subquery_request(const SlotSet& free_slots) {
  if (free_slots.empty()) {
    return {};
  }
  return {.start_count = assumed_subquery_start_count,
          .varying_slots = free_slots,
          .correlation_slots = free_slots,
          .is_start_count_unknown = true};
}

}  // namespace

void Optimizer::optimize_body() {
  finish_query(&body_,
               *optimize(prune_columns(*body_.root, collect_slots(body_.outputs)), {}, {}).node,
               body_.outputs);
  // These run whether or not the main query reads them, and may read each other.
  for (const auto& table : body_.common_tables) {
    if (table->is_writing && !finished_roots_.contains(table.get())) {
      finish_query(table.get(), *plan_common_table(*table), table->outputs);
    }
  }
  body_.root = finished_roots_[&body_];
  for (const auto& subquery : body_.subqueries) {
    subquery->root = finished_roots_[subquery.get()];
  }
  for (const auto& table : body_.common_tables) {
    table->root = finished_roots_[table.get()];
    if (table->root == nullptr) {
      table->outputs.clear();
    }
  }
}

PlanNodePtr Optimizer::plan_subquery(const Subquery& subquery) {
  if (!planned_roots_.contains(&subquery)) {
    Request request = make_subquery_request(subquery.free_slots);
    if (subquery.kind == SubqueryKind::exists) {
      request.row_limit = 1;
    }
    PlanNodePtr root =
        optimize(prune_columns(*subquery.root, collect_slots(subquery.outputs)), {}, request).node;
    planned_roots_[&subquery] = std::move(root);
  }
  return planned_roots_[&subquery];
}

PlanNodePtr Optimizer::plan_common_table(const CommonTable& table) {
  if (!planned_roots_.contains(&table)) {
    PlanNodePtr root = optimize(prune_columns(*table.root, collect_slots(table.outputs)), {},
                                make_subquery_request(table.free_slots))
                           .node;
    planned_roots_[&table] = std::move(root);
  }
  return planned_roots_[&table];
}

double Optimizer::estimate_distinct_rows(const Subquery& subquery) {
  const double row_count = plan_subquery(subquery)->estimate.row_count;
  return subquery.outputs.size() == 1
             ? std::min(
                   row_count,
                   estimator_.estimate_distinct_count(*subquery.outputs[0]).value_or(row_count))
             : row_count;
}

double Optimizer::estimate_subquery_selectivity(const ExpressionPtr& condition) {
  constexpr double assumed_selectivity = 0.3;
  const ExpressionPtr converted = convert_exists_to_any(condition);
  const Expression& test = converted != nullptr ? *converted : *condition;
  if (!test.subquery->is_hashable) {
    return assumed_selectivity;
  }
  const std::optional<double> distinct_count =
      estimator_.estimate_distinct_count(*test.arguments[0]);
  return distinct_count ? std::min(estimate_distinct_rows(*test.subquery) / *distinct_count, 1.0)
                        : assumed_selectivity;
}

ExpressionPtr Optimizer::convert_exists_to_any(const ExpressionPtr& condition) {
  const Subquery* subquery = condition->subquery.get();
  if (subquery == nullptr || subquery->kind != SubqueryKind::exists || subquery->is_volatile) {
    return nullptr;
  }
  if (const auto known = converted_conditions_.find(condition);
      known != converted_conditions_.end()) {
    return known->second;
  }
  const auto* filter = subquery->root->find_details<FilterNode>();
  if (filter == nullptr || !subquery->root->children[0]->free_slots.empty()) {
    return nullptr;
  }
  const PlanNodePtr& input = subquery->root->children[0];
  Subquery converted{.kind = SubqueryKind::any, .is_hashable = true};
  ExpressionList operands;
  FilterNode local_filter;
  for (const ExpressionPtr& term : filter->conditions) {
    if (term->slots.is_subset_of(input->produced_slots)) {
      local_filter.conditions.push_back(term);
    } else if (const std::optional<HashKey> key = match_hash_key(*term, input->produced_slots)) {
      operands.push_back(key->outer);
      converted.outputs.push_back(key->inner);
      converted.operators.push_back(term->function);
    } else {
      return nullptr;
    }
  }
  if (operands.empty()) {
    return nullptr;
  }
  converted.root = make_node(std::move(local_filter), {input});
  return converted_conditions_[condition] = add_subquery(std::move(converted), std::move(operands));
}

ExpressionPtr Optimizer::convert_any_to_exists(const ExpressionPtr& condition) {
  const Subquery* subquery = condition->subquery.get();
  if (subquery == nullptr || !subquery->is_hashable || subquery->is_volatile ||
      condition->is_volatile() || !has_search_budget()) {
    return nullptr;
  }
  if (const auto known = converted_conditions_.find(condition);
      known != converted_conditions_.end()) {
    return known->second;
  }
  FilterNode filter;
  for (std::size_t index = 0; index < condition->arguments.size(); ++index) {
    filter.conditions.push_back(
        make_expression({.kind = ExpressionKind::comparison,
                         .type = types::boolean,
                         .arguments = {condition->arguments[index], subquery->outputs[index]},
                         .function = subquery->operators[index]}));
  }
  const ExpressionPtr converted = add_subquery(
      {.kind = SubqueryKind::exists, .root = make_node(std::move(filter), {subquery->root})}, {});
  converted_conditions_[converted] = condition;
  return converted_conditions_[condition] = converted;
}

ExpressionPtr Optimizer::add_subquery(Subquery subquery, ExpressionList operands) {
  return make_expression({.kind = ExpressionKind::subquery,
                          .type = types::boolean,
                          .arguments = std::move(operands),
                          .subquery = register_subquery(std::move(subquery), body_.subqueries)});
}

void Optimizer::finish_query(const void* owner, const PlanNode& root,
                             const ExpressionList& outputs) {
  const PlanNodePtr pruned_root = prune_columns(root, collect_slots(outputs));
  finished_roots_[owner] = pruned_root;
  finish_dependencies(*pruned_root);
  for (const ExpressionPtr& output : outputs) {
    finish_subqueries(*output);
  }
}

void Optimizer::finish_dependencies(const PlanNode& node) {
  check_stack_space();
  visit_node_expressions(node.details,
                         [&](const ExpressionPtr& expression) { finish_subqueries(*expression); });
  if (const auto* scan = node.find_details<CommonTableScanNode>();
      scan != nullptr && !finished_roots_.contains(scan->table.get())) {
    finish_query(scan->table.get(), *plan_common_table(*scan->table), scan->table->outputs);
  }
  for (const PlanNodePtr& child : node.children) {
    finish_dependencies(*child);
  }
}

void Optimizer::finish_subqueries(const Expression& expression) {
  visit_expression(expression, [&](const Expression& part) {
    if (part.subquery != nullptr && !finished_roots_.contains(part.subquery.get())) {
      finish_query(part.subquery.get(), *plan_subquery(*part.subquery), part.subquery->outputs);
    }
  });
}

}  // namespace quorate::sql
