#pragma once

// What names mean at one level of a query, and what binding that level has collected.

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/expression/plan_node.h"
#include "sql/parser/nodes.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

struct ScopeColumn {
  std::string name;
  ExpressionPtr expression;
  // The table or view column that this is a plain reference to, if any.
  const Relation* relation = nullptr;
  ColumnIndex column_index = 0;
};

// The columns are expressions over the slots of `root`; the consumer evaluates them.
struct BoundQuery {
  PlanNodePtr root;
  std::vector<ScopeColumn> columns;

  [[nodiscard]] ExpressionList get_expressions() const;
};

// One item of a FROM clause.
struct RangeEntry {
  // Empty for a join without an alias.
  std::string alias;
  std::vector<ScopeColumn> columns;
  // Those that the relation gained after the enclosing view was created. Only a whole-row reference
  // has them.
  std::vector<ScopeColumn> later_columns;
  // The item in the parse tree, if there is one.
  const Node* syntax = nullptr;
  // Set for tables and views.
  const Relation* relation = nullptr;
  std::shared_ptr<const TableReference> table;
  // On the nullable side of an outer join: false for the row of NULLs.
  ExpressionPtr presence_test;
  bool has_explicit_alias = false;
  bool is_subquery = false;
  // False for the inputs of a join, which only qualified names reach.
  bool exposes_columns = true;
  // The alias alone then means the only column rather than a record.
  bool is_scalar_function = false;
};

struct CommonTableBinding {
  enum class State : std::uint8_t {
    in_initial_term,
    in_recursive_term,
    in_other_statement,
    complete
  };

  std::string name;
  State state = State::complete;
  // Names, types and origins.
  std::vector<ScopeColumn> columns;
  std::shared_ptr<CommonTable> table;
  bool has_returning = true;
  // While the recursive term is bound.
  WorkTableScanNode work_table;
  std::size_t subquery_depth = 0;
  std::size_t self_reference_count = 0;
};

struct Clause {
  // As in "aggregate functions are not allowed in WHERE".
  std::string_view name;
  bool allows_aggregates = false;
  bool allows_windows = false;
  bool allows_set_functions = false;
};

struct PendingSetFunction {
  SetFunctionCall call;
  // One more than the level of the calls in its arguments.
  std::size_t level = 0;

  [[nodiscard]] bool is_read_by(const SlotSet& slots) const;
};

struct Scope {
  Scope* parent = nullptr;
  std::vector<RangeEntry> entries;
  // While a subquery in FROM without LATERAL is bound.
  bool hides_entries = false;
  std::vector<std::unique_ptr<CommonTableBinding>> common_tables;
  Clause clause;
  // The slots of the FROM clause.
  SlotSet input_slots;

  std::vector<AggregateCall> aggregates;
  std::vector<std::pair<Slot, ExpressionList>> grouping_calls;
  NodeList window_definitions;
  std::vector<WindowNode> windows;
  std::vector<PendingSetFunction> set_functions;

  NodeList locking_clauses;
  // FOR UPDATE of an outer query applies to every table of this one.
  std::optional<RowLockClause> inherited_lock;
  std::vector<LockedTable> locked_tables;
  bool has_recursive_reference = false;
  // The query is rescanned (QueryOptions), and no JOIN could keep the rows of the item being bound.
  bool rescans_input = false;
  // The WHERE or ON that is being bound.
  const Node* join_condition = nullptr;
  // Expressions compare subqueries by identity. While the clauses that GROUP BY and DISTINCT match
  // are bound, equal syntax therefore gives one expression.
  bool shares_subqueries = false;
  std::map<std::string, ExpressionPtr> shared_subqueries;
  // A grouping set tells a cast from its operand. While the same clauses of a query with grouping
  // sets are bound, a cast that keeps the representation is therefore an expression of its own.
  bool keeps_identity_casts = false;

  // Whether FOR UPDATE or FOR SHARE applies to the FROM item `alias`.
  [[nodiscard]] std::optional<RowLockClause> find_lock_clause(std::string_view alias) const;
  [[nodiscard]] SlotSet collect_aggregate_slots() const;
  [[nodiscard]] SlotSet collect_window_slots() const;
  [[nodiscard]] bool reads_set_function(const SlotSet& slots) const;

  // These search this level only. find_column() throws 42702 for an ambiguous name.
  [[nodiscard]] const RangeEntry* find_entry(std::string_view alias) const;
  [[nodiscard]] const ScopeColumn* find_column(std::string_view name) const;
};

// Throws 42702 for an ambiguous name.
[[nodiscard]] const ScopeColumn* find_named_column(const std::vector<ScopeColumn>& columns,
                                                   std::string_view name);

}  // namespace quorate::sql
