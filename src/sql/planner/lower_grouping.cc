#include <algorithm>

#include "sql/analysis/grouping_check.h"
#include "sql/analysis/tree_traversal.h"
#include "sql/planner/query_lowering.h"

namespace quorate::sql {
namespace {

bool are_aggregates_equal(const AggregateCall& left, const AggregateCall& right) {
  const auto are_keys_equal = [](const SortKey& first, const SortKey& second) {
    return first.order == second.order &&
           are_expressions_equal(*first.expression, *second.expression);
  };
  return left.function.definition == right.function.definition &&
         left.function.collation == right.function.collation &&
         left.function.argument_types == right.function.argument_types &&
         left.is_distinct == right.is_distinct &&
         are_expression_lists_equal(left.arguments, right.arguments) &&
         std::ranges::equal(left.order_keys, right.order_keys, are_keys_equal) &&
         (left.filter == nullptr || right.filter == nullptr
              ? left.filter == right.filter
              : are_expressions_equal(*left.filter, *right.filter));
}

// With several grouping sets, the parts that keys replace are those that become NULL. PostgreSQL 15
// replaces a subquery only in its own target column.
bool is_replaced_everywhere(const ResolvedExpression& key, const Grouping& grouping) {
  return grouping.get_sets().size() == 1 || !contains_kind(key, ResolvedKind::subquery);
}

// Whether `expression` would read an ungrouped column if only PostgreSQL's matches were replaced.
// PostgreSQL then reads an arbitrary row of the group.
bool needs_further_keys(const ResolvedExpression& expression, const Grouping& grouping) {
  const auto is_key = [&](const ResolvedExpression& node) {
    return grouping.find_key(node, Equivalence::merged_relabelings) &&
           is_replaced_everywhere(node, grouping);
  };
  bool result = false;
  grouping.visit_ungrouped_reads(expression, is_key, [&](const ResolvedExpression& column) {
    result |= grouping.find_determining_index(column.range) == 0;
  });
  return result;
}

// Above the grouping, subqueries and whole rows find a key that is a column in that column's slot.
bool may_read_key_slots(const ResolvedQuery& query) {
  bool result = false;
  walk_expressions(query, [&](const ResolvedExpression& node, std::size_t /*depth*/) {
    result |= node.query != nullptr || (node.reads_range() && node.kind != ResolvedKind::column);
    return !result;
  });
  return result;
}

}  // namespace

ExpressionPtr GroupedLevel::find_target_key(std::size_t target_index) const {
  const std::vector<std::size_t>& indexes = grouping.get_target_indexes();
  const auto key = std::ranges::find(indexes, target_index);
  return key != indexes.end() ? key_references[key - indexes.begin()] : nullptr;
}

PlanNodePtr QueryLowering::begin_grouping(PlanNodePtr input) {
  const ResolvedQuery& query = level_->query;
  level_->grouped =
      std::make_unique<GroupedLevel>(GroupedLevel{Grouping(query, *context_.catalog)});
  GroupedLevel& grouped = *level_->grouped;
  const Grouping& grouping = grouped.grouping;
  ExpressionList keys;
  const bool reads_slots = may_read_key_slots(query);
  for (const std::size_t index : grouping.get_target_indexes()) {
    const ResolvedPtr& key = query.targets[index].value;
    const ScopedAssignment definitions(
        level_->uses_definitions,
        skip_relabelings(*key).kind != ResolvedKind::column || !reads_slots);
    keys.push_back(lower_clause(key));
  }
  // Set-returning functions that the keys read run before grouping.
  input = add_set_function_nodes(input);

  const bool has_several_sets = grouping.get_sets().size() > 1;
  // A set that lacks a key assigns NULL to its slot, so only the column itself may keep that slot.
  const auto is_column_itself = [&](std::size_t position) {
    const ResolvedExpression& column = skip_relabelings(grouping.get_key(position));
    return column.kind == ResolvedKind::column &&
           grouping.find_key(column, Equivalence::merged_relabelings) == position;
  };
  for (std::size_t position = 0; position < keys.size(); ++position) {
    grouped.is_constant_key.push_back(keys[position]->is_constant());
    grouped.key_references.push_back(!has_several_sets || is_column_itself(position)
                                         ? add_group_key(grouped.node, keys[position], *input)
                                         : assign_to_new_slot(keys[position], grouped.node.keys));
  }
  if (has_several_sets) {
    grouped.node.grouping_sets = grouping.get_sets();
  }
  level_->replaces_keys = !keys.empty();
  return input;
}

ExpressionPtr QueryLowering::find_key_reference(const ResolvedExpression& expression) {
  const GroupedLevel& grouped = *level_->grouped;
  const Grouping& grouping = grouped.grouping;
  // A constant key is replaced only in its own column, as in GROUP BY 1.
  if (const std::optional<std::size_t> position =
          grouping.find_key(expression, Equivalence::merged_relabelings);
      position && !grouped.is_constant_key[*position] &&
      (is_replaced_everywhere(expression, grouping) || needs_further_keys(expression, grouping))) {
    return grouped.key_references[*position];
  }
  // Successive relabelings are one, so the inner ones match no key.
  const ResolvedExpression& operand = skip_relabelings(expression);
  return is_relabeling(expression) && is_relabeling(*expression.arguments[0]) &&
                 !needs_further_keys(operand, grouping)
             ? lower_expression(operand)
             : nullptr;
}

ExpressionPtr QueryLowering::add_group_key(AggregateNode& aggregate,
                                           const ExpressionPtr& expression, const PlanNode& input) {
  if (!expression->is_slot() || !input.produced_slots.contains(expression->index)) {
    return assign_to_new_slot(expression, aggregate.keys);
  }
  if (std::ranges::count(aggregate.keys, expression->index, &Assignment::slot) == 0) {
    aggregate.keys.push_back({expression->index, expression});
  }
  return expression;
}

PlanNodePtr QueryLowering::add_aggregation(PlanNodePtr input, const ExpressionList& targets) {
  FilterNode filter;
  if (const ExpressionPtr having = lower_clause(level_->query.having)) {
    append_conjuncts(filter.conditions, having);
  }
  level_->replaces_keys = false;

  SlotSet read_slots = collect_slots(targets);
  read_slots.insert_all(collect_slots(filter.conditions));
  for (const WindowNode& window : level_->windows) {
    read_slots.insert_all(collect_read_slots(window));
  }
  for (const PendingSetFunction& function : level_->set_functions) {
    read_slots.insert_all(collect_slots(function.call.arguments));
  }
  const Grouping& grouping = level_->grouped->grouping;
  SlotSet determined_slots;
  for (const FromItem& root : level_->query.from) {
    visit_from_items(root, [&](const FromItem& item) {
      if (grouping.find_determining_index(item.range) != 0) {
        determined_slots.insert_all(ranges_[item.range].table->get_slots());
      }
    });
  }
  AggregateNode& aggregate = level_->grouped->node;
  for (const Slot slot : read_slots.get_intersection(input->produced_slots)) {
    if (std::ranges::count(aggregate.keys, slot, &Assignment::slot) > 0) {
      continue;
    }
    // Analysis does not see that a whole row below an outer join tests for the row's presence.
    if (!determined_slots.contains(slot)) {
      throw_ungrouped_column(body_.slot_names[slot]);
    }
    aggregate.dependent_slots.push_back(slot);
  }
  PlanNodePtr root = make_node(std::move(aggregate), {std::move(input)});
  return filter.conditions.empty() ? root : make_node(std::move(filter), {root});
}

std::vector<SortKey> QueryLowering::lower_sort_keys(const std::vector<ResolvedSortKey>& keys) {
  std::vector<SortKey> result;
  result.reserve(keys.size());
  for (const ResolvedSortKey& key : keys) {
    result.push_back({lower_expression(*key.value), lower_key_order(key.order, *key.value)});
  }
  return result;
}

ExpressionPtr QueryLowering::lower_aggregate(const ResolvedExpression& call) {
  const QueryLevel* owner = level_;
  for (std::uint32_t count = 0; count < call.index; ++count) {
    owner = owner->parent;
  }
  AggregateNode& node = owner->grouped->node;
  if (call.kind == ResolvedKind::grouping_call) {
    GroupingCall& lowered =
        node.grouping_calls.emplace_back(GroupingCall{allocate_slot("GROUPING(...)")});
    for (const ResolvedPtr& argument : call.arguments) {
      lowered.key_positions.push_back(
          owner->grouped->grouping.find_key(*argument, Equivalence::exact).value());
    }
    return make_slot_reference(lowered.slot, call.type);
  }

  const ScopedAssignment below_grouping(level_->replaces_keys, false);
  const ScopedAssignment definitions(level_->uses_definitions, true);
  const CallDetails& details = *call.call;
  AggregateCall aggregate{
      .function = lower_function(call),
      .arguments = lower_arguments(call),
      .filter = details.filter != nullptr ? lower_expression(*details.filter) : nullptr,
      .is_distinct = details.is_distinct,
      .order_keys = lower_sort_keys(details.order_keys)};
  // DISTINCT passes the values in their order, which does not matter to count().
  for (std::size_t index = 0; details.is_distinct && index < call.arguments.size(); ++index) {
    if (const KeyOrder order = lower_key_order({}, *call.arguments[index]);
        order.collation && call.get_overload().name != "count" &&
        !aggregate.arguments[index]->is_volatile()) {
      aggregate.order_keys.push_back({aggregate.arguments[index], order});
    }
  }
  const bool is_volatile =
      std::ranges::any_of(aggregate.arguments, &Expression::is_volatile) ||
      std::ranges::any_of(aggregate.order_keys, &Expression::is_volatile, &SortKey::expression) ||
      (aggregate.filter != nullptr && aggregate.filter->is_volatile());
  for (const AggregateCall& existing : node.calls) {
    if (!is_volatile && are_aggregates_equal(existing, aggregate)) {
      return make_slot_reference(existing.slot, call.type);
    }
  }
  aggregate.slot = allocate_slot();
  return make_slot_reference(node.calls.emplace_back(std::move(aggregate)).slot, call.type);
}

}  // namespace quorate::sql
