#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "sql/catalog/catalog.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/planner/definition_bindings.h"
#include "sql/planner/plan_body.h"
#include "sql/planner/scope.h"
#include "sql/planner/standalone_expression.h"

namespace quorate::sql {

// The most columns that one statement may read and compute, counting every table's columns.
inline constexpr std::size_t max_slot_count = 100'000;
inline constexpr std::size_t max_result_column_count = 1664;
inline constexpr std::size_t max_parameter_count = 65535;
inline constexpr std::size_t max_grouping_set_count = 4096;

struct QueryOptions {
  // Leaves untyped literals and parameters in the select list for the consumer to convert.
  bool keeps_unknown_types = false;
  std::optional<RowLockClause> inherited_lock;
  // PostgreSQL executes the query anew for each row that it is correlated with, where it would turn
  // others into a join.
  bool is_rescanned = false;
};

// Resolves the names and types of one statement, and builds its unoptimized tree. The methods are
// grouped by the file that defines them. All throw SqlError, after which the binder is unusable.
class Binder {
 public:
  // Allocates slots and records subqueries, privileges and dependencies in `body`. With
  // `bindings`, it also records what names resolve to, and the result cannot be executed.
  Binder(StatementContext& context, const PlanOptions& options, PlanBody& body,
         DefinitionBindings* bindings = nullptr);

  BoundQuery bind_statement(const Node& statement);
  // `query` is a copy of the view's query, or of a part of it.
  BoundQuery bind_view_query(const Relation& view, const PgQuery__SelectStmt& query);
  // Whether UPDATE can assign each column of the view. Throws 55000 if it can write no row.
  std::vector<bool> list_updatable_columns(const Relation& view);
  ExpressionPtr bind_standalone(const Node& expression, const ExpressionOptions& options);
  // Throws 42P18 if a type could not be inferred.
  std::vector<Type> take_parameter_types();
  [[nodiscard]] bool has_session_literals() const { return has_session_literals_; }
  // See Plan.
  std::vector<Type> take_literal_input_types() { return std::move(literal_input_types_); }
  [[nodiscard]] bool is_writing() const { return is_writing_; }

 private:
  // Makes a new innermost scope until the end of the enclosing block.
  class NestedScope {
   public:
    NestedScope(Binder& binder, Scope* parent) : current_(binder.scope_, scope_.get()) {
      scope_->parent = parent;
    }

   private:
    std::unique_ptr<Scope> scope_ = std::make_unique<Scope>();
    ScopedAssignment<Scope*> current_;
  };
  // Until the end of the enclosing block, names resolve as they do in the view's definition.
  class OpenView {
   public:
    OpenView(Binder& binder, const Relation& view);
    OpenView(const OpenView&) = delete;
    OpenView& operator=(const OpenView&) = delete;
    ~OpenView() { binder_.open_views_.pop_back(); }

    [[nodiscard]] const Node& get_query() const { return *statement_.node; }

   private:
    Binder& binder_;
    ParsedStatement statement_;
    ScopedAssignment<std::string_view> source_text_;
    ScopedAssignment<Oid> owner_oid_;
    NestedScope isolated_scope_;
  };
  struct FromItem {
    PlanNodePtr node;
    std::vector<RangeEntry> entries;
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
  // A table, or an automatically updatable view of it.
  struct ModifyTarget {
    ModifyNode node;
    RangeEntry old_row;
    RangeEntry new_row;
    // The table's column for each of old_row.columns; nullopt for a computed column of a view.
    std::vector<std::optional<ColumnIndex>> table_columns;
    ExpressionList view_conditions;
    // The views and the table, each with the role whose privileges it needs.
    std::vector<std::pair<const Relation*, Oid>> relations;

    [[nodiscard]] ColumnIndex get_table_column(std::size_t position) const;
    [[nodiscard]] ColumnIndex resolve_table_column(std::string_view name) const;
  };
  using GroupingSets = std::vector<std::vector<std::size_t>>;
  struct Grouping {
    // As in PostgreSQL, a key is a target column, so two keys can have equal expressions.
    ExpressionList keys;
    // Unlike `keys`, these include the casts back to an operand's own type.
    ExpressionList written_keys;
    std::vector<std::size_t> target_indexes;
    // A key such as 1 + 4, which cannot be told from the output column 2 + 3 once both are folded.
    bool has_folded_key = false;
    // Ascending positions in `keys`. Empty without GROUP BY.
    GroupingSets sets;
  };

  // binder.cc
  Slot allocate_slot(std::string name = {});
  ExpressionPtr assign_to_new_slot(const ExpressionPtr& expression,
                                   std::vector<Assignment>& assignments, std::string name = {});
  void require_relation_privilege(const Relation& relation, Privilege privilege);
  RelationDependency* record_dependency(Oid relation_oid);
  const ExpressionPtr& use_column(const ScopeColumn& column);
  // Returns an expression whose implicit casts are recorded as those of `node`.
  ExpressionPtr track_implicit_casts(ExpressionPtr expression, const Node& node);
  // Binds an expression from the catalog, in which only the columns of `entry` are visible.
  ExpressionPtr bind_stored_expression(std::string_view text, const RangeEntry* entry);
  [[nodiscard]] std::string describe_type(Type type) const;
  [[nodiscard]] const TypeCatalog* get_type_catalog() const { return context_.evaluation->catalog; }
  void set_error_position(SqlError& error, int location) const;

  // bind_coercion.cc
  // Folds constants, and arranges for an invariant value to be computed once per execution.
  ExpressionPtr finish_expression(Expression expression);
  ExpressionPtr finish_expression(ExpressionKind kind, Type type, ExpressionList arguments);
  // Returns null if there is no such cast.
  ExpressionPtr try_coerce(const ExpressionPtr& expression, Type type, CastContext cast_context);
  ExpressionPtr coerce(const ExpressionPtr& expression, Type type,
                       CastContext cast_context = CastContext::implicit);
  // Precondition: both types have the same representation.
  ExpressionPtr make_identity_cast(ExpressionPtr operand, Type type);
  ExpressionPtr coerce_literal(const ExpressionPtr& literal, const Cast& cast);
  // Its names were checked when it was created.
  [[nodiscard]] bool is_in_stored_definition() const;
  Type bind_type_name(const PgQuery__TypeName& type_name);
  // For a regclass or regtype constant, or an array of them, which other roles get with the plan.
  void require_schema_usage(const Value& classes, Type type);
  ExpressionPtr infer_parameter_type(const Expression& parameter, Type type);
  ExpressionPtr coerce_argument(const ExpressionPtr& expression, Type type,
                                std::string_view construct);
  ExpressionPtr coerce_to_column(const ExpressionPtr& expression, const Column& column);
  ExpressionPtr resolve_unknown_type(const ExpressionPtr& expression);
  Type coerce_to_common_type(ExpressionList& expressions, std::string_view construct);
  void coerce_arguments(ExpressionList& arguments, const ResolvedFunction& function);
  void require_comparable_type(Type type, std::string_view operator_kind) const;

  // bind_expression.cc
  ExpressionPtr bind_expression(const Node& node);
  ExpressionPtr bind_in_clause(const Node& node, Clause clause);
  void record_constant_parts(const ExpressionPtr& expression);
  ExpressionPtr bind_condition(const Node& node, Clause clause);
  ExpressionList bind_expressions(NodeList nodes);
  ExpressionPtr share_subquery(const ExpressionPtr& expression, const Node& node);
  ExpressionPtr dispatch_expression(const Node& node);
  ExpressionPtr bind_parameter(const PgQuery__ParamRef& reference);
  ExpressionPtr bind_type_cast(const PgQuery__TypeCast& cast);
  ExpressionPtr bind_collation(const PgQuery__CollateClause& clause);
  ExpressionPtr bind_boolean_operation(const PgQuery__BoolExpr& operation);
  ExpressionPtr bind_boolean_test(const PgQuery__BooleanTest& test);
  ExpressionPtr bind_case(const PgQuery__CaseExpr& expression);
  ExpressionPtr bind_choice(ExpressionKind kind, NodeList nodes, std::string_view construct);
  ExpressionPtr bind_array(const PgQuery__AArrayExpr& array, std::optional<Type> element_type);
  ExpressionPtr bind_row(const PgQuery__RowExpr& row);
  ExpressionPtr bind_indirection(const Node& base, NodeList steps);
  ExpressionPtr bind_subscript(const ExpressionPtr& container, const PgQuery__AIndices& indices);
  ExpressionPtr bind_array_position(const Node& node);
  ExpressionPtr make_row(const std::vector<ScopeColumn>& fields);
  ExpressionPtr select_field(const ExpressionPtr& record, std::size_t field_index);
  ExpressionPtr make_negation(ExpressionPtr condition);
  ExpressionPtr make_junction(ExpressionKind kind, ExpressionList conditions);
  // Evaluates `value` once, however often the result of `make_body` uses its argument.
  ExpressionPtr make_let(const ExpressionPtr& value,
                         absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> make_body);

  // bind_column.cc
  ScopeColumn bind_column_reference(const PgQuery__ColumnRef& reference);
  // The item whose whole row `reference` means, or null.
  const RangeEntry* find_row_entry(const PgQuery__ColumnRef& reference);
  // The item for which `(record).name` means `record.name`, or null.
  const RangeEntry* find_record_entry(const Node& record);
  const RangeEntry& resolve_entry(NodeList qualifiers);
  const RangeEntry& record_qualifier(const Node& first_part, const RangeEntry* entry);
  [[nodiscard]] bool is_newer_than_view(const ScopeColumn& column) const;
  void hide_later_columns(RangeEntry& entry) const;
  // `step` is the field's name or `*`. Nullopt for a field that `*` in a view does not include.
  std::optional<ScopeColumn> bind_record_field(const ExpressionPtr& record, std::size_t field_index,
                                               const Node& step);
  ExpressionPtr bind_whole_row(const RangeEntry& entry);
  ExpressionPtr bind_system_column(const RangeEntry& entry, std::string_view name);
  // Appends one column, or all those of `*`, `alias.*` or `(record).*`.
  void append_expanded_columns(std::vector<ScopeColumn>& columns, const Node& node);

  // bind_operator.cc
  ExpressionPtr bind_operation(const PgQuery__AExpr& operation);
  ExpressionPtr make_operator(std::string_view name, ExpressionList operands);
  ResolvedFunction resolve_predicate_operator(std::string_view name, Type left, Type right);
  ExpressionPtr make_row_comparison(std::string_view name, const ExpressionList& left,
                                    const ExpressionList& right);
  ExpressionPtr make_distinct_test(const ExpressionPtr& left, const ExpressionPtr& right);
  ExpressionPtr make_array_comparison(std::string_view name, const ExpressionPtr& left,
                                      const ExpressionPtr& array, bool is_any);
  ExpressionPtr bind_comparison(std::string_view name, const Node& left, const Node& right);
  ExpressionPtr bind_in_list(const PgQuery__AExpr& operation, std::string_view name);
  ExpressionPtr bind_between(const PgQuery__AExpr& operation);
  ExpressionPtr bind_null_if(const PgQuery__AExpr& operation);
  ExpressionPtr bind_subquery(const PgQuery__SubLink& link);
  BoundQuery bind_subquery_body(const Node& select, bool is_rescanned = true);
  ExpressionPtr make_subquery(Subquery subquery, Type type, ExpressionList operands = {});
  ExpressionPtr make_quantified_subquery(std::string_view name, ExpressionList operands,
                                         const BoundQuery& query, bool is_any);

  // bind_function.cc
  ExpressionPtr bind_function_call(const PgQuery__FuncCall& call);
  ExpressionPtr bind_value_function(const PgQuery__SQLValueFunction& function);
  ExpressionList bind_call_arguments(const PgQuery__FuncCall& call, std::string_view name);
  ResolvedFunction resolve_call(std::string_view name, ExpressionList& arguments);
  ExpressionPtr make_call(ResolvedFunction function, ExpressionList arguments);
  ExpressionPtr make_named_call(std::string_view name, ExpressionList arguments = {});
  ExpressionPtr add_aggregate(const PgQuery__FuncCall& call, ResolvedFunction function,
                              ExpressionList arguments);
  Scope& find_aggregate_scope(const SlotSet& argument_slots, std::string_view subject);
  ExpressionPtr bind_grouping_call(const PgQuery__GroupingFunc& call);
  ExpressionPtr add_set_function(ResolvedFunction function, ExpressionList arguments);
  PlanNodePtr add_set_function_nodes(PlanNodePtr input, std::vector<PendingSetFunction> functions);

  // bind_window.cc
  ExpressionPtr add_window_call(const PgQuery__FuncCall& call, ResolvedFunction function,
                                ExpressionList arguments);
  const PgQuery__WindowDef& find_window_definition(std::string_view name, std::size_t limit) const;
  WindowNode bind_window_keys(const PgQuery__WindowDef& definition);
  void bind_window_frame(const PgQuery__WindowDef& definition, const WindowNode& window,
                         WindowCall& call);
  void bind_frame_offset(const Node& offset, const WindowNode& window, FrameUnit unit,
                         FrameBound& bound);
  void check_window_definitions();
  PlanNodePtr add_window_nodes(PlanNodePtr input);

  // bind_from.cc
  // Adds the items to the current scope, and joins them to `input` if it is not null.
  PlanNodePtr bind_from_clause(NodeList items, PlanNodePtr input = nullptr);
  FromItem bind_from_item(const Node& item);
  FromItem dispatch_from_item(const Node& item);
  FromItem bind_relation(const PgQuery__RangeVar& range);
  const Relation& resolve_relation(const PgQuery__RangeVar& range);
  RangeEntry make_table_entry(const Relation& relation, std::string_view alias);
  FromItem make_table_scan(const Relation& relation, std::string_view alias);
  BoundIndex bind_index(const Index& index, const RangeEntry& entry);
  FromItem bind_view(const Relation& view, std::string_view alias);
  void convert_view_columns(std::vector<ScopeColumn>& columns, const Relation& view);
  FromItem make_derived_table(BoundQuery query, std::string_view alias, bool is_lateral = false);
  FromItem bind_from_subquery(const PgQuery__RangeSubselect& range);
  FromItem bind_from_function(const PgQuery__RangeFunction& range);
  FromItem bind_json_records(const Node& call, const PgQuery__RangeFunction& range);
  void add_from_function(const Node& call, SetFunctionNode& node, RangeEntry& entry);
  FromItem bind_join(const PgQuery__JoinExpr& join);
  std::vector<ScopeColumn> merge_join_columns(const PgQuery__JoinExpr& join, const FromItem& left,
                                              const FromItem& right, ExpressionList& conditions,
                                              std::size_t& merged_count);
  void mark_nullable_side(FromItem& side);
  void append_entries(std::vector<RangeEntry>& entries, std::vector<RangeEntry> new_entries) const;

  // bind_select.cc
  BoundQuery bind_query(const PgQuery__SelectStmt& select, QueryOptions options = {});
  BoundQuery bind_values(NodeList row_nodes);
  BoundQuery make_values(std::vector<ExpressionList> rows);
  std::vector<ScopeColumn> bind_targets(NodeList targets, Clause clause);
  std::size_t find_target(TargetList& targets, const Node& node, Clause clause);
  KeyOrder bind_key_order(const PgQuery__SortBy& sort, Type type);
  std::vector<SortKey> bind_sort_keys(NodeList nodes);
  // Whether ORDER BY has the keys that DISTINCT requires.
  static bool is_order_compatible(const std::vector<TargetOrder>& orders,
                                  const std::vector<std::size_t>& distinct_indexes,
                                  bool is_distinct_on);
  // Throws 42P10 if ORDER BY is incompatible with DISTINCT even without identity casts.
  void match_distinct_keys(const TargetList& targets, std::vector<TargetOrder>& orders,
                           std::vector<std::size_t>& distinct_indexes, bool is_distinct_on) const;
  PlanNodePtr add_ordering(PlanNodePtr input, TargetList& targets,
                           const std::vector<TargetOrder>& orders,
                           const std::vector<std::size_t>& distinct_indexes, bool is_distinct_on);
  PlanNodePtr add_distinct(PlanNodePtr input, std::span<ScopeColumn> columns);
  PlanNodePtr add_lock(PlanNodePtr input, const PgQuery__SelectStmt& select, bool is_grouped);
  ExpressionPtr bind_row_count(const Node* node, std::string_view clause_name);
  PlanNodePtr add_filter(PlanNodePtr input, const Node* condition);

  // bind_grouping.cc
  Grouping bind_group_clause(const PgQuery__SelectStmt& select, TargetList& targets);
  GroupingSets expand_grouping_item(const Node& item, TargetList& targets, Grouping& grouping);
  PlanNodePtr add_aggregation(PlanNodePtr input, const Grouping& grouping, TargetList& targets,
                              ExpressionPtr having);
  // Returns a reference to the key's slot.
  ExpressionPtr add_group_key(AggregateNode& aggregate, const ExpressionPtr& expression,
                              const PlanNode& input);

  // bind_set_operation.cc
  BoundQuery bind_set_operation(const PgQuery__SelectStmt& select);
  BoundQuery combine_queries(const PgQuery__SelectStmt& select, BoundQuery left, BoundQuery right);
  void bind_with_clause(const PgQuery__WithClause* clause);
  BoundQuery bind_recursive_query(const PgQuery__CommonTableExpr& definition,
                                  CommonTableBinding& binding);
  std::optional<FromItem> bind_common_table_reference(std::string_view name,
                                                      std::string_view alias);

  // bind_modify.cc
  BoundQuery bind_modification(const Node& statement);
  BoundQuery bind_insert(const PgQuery__InsertStmt& insert);
  BoundQuery bind_update(const PgQuery__UpdateStmt& update);
  BoundQuery bind_delete(const PgQuery__DeleteStmt& statement);
  BoundQuery bind_merge(const PgQuery__MergeStmt& merge);
  ModifyTarget bind_target_table(const PgQuery__RangeVar& range, CommandKind command);
  // Whether `select`, whose only FROM item is `row`, has an aggregate, a window function or a
  // set-returning function in its select list, ORDER BY or WINDOW clause.
  [[nodiscard]] bool has_multirow_calls(const PgQuery__SelectStmt& select,
                                        const RangeEntry& row) const;
  ModifyTarget bind_target_view(const Relation& view, std::string_view alias, CommandKind command);
  void require_target_privilege(const ModifyTarget& target, Privilege privilege);
  PlanNodePtr bind_target_rows(const ModifyTarget& target, NodeList from_items,
                               const Node* condition);
  BoundQuery finish_modification(ModifyTarget target, PlanNodePtr input, NodeList returning_list);

  // bind_assignment.cc
  ExpressionPtr bind_default_value(const Relation& table, ColumnIndex column_index);
  std::vector<ColumnIndex> bind_insert_columns(const ModifyTarget& target, NodeList names,
                                               std::size_t value_count);
  // Expands `alias.*`. A null element stands for DEFAULT.
  ExpressionList bind_row_values(NodeList nodes, bool allows_default);
  // Converts `values` to the types of `columns`, and replaces DEFAULT.
  void convert_insert_row(ExpressionList& values, const Relation& table,
                          const std::vector<ColumnIndex>& columns,
                          PgQuery__OverridingKind overriding);
  ModifyAction make_insert_action(const Relation& table, const std::vector<ColumnIndex>& columns,
                                  const ExpressionList& values);
  ModifyAction bind_update_action(const ModifyTarget& target, NodeList assignments);
  ExpressionList bind_multiple_assignment(const PgQuery__MultiAssignRef& assignment);
  void bind_conflict_clause(const PgQuery__OnConflictClause& clause, ModifyTarget& target);
  std::vector<const Index*> infer_arbiters(const PgQuery__InferClause& clause,
                                           const RangeEntry& target);

  StatementContext& context_;
  const Catalog& catalog_;
  PlanBody& body_;
  DefinitionBindings* bindings_;
  std::string_view source_text_;
  Scope* scope_ = nullptr;

  bool allows_parameters_;
  std::vector<Type> parameter_types_;
  std::vector<Type> literal_input_types_;
  // Occurrences of parameters that still have the type `unknown`.
  absl::flat_hash_set<ExpressionPtr> untyped_parameters_;

  absl::flat_hash_map<const Column*, ExpressionPtr> default_values_;
  // The columns behind the fields of each whole row of a table or a view.
  absl::flat_hash_map<RecordShape, std::vector<ScopeColumn>> row_columns_;
  absl::flat_hash_map<ExpressionPtr, const Node*> tracked_expressions_;

  const EvaluationContext* literal_context_;
  bool has_session_literals_ = false;
  bool is_standalone_ = false;
  bool is_writing_ = false;
  // Nonzero while the query of a view is bound.
  Oid view_owner_oid_ = 0;
  std::vector<const Relation*> open_views_;
  // Those whose recursive term is being bound.
  std::vector<const CommonTableBinding*> open_recursive_tables_;
  bool is_in_stored_expression_ = false;
  std::size_t subquery_depth_ = 0;
};

// The last part of a function's or an operator's name. Throws unless the schema is a system schema.
[[nodiscard]] std::string_view get_unqualified_name(NodeList name, const Catalog& catalog);
// Removes the outer queries that only give a view's columns their names.
[[nodiscard]] const Node* unwrap_view_query(const Node* query);
// Renames the leading columns.
void apply_column_aliases(std::vector<ScopeColumn>& columns, NodeList aliases,
                          std::string_view object_description);
[[nodiscard]] std::vector<Type> get_types(const ExpressionList& expressions);

}  // namespace quorate::sql
