#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "sql/analysis/resolved_modification.h"
#include "sql/expression/expression_lowering.h"
#include "sql/planner/plan_body.h"
#include "sql/planner/query_level.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

// Builds the unoptimized plan of one resolved statement, and expands its views and defaults. The
// methods are grouped by the file that defines them. All throw SqlError, after which the object is
// unusable.
class QueryLowering final : public ExpressionLowering {
 public:
  // Allocates slots and records subqueries and privileges in `body`. `source_text` may be empty.
  QueryLowering(StatementContext& context, PlanBody& body, std::string_view source_text)
      : ExpressionLowering(context), body_(body), source_text_(source_text) {}

  LoweredQuery lower_query(const ResolvedQuery& query, LevelOptions options = {});
  // The relation that a view with this query writes. Null unless it is automatically updatable.
  [[nodiscard]] static const RelationSource* find_updatable_source(const ResolvedQuery& query);
  [[nodiscard]] bool is_writing() const { return is_writing_; }
  [[nodiscard]] bool depends_on_role() const { return depends_on_role_; }

 private:
  using RangeTable = absl::node_hash_map<RangeId, LoweredRange>;

  // Makes a new innermost level until the end of the enclosing block.
  class NestedLevel {
   public:
    NestedLevel(QueryLowering& lowering, const ResolvedQuery& query, LevelOptions options = {});

   private:
    QueryLevel level_;
    ScopedAssignment<QueryLevel*> current_;
  };

  // Until the end of the enclosing block, ranges and privileges are those of the view's query.
  class OpenView {
   public:
    OpenView(QueryLowering& lowering, const Relation& view);
    OpenView(const OpenView&) = delete;
    OpenView& operator=(const OpenView&) = delete;
    ~OpenView() { lowering_.open_views_.pop_back(); }

    [[nodiscard]] const ResolvedQuery& get_query() const { return *query_; }

   private:
    QueryLowering& lowering_;
    QueryPtr query_;
    ScopedAssignment<RangeTable> ranges_;
    ScopedAssignment<QueryLevel*> level_;
    ScopedAssignment<Oid> reading_role_oid_;
  };

  struct TargetRelation {
    const Relation* relation = nullptr;
    // The role whose privileges it needs.
    Oid role_oid = 0;
    // By a view's column: that of the relation below it, or nullopt if it is computed.
    std::vector<std::optional<ColumnIndex>> source_columns;
  };

  // A table, or an automatically updatable view of it.
  struct ModifyTarget {
    ModifyNode node;
    // That of the old row.
    std::shared_ptr<const TableReference> table;
    LoweredRange old_row;
    LoweredRange new_row;
    // The table's column for each column of the rows; nullopt for a computed column of a view.
    std::vector<std::optional<ColumnIndex>> table_columns;
    ExpressionList view_conditions;
    // By the table's column: a view's column whose domain has a default, which INSERT prefers.
    std::map<ColumnIndex, std::pair<const Relation*, ColumnIndex>> view_defaults;
    // Assigns the old rows of a view that has INSTEAD OF triggers. Null for a table.
    PlanNodePtr view_rows;
    // ONLY.
    bool excludes_partitions = false;
    // The statement reads the rows, so the policies of SELECT apply too. False without row
    // security.
    bool is_read = false;
    // The table, then the views above it.
    std::vector<TargetRelation> relations;

    [[nodiscard]] ColumnIndex get_table_column(ColumnIndex column) const;
  };

  // query_lowering.cc
  ExpressionPtr lower_reference(const ResolvedExpression& reference) override;
  ExpressionPtr find_substitute(const ResolvedExpression& expression) override;
  void register_operation(Expression& operation) override;
  void register_call(const ResolvedFunction& function, Type result_type);
  ExpressionPtr lower_range_read(const ResolvedExpression& reference);
  // For the whole expression of a clause. Returns null for null.
  ExpressionPtr lower_clause(const ResolvedPtr& expression);
  // For WHERE and ON.
  ExpressionList lower_conjuncts(const ResolvedPtr& condition);
  void record_constant_parts(const ExpressionPtr& expression);
  // `row` may be empty if the definition reads no column.
  ExpressionPtr lower_stored_expression(const StoredDefinition& definition, const Relation& table,
                                        std::optional<Type> target_type, const LoweredRange& row);
  Slot allocate_slot(std::string name = {});
  ExpressionPtr assign_to_new_slot(const ExpressionPtr& expression,
                                   std::vector<Assignment>& assignments, std::string name = {});
  // The owner of the innermost open view, or zero for the current role.
  [[nodiscard]] Oid get_reading_role() const;
  void require_privilege(const Relation& relation, Privilege privilege, Oid role_oid,
                         std::span<const ColumnIndex> columns = {});
  void require_read_privilege(const Relation& relation, const ResolvedExpression& reference);

  // lower_select.cc
  LoweredQuery lower_select(const ResolvedQuery& query);
  LoweredQuery make_values(std::vector<ExpressionList> rows);
  PlanNodePtr add_ordering(PlanNodePtr input, ExpressionList& targets);
  PlanNodePtr add_distinct(PlanNodePtr input, std::span<ExpressionPtr> columns);
  PlanNodePtr add_lock(PlanNodePtr input);
  PlanNodePtr add_limit(PlanNodePtr input, ExpressionList& targets);
  ExpressionPtr lower_set_call(const ResolvedExpression& call);
  // For the pending calls of the level.
  PlanNodePtr add_set_function_nodes(PlanNodePtr input);

  // lower_grouping.cc
  // Lowers the keys. From then on, expressions are evaluated above the grouping.
  PlanNodePtr begin_grouping(PlanNodePtr input);
  ExpressionPtr find_key_reference(const ResolvedExpression& expression);
  PlanNodePtr add_aggregation(PlanNodePtr input, const ExpressionList& targets);
  // Returns a reference to the key's slot.
  ExpressionPtr add_group_key(AggregateNode& aggregate, const ExpressionPtr& expression,
                              const PlanNode& input);
  ExpressionPtr lower_aggregate(const ResolvedExpression& call);
  std::vector<SortKey> lower_sort_keys(const std::vector<ResolvedSortKey>& keys);

  // lower_window.cc
  ExpressionPtr lower_window_call(const ResolvedExpression& call);
  FrameBound lower_frame_bound(const ResolvedFrameBound& bound, FrameUnit unit,
                               const WindowNode& window);
  PlanNodePtr add_window_nodes(PlanNodePtr input);

  // lower_subquery.cc
  ExpressionPtr lower_subquery(const ResolvedExpression& subquery);
  // One expression per column of the query's only row.
  ExpressionList lower_row_subquery(const ResolvedQuery& query);
  // Returns null unless the rows of the IN list can become a hashed subquery.
  ExpressionPtr try_lower_row_list(const ResolvedExpression& junction);
  ExpressionPtr make_subquery(Subquery subquery, Type type, ExpressionList operands = {});
  // Compares the left operands of `comparisons` with the rows of `query`.
  ExpressionPtr make_quantified_subquery(const ResolvedList& comparisons, LoweredQuery query,
                                         bool is_any);

  // lower_inlined_call.cc
  ExpressionPtr lower_call(ResolvedFunction function, ExpressionList arguments) override;
  // The column of a function that returns no set reads only `arguments`.
  std::optional<LoweredQuery> try_inline_function(const ResolvedFunction& function,
                                                  const ExpressionList& arguments);

  // lower_from.cc
  // Joins the items of the level to `input`, which may be null.
  PlanNodePtr lower_from_clause(PlanNodePtr input = nullptr);
  PlanNodePtr lower_from_item(const FromItem& item);
  [[nodiscard]] std::optional<RowLockClause> find_lock_clause(RangeId range) const;
  [[nodiscard]] std::string_view get_alias(const FromItem& item) const;
  PlanNodePtr lower_relation(const FromItem& item, const Relation& relation);
  LoweredRange make_table_range(const Relation& relation, std::string_view alias,
                                bool needs_indexes);
  BoundIndex lower_index(const Index& index, const LoweredRange& row);
  void convert_view_columns(ExpressionList& columns, const Relation& view);
  // `get_name` returns the name of a column. With `is_simple`, it records
  // LoweredRange::definitions.
  PlanNodePtr define_derived_table(const FromItem& item, LoweredQuery query, bool is_lateral,
                                   bool is_simple,
                                   absl::FunctionRef<std::string_view(std::size_t)> get_name);
  PlanNodePtr lower_from_function(const FromItem& item, const FunctionSource& source);
  LoweredQuery lower_json_records(const JsonRecordSource& source);
  PlanNodePtr lower_join(const JoinSource& join);
  PlanNodePtr mark_nullable_side(const FromItem& side, PlanNodePtr node);

  // lower_partitions.cc
  // Adds the partitions, if any, to range.table.
  PlanNodePtr lower_table_scan(LoweredRange& range, bool excludes_partitions);
  void add_partitions(TableReference& root, const Relation& parent, const LoweredRange& root_row);

  // lower_policies.cc
  enum class RowVersion : std::uint8_t { existing, written };
  // The conditions that the policies of `commands` put on `row`, of a table, for the role. Zero is
  // the current role.
  ExpressionList lower_policies(const LoweredRange& row, Oid role_oid,
                                std::span<const PolicyCommand> commands, RowVersion version);
  ExpressionPtr lower_policy_condition(const StoredDefinition& definition, const LoweredRange& row);
  ExpressionList lower_target_policies(const ModifyTarget& target, CommandKind command,
                                       RowVersion version);
  static PlanNodePtr add_policy_filter(PlanNodePtr scan, ExpressionList conditions);
  [[nodiscard]] bool reads_target(const Modification& modification) const;
  void add_action_policies(ModifyTarget& target);

  // lower_set_operation.cc
  LoweredQuery lower_set_operation(const ResolvedQuery& query);
  // Converts the columns of `input` to the result types of `query`.
  LoweredQuery lower_set_input(const ResolvedQuery& query, const ResolvedQuery& input);
  ExpressionList allocate_result_slots(const ResolvedQuery& query, SetOperationNode& node);
  void lower_common_tables();
  // Makes `table` run again at each start of the current level, even for an equal outer row.
  void add_start_marker(CommonTable& table);
  LoweredQuery assign_start_markers(LoweredQuery query);
  LoweredQuery lower_recursive_query(const CommonTableDefinition& definition);
  LoweredQuery take_merged_query(RangeId table);
  PlanNodePtr lower_common_table_scan(const FromItem& item, const CommonTableSource& source);

  // lower_modification.cc
  LoweredQuery lower_modification(const Modification& modification);
  PlanNodePtr lower_insert(const Modification& modification, ModifyTarget& target);
  PlanNodePtr lower_merge(const Modification& modification, ModifyTarget& target);
  ModifyAction lower_action(const ResolvedAction& action, const ModifyTarget& target);
  // Without `reads_view`, the columns and the condition of a view need no SELECT privilege.
  ModifyTarget lower_target(const Relation& relation, std::string_view alias, CommandKind command,
                            bool reads_view);
  PlanNodePtr lower_target_scan(const ModifyTarget& target);
  PlanNodePtr lower_view_rows(const Relation& view, Slot first_slot);
  ModifyTarget lower_target_view(const Relation& view, CommandKind command, bool reads_view);
  void require_target_privilege(const ModifyTarget& target, Privilege privilege,
                                std::vector<ColumnIndex> columns = {});

  // lower_assignment.cc
  ExpressionPtr lower_default_value(const Relation& table, ColumnIndex column_index);
  static std::vector<ColumnIndex> list_insert_columns(const ResolvedAction& action,
                                                      const ModifyTarget& target);
  // Replaces DEFAULT. `columns` are those of the table.
  ExpressionList lower_insert_row(const ResolvedList& row, const Relation& table,
                                  const std::vector<ColumnIndex>& columns, Overriding overriding);
  ModifyAction make_insert_action(const Relation& table, const std::vector<ColumnIndex>& columns,
                                  const ExpressionList& values);
  ModifyAction lower_update_action(const ResolvedAction& action, const ModifyTarget& target);
  // `path` has the position of a field for each level of `row`.
  ExpressionPtr replace_field(const ExpressionPtr& row, std::span<const std::size_t> path,
                              const ExpressionPtr& value);
  void lower_assignment(const ColumnAssignment& assignment, const ModifyTarget& target,
                        ExpressionList& values);
  ConflictTarget lower_conflict_target(const ConflictClause& clause, const ModifyTarget& target);

  PlanBody& body_;
  std::string_view source_text_;
  // Those of the statement, or of the innermost open view.
  RangeTable ranges_;
  QueryLevel* level_ = nullptr;
  std::vector<const Relation*> open_views_;
  Oid reading_role_oid_ = 0;
  absl::flat_hash_map<const Column*, ExpressionPtr> default_values_;
  // Functions that are not inlined.
  std::set<Oid> retained_routine_oids_;
  std::size_t inlined_call_count_ = 0;
  bool is_writing_ = false;
  bool depends_on_role_ = false;
  // The tables whose policies with subqueries are being lowered.
  std::vector<Oid> policy_table_oids_;
  // The current expression may have to equal one of an index, which no subquery does.
  bool forbids_subqueries_ = false;
};

// Whether PostgreSQL merges such a subquery into the query that has it in FROM.
[[nodiscard]] bool is_simple_query(const ResolvedQuery& query);
// Whether each use of a simple subquery's column may compute it.
[[nodiscard]] bool is_movable_column(const Expression& column);

[[noreturn]] void throw_view_recursion(const Relation& view);

}  // namespace quorate::sql
