#pragma once

#include "sql/analysis/expression_analyzer.h"
#include "sql/analysis/resolved_modification.h"

namespace quorate::sql {

// Turns one statement into a resolved tree. The methods are grouped by the file that defines them,
// and fill in the query of the innermost scope.
class QueryAnalyzer final : public ExpressionAnalyzer {
 public:
  using ExpressionAnalyzer::ExpressionAnalyzer;

  AnalyzedStatement analyze_root(const Node& statement);

 private:
  using MutableQuery = std::shared_ptr<ResolvedQuery>;
  // Whether untyped literals and parameters stay in the select list, for the consumer to convert.
  enum class UnknownTypes : std::uint8_t { resolve, keep };

  struct AnalyzedItem {
    FromItem item;
    std::vector<RangeEntry> entries;
  };

  [[nodiscard]] ResolvedQuery& get_query() const { return *get_scope().query; }

  // analyze_select.cc
  QueryPtr analyze_subquery_body(const Node& select) override;
  QueryPtr analyze_any_statement(const Node& statement);
  MutableQuery analyze_select(const PgQuery__SelectStmt& select,
                              UnknownTypes unknown_types = UnknownTypes::resolve);
  // Expands `alias.*`. A null element stands for DEFAULT.
  ResolvedList analyze_row_values(NodeList nodes, bool allows_default);
  void analyze_values(NodeList row_nodes);
  // For VALUES and set operations.
  void define_result_columns(const std::vector<RecordField>& columns);
  void analyze_targets(NodeList targets, Clause clause);
  // Returns the position of a target, which it appends if there is no such one.
  std::size_t resolve_target(const Node& node, Clause clause);
  [[nodiscard]] std::optional<std::size_t> find_result_column(const Node& node,
                                                              Clause clause) const;
  void analyze_order_by(const PgQuery__SelectStmt& select);
  void append_grouping_element(std::vector<GroupingElement>& elements, const Node& item,
                               bool is_in_list);
  void analyze_distinct_clause(NodeList nodes);
  void analyze_locking_clauses(NodeList clauses);

  // analyze_from.cc
  void analyze_from_clause(NodeList items);
  AnalyzedItem analyze_from_item(const Node& node);
  const Relation& resolve_relation(const PgQuery__RangeVar& range);
  // Applies `alias` to the item and to its own entry.
  AnalyzedItem finish_item(FromItem item, RangeEntry entry, const PgQuery__Alias* alias);
  AnalyzedItem analyze_relation(const PgQuery__RangeVar& range);
  AnalyzedItem analyze_from_subquery(const PgQuery__RangeSubselect& range);
  AnalyzedItem analyze_from_function(const PgQuery__RangeFunction& range);
  AnalyzedItem analyze_json_records(const Node& call, const PgQuery__RangeFunction& range);
  ResolvedList analyze_from_calls(const Node& call);
  // `definitions` is the column definition list, which may be empty.
  void add_from_call(ResolvedPtr call, std::string_view name, NodeList definitions,
                     FunctionSource& source, RangeEntry& entry);
  AnalyzedItem analyze_join(const PgQuery__JoinExpr& join);
  std::vector<ScopeColumn> merge_join_columns(const PgQuery__JoinExpr& join,
                                              const AnalyzedItem& left, const AnalyzedItem& right,
                                              JoinSource& source);
  ScopeColumn merge_column(const ScopeColumn& left, const ScopeColumn& right, JoinSource& source);
  void reject_recursive_reference(const FromItem& nullable_side) const;

  // analyze_set_operation.cc
  void combine_queries(const PgQuery__SelectStmt& select, const MutableQuery& left,
                       const MutableQuery& right);
  void analyze_with_clause(const PgQuery__WithClause* clause);
  void analyze_common_table(const PgQuery__CommonTableExpr& definition, bool may_be_recursive);
  // The recursive term reads the columns at `base_type_indexes` without their domains.
  QueryPtr analyze_recursive_query(const PgQuery__CommonTableExpr& definition,
                                   CommonTableBinding& binding,
                                   std::vector<std::size_t> base_type_indexes = {});
  [[nodiscard]] CommonTableBinding* find_common_table(std::string_view name) const;
  AnalyzedItem analyze_common_table_reference(CommonTableBinding& binding,
                                              const PgQuery__Alias* alias);

  // analyze_modification.cc
  QueryPtr analyze_modification(const Node& statement);
  void analyze_insert(const PgQuery__InsertStmt& insert, Modification& modification);
  void analyze_update(const PgQuery__UpdateStmt& update, Modification& modification);
  void analyze_delete(const PgQuery__DeleteStmt& statement, Modification& modification);
  void analyze_merge(const PgQuery__MergeStmt& merge, Modification& modification);
  // Returns the entry of the old row.
  RangeEntry analyze_target(const PgQuery__RangeVar& range, CommandKind command,
                            Modification& modification);
  void analyze_returning_list(NodeList targets);
  std::vector<ColumnIndex> resolve_insert_columns(const Relation& target, NodeList names,
                                                  std::size_t value_count);
  void add_insert_row(ResolvedAction& action, const Relation& target, NodeList column_names,
                      ResolvedList row);
  ResolvedAction analyze_assignments(const Relation& target, NodeList assignments);
  ResolvedList analyze_multiple_assignment(const PgQuery__MultiAssignRef& assignment,
                                           ResolvedAction& action);
  ConflictClause analyze_conflict_clause(const PgQuery__OnConflictClause& clause,
                                         const RangeEntry& old_row, RangeId excluded_range);

  // Those whose recursive term is being analyzed.
  std::vector<const CommonTableBinding*> open_recursive_tables_;
  bool keeps_unbound_columns_ = false;
  std::size_t subquery_depth_ = 0;
  // Of all FROM items, which planning would refuse above max_slot_count.
  std::size_t column_count_ = 0;
};

}  // namespace quorate::sql
