#include "sql/planner/plan_assumptions.h"

#include <algorithm>

#include "sql/planner/table_selectivity.h"
#include "sql/statistics/statistics_service.h"
#include "sql/table/index_zones.h"

namespace quorate::sql {
namespace {

// Counts that differ by less than this factor, or that are both small, can share a plan.
constexpr double max_count_ratio = 3;
constexpr double negligible_count = 20;

bool are_counts_similar(double left, double right) {
  return std::max(left, right) <=
         max_count_ratio * std::max(std::min(left, right), negligible_count);
}

}  // namespace

std::optional<double> get_magnitude(const std::optional<Value>& value) {
  if (!value || value->is_null()) {
    return std::nullopt;
  }
  return value->get_kind() == ValueKind::array
             ? static_cast<double>(value->get_elements().size())
             : std::max(static_cast<double>(value->get_integer()), 0.0);
}

bool PlanAssumptions::have_host_zone_rules(StatementContext& context) const {
  return std::ranges::none_of(zone_indexes, [&](const Index* index) {
    return has_foreign_zone_rules(*context.transaction, *index,
                                  is_writing ? ReadIntent::certified : ReadIntent::plain);
  });
}

bool PlanAssumptions::are_satisfied(std::span<const Value> parameters,
                                    StatementContext& context) const {
  const KnownValues values{parameters, *context.evaluation};
  const auto is_guard_satisfied = [&](const Guard& guard) {
    const std::optional<Value> value = values.try_evaluate(*guard.condition);
    return (value ? std::optional(value->is_true()) : std::nullopt) == guard.is_true;
  };
  const auto is_magnitude_similar = [&](const Magnitude& magnitude) {
    const std::optional<double> value = get_magnitude(values.try_evaluate(*magnitude.expression));
    return !value || are_counts_similar(*value, magnitude.value);
  };
  const auto is_table_similar = [&](const Table& table) {
    const std::shared_ptr<const CachedStatistics> statistics = table.statistics.lock();
    if (statistics == nullptr ||
        !StatisticsService::from_context(context).is_current(
            *statistics, *table.reference->relation, context, !is_writing)) {
      return false;
    }
    const TableSelectivity estimator(*table.reference, statistics->table, table.row_count, values,
                                     context);
    const auto has_same_gap = [&](const std::pair<OrderedSearch, bool>& search) {
      return (estimator.estimate_leading_gap(search.first) > 0) == search.second;
    };
    return std::ranges::all_of(table.ordered_searches, has_same_gap) &&
           std::ranges::all_of(table.selectivities, [&](const Selectivity& selectivity) {
             return are_counts_similar(
                 table.row_count * estimator.estimate_selectivity(selectivity.conditions),
                 table.row_count * selectivity.fraction);
           });
  };
  return std::ranges::all_of(guards, is_guard_satisfied) && have_host_zone_rules(context) &&
         std::ranges::all_of(magnitudes, is_magnitude_similar) &&
         std::ranges::all_of(tables, is_table_similar);
}

}  // namespace quorate::sql
