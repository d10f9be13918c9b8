#pragma once

#include "sql/analysis/resolved_modification.h"
#include "sql/definitions/expression_writer.h"
#include "sql/definitions/range_names.h"

namespace quorate::sql {

// Appends the SQL of one query to its output.
class QueryWriter final : public ExpressionWriter {
 public:
  // `routine` is needed if `root` has parameters.
  QueryWriter(const ResolvedQuery& root, StatementContext& context, SqlStyle style,
              const Routine* routine = nullptr)
      : ExpressionWriter(context, style), names_(root, *context.catalog), routine_(routine) {}

  struct ResultNames {
    // These replace the names of the leading result columns.
    std::span<const Column> columns;
    // False where nothing can refer to the names.
    bool are_visible;
  };

  void write_query(const ResolvedQuery& query, ResultNames result_names);
  void write_returned_value(const ResolvedQuery& query);
  // Writes only the WHERE clause. Outside its subqueries, columns are not qualified.
  void write_policy_condition(const ResolvedQuery& query);

 private:
  // The clauses of a query are indented by this much.
  static constexpr int level_indent = 8;

  // query_writer.cc
  [[nodiscard]] std::optional<std::string> find_reference(
      const ResolvedExpression& expression) const override;
  void write_subquery_body(const ResolvedQuery& query) override { write_query(query, {{}, false}); }
  void write_window_reference(std::size_t window_index) override;
  void write_window(const WindowDefinition& window);
  void write_frame_bound(const ResolvedFrameBound& bound, std::string_view unbounded_direction);
  // Keywords end in the column in which SELECT does.
  void start_clause(std::string_view keywords);
  void write_renamed_values(const ResolvedQuery& query, std::span<const Column> columns);
  void write_with_clause(const ResolvedQuery& query);
  void write_set_operation(const SetOperation& operation, ResultNames result_names);
  void write_set_input(const ResolvedQuery& input, ResultNames result_names);
  void write_select(const ResolvedQuery& query, ResultNames result_names);
  void write_targets(const ResolvedQuery& query, ResultNames result_names);
  void write_target_key(std::size_t target_index);
  void write_grouping_element(const GroupingElement& element, bool encloses_key);
  void write_final_clauses(const ResolvedQuery& query);

  // write_from.cc
  void write_from_clause(const ResolvedQuery& query);
  void write_from_item(const FromItem& item);
  // Returns the name that the item has without an alias.
  std::string write_relation_name(Oid oid);
  void write_function_source(const FunctionSource& source);
  // Encloses the calls in a subquery that selects only RangeNames::ItemNames::columns.
  void write_function_subquery(const FromItem& item, const FunctionSource& source);
  void write_join(const FromItem& item, const JoinSource& join);
  void write_alias(const FromItem& item, std::string_view default_alias);

  // write_statement.cc
  [[nodiscard]] std::string format_parameter(std::size_t index) const;
  void write_modification(const ResolvedQuery& query, ResultNames result_names);
  void write_condition(std::string_view keyword, const ResolvedPtr& condition);
  void write_inserted_rows(const ResolvedAction& action, const Relation& target);
  void write_assignments(const ResolvedAction& action, const Relation& target);
  void write_assigned_part(const ColumnAssignment& assignment, const Relation& target);
  void write_assigned_value(const ResolvedPtr& value);
  void write_conflict_clause(const ConflictClause& conflict, const Relation& target);
  void write_merge_action(const ResolvedAction& action, const Relation& target);

  RangeNames names_;
  const Routine* routine_;
  // The innermost one.
  const ResolvedQuery* query_ = nullptr;
  const ResolvedQuery* policy_query_ = nullptr;
  // Those of the enclosing levels.
  std::vector<const CommonTableDefinition*> common_tables_;
};

}  // namespace quorate::sql
