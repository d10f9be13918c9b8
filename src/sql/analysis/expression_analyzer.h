#pragma once

#include "sql/analysis/coercer.h"
#include "sql/analysis/name_resolver.h"
#include "sql/analysis/tree_equality.h"

namespace quorate::sql {

// Turns the expressions of a parse tree into resolved ones. The methods are grouped by the file
// that defines them. All throw SqlError, after which the analyzer is unusable.
class ExpressionAnalyzer {
 public:
  ExpressionAnalyzer(StatementContext& context, const AnalysisOptions& options)
      : context_(context),
        options_(options),
        coercer_(context, options),
        names_(context, options) {}
  virtual ~ExpressionAnalyzer() = default;

 protected:
  // `select` is the SELECT of a subquery in an expression.
  virtual QueryPtr analyze_subquery_body(const Node& select) = 0;

  [[nodiscard]] Scope& get_scope() const { return names_.get_scope(); }
  // How the expressions of DISTINCT and ORDER BY must agree.
  [[nodiscard]] Equivalence get_clause_equivalence() const {
    return options_.stored_text_rules != nullptr ? Equivalence::same_value : Equivalence::exact;
  }

  // analyze_expression.cc
  ResolvedPtr analyze_expression(const Node& node);
  ResolvedPtr analyze_in_clause(const Node& node, Clause clause);
  // Both return null for null.
  ResolvedPtr analyze_condition(const Node* node, Clause clause);
  ResolvedPtr analyze_row_count(const Node* node, std::string_view clause_name);
  ResolvedPtr analyze_array_position(const Node& node);
  // Appends one column, or all those of `*`, `alias.*` or `(record).*`.
  void append_expanded_columns(std::vector<NamedValue>& columns, const Node& node,
                               StarPosition position = StarPosition::value_list);

  // analyze_call.cc
  // The last part of a function's or an operator's name. Throws unless the schema has it.
  [[nodiscard]] std::string_view get_unqualified_name(NodeList name) const;
  // With `is_from_item`, a set-returning call does not belong to the select list.
  ResolvedPtr analyze_function_call(const PgQuery__FuncCall& call, bool is_from_item = false);
  ResolvedList analyze_call_arguments(const PgQuery__FuncCall& call, std::string_view name);
  KeyOrder analyze_key_order(const PgQuery__SortBy& sort, Type type);

  // analyze_routine_call.cc
  struct RoutineCall {
    // Nullopt if no user's routine competes for the call, which is then not analyzed.
    std::optional<ResolvedList> arguments;
    // Nullopt for a built-in function.
    std::optional<ResolvedFunction> function;
    // Those of its output parameters, or null.
    RecordShape fields;
  };
  std::vector<const Routine*> list_callable_routines(const PgQuery__FuncCall& call,
                                                     QualifiedName name);
  // In the order of the text.
  ResolvedList analyze_argument_values(const PgQuery__FuncCall& call);
  RoutineCall analyze_routine_call(const PgQuery__FuncCall& call, bool is_procedure);
  // Unless `t` has such a column, t.f stands for the call f(t.*) of a user's function.
  NamedValue analyze_column_or_call(const PgQuery__ColumnRef& reference);
  AnalyzedStatement analyze_call_statement(const PgQuery__FuncCall& call);

  // analyze_window.cc
  // Analyzes the WINDOW clause of the innermost scope, unless that has been done.
  void analyze_named_windows();

  StatementContext& context_;
  const AnalysisOptions& options_;
  Coercer coercer_;
  NameResolver names_;

 private:
  // analyze_expression.cc
  ResolvedList analyze_expressions(NodeList nodes);
  ResolvedPtr dispatch_expression(const Node& node);
  ResolvedPtr analyze_type_cast(const PgQuery__TypeCast& cast);
  ResolvedPtr analyze_collation(const PgQuery__CollateClause& clause);
  ResolvedPtr analyze_boolean_operation(const PgQuery__BoolExpr& operation);
  ResolvedPtr analyze_boolean_test(const PgQuery__BooleanTest& test);
  ResolvedPtr analyze_case(const PgQuery__CaseExpr& expression);
  ResolvedPtr analyze_choice(ResolvedKind kind, NodeList nodes, std::string_view construct);
  ResolvedPtr analyze_array(const PgQuery__AArrayExpr& array, std::optional<Type> element_type);
  ResolvedPtr analyze_row(const PgQuery__RowExpr& row,
                          StarPosition position = StarPosition::value_list);
  ResolvedPtr analyze_indirection(const Node& base, NodeList steps);
  ResolvedPtr analyze_subscript(const ResolvedPtr& container, const PgQuery__AIndices& indices);
  // `steps` has the subscript or the slice of each dimension.
  ResolvedPtr analyze_array_subscripts(const ResolvedPtr& array, NodeList steps);
  ResolvedPtr analyze_json_subscript(const Node& node);
  void expand_record(std::vector<NamedValue>& columns, const Node& base, NodeList steps,
                     StarPosition position);
  void require_no_variables(const ResolvedExpression& value, std::string_view clause_name) const;

  // analyze_operator.cc
  ResolvedPtr analyze_operation(const PgQuery__AExpr& operation);
  ResolvedPtr analyze_comparison(std::string_view name, const Node& left, const Node& right);
  ResolvedList compare_fields(std::string_view name, const ResolvedList& left,
                              const ResolvedList& right);
  // Compares the fields if both operands are row constructors.
  ResolvedPtr make_comparison(std::string_view name, const ResolvedPtr& left,
                              const ResolvedPtr& right);
  ResolvedPtr make_distinct_test(const ResolvedPtr& left, const ResolvedPtr& right);
  ResolvedPtr analyze_distinct_test(const PgQuery__AExpr& operation);
  ResolvedPtr make_array_comparison(std::string_view name, const ResolvedPtr& left,
                                    const ResolvedPtr& array, bool is_any);
  ResolvedPtr analyze_in_list(const PgQuery__AExpr& operation, std::string_view name);
  ResolvedPtr analyze_between(const PgQuery__AExpr& operation);
  ResolvedPtr analyze_null_if(const PgQuery__AExpr& operation);
  ResolvedPtr analyze_subquery(const PgQuery__SubLink& link);
  ResolvedPtr compare_with_subquery(SubqueryForm form, std::string_view name,
                                    const ResolvedList& operands, QueryPtr query);

  // analyze_call.cc
  ResolvedPtr analyze_value_function(const PgQuery__SQLValueFunction& function);
  std::vector<ResolvedSortKey> analyze_sort_keys(NodeList nodes);
  ResolvedPtr make_aggregate_call(const PgQuery__FuncCall& call, ResolvedFunction function,
                                  ResolvedList arguments);
  // Returns how many levels further out the query is that an aggregate of `inputs` belongs to.
  std::size_t assign_aggregate_level(const ResolvedList& inputs, std::string_view subject);
  ResolvedPtr analyze_grouping_call(const PgQuery__GroupingFunc& call);
  ResolvedPtr make_set_call(ResolvedFunction function, ResolvedList arguments, RecordShape fields,
                            bool is_from_item);

  // analyze_window.cc
  ResolvedPtr make_window_call(const PgQuery__FuncCall& call, ResolvedFunction function,
                               ResolvedList arguments);
  [[nodiscard]] std::size_t resolve_window_name(std::string_view name) const;
  WindowDefinition analyze_window(const PgQuery__WindowDef& definition);
  ResolvedPtr analyze_frame_offset(const Node* offset, const WindowDefinition& window);
};

[[nodiscard]] ResolvedPtr make_value_test(ValueTest test, ResolvedPtr operand);

}  // namespace quorate::sql
