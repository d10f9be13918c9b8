#pragma once

#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "sql/planner/estimator.h"
#include "sql/planner/plan_body.h"

namespace quorate::sql {

// Costs, in rows read sequentially.
inline constexpr double seek_cost = 15;
// Opening a range positions an iterator in every layer of storage.
inline constexpr double range_seek_cost = 80;
// Of a row that closely follows the one fetched before.
inline constexpr double sequential_fetch_cost = 2;
inline constexpr double sort_row_cost = 3;
inline constexpr double hash_row_cost = 3;

// How a node's parent will use it.
struct Request {
  // An order that would save the parent a sort.
  std::vector<SortKey> ordering;
  // The parent stops after about this many rows.
  std::optional<double> row_limit;
  // Set if row_limit is exact, and stored in this slot at run time.
  std::optional<Slot> bound_slot;
  // How often the node starts, and the outer slots that change in between.
  double start_count = 1;
  SlotSet varying_slots;
  // The slots by which the enclosing queries are correlated. A volatile node runs again when one
  // of them changes, even if it reads none.
  SlotSet correlation_slots;
  // The starts are those of a subquery, of which there may be only one.
  bool is_start_count_unknown = false;
  // Outer values that never decrease from one start to the next.
  ExpressionList ascending_keys;
  // The rows will probe other tables, which is mostly cheaper in the order of the primary key.
  bool is_join_input = false;

  // The request for a child whose rows are all consumed, in any order.
  [[nodiscard]] Request keep_starts_only() const {
    return {.start_count = start_count,
            .varying_slots = varying_slots,
            .correlation_slots = correlation_slots,
            .is_start_count_unknown = is_start_count_unknown};
  }
  // The fraction of `row_count` rows that the parent reads.
  [[nodiscard]] double get_read_fraction(double row_count, bool is_ordered) const;
  // The cost for the parent, including its sort or its early stop.
  [[nodiscard]] double get_cost(const Estimate& estimate, bool is_ordered) const;
};

struct PlannedNode {
  PlanNodePtr node;
  // The rows arrive in Request::ordering.
  bool is_ordered = false;
};

// Turns the binder's trees into physical ones: pushes conditions down, and chooses indexes, join
// orders and hash tables. The executor adapts joins to the actual row counts.
class Optimizer {
 public:
  // `parameters` is empty if the values are unknown.
  Optimizer(PlanBody& body, StatementContext& context, std::span<const Value> parameters);

  // Replaces the roots of the body, its subqueries and its WITH queries.
  void optimize_body();

 private:
  friend class AccessPathPlanner;
  friend class JoinPlanner;

  // optimizer.cc
  // The result applies `conditions`, which are not volatile.
  PlannedNode optimize(const PlanNodePtr& node, ExpressionList conditions, const Request& request);
  PlannedNode optimize_node(const PlanNodePtr& node, ExpressionList conditions,
                            const Request& request);
  PlannedNode optimize_repeated_node(const PlanNodePtr& node, ExpressionList conditions,
                                     const Request& request);
  PlannedNode optimize_projection(const ProjectNode& projection, const PlanNodePtr& child,
                                  ExpressionList conditions, Request request);
  PlannedNode optimize_security_barrier(const PlanNodePtr& child, ExpressionList conditions,
                                        const Request& request);
  PlannedNode optimize_aggregate(const PlanNode& node, ExpressionList conditions,
                                 const Request& request);
  PlanNodePtr plan_extreme_values(const AggregateNode& aggregate, const PlanNodePtr& child,
                                  const Request& request);
  PlannedNode optimize_common_table_scan(const PlanNodePtr& node, ExpressionList conditions,
                                         const Request& request);
  PlannedNode optimize_row_stream(const PlanNode& node, ExpressionList conditions,
                                  const Request& request);
  // Removes the alternatives of ORs that the parameters decide.
  ExpressionList simplify_conditions(const ExpressionList& conditions);
  // The parent stops after `read_fraction` of the rows.
  PlanNodePtr add_filter(PlanNodePtr input, ExpressionList conditions, double read_fraction = 1);
  Slot allocate_slot();
  PlanNodePtr make_limit_of_one(PlanNodePtr input);
  [[nodiscard]] bool has_search_budget() const;
  [[nodiscard]] bool is_writing() const { return body_.assumptions.is_writing; }

  // optimize_ordering.cc
  PlannedNode optimize_sort(const PlanNode& node, const ExpressionList& conditions,
                            const Request& request);
  // The result is in request.ordering.
  PlanNodePtr plan_sorted_input(const PlanNodePtr& input, const ExpressionList& conditions,
                                const Request& request);
  PlannedNode optimize_limit(const PlanNode& node, ExpressionList conditions,
                             const Request& request);
  // In partition_pruning.cc.
  PlannedNode optimize_partitioned_scan(const ScanNode& scan, ExpressionList conditions,
                                        const Request& request);
  PlannedNode optimize_set_operation(const PlanNode& node, ExpressionList conditions,
                                     const Request& request);

  // optimize_subquery.cc
  PlanNodePtr plan_subquery(const Subquery& subquery);
  PlanNodePtr plan_common_table(const CommonTable& table);
  double estimate_distinct_rows(const Subquery& subquery);
  double estimate_subquery_selectivity(const ExpressionPtr& condition);
  // Both return null unless `condition`, as a whole WHERE term, has the other form.
  ExpressionPtr convert_exists_to_any(const ExpressionPtr& condition);
  ExpressionPtr convert_any_to_exists(const ExpressionPtr& condition);
  ExpressionPtr add_subquery(Subquery subquery, ExpressionList operands);
  void finish_query(const void* owner, const PlanNode& root, const ExpressionList& outputs);
  void finish_dependencies(const PlanNode& node);
  void finish_subqueries(const Expression& expression);

  // access_path.cc
  PlannedNode optimize_scan(const ScanNode& scan, ExpressionList conditions,
                            const Request& request);

  // join_order.cc
  PlannedNode optimize_join(const PlanNodePtr& node, ExpressionList conditions,
                            const Request& request);

  PlanBody& body_;
  StatementContext& context_;
  std::size_t step_count_ = 0;
  Estimator estimator_;
  absl::flat_hash_map<const void*, PlanNodePtr> planned_roots_;
  absl::flat_hash_map<ExpressionPtr, ExpressionPtr> converted_conditions_;
  absl::flat_hash_map<const void*, PlanNodePtr> finished_roots_;
};

[[nodiscard]] double estimate_hash_cost(double row_count);
// Keeps the product finite and above zero.
[[nodiscard]] double scale_row_count(double row_count, double factor);

// Returns a copy of a tree that computes, decodes and saves only what leads to
// `requested_slots`.
[[nodiscard]] PlanNodePtr prune_columns(const PlanNode& node, const SlotSet& requested_slots);

}  // namespace quorate::sql
