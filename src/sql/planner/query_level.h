#pragma once

// The state of lowering one level of a query.

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "sql/analysis/grouping.h"
#include "sql/expression/plan_node.h"

namespace quorate::sql {

// The columns are expressions over the slots of `root`; the consumer evaluates them.
struct LoweredQuery {
  PlanNodePtr root;
  ExpressionList columns;
};

struct QueryLevel;

// Where the plan has the columns of a range.
struct LoweredRange {
  // Set for tables and views.
  const Relation* relation = nullptr;
  // Either of these two holds the columns.
  std::shared_ptr<const TableReference> table;
  ExpressionList columns;
  // For a simple subquery or view: the expressions of those columns that `level` may compute where
  // it uses them, and otherwise null.
  ExpressionList definitions;
  // For each of those: a slot that is true in the range's rows. A condition that reads it is
  // evaluated no earlier than one that reads the column's own slot.
  ExpressionList definition_guards;
  // The level whose FROM or WITH has the range.
  QueryLevel* level = nullptr;
  // On the nullable side of an outer join: false for the row of NULLs.
  ExpressionPtr presence_test;
  // The target of a modification needs the SELECT privilege only if it is read.
  bool is_target = false;
  // Another range whose references count for column privileges. Those of a policy do not.
  bool checks_columns = false;
  // For the identifier of a WITH query: the table, or the work table within its recursive term.
  std::shared_ptr<CommonTable> common_table;
  const WorkTableScanNode* work_table = nullptr;
  // Set if that WITH query is simple, and its only reference takes it as a subquery.
  const ResolvedQuery* merged_query = nullptr;

  [[nodiscard]] ExpressionPtr get_column(std::size_t index) const {
    return table != nullptr ? make_slot_reference(table->first_slot + static_cast<Slot>(index),
                                                  relation->columns[index].type)
                            : columns[index];
  }
};

struct PendingSetFunction {
  SetFunctionCall call;
  // One more than the level of the calls in its arguments.
  std::size_t level = 0;

  [[nodiscard]] bool is_read_by(const SlotSet& slots) const {
    return std::ranges::any_of(slots, [&](Slot slot) {
      return slot >= call.first_slot && slot < call.first_slot + call.column_count;
    });
  }
};

struct GroupedLevel {
  Grouping grouping;
  AggregateNode node;
  // For each key: its value above the grouping, and whether that is the same for all rows.
  ExpressionList key_references;
  std::vector<bool> is_constant_key;

  // The reference to the key that is the target column, or null.
  [[nodiscard]] ExpressionPtr find_target_key(std::size_t target_index) const;
};

struct LevelOptions {
  // FOR UPDATE of an outer query applies to every table of this one.
  std::optional<RowLockClause> inherited_lock;
  // PostgreSQL executes the query anew for each row that it is correlated with, where it would turn
  // others into a join.
  bool is_rescanned = false;
};

struct QueryLevel {
  // Null for the statement and for the query of a view.
  QueryLevel* parent = nullptr;
  const ResolvedQuery& query;
  std::optional<RowLockClause> inherited_lock;
  // The query is rescanned (LevelOptions), and no JOIN could keep the rows of the current item.
  bool rescans_input = false;

  std::unique_ptr<GroupedLevel> grouped;
  // The current expression is evaluated above the grouping.
  bool replaces_keys = false;
  // The current expression is evaluated on rows that FROM and WHERE have yielded, so it uses
  // LoweredRange::definitions. Those of other rows may fail.
  bool uses_definitions = false;
  std::vector<WindowNode> windows;
  // From positions in ResolvedQuery::windows to those in `windows`.
  std::map<std::size_t, std::size_t> window_positions;
  std::vector<PendingSetFunction> set_functions;
  std::vector<LockedTable> locked_tables;
  // For each correlated WITH query with a volatile call, a value that differs at each start.
  std::vector<Assignment> start_markers;
  // The WHERE or ON that is being lowered.
  const ResolvedExpression* join_condition = nullptr;
  // Its columns that a CASE or COALESCE may skip, which therefore use their definitions.
  std::set<const ResolvedExpression*> skippable_columns;
};

}  // namespace quorate::sql
