#pragma once

#include "sql/planner/binding/syntax_binder.h"

namespace quorate::sql {

struct FromItem {
  PlanNodePtr node;
  std::vector<RangeEntry> entries;
};

// Binds the tables, views, subqueries, functions and joins of a FROM clause.
class FromBinder : SyntaxBinder {
 public:
  using SyntaxBinder::SyntaxBinder;

  // Adds the items to the current scope, and joins them to `input` if it is not null.
  PlanNodePtr bind_from_clause(NodeList items, PlanNodePtr input = nullptr);
  const Relation& resolve_relation(const PgQuery__RangeVar& range);
  RangeEntry make_table_entry(const Relation& relation, std::string_view alias);
  void convert_view_columns(std::vector<ScopeColumn>& columns, const Relation& view);
  void append_entries(std::vector<RangeEntry>& entries, std::vector<RangeEntry> new_entries) const;

 private:
  FromItem bind_from_item(const Node& item);
  FromItem bind_relation(const PgQuery__RangeVar& range);
  FromItem make_table_scan(const Relation& relation, std::string_view alias);
  BoundIndex bind_index(const Index& index, const RangeEntry& entry);
  FromItem bind_view(const Relation& view, std::string_view alias);
  FromItem make_derived_table(BoundQuery query, std::string_view alias);
  FromItem bind_from_subquery(const PgQuery__RangeSubselect& range);
  FromItem bind_from_function(const PgQuery__RangeFunction& range);
  FromItem bind_json_records(const Node& call, const PgQuery__RangeFunction& range);
  void add_from_function(const Node& call, SetFunctionNode& node, RangeEntry& entry);
  FromItem bind_join(const PgQuery__JoinExpr& join);
  std::vector<ScopeColumn> merge_join_columns(const PgQuery__JoinExpr& join, const FromItem& left,
                                              const FromItem& right, ExpressionList& conditions,
                                              std::size_t& merged_count);
  void mark_nullable_side(FromItem& side);
};

}  // namespace quorate::sql
