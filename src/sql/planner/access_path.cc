// The choice among the indexes of one table.

#include <algorithm>

#include "sql/planner/index_matching.h"
#include "sql/planner/optimizer.h"
#include "sql/planner/predicates.h"
#include "sql/table/index_text_rules.h"
#include "sql/table/index_zones.h"

namespace quorate::sql {
namespace {

constexpr double assumed_virtual_table_row_count = 300;
constexpr double secondary_entry_cost = 0.7;
constexpr double row_fetch_cost = 10;
// A scan without a key conflicts with every writer of its table, so it has to save this much.
constexpr double unkeyed_scan_penalty = 3000;
// In a statement that writes, each row that is read and then rejected is a needless conflict.
constexpr double rejected_row_penalty = 100;
constexpr std::size_t max_index_union_size = 256;
// Each costs a pass over all conditions.
constexpr std::size_t max_considered_union_count = 8;
// Each merged range has an open cursor.
constexpr double max_merged_range_count = 100;

// The entries of such an index follow the default settings, and a query those of its session.
bool depends_on_settings(const BoundIndex& index, Estimator& estimator) {
  const auto is_dependent = [&](const ExpressionPtr& expression) {
    return expression->volatility != Volatility::immutable &&
           !(expression->calls_routine && estimator.assume_default_settings(*expression));
  };
  return std::ranges::any_of(index.keys, is_dependent) ||
         std::ranges::any_of(index.predicate_conjuncts, is_dependent);
}

bool has_variable_zone(const BoundIndex& index) {
  bool is_found = false;
  for (const ExpressionList* expressions : {&index.keys, &index.predicate_conjuncts}) {
    for (const ExpressionPtr& expression : *expressions) {
      visit_expression(*expression, [&](const Expression& part) {
        is_found |= is_named_zone_call(part) && !part.arguments[0]->is_constant();
      });
    }
  }
  return is_found;
}

}  // namespace

class AccessPathPlanner {
 public:
  AccessPathPlanner(Optimizer& optimizer, const ScanNode& scan, ExpressionList conditions,
                    const Request& request)
      : optimizer_(optimizer),
        estimator_(optimizer.estimator_),
        scan_(scan),
        conditions_(std::move(conditions)),
        request_(request),
        row_slots_(scan.table->get_slots()) {}

  PlannedNode plan(bool allows_index_union) {
    std::vector<IndexMatch> matches = list_matches();
    const bool has_obvious_path = std::ranges::any_of(
        matches, [&](const IndexMatch& match) { return is_direct_key_match(match); });
    if (has_obvious_path) {
      std::erase_if(matches, [](const IndexMatch& match) {
        return !is_keyed(match.scan) && !match.is_ordered;
      });
    }
    const auto is_disjunction = [](const ExpressionPtr& condition) {
      return condition->kind == ExpressionKind::logical_or &&
             condition->arguments.size() <= max_index_union_size;
    };
    allows_index_union &=
        std::ranges::any_of(conditions_, is_disjunction) && !matches[0].scan.has_unique_key();
    if (matches.size() > 1 || allows_index_union) {
      estimator_.enable_statistics();
    }
    table_row_count_ = estimator_.estimate_row_count(*scan_.table);
    result_row_count_ = estimate_result_rows(matches[0]);
    // On a tie, the clustered index wins because it comes first.
    for (const IndexMatch& match : matches) {
      consider_match(match, nullptr);
      for (const IndexMatch& other : matches) {
        if (can_filter_by(match, other)) {
          consider_match(match, &other);
        }
      }
    }
    for (std::size_t union_count = 0; const ExpressionPtr& condition : conditions_) {
      if (allows_index_union && is_disjunction(condition) &&
          ++union_count <= max_considered_union_count && optimizer_.has_search_budget()) {
        consider_index_union(condition);
      }
    }
    record_zone_indexes(*best_.node);
    return best_;
  }

 private:
  static bool is_keyed(const ScanNode& scan) {
    return !scan.index_conditions.empty() || !scan.index->predicate_conjuncts.empty();
  }
  static bool is_point_read(const IndexMatch& match) {
    return match.scan.has_unique_key() && match.scan.key_set == nullptr;
  }
  static const Subquery* find_set_subquery(const ScanNode& scan) {
    const Subquery* subquery = scan.key_set != nullptr ? scan.key_set->subquery.get() : nullptr;
    return subquery != nullptr && subquery->kind == SubqueryKind::any ? subquery : nullptr;
  }
  [[nodiscard]] bool is_clustered(const ScanNode& scan) const {
    return scan.index == scan_.table->indexes.data();
  }
  // Such a path is better than a scan of the whole table, whatever the statistics say.
  [[nodiscard]] bool is_direct_key_match(const IndexMatch& match) const {
    return is_keyed(match.scan) && find_set_subquery(match.scan) == nullptr &&
           (is_clustered(match.scan) || match.scan.has_unique_key());
  }
  [[nodiscard]] double estimate_selectivity(const ExpressionList& conditions) const {
    return estimator_.estimate_selectivity(conditions, row_slots_, table_row_count_);
  }

  [[nodiscard]] double estimate_result_rows(const IndexMatch& first_match) const {
    if (!is_point_read(first_match)) {
      // A join order must not count on a first input that is almost empty.
      return std::max(table_row_count_ * estimate_selectivity(conditions_),
                      request_.start_count > 1 ? 0.0 : 2.0);
    }
    ExpressionList conditions = conditions_;
    std::erase_if(conditions, [&](const ExpressionPtr& condition) {
      const std::optional<HashKey> key = match_hash_key(*condition, row_slots_);
      return key && find_expression(first_match.scan.index->keys, *key->inner);
    });
    return estimate_selectivity(conditions);
  }

  [[nodiscard]] bool is_part_of_query(const Expression& expression) const {
    bool is_found = false;
    const auto compare_part = [&](const Expression& part) {
      is_found = is_found || are_expressions_equal(part, expression);
    };
    for (const ExpressionPtr& condition : conditions_) {
      visit_expression(*condition, compare_part);
    }
    for (const SortKey& sort_key : request_.ordering) {
      visit_expression(*sort_key.expression, compare_part);
    }
    return is_found;
  }

  // A scan computes the predicate and the keys of each entry again, with the reader's role. That
  // must make no call that the query does not make itself.
  [[nodiscard]] bool calls_unnamed_routine(const ExpressionPtr& expression) const {
    bool is_found = false;
    if (expression->calls_routine) {
      visit_expression(*expression, [&](const Expression& part) {
        const bool is_call = part.cast.checks_domain || part.function.owned_definition != nullptr;
        is_found = is_found || (is_call && !is_part_of_query(part));
      });
    }
    return is_found;
  }

  [[nodiscard]] bool may_have_foreign_zone_rules(const BoundIndex& index) const {
    return (!optimizer_.body_.assumptions.are_checked && has_variable_zone(index)) ||
           has_foreign_zone_rules(*optimizer_.context_.transaction, *index.index);
  }

  void record_zone_indexes(const PlanNode& node) {
    std::vector<const Index*>& indexes = optimizer_.body_.assumptions.zone_indexes;
    if (const auto* scan = std::get_if<ScanNode>(&node.details);
        scan != nullptr && has_variable_zone(*scan->index) &&
        std::ranges::count(indexes, scan->index->index) == 0) {
      indexes.push_back(scan->index->index);
    }
    for (const PlanNodePtr& child : node.children) {
      record_zone_indexes(*child);
    }
  }

  // Returns only a point read if there is one.
  std::vector<IndexMatch> list_matches() {
    bool allows_subquery = true;
    const auto find_key_subquery = [&](const ExpressionPtr& condition) {
      return allows_subquery ? match_key_subquery(condition) : nullptr;
    };
    const auto is_known_true = [&](const ExpressionPtr& condition) {
      return estimator_.decide_condition(condition) == true;
    };
    const ScanRequirements requirements{scan_, conditions_, request_.ordering, row_slots_,
                                        find_key_subquery};
    std::vector<IndexMatch> matches;
    for (const BoundIndex& index : scan_.table->indexes) {
      if (!index.index->is_ready || depends_on_settings(index, estimator_) ||
          optimizer_.context_.catalog->is_index_unverified(index.index->oid) ||
          !is_implied(index.predicate_conjuncts, conditions_, is_known_true) ||
          may_have_foreign_zone_rules(index) || has_foreign_text_rules(*index.index) ||
          std::ranges::any_of(index.predicate_conjuncts, [this](const ExpressionPtr& conjunct) {
            return calls_unnamed_routine(conjunct);
          })) {
        continue;
      }
      IndexMatch& match = matches.emplace_back(match_index(index, requirements));
      if (!index.index->token_method.empty() && match.scan.token_conditions.empty()) {
        matches.pop_back();
        continue;
      }
      for (std::size_t position = 0; position < index.index->keys.size(); ++position) {
        if (calls_unnamed_routine(index.keys[position])) {
          match.scan.omitted_key_mask |= std::uint64_t{1} << position;
          match.is_covering = false;
        }
      }
      // Such a scan would fetch every row.
      if (match.scan.omitted_key_mask != 0 && !is_keyed(match.scan) &&
          (request_.ordering.empty() || !match.is_ordered)) {
        matches.pop_back();
        continue;
      }
      if (is_point_read(match)) {
        return {match};
      }
      if (match.scan.merges_ranges &&
          (!request_.row_limit || estimate_seek_count(match.scan) > max_merged_range_count)) {
        match.scan.merges_ranges = match.scan.is_backward = match.is_ordered = false;
      }
    }
    // With very many keys, reading the table once is cheaper than a seek for each.
    if (find_set_subquery(matches[0].scan) != nullptr) {
      allows_subquery = false;
      matches.push_back(match_index(scan_.table->indexes[0], requirements));
    }
    return matches;
  }

  ExpressionPtr match_key_subquery(const ExpressionPtr& condition) {
    const ExpressionPtr converted = optimizer_.convert_exists_to_any(condition);
    const ExpressionPtr& key_set = converted != nullptr ? converted : condition;
    const Subquery* subquery = key_set->subquery.get();
    if (subquery == nullptr || !subquery->is_hashable ||
        subquery->free_slots.intersects(row_slots_)) {
      return nullptr;
    }
    // Every restart of the scan would go through all of the subquery's rows again.
    const bool is_repeated = request_.start_count > 1 && subquery->free_slots.empty();
    return is_repeated && !optimizer_.plan_subquery(*subquery)->is_single_row ? nullptr : key_set;
  }

  double estimate_seek_count(const ScanNode& scan) {
    if (const Subquery* subquery = find_set_subquery(scan)) {
      return optimizer_.estimate_distinct_rows(*subquery);
    }
    return scan.key_set != nullptr ? estimator_.estimate_magnitude(scan.key_set, assumed_array_size)
                                   : 1;
  }

  // The entries in the scan's ranges, and the cost of reading them.
  Estimate estimate_entries(const ScanNode& scan) {
    const double seek_count = estimate_seek_count(scan);
    const double cost_per_seek = scan.has_unique_key() ? seek_cost : range_seek_cost;
    Estimate estimate{.row_count = seek_count};
    if (!scan.has_unique_key()) {
      ExpressionList conditions = scan.index_conditions;
      // A condition on the predicate's column implies the predicate.
      std::ranges::copy_if(
          scan.index->predicate_conjuncts, std::back_inserter(conditions),
          [&](const ExpressionPtr& conjunct) {
            return !conjunct->slots.intersects(collect_slots(scan.index_conditions));
          });
      if (scan.excludes_nulls && conditions.empty()) {
        conditions.push_back(
            make_expression(ExpressionKind::is_not_null, types::boolean, {scan.index->keys[0]}));
      }
      // The last term makes the narrower range win a tie.
      const double selectivity = estimate_selectivity(conditions);
      estimate.row_count =
          std::max(table_row_count_ * selectivity, result_row_count_) + selectivity;
    }
    if (const Subquery* subquery = find_set_subquery(scan)) {
      estimate.cost = optimizer_.plan_subquery(*subquery)->estimate.get_total_cost();
    }
    estimate.startup_cost =
        estimate.cost +
        cost_per_seek * (scan.merges_ranges ? seek_count : std::min(seek_count, 1.0));
    const bool prefers_clustered_order =
        !is_keyed(scan) &&
        (request_.is_join_input || std::ranges::any_of(conditions_, [](const ExpressionPtr& term) {
           return contains_subquery(*term);
         }));
    const double entry_cost =
        is_clustered(scan) || prefers_clustered_order ? 1 : secondary_entry_cost;
    estimate.cost += seek_count * cost_per_seek + estimate.row_count * entry_cost;
    return estimate;
  }

  // Whether the entries of `other` can spare `match` fetches. Reading them widens the read-set.
  [[nodiscard]] bool can_filter_by(const IndexMatch& match, const IndexMatch& other) const {
    return match.scan.token_conditions.empty() && other.scan.token_conditions.empty() &&
           !match.is_covering && !optimizer_.is_writing() && request_.start_count <= 1 &&
           is_keyed(match.scan) && !is_clustered(other.scan) &&
           !other.scan.index_conditions.empty() && find_set_subquery(other.scan) == nullptr &&
           std::ranges::count(match.remaining_conditions, other.scan.index_conditions[0]) != 0 &&
           std::ranges::all_of(
               scan_.table->indexes[0].keys,
               [](const ExpressionPtr& key) { return is_key_decodable(key->type); }) &&
           optimizer_.has_search_budget();
  }

  double estimate_leading_gap(const IndexMatch& match) {
    const ScanNode& scan = match.scan;
    const bool has_free_key =
        scan.token_conditions.empty() && scan.key_prefix.size() < scan.index->keys.size();
    const BoundIndex& index = has_free_key ? *scan.index : scan_.table->indexes[0];
    const std::size_t position = has_free_key ? scan.key_prefix.size() : 0;
    const KeyOrder order = index.index->keys[position].order;
    OrderedSearch search{
        {index.keys[position],
         {order.is_descending != scan.is_backward, order.nulls_first != scan.is_backward}},
        scan.index_conditions,
        match.remaining_conditions};
    std::ranges::copy(scan.index->predicate_conjuncts, std::back_inserter(search.range_conditions));
    std::ranges::copy(scan.entry_conditions, std::back_inserter(search.filter_conditions));
    return estimator_.estimate_leading_gap(std::move(search));
  }

  void consider_match(const IndexMatch& match, const IndexMatch* filtering_match) {
    const Estimate entries = estimate_entries(match.scan);
    Estimate estimate = entries;
    estimate.row_count *= estimate_selectivity(match.scan.entry_conditions);
    std::vector<PlanNodePtr> children;
    if (filtering_match != nullptr) {
      ++optimizer_.step_count_;
      ScanNode other = filtering_match->scan;
      other.merges_ranges = other.is_backward = false;
      ExpressionList conditions = other.index_conditions;
      std::erase_if(conditions, [&](const ExpressionPtr& condition) {
        return std::ranges::count(match.remaining_conditions, condition) == 0;
      });
      estimate.row_count *= estimate_selectivity(conditions);
      const Estimate other_entries = estimate_entries(other);
      // The constant is for clearing the bitmap.
      const double cost = other_entries.cost + other_entries.row_count / 4 + 100;
      estimate.cost += cost;
      estimate.startup_cost += cost;
      children.push_back(make_node(std::move(other), {}, other_entries));
    }
    estimate.row_count =
        std::max(estimate.row_count, std::min(result_row_count_, entries.row_count));
    if (!match.is_covering) {
      const bool is_sequential =
          match.scan.token_conditions.empty() && match.scan.index->keys.size() == 1 &&
          match.scan.index->predicate_conjuncts.empty() && filtering_match == nullptr &&
          estimator_.follows_row_order(*match.scan.index->keys[0]);
      estimate.cost +=
          estimate.row_count * (is_sequential ? sequential_fetch_cost : row_fetch_cost);
    }
    if (!is_keyed(match.scan)) {
      const bool stops_early = match.is_ordered && request_.row_limit;
      estimate.cost +=
          unkeyed_scan_penalty * (stops_early ? 0.1 : 1) * (optimizer_.is_writing() ? 5 : 1);
    }
    const double rejection_cost =
        optimizer_.is_writing()
            ? std::max(entries.row_count - result_row_count_, 0.0) * rejected_row_penalty
            : 0;
    const auto get_weighted_cost = [&](Estimate total) {
      total.row_count = result_row_count_;
      total.cost += rejection_cost;
      return request_.get_cost(total, match.is_ordered);
    };
    if (best_.node != nullptr && get_weighted_cost(estimate) >= best_cost_) {
      return;
    }
    if (request_.get_read_fraction(result_row_count_, match.is_ordered) < 1) {
      estimate.startup_cost = estimate.get_partial_cost(estimate_leading_gap(match));
    }
    const PlanNodePtr node = optimizer_.add_filter(
        make_node(match.scan, std::move(children), estimate), match.remaining_conditions,
        request_.get_read_fraction(result_row_count_, match.is_ordered));
    node->estimate.row_count = std::min(result_row_count_, estimate.row_count);
    keep_if_cheaper({node, match.is_ordered}, get_weighted_cost(node->estimate));
  }

  void keep_if_cheaper(PlannedNode candidate, double cost) {
    if (best_.node == nullptr || cost < best_cost_) {
      best_ = std::move(candidate);
      best_cost_ = cost;
    }
  }

  // `a = 1 OR b = 2` reads one range per alternative, each without the rows of the earlier ones.
  void consider_index_union(const ExpressionPtr& condition) {
    ExpressionList common_conditions = conditions_;
    std::erase(common_conditions, condition);
    std::vector<PlanNodePtr> branches;
    Estimate estimate{.row_count = result_row_count_};
    Estimate weighted_estimate{.row_count = result_row_count_, .cost = seek_cost};
    const Request branch_request = request_.keep_starts_only();
    for (const ExpressionPtr& alternative : condition->arguments) {
      ++optimizer_.step_count_;
      optimizer_.context_.check_interrupts(static_cast<std::uint32_t>(conditions_.size()));
      ExpressionList conditions;
      append_conjuncts(conditions, alternative);
      conditions.insert(conditions.end(), common_conditions.begin(), common_conditions.end());
      AccessPathPlanner planner(optimizer_, scan_, std::move(conditions), branch_request);
      estimate.cost += branches.emplace_back(planner.plan(false).node)->estimate.cost;
      weighted_estimate.cost += planner.best_cost_ / request_.start_count;
      if (request_.get_cost(weighted_estimate, false) >= best_cost_) {
        return;
      }
      common_conditions.push_back(make_expression(
          ExpressionKind::logical_not, types::boolean,
          {make_expression(
              ExpressionKind::coalesce, types::boolean,
              {alternative, make_constant(Value::from_bool(false), types::boolean)})}));
    }
    SetOperationNode append{.inputs = std::vector<ExpressionList>(branches.size())};
    keep_if_cheaper({make_node(std::move(append), std::move(branches), estimate)},
                    request_.get_cost(weighted_estimate, false));
  }

  Optimizer& optimizer_;
  Estimator& estimator_;
  const ScanNode& scan_;
  ExpressionList conditions_;
  const Request& request_;
  SlotSet row_slots_;
  double table_row_count_ = 0;
  // The same for every path.
  double result_row_count_ = 0;
  PlannedNode best_;
  double best_cost_ = 0;
};

PlannedNode Optimizer::optimize_scan(const ScanNode& scan, ExpressionList conditions,
                                     const Request& request) {
  if (scan.table->relation->kind != RelationKind::table) {
    return {add_filter(
        make_node(scan, {}, {assumed_virtual_table_row_count, assumed_virtual_table_row_count}),
        std::move(conditions))};
  }
  return AccessPathPlanner(*this, scan, std::move(conditions), request).plan(true);
}

}  // namespace quorate::sql
