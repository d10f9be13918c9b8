#pragma once

#include "sql/planner/binding/select_binder.h"

namespace quorate::sql {

using GroupingSets = std::vector<std::vector<std::size_t>>;
struct Grouping {
  // As in PostgreSQL, a key is a target column, so two keys can have equal expressions.
  ExpressionList keys;
  std::vector<std::size_t> target_indexes;
  // A key such as 1 + 4, which cannot be told from the output column 2 + 3 once both are folded.
  bool has_folded_key = false;
  // Ascending positions in `keys`. Empty without GROUP BY.
  GroupingSets sets;
};

// Binds GROUP BY, and rewrites the expressions above it in terms of its keys.
class GroupingBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  Grouping bind_group_clause(const PgQuery__SelectStmt& select, TargetList& targets);
  PlanNodePtr add_aggregation(PlanNodePtr input, const Grouping& grouping, TargetList& targets,
                              ExpressionPtr having);
  // Returns a reference to the key's slot.
  ExpressionPtr add_group_key(AggregateNode& aggregate, const ExpressionPtr& expression,
                              const PlanNode& input);

 private:
  GroupingSets expand_grouping_item(const Node& item, TargetList& targets, Grouping& grouping);
};

}  // namespace quorate::sql
