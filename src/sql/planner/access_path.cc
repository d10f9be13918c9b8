// The choice of an index and a key range for one table.

#include <algorithm>

#include "sql/planner/local_time_bound.h"
#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// A plan outlives the size of its tables. Assuming that none is small keeps the plan of a new table
// on its indexes, which also keeps its read-set precise.
constexpr double min_table_row_count = 10'000;
constexpr double assumed_column_size = 8;
constexpr double assumed_virtual_table_row_count = 300;
constexpr double assumed_rows_per_key = 10;
constexpr double assumed_array_size = 10;
constexpr double max_array_size_for_cost = 50;
constexpr double range_selectivity = 0.01;
constexpr std::size_t max_index_union_size = 16;

// The entries of such an index follow the default settings, and a query those of its session.
bool depends_on_settings(const BoundIndex& index) {
  const auto is_dependent = [](const ExpressionPtr& expression) {
    return expression->volatility != Volatility::immutable;
  };
  return std::ranges::any_of(index.keys, is_dependent) ||
         std::ranges::any_of(index.predicate_conjuncts, is_dependent);
}

// The literal text that every match of a LIKE pattern starts with.
std::string find_like_prefix(const Expression& condition, const Expression& key) {
  if (condition.kind != ExpressionKind::function || condition.function.definition->name != "~~" ||
      !condition.function.argument_types[0].is(types::text) ||
      !are_expressions_equal(*condition.arguments[0], key) ||
      !condition.arguments[1]->is_constant() || condition.arguments[1]->value.is_null()) {
    return {};
  }
  const std::string_view pattern = condition.arguments[1]->value.get_string();
  return std::string(pattern.substr(0, pattern.find_first_of("%_\\")));
}

// `a = 1 OR a = 2` as an array of the operands.
ExpressionPtr match_equality_list(const Expression& condition, const Expression& key,
                                  const SlotSet& row_slots) {
  ExpressionList elements;
  for (const ExpressionPtr& alternative : condition.arguments) {
    const std::optional<Restriction> restriction = match_restriction(*alternative, key, row_slots);
    if (!restriction || restriction->comparison != Comparison::equal) {
      return nullptr;
    }
    elements.push_back(restriction->operand);
  }
  return make_expression(ExpressionKind::array_constructor, types::anyarray, std::move(elements));
}

}  // namespace

class AccessPathPlanner {
 public:
  AccessPathPlanner(Optimizer& optimizer, std::shared_ptr<const TableReference> table,
                    ExpressionList conditions, const Request& request)
      : optimizer_(optimizer),
        table_(std::move(table)),
        conditions_(std::move(conditions)),
        request_(request),
        table_row_count_(optimizer.estimate_row_count(*table_->relation)) {
    for (Slot offset = 0; offset < table_->relation->columns.size(); ++offset) {
      row_slots_.insert(table_->first_slot + offset);
    }
  }

  PlannedNode plan(bool allows_index_union) {
    std::vector<Path> paths;
    double result_row_count = table_row_count_;
    for (const BoundIndex& index : table_->indexes) {
      if (index.index->is_ready && !depends_on_settings(index) &&
          is_implied(index.predicate_conjuncts, conditions_)) {
        const Path& path = paths.emplace_back(make_path(index));
        result_row_count = std::min(
            result_row_count, scale_row_count(path.estimate.row_count,
                                              estimate_selectivity(path.remaining_conditions)));
      }
    }
    // On a tie, the clustered index wins because it comes first.
    Path& best = *std::ranges::min_element(paths, {}, [&](const Path& path) {
      return request_.get_cost({result_row_count, path.estimate.cost}, path.is_ordered);
    });
    const double best_cost =
        request_.get_cost({result_row_count, best.estimate.cost}, best.is_ordered);
    if (allows_index_union && best.scan.index_conditions.empty()) {
      for (const ExpressionPtr& condition : conditions_) {
        const PlanNodePtr node = plan_index_union(condition);
        if (node != nullptr && request_.get_cost(node->estimate, false) < best_cost) {
          return {node};
        }
      }
    }
    return {optimizer_.add_filter(make_node(std::move(best.scan), {}, best.estimate),
                                  std::move(best.remaining_conditions)),
            best.is_ordered};
  }

 private:
  struct Path {
    ScanNode scan;
    ExpressionList remaining_conditions;
    Estimate estimate;
    bool is_ordered = false;
    double key_set_size = 1;
    double key_set_cost = 0;
  };

  static void consume_condition(Path& path, const ExpressionPtr& condition) {
    path.scan.index_conditions.push_back(condition);
    std::erase(path.remaining_conditions, condition);
  }

  Path make_path(const BoundIndex& index) {
    Path path{.scan = {.table = table_, .index = &index}, .remaining_conditions = conditions_};
    // A secondary index continues with the clustered key, but ranges cover its own keys only.
    std::size_t position = 0;
    while (position < index.keys.size() && (add_single_key(path, *index.keys[position]) ||
                                            add_set_key(path, *index.keys[position]))) {
      ++position;
    }
    if (path.scan.key_set != nullptr && path.scan.key_set->subquery != nullptr) {
      const auto set_key_count = static_cast<std::size_t>(
          std::ranges::count(path.scan.key_prefix, nullptr, &KeyValue::expression));
      if (set_key_count < path.scan.key_set->arguments.size()) {
        path.remaining_conditions.push_back(path.scan.key_set);
      }
    }
    if (position < index.keys.size()) {
      add_bounds(path, *index.keys[position]);
    }
    std::erase_if(path.remaining_conditions, [&](const ExpressionPtr& condition) {
      return find_expression(index.predicate_conjuncts, *condition).has_value();
    });
    estimate_path(path);
    match_ordering(path);
    return path;
  }

  bool add_single_key(Path& path, const Expression& key) const {
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> restriction = match_restriction(*condition, key, row_slots_);
      if (restriction && restriction->comparison == Comparison::equal) {
        path.scan.key_prefix.push_back({.expression = restriction->operand});
      } else if (condition->kind == ExpressionKind::is_null &&
                 are_expressions_equal(*condition->arguments[0], key)) {
        path.scan.key_prefix.push_back(
            {.expression = make_constant({}, key.type), .matches_null = true});
      } else {
        continue;
      }
      consume_condition(path, condition);
      return true;
    }
    return false;
  }

  // A scan has one key set, which may supply several keys.
  bool add_set_key(Path& path, const Expression& key) {
    if (path.scan.key_set != nullptr) {
      const std::optional<std::size_t> column =
          path.scan.key_set->subquery != nullptr
              ? find_expression(path.scan.key_set->arguments, key)
              : std::nullopt;
      const bool is_new =
          column && std::ranges::none_of(path.scan.key_prefix, [&](const auto& used) {
            return used.expression == nullptr && used.set_column == *column;
          });
      if (is_new) {
        path.scan.key_prefix.push_back({.set_column = static_cast<std::uint32_t>(*column)});
      }
      return is_new;
    }
    for (const ExpressionPtr& condition : conditions_) {
      std::optional<std::size_t> column = 0;
      ExpressionPtr key_set = match_array(*condition, key);
      if (key_set != nullptr) {
        path.key_set_size = key_set->kind == ExpressionKind::array_constructor
                                ? static_cast<double>(key_set->arguments.size())
                            : key_set->is_constant() && !key_set->value.is_null()
                                ? static_cast<double>(key_set->value.get_elements().size())
                                : assumed_array_size;
        // However long the list, it is cheaper than scanning a table of unknown size.
        path.key_set_size = std::min(path.key_set_size, max_array_size_for_cost);
      } else {
        key_set = optimizer_.convert_exists_to_any(condition);
        key_set = key_set != nullptr ? key_set : condition;
        const Subquery* subquery = key_set->subquery.get();
        column = find_expression(key_set->arguments, key);
        if (subquery == nullptr || !subquery->is_hashable || !column ||
            subquery->free_slots.intersects(row_slots_)) {
          continue;
        }
        const Estimate& estimate = optimizer_.plan_subquery(*subquery)->estimate;
        // Every restart of the scan would go through all of the subquery's rows again.
        if (request_.start_count > 1 && subquery->free_slots.empty() && estimate.row_count > 1) {
          continue;
        }
        path.key_set_size = estimate.row_count;
        path.key_set_cost = estimate.get_total_cost();
      }
      path.scan.key_set = key_set;
      path.scan.key_prefix.push_back({.set_column = static_cast<std::uint32_t>(*column)});
      consume_condition(path, condition);
      if (key_set->subquery != nullptr) {
        path.scan.index_conditions.back() = key_set;
      }
      return true;
    }
    return false;
  }

  [[nodiscard]] ExpressionPtr match_array(const Expression& condition,
                                          const Expression& key) const {
    if (condition.kind == ExpressionKind::logical_or) {
      return match_equality_list(condition, key, row_slots_);
    }
    const bool is_match = condition.kind == ExpressionKind::any_element &&
                          condition.function.definition->comparison == Comparison::equal &&
                          are_expressions_equal(*condition.arguments[0], key) &&
                          !condition.arguments[1]->slots.intersects(row_slots_);
    return is_match ? condition.arguments[1] : nullptr;
  }

  void add_bounds(Path& path, const Expression& key) const {
    ScanNode& scan = path.scan;
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> restriction = match_restriction(*condition, key, row_slots_);
      if (restriction && restriction->comparison != Comparison::not_equal) {
        const Comparison comparison = restriction->comparison;
        KeyBound& bound = test_comparison(comparison, 1) ? scan.lower_bound : scan.upper_bound;
        if (bound.expression == nullptr) {
          bound = {restriction->operand, test_comparison(comparison, 0)};
          consume_condition(path, condition);
        }
      } else if (condition->kind == ExpressionKind::is_not_null &&
                 are_expressions_equal(*condition->arguments[0], key)) {
        scan.excludes_nulls = true;
        std::erase(path.remaining_conditions, condition);
      }
    }
    for (const ExpressionPtr& condition : conditions_) {
      if (const std::optional<Restriction> restriction =
              match_widened_restriction(*condition, key, row_slots_)) {
        for (const int side : {1, -1}) {
          KeyBound& bound = side > 0 ? scan.lower_bound : scan.upper_bound;
          if (bound.expression == nullptr && !test_comparison(restriction->comparison, -side)) {
            bound.expression =
                make_local_time_bound(restriction->operand, key.type, /*is_lower=*/side > 0);
            std::erase(scan.index_conditions, condition);
            scan.index_conditions.push_back(condition);
          }
        }
      }
      std::string prefix = find_like_prefix(*condition, key);
      if (!prefix.empty() && scan.lower_bound.expression == nullptr &&
          scan.upper_bound.expression == nullptr) {
        scan.lower_bound = {make_constant(Value::from_string(prefix), types::text), true};
        // UTF-8 has no byte 0xFF, so the last byte has a successor.
        ++prefix.back();
        scan.upper_bound = {make_constant(Value::from_string(prefix), types::text), false};
        scan.index_conditions.push_back(condition);
      }
    }
  }

  void estimate_path(Path& path) const {
    const ScanNode& scan = path.scan;
    const Index& index = *scan.index->index;
    const bool is_point_read = index.is_unique && scan.key_prefix.size() == index.keys.size() &&
                               std::ranges::none_of(scan.key_prefix, &KeyValue::matches_null);
    double rows_per_seek = index.predicate.empty() ? table_row_count_ : table_row_count_ * 0.05;
    if (!scan.key_prefix.empty()) {
      rows_per_seek = assumed_rows_per_key / static_cast<double>(scan.key_prefix.size());
    }
    const int bound_count = static_cast<int>(scan.lower_bound.expression != nullptr) +
                            static_cast<int>(scan.upper_bound.expression != nullptr);
    if (bound_count > 0) {
      rows_per_seek *= (scan.key_prefix.empty() ? range_selectivity : 0.5) / bound_count;
    }
    rows_per_seek = is_point_read ? 1 : std::max(rows_per_seek, 2.0);
    const bool is_clustered = &index == &table_->relation->get_clustered_index();
    const double row_cost = is_clustered ? 1 : 1 + seek_cost;
    path.estimate = {
        .row_count = std::min(rows_per_seek * std::max(path.key_set_size, 1.0), table_row_count_),
        .cost = path.key_set_size * (seek_cost + rows_per_seek * row_cost)};
    // A filter would read the subquery too, unless it can probe it instead.
    if (scan.key_set != nullptr && scan.key_prefix[0].expression != nullptr) {
      path.estimate.cost += path.key_set_cost;
    }
  }

  [[nodiscard]] bool is_fixed_by_condition(const Expression& expression) const {
    return !expression.slots.intersects(row_slots_) ||
           std::ranges::any_of(conditions_, [&](const ExpressionPtr& condition) {
             const auto restriction = match_restriction(*condition, expression, row_slots_);
             return (restriction && restriction->comparison == Comparison::equal) ||
                    (condition->kind == ExpressionKind::is_null &&
                     are_expressions_equal(*condition->arguments[0], expression) &&
                     !expression.type.is(types::record));
           });
  }

  [[nodiscard]] bool can_be_null(const Expression& key) const {
    if (key.is_slot() && (table_->relation->columns[key.index - table_->first_slot].is_not_null ||
                          std::ranges::any_of(conditions_, [&](const ExpressionPtr& condition) {
                            return is_null_rejecting(*condition, key.slots);
                          }))) {
      return false;
    }
    return std::ranges::none_of(conditions_, [&](const ExpressionPtr& condition) {
      return condition->kind == ExpressionKind::is_not_null &&
             are_expressions_equal(*condition->arguments[0], key);
    });
  }

  void match_ordering(Path& path) const {
    if (request_.ordering.empty()) {
      return;
    }
    std::vector<SortKey> index_order;
    const auto append_keys = [&](const BoundIndex& index) {
      for (std::size_t position = 0; position < index.keys.size(); ++position) {
        const IndexKey& key = index.index->keys[position];
        if (!is_fixed_by_condition(*index.keys[position]) &&
            !find_expression(get_key_expressions(index_order), *index.keys[position])) {
          index_order.push_back({index.keys[position], key.order});
        }
      }
    };
    append_keys(*path.scan.index);
    append_keys(table_->indexes[0]);

    std::size_t position = 0;
    bool is_backward = false;
    // Once the clustered key is used up, no two rows are equal.
    for (const SortKey& key : request_.ordering) {
      if (key.expression->is_volatile()) {
        return;
      }
      if (position == index_order.size() || is_fixed_by_condition(*key.expression)) {
        continue;
      }
      const SortKey& index_key = index_order[position];
      const bool is_reversed = key.order.is_descending != index_key.order.is_descending;
      if (!are_expressions_equal(*key.expression, *index_key.expression) ||
          (position > 0 && is_reversed != is_backward) ||
          ((key.order.nulls_first != index_key.order.nulls_first) != is_reversed &&
           can_be_null(*index_key.expression))) {
        return;
      }
      is_backward = is_reversed;
      ++position;
    }
    path.scan.is_backward = is_backward;
    path.is_ordered = true;
  }

  // `a = 1 OR b = 2` reads one range per alternative, each without the rows of the earlier ones.
  PlanNodePtr plan_index_union(const ExpressionPtr& condition) {
    if (condition->kind != ExpressionKind::logical_or ||
        condition->arguments.size() > max_index_union_size) {
      return nullptr;
    }
    ExpressionList common_conditions = conditions_;
    std::erase(common_conditions, condition);
    std::vector<PlanNodePtr> branches;
    Estimate estimate{.row_count = 0};
    const Request branch_request;
    for (const ExpressionPtr& alternative : condition->arguments) {
      ExpressionList conditions;
      append_conjuncts(conditions, alternative);
      conditions.insert(conditions.end(), common_conditions.begin(), common_conditions.end());
      branches.push_back(
          AccessPathPlanner(optimizer_, table_, std::move(conditions), branch_request)
              .plan(false)
              .node);
      estimate.row_count += branches.back()->estimate.row_count;
      estimate.cost += branches.back()->estimate.cost;
      common_conditions.push_back(make_expression(
          ExpressionKind::logical_not, types::boolean,
          {make_expression(
              ExpressionKind::coalesce, types::boolean,
              {alternative, make_constant(Value::from_bool(false), types::boolean)})}));
    }
    SetOperationNode append{.inputs = std::vector<ExpressionList>(branches.size())};
    return make_node(std::move(append), std::move(branches), estimate);
  }

  Optimizer& optimizer_;
  std::shared_ptr<const TableReference> table_;
  ExpressionList conditions_;
  const Request& request_;
  double table_row_count_;
  SlotSet row_slots_;
};

PlannedNode Optimizer::optimize_scan(const ScanNode& scan, ExpressionList conditions,
                                     const Request& request) {
  if (scan.table->relation->kind != RelationKind::table) {
    return {add_filter(
        make_node(scan, {}, {assumed_virtual_table_row_count, assumed_virtual_table_row_count}),
        std::move(conditions))};
  }
  return AccessPathPlanner(*this, scan.table, std::move(conditions), request).plan(true);
}

double Optimizer::estimate_row_count(const Relation& table) {
  double& row_count = table_row_counts_[&table];
  if (row_count == 0) {
    row_count = min_table_row_count;
    if (context_.transaction != nullptr && (has_join_ || !body_.subqueries.empty())) {
      const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
      const auto byte_count =
          context_.transaction->estimate_range_size({prefix, get_prefix_end(prefix)});
      row_count += static_cast<double>(byte_count) /
                   (assumed_column_size * static_cast<double>(table.columns.size() + 1));
    }
  }
  return row_count;
}

}  // namespace quorate::sql
