#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

struct QueryOptions {
  // Leaves untyped literals and parameters in the select list for the consumer to convert.
  bool keeps_unknown_types = false;
  std::optional<RowLockClause> inherited_lock;
};

// The select list, followed by the expressions that only sort or group.
struct TargetList {
  std::vector<ScopeColumn> columns;
  std::size_t visible_count = 0;
};
struct TargetOrder {
  std::size_t target_index = 0;
  KeyOrder order;
};

// Binds one level of a query, and stacks the nodes of its clauses.
class SelectBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  BoundQuery bind_query(const PgQuery__SelectStmt& select, QueryOptions options = {});
  BoundQuery make_values(std::vector<ExpressionList> rows);
  std::vector<ScopeColumn> bind_targets(NodeList targets, Clause clause);
  std::size_t find_target(TargetList& targets, const Node& node, Clause clause);
  std::vector<SortKey> bind_sort_keys(NodeList nodes);
  PlanNodePtr add_distinct(PlanNodePtr input, std::span<ScopeColumn> columns);
  ExpressionPtr bind_row_count(const Node* node, std::string_view clause_name);
  PlanNodePtr add_filter(PlanNodePtr input, const Node* condition);

 private:
  BoundQuery bind_values(NodeList row_nodes);
  KeyOrder bind_key_order(const PgQuery__SortBy& sort, Type type);
  PlanNodePtr add_ordering(PlanNodePtr input, TargetList& targets,
                           const std::vector<TargetOrder>& orders,
                           const std::vector<std::size_t>& distinct_indexes, bool is_distinct_on);
  PlanNodePtr add_lock(PlanNodePtr input, const PgQuery__SelectStmt& select, bool is_grouped);
};

}  // namespace quorate::sql
