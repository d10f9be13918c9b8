#include "sql/planner/estimator.h"

#include <algorithm>
#include <cmath>

#include "sql/catalog/routine.h"
#include "sql/planner/predicates.h"
#include "sql/statistics/statistics_service.h"

namespace quorate::sql {
namespace {

constexpr double assumed_column_size = 8;
constexpr double assumed_distinct_count = 200;
// Every execution tests them.
constexpr std::size_t max_guard_count = 100;
// Even in an empty table, the index that matches more conditions must look cheaper.
constexpr double min_table_row_count = 10;

}  // namespace

Estimator::Estimator(PlanBody& body, StatementContext& context, std::span<const Value> parameters,
                     SubqueryEstimator estimate_subquery)
    : assumptions_(body.assumptions),
      context_(context),
      values_{parameters, *context.evaluation},
      estimate_subquery_(std::move(estimate_subquery)),
      uses_statistics_(body.explain.has_value()) {
  for (const auto& table : body.common_tables) {
    register_sources(*table->root);
  }
  register_sources(*body.root);
  for (const auto& subquery : body.subqueries) {
    register_sources(*subquery->root);
  }
}

void Estimator::register_sources(const PlanNode& node) {
  check_stack_space();
  for (const PlanNodePtr& child : node.children) {
    register_sources(*child);
  }
  const auto add_copy = [&](Slot slot, const Expression& value) {
    if (value.is_slot()) {
      const auto source = source_slots_.find(value.index);
      source_slots_.emplace(slot,
                            source != source_slots_.end() ? Slot{source->second} : value.index);
    }
  };
  if (const auto* scan = node.find_details<ScanNode>()) {
    for (const auto& partition : scan->table->partitions) {
      tables_[partition->first_slot].reference = partition;
    }
    if (!scan->table->indexes.empty()) {
      tables_[scan->table->first_slot].reference = scan->table;
    }
  } else if (const auto* projection = node.find_details<ProjectNode>()) {
    for (const Assignment& assignment : projection->assignments) {
      add_copy(assignment.slot, *assignment.expression);
    }
  } else if (const auto* common_scan = node.find_details<CommonTableScanNode>()) {
    for (std::size_t index = 0; index < common_scan->slots.size(); ++index) {
      add_copy(common_scan->slots[index], *common_scan->table->outputs[index]);
    }
  } else if (node.find_details<JoinNode>() != nullptr) {
    uses_statistics_ = true;
  }
}

void Estimator::enable_statistics() {
  if (!std::exchange(uses_statistics_, true)) {
    known_selectivities_.clear();
  }
}

double Estimator::estimate_row_count(const TableReference& table) {
  TableState& state = tables_.at(table.first_slot);
  std::ignore = load_statistics(state);
  return state.row_count;
}

Estimator::TableState* Estimator::find_table(const SlotSet& slots) {
  const auto next = slots.empty() ? tables_.begin() : tables_.upper_bound(*slots.begin());
  if (next == tables_.begin()) {
    return nullptr;
  }
  auto& [first_slot, table] = *std::prev(next);
  return slots.end()[-1] - first_slot < table.reference->relation->columns.size() ? &table
                                                                                  : nullptr;
}

TableSelectivity Estimator::load_statistics(TableState& table) {
  static const TableStatistics no_statistics;
  const Relation& relation = *table.reference->relation;
  if (table.statistics == nullptr && uses_statistics_ && context_.transaction != nullptr) {
    table.statistics = StatisticsService::from_context(context_).get_statistics(
        relation, context_, !assumptions_.is_writing);
    table.row_count =
        table.statistics->quality != SampleQuality::none
            ? std::max(table.statistics->table.row_count, min_table_row_count)
            : assumed_table_row_count +
                  static_cast<double>(table.statistics->table_size) /
                      (assumed_column_size * static_cast<double>(relation.columns.size() + 1));
    table.assumption_index = assumptions_.tables.size();
    assumptions_.tables.push_back({table.reference, table.statistics, table.row_count});
  }
  return {*table.reference, table.statistics != nullptr ? table.statistics->table : no_statistics,
          table.row_count, values_, context_};
}

double Estimator::estimate_selectivity(const ExpressionList& conditions, const SlotSet& row_slots,
                                       double row_count) {
  std::map<Slot, ExpressionList> table_conditions;
  double selectivity = 1;
  double key_selectivity = 1;
  for (const ExpressionPtr& condition : conditions) {
    const TableState* table = find_table(condition->slots);
    if (table != nullptr && condition->slots.is_subset_of(row_slots) && !condition->is_volatile() &&
        !contains_subquery(*condition)) {
      table_conditions[table->reference->first_slot].push_back(condition);
    } else if (const std::optional<HashKey> key = match_hash_key(*condition, row_slots)) {
      // A join key that also equals a constant selects nothing further.
      if (find_invariant_operand(conditions, *key->inner) == nullptr) {
        key_selectivity *= estimate_general_condition(condition, row_slots, row_count);
      }
    } else {
      selectivity *= estimate_general_condition(condition, row_slots, row_count);
    }
  }
  for (const auto& [first_slot, own_conditions] : table_conditions) {
    selectivity *= estimate_table_conditions(tables_.at(first_slot), own_conditions);
  }
  // The columns of a composite key are not independent.
  return selectivity * std::max(key_selectivity, 0.01 / std::max(row_count, 1.0));
}

double Estimator::estimate_table_conditions(TableState& table, const ExpressionList& conditions) {
  if (const auto known = known_selectivities_.find(conditions);
      known != known_selectivities_.end()) {
    return known->second;
  }
  const TableSelectivity estimator = load_statistics(table);
  std::map<Slot, ExpressionList> varying_conditions;
  for (const ExpressionPtr& condition : conditions) {
    if (table.statistics != nullptr && condition->volatility != Volatility::immutable) {
      varying_conditions[*condition->slots.begin()].push_back(condition);
    }
  }
  for (const auto& [slot, group] : varying_conditions) {
    auto& recorded = assumptions_.tables[table.assumption_index].selectivities;
    if (std::ranges::count(recorded, group, &PlanAssumptions::Selectivity::conditions) == 0) {
      recorded.push_back({group, estimator.estimate_selectivity(group)});
    }
  }
  return known_selectivities_[conditions] = estimator.estimate_selectivity(conditions);
}

double Estimator::estimate_general_condition(const ExpressionPtr& condition,
                                             const SlotSet& row_slots, double row_count) {
  check_stack_space();
  const ExpressionList& arguments = condition->arguments;
  switch (condition->kind) {
    case ExpressionKind::subquery:
      return estimate_subquery_(condition);
    case ExpressionKind::logical_not:
      return std::max(1 - estimate_selectivity(arguments, row_slots, row_count), 0.05);
    case ExpressionKind::logical_and:
      return estimate_selectivity(arguments, row_slots, row_count);
    case ExpressionKind::logical_or: {
      double rejected_fraction = 1;
      for (const ExpressionPtr& alternative : arguments) {
        rejected_fraction *= 1 - estimate_selectivity({alternative}, row_slots, row_count);
      }
      return 1 - rejected_fraction;
    }
    case ExpressionKind::comparison:
      if (condition->comparison == Comparison::equal) {
        const double distinct_count = std::max(estimate_distinct_count(*arguments[0]).value_or(0),
                                               estimate_distinct_count(*arguments[1]).value_or(0));
        const bool is_join = !arguments[0]->slots.empty() && !arguments[1]->slots.empty();
        return distinct_count > 0 ? 1 / distinct_count
               : is_join          ? 1 / std::max(row_count, 1.0)
                                  : guess_selectivity(*condition);
      }
      // Only a bound from outside the row can be an index range, which is assumed to be narrow.
      if (condition->comparison != Comparison::not_equal &&
          condition->slots.is_subset_of(row_slots) && !contains_subquery(*condition)) {
        return 0.3;
      }
      [[fallthrough]];
    default:
      return guess_selectivity(*condition);
  }
}

std::optional<double> Estimator::estimate_distinct_count(const Expression& expression) {
  if (TableState* table = find_table(expression.slots)) {
    if (const std::optional<double> count =
            load_statistics(*table).estimate_distinct_count(expression)) {
      return count;
    }
  }
  if (expression.slots.size() != 1) {
    return std::nullopt;
  }
  // A function of one column has at most as many values as the column.
  const auto source = source_slots_.find(*expression.slots.begin());
  const ExpressionPtr column = make_slot_reference(
      source != source_slots_.end() ? source->second : *expression.slots.begin(), expression.type);
  TableState* table = find_table(column->slots);
  return table != nullptr ? load_statistics(*table).estimate_distinct_count(*column) : std::nullopt;
}

double Estimator::estimate_group_count(const ExpressionList& keys, double row_count) {
  double combination_count = 1;
  for (const ExpressionPtr& key : keys) {
    combination_count = std::min(
        combination_count * estimate_distinct_count(*key).value_or(assumed_distinct_count), 1e18);
  }
  return -combination_count * std::expm1(-row_count / combination_count);
}

bool Estimator::follows_row_order(const Expression& index_key) {
  TableState* table = find_table(index_key.slots);
  const ColumnStatistics* column =
      table != nullptr ? load_statistics(*table).find_statistics(index_key) : nullptr;
  return column != nullptr && column->follows_row_order;
}

double Estimator::estimate_leading_gap(OrderedSearch search) {
  TableState* table = find_table(search.key.expression->slots);
  bool is_varying = false;
  for (ExpressionList* conditions : {&search.range_conditions, &search.filter_conditions}) {
    std::erase_if(*conditions, [&](const ExpressionPtr& condition) {
      is_varying |= condition->volatility != Volatility::immutable;
      return find_table(condition->slots) != table || contains_subquery(*condition);
    });
  }
  if (table == nullptr || table->statistics == nullptr || search.filter_conditions.empty() ||
      contains_subquery(*search.key.expression)) {
    return 0;
  }
  const double gap = load_statistics(*table).estimate_leading_gap(search);
  auto& recorded = assumptions_.tables[table->assumption_index].ordered_searches;
  if (is_varying && std::ranges::none_of(recorded, [&](const auto& known) {
        return known.first.filter_conditions == search.filter_conditions;
      })) {
    recorded.emplace_back(std::move(search), gap > 0);
  }
  return gap;
}

double Estimator::estimate_magnitude(const ExpressionPtr& expression, double default_value) {
  if (expression->kind == ExpressionKind::array_constructor) {
    return static_cast<double>(expression->arguments.size());
  }
  const double value = get_magnitude(values_.try_evaluate(*expression)).value_or(default_value);
  if (!expression->is_constant() && expression->is_foldable &&
      std::ranges::count(assumptions_.magnitudes, expression,
                         &PlanAssumptions::Magnitude::expression) == 0) {
    assumptions_.magnitudes.push_back({expression, value});
  }
  return value;
}

bool Estimator::assume_default_settings(const Expression& expression) {
  static const FunctionDefinition definition{
      .name = "has_default_settings",
      .options = {.volatility = Volatility::stable},
      .scalar_function = [](const FunctionCall& call) {
        const ValueSettings& settings = call.context.get_settings();
        const std::string& zone_name = settings.time_zone.get_name();
        return Value::from_bool(settings.extra_float_digits > 0 && !settings.prints_iso_intervals &&
                                !settings.has_custom_text_settings() &&
                                (call.get_bool(0) || zone_name == "UTC" || zone_name == "Etc/UTC"));
      }};
  const auto& routine = expression.function.owned_definition;
  const bool sets_zone =
      routine != nullptr &&
      context_.catalog->resolve_routine(routine->routine_oid).settings.contains("TimeZone") &&
      std::ranges::count(expression.arguments, Volatility::immutable, &Expression::volatility) ==
          std::ssize(expression.arguments);
  const std::shared_ptr<Expression> condition =
      make_expression({.kind = ExpressionKind::function,
                       .type = types::boolean,
                       .arguments = {make_constant(Value::from_bool(sets_zone), types::boolean)},
                       .function = {.definition = &definition, .result_type = types::boolean}});
  condition->is_foldable = assumptions_.are_checked;
  return decide_condition(condition) == true;
}

std::optional<bool> Estimator::decide_condition(const ExpressionPtr& condition) {
  if (!condition->is_foldable || assumptions_.guards.size() == max_guard_count) {
    return std::nullopt;
  }
  const std::optional<Value> value = values_.try_evaluate(*condition);
  const std::optional<bool> is_true = value ? std::optional(value->is_true()) : std::nullopt;
  if (condition->volatility != Volatility::immutable &&
      std::ranges::none_of(assumptions_.guards, [&](const PlanAssumptions::Guard& guard) {
        return are_expressions_equal(*guard.condition, *condition);
      })) {
    assumptions_.guards.push_back({condition, is_true});
  }
  return is_true;
}

}  // namespace quorate::sql
