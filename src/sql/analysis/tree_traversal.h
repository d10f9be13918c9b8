#pragma once

#include <span>

#include <absl/functional/function_ref.h>

#include "sql/analysis/resolved_query.h"

namespace quorate::sql {

// Receives the parts of a tree, including those of its subqueries. A Modification is not entered.
class TreeVisitor {
 public:
  virtual ~TreeVisitor() = default;
  // `depth` counts the queries between the root and `expression`. Returns whether to visit its
  // parts.
  virtual bool visit_expression(const ResolvedExpression& expression, std::size_t depth) = 0;
  // Precedes the expressions that read the item.
  virtual void visit_item(const FromItem& /*item*/) {}
  virtual void visit_query(const ResolvedQuery& /*query*/) {}
};

void walk_tree(const ResolvedExpression& root, TreeVisitor& visitor);
void walk_tree(const ResolvedQuery& root, TreeVisitor& visitor);
void walk_tree(const FromItem& root, TreeVisitor& visitor);
// Walks the actions of the Modification of `query`, if it has one.
void walk_actions(const ResolvedQuery& query, TreeVisitor& visitor);

// Has the parameters of TreeVisitor::visit_expression().
using NodeFunction = absl::FunctionRef<bool(const ResolvedExpression&, std::size_t)>;

// `visitor` returns whether to visit the parts of a node.
void walk_expressions(const ResolvedExpression& root, NodeFunction visitor);
void walk_expressions(const ResolvedQuery& root, NodeFunction visitor);
[[nodiscard]] bool contains_node(const ResolvedExpression& root, NodeFunction predicate);
// Disregards subqueries.
[[nodiscard]] bool contains_kind(const ResolvedExpression& root, ResolvedKind kind);
// Whether it has an aggregate of its own query, or of one at most `levels_up` levels further out.
[[nodiscard]] bool contains_aggregate(const ResolvedExpression& root, std::size_t levels_up = 0);
[[nodiscard]] bool reads_ranges(const ResolvedExpression& root, std::span<const RangeId> ranges);

// The sum of the sizes of the query's expressions.
[[nodiscard]] std::uint64_t count_terms(const ResolvedQuery& query);

// Visits the inputs of joins, and then `item`. Does not enter subqueries.
void visit_from_items(const FromItem& item, absl::FunctionRef<void(const FromItem&)> visitor);

}  // namespace quorate::sql
