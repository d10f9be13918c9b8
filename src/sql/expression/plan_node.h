#pragma once

// The tree of a plan. Lowering builds it in the order of the SQL text; the optimizer rewrites it
// with the same node types, filling in the fields marked "Physical". A node is not modified once it
// has a parent.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/analysis/clause_kinds.h"
#include "sql/analysis/command_kind.h"
#include "sql/catalog/descriptors.h"
#include "sql/expression/expression.h"
#include "sql/types/key_encoding.h"

namespace quorate::sql {

class PartitionReads;
class ScanLayout;
struct TriggerPlan;
struct WritePlan;

struct Assignment {
  Slot slot = 0;
  ExpressionPtr expression;
};

struct SortKey {
  ExpressionPtr expression;
  KeyOrder order;
};

// An index's keys and predicate over the slots of one TableReference.
struct BoundIndex {
  const Index* index = nullptr;
  ExpressionList keys;
  ExpressionList predicate_conjuncts;
};

// A row of a partitioned table has these slots after its columns.
struct PartitionFields {
  static constexpr std::size_t table_oid = 0;
  // NULL unless the partition has a row identifier.
  static constexpr std::size_t row_id = 1;
  static constexpr std::size_t count = 2;
};

[[nodiscard]] inline std::size_t count_row_slots(const Relation& relation) {
  return relation.columns.size() + (relation.partitioning ? PartitionFields::count : 0);
}

// One occurrence of a table in a statement. Column i is in slot first_slot + i.
struct TableReference {
  const Relation* relation = nullptr;
  std::string alias;
  Slot first_slot = 0;
  std::vector<BoundIndex> indexes;
  // For a scan of a partitioned table: its leaves, and it and each partitioned descendant with the
  // partition key over these slots.
  std::vector<std::shared_ptr<const TableReference>> partitions;
  std::vector<std::pair<const Relation*, ExpressionList>> partition_levels;
  // For such a leaf: the first slot of the partitioned table.
  std::optional<Slot> root_slot;
  // A policy filters the scan, so no estimate may depend on the values of its rows.
  bool has_hidden_rows = false;

  [[nodiscard]] SlotSet get_slots() const;
  // Identifies the table that the statement names.
  [[nodiscard]] Slot get_root_slot() const { return root_slot.value_or(first_slot); }
  // A value that is NULL only in the row of NULLs of an outer join. Null for a virtual table.
  [[nodiscard]] ExpressionPtr find_presence_marker() const;
};

struct LockedTable {
  std::shared_ptr<const TableReference> table;
  RowLockClause clause;
};

// Yields one row without columns.
struct SingleRowNode {};

// The value of one leading index key.
struct KeyValue {
  // Null if the value is column `set_column` of the scan's key set.
  ExpressionPtr expression;
  std::uint32_t set_column = 0;
  // Otherwise a NULL value matches no row.
  bool matches_null = false;
};

struct KeyBound {
  // Null if unbounded.
  ExpressionPtr expression;
  bool is_inclusive = true;
};

// A condition that a GIN index supports. A filter above the scan tests it again.
struct TokenCondition {
  std::size_t key_position = 0;
  // As if the key were the left operand of `function`.
  std::string_view operator_name;
  ResolvedFunction function;
  ExpressionPtr operand;
};

// An optional child scans another index of the table. Rows that it does not yield are mostly
// skipped before they are fetched; a filter above must test its conditions again.
struct ScanNode {
  std::shared_ptr<const TableReference> table;
  // Physical; null for a virtual table.
  const BoundIndex* index = nullptr;
  // The keys of a non-unique index continue with the clustered key.
  std::vector<KeyValue> key_prefix;
  // An array, or an ANY subquery. The scan seeks once per distinct element or row, in key order.
  ExpressionPtr key_set;
  // The ranges of the key set are merged in the order of the keys after key_prefix.
  bool merges_ranges = false;
  KeyBound lower_bound;
  KeyBound upper_bound;
  bool excludes_nulls = false;
  bool is_backward = false;
  // Only, and always, for a GIN index, which has no range.
  std::vector<TokenCondition> token_conditions;
  // The conditions that the range enforces, for EXPLAIN.
  ExpressionList index_conditions;
  // Tested on an entry of a secondary index, before its row is fetched.
  ExpressionList entry_conditions;
  // A bit for each key of the index with a call that the query does not make. The scan must not
  // compute those, because they would run with the reader's role.
  std::uint64_t omitted_key_mask = 0;
  std::vector<ColumnIndex> needed_columns;
  // Those of them that an update or a delete only passes on, for which a reference suffices.
  std::vector<ColumnIndex> unread_columns;
  std::shared_ptr<const ScanLayout> layout;

  // Each seek finds at most one row.
  [[nodiscard]] bool has_unique_key() const;
};

struct ValuesNode {
  std::vector<Slot> slots;
  std::vector<ExpressionList> rows;
};

struct FilterNode {
  ExpressionList conditions;
  // The conditions do not read the child's rows, and are tested before it starts.
  bool is_one_time = false;
};

struct ProjectNode {
  std::vector<Assignment> assignments;
  // The top of a volatile subquery in FROM that is neither correlated nor rescanned, so every
  // reader sees one result.
  bool runs_once = false;
  // It assigns before each start of its child, which may read the slots, instead of for each row.
  bool assigns_at_start = false;
  // Its child applies row security, so only conditions that cannot reveal a row may move below it.
  bool is_security_barrier = false;
};

// Physical inner and left joins are nested loops without conditions: the right child applies them,
// by an index or a LookupNode, to the current row of the left child.
struct JoinNode {
  // `right` is physical only; lowering exchanges the sides of a RIGHT JOIN.
  JoinKind kind = JoinKind::inner;
  ExpressionList conditions;
  // Physical, for a right or full join, which hashes its right child: keys that must be equal.
  ExpressionList left_keys;
  ExpressionList right_keys;
  // Physical: the slots of each side that later nodes read.
  std::vector<Slot> left_slots;
  std::vector<Slot> right_slots;
};

// Physical. Keeps the rows of its first child in a hash table across restarts, and yields those
// whose build keys equal the current probe keys. Without keys it yields all of them.
//
// An optional second child yields the same rows directly. It is used until it has cost as much as
// building the table, which needs no estimate of either the table size or the number of probes.
struct LookupNode {
  ExpressionList build_keys;
  ExpressionList probe_keys;
  // Conditions on the rows that enter the table, and on those that a probe finds.
  ExpressionList build_conditions;
  ExpressionList probe_conditions;
  // The second child reads only the matching rows, through an index.
  bool is_direct_selective = false;
  // So many probes are expected that the table is built at once, after the first few.
  bool expects_build = false;
  // If the direct probes are expected to be cheaper: their cost. No table is built within twice
  // that.
  double expected_direct_cost = 0;
  // The rows of the first child that satisfy build_conditions.
  double build_row_count = 0;
  // The first child is sorted by this many build_keys, so ascending probes can be merged with it.
  std::size_t sorted_key_count = 0;
  std::vector<Slot> saved_slots;
  // A change of one of these outdates the table, as does one of the first child's free slots.
  SlotSet rebuild_slots;
};

struct AggregateCall {
  Slot slot = 0;
  ResolvedFunction function;
  ExpressionList arguments;
  ExpressionPtr filter;
  bool is_distinct = false;
  std::vector<SortKey> order_keys;
};

// GROUPING(...).
struct GroupingCall {
  Slot slot = 0;
  std::vector<std::size_t> key_positions;
};

// Also DISTINCT, which has no calls. A key that is a plain column keeps its slot.
struct AggregateNode {
  std::vector<Assignment> keys;
  // Input columns that are the same for all rows of a group, because the keys are a primary key.
  std::vector<Slot> dependent_slots;
  std::vector<AggregateCall> calls;
  // Positions in `keys`. Empty unless GROUPING SETS, ROLLUP or CUBE is used.
  std::vector<std::vector<std::size_t>> grouping_sets;
  std::vector<GroupingCall> grouping_calls;
  // Physical: equal keys are adjacent in the input.
  bool is_input_grouped = false;
};

struct SortNode {
  std::vector<SortKey> keys;
  // Physical: the input is sorted by this many leading keys, and is read one batch at a time.
  std::size_t presorted_key_count = 0;
  // Physical: where the LimitNode above stores how many rows it reads.
  std::optional<Slot> bound_slot;
  // Physical: it also reads the rows whose keys equal those of the last one.
  bool includes_ties = false;
  std::vector<Slot> saved_slots;
};

// DISTINCT ON: the first of each run of rows with equal keys.
struct UniqueNode {
  ExpressionList keys;
};

struct LimitNode {
  // Either may be null.
  ExpressionPtr count;
  ExpressionPtr offset;
  // WITH TIES.
  ExpressionList tie_keys;
  Slot bound_slot = 0;
};

enum class SetOperationKind : std::uint8_t { append, intersect, except, recursive_union };

struct SetOperationNode {
  SetOperationKind kind = SetOperationKind::append;
  // Always true for `append`.
  bool keeps_duplicates = true;
  std::vector<Slot> slots;
  // Per child, one expression per slot.
  std::vector<ExpressionList> inputs;
  // Physical, for `append`: per child, the keys by which it is sorted and merged with the others.
  std::vector<std::vector<SortKey>> merge_keys;
  // Physical, for the `append` of partitions: returns the children that one start must read.
  ExpressionList selection_operands;
  std::function<std::vector<std::size_t>(std::span<const Value> operands, const PartitionReads&)>
      select_inputs;
  // For a recursive union: changes with each iteration, which invalidates cached results.
  Slot iteration_slot = 0;
  std::uint32_t work_table_index = 0;
};

// The rows that the previous iteration of a recursive union produced.
struct WorkTableScanNode {
  std::string name;
  std::vector<Slot> slots;
  Slot iteration_slot = 0;
  std::uint32_t work_table_index = 0;
};

// A WITH query.
struct CommonTable {
  std::string name;
  PlanNodePtr root;
  ExpressionList outputs;
  SlotSet free_slots;
  bool is_writing = false;
  // If it is also referenced only once, it is planned as a subquery.
  bool is_inlinable = false;
  std::uint32_t reference_count = 0;
  // Its position in PlanBody::common_tables.
  std::uint32_t index = 0;
};

struct CommonTableScanNode {
  std::shared_ptr<CommonTable> table;
  std::vector<Slot> slots;
};

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::unbounded;
  ExpressionPtr offset;
  // RANGE with an offset: the order key moved by the offset, and the key as the same type.
  ExpressionPtr range_limit;
  ExpressionPtr range_key;
};

struct WindowCall {
  Slot slot = 0;
  ResolvedFunction function;
  ExpressionList arguments;
  ExpressionPtr filter;
  FrameUnit unit = FrameUnit::range;
  FrameBound start;
  FrameBound end;
  FrameExclusion exclusion = FrameExclusion::none;
};

// The input is sorted by the partition keys, then the order keys.
struct WindowNode {
  ExpressionList partition_keys;
  std::vector<SortKey> order_keys;
  std::vector<WindowCall> calls;
  std::vector<Slot> saved_slots;
};

struct SetFunctionCall {
  // One column per slot, from first_slot on.
  Slot first_slot = 0;
  std::uint32_t column_count = 1;
  // Without a definition, the call yields its only argument once.
  ResolvedFunction function;
  ExpressionList arguments;
};

// For each input row, runs the calls in lockstep until all have ended, padding with NULL.
struct SetFunctionNode {
  std::vector<SetFunctionCall> calls;
  std::optional<Slot> ordinality_slot;
};

// Repeats one node's work for a joined row, after a locked table's part of that row has been
// replaced by a later version. The other tables' parts stay.
struct RecheckStep {
  std::vector<Assignment> assignments;
  ExpressionList conditions;
  // For a left join: if a condition fails, these become NULL. Otherwise the row is skipped.
  std::vector<Slot> nullable_slots;
};

// FOR UPDATE and FOR SHARE.
struct LockNode {
  std::vector<LockedTable> tables;
  // See LimitNode.
  std::optional<Slot> bound_slot;
  // Physical.
  std::vector<RecheckStep> recheck;
};

struct ModifyAction {
  // `select` means DO NOTHING.
  CommandKind command = CommandKind::insert;
  // May be null.
  ExpressionPtr condition;
  // One per column. Null keeps the old value in an update, and is NULL in an insert.
  ExpressionList values;
  // The policies that the rows must satisfy, or the error is 42501.
  ExpressionList old_row_policies;
  ExpressionList new_row_policies;
};

// The indexes of ON CONFLICT. Both lists are empty if any unique index is an arbiter.
struct ConflictTarget {
  std::vector<const Index*> arbiters;
  // Replaces `arbiters` if `conditions` have parameters: each execution selects the indexes whose
  // predicates they imply.
  std::vector<BoundIndex> candidates;
  ExpressionList conditions;
};

// Applies, to each input row, the first action whose condition holds, and yields the rows that it
// changed. Only MERGE has several actions.
struct ModifyNode {
  CommandKind command = CommandKind::insert;
  const Relation* table = nullptr;
  // One of these two is set. With the second, `table` is a view that has INSTEAD OF triggers.
  std::shared_ptr<const WritePlan> write_plan;
  std::shared_ptr<const TriggerPlan> view_triggers;
  // The first slots of the two rows. For an insert, the old row is the conflicting one.
  Slot old_row_slot = 0;
  Slot new_row_slot = 0;
  std::vector<ModifyAction> actions;
  // ON CONFLICT. It reads the new row as EXCLUDED.
  std::optional<ModifyAction> conflict_action;
  ConflictTarget conflict_target;
  // Those of the views that ON CONFLICT DO UPDATE writes through. The old row must satisfy them.
  ExpressionList conflict_view_conditions;
  // Physical.
  std::vector<RecheckStep> recheck;
};

using NodeDetails =
    std::variant<SingleRowNode, ScanNode, ValuesNode, FilterNode, ProjectNode, JoinNode, LookupNode,
                 AggregateNode, SortNode, UniqueNode, LimitNode, SetOperationNode,
                 WorkTableScanNode, CommonTableScanNode, WindowNode, SetFunctionNode, LockNode,
                 ModifyNode>;

// Cost is measured in rows read sequentially.
struct Estimate {
  // Per start of the node.
  double row_count = 1;
  double cost = 0;
  // Paid once, however often the node restarts.
  double setup_cost = 0;
  // The part of `cost` that precedes the first row.
  double startup_cost = 0;

  // The cost of one start that reads `fraction` of the rows.
  [[nodiscard]] double get_partial_cost(double fraction) const {
    return startup_cost + (cost - startup_cost) * fraction;
  }
  [[nodiscard]] double get_total_cost(double start_count = 1) const {
    return setup_cost + cost * start_count;
  }
};

struct PlanNode {
  NodeDetails details;
  std::vector<PlanNodePtr> children;
  Estimate estimate;
  // Physical: the produced slots that later nodes read.
  std::vector<Slot> output_slots;

  // Derived by make_node(), for the whole subtree.
  SlotSet produced_slots;
  // Read but not produced: columns of outer queries and of the left side of a join.
  SlotSet free_slots;
  bool is_volatile = false;
  // See Expression.
  bool has_volatile_call = false;
  // It certainly yields at most one row per start.
  bool is_single_row = false;
  std::uint32_t depth = 1;

  template <typename Details>
  [[nodiscard]] const Details* find_details() const {
    return std::get_if<Details>(&details);
  }
};

[[nodiscard]] PlanNodePtr make_node(NodeDetails details, std::vector<PlanNodePtr> children = {},
                                    Estimate estimate = {});

// Whether the node processes the rows of its first child one by one, and keeps their order: a
// filter, a projection, a set-returning function or a nested loop.
[[nodiscard]] bool is_row_by_row(const PlanNode& node);

// Visits the node's own non-null expressions.
void visit_node_expressions(NodeDetails& details, absl::FunctionRef<void(ExpressionPtr&)> visitor);
void visit_node_expressions(const NodeDetails& details,
                            absl::FunctionRef<void(const ExpressionPtr&)> visitor);
// The slots that the node itself reads.
[[nodiscard]] SlotSet collect_read_slots(const NodeDetails& details);

[[nodiscard]] ExpressionList get_key_expressions(const std::vector<SortKey>& keys);

template <typename... Visitors>
struct Overloaded : Visitors... {
  using Visitors::operator()...;
};
template <typename... Visitors>
Overloaded(Visitors...) -> Overloaded<Visitors...>;

}  // namespace quorate::sql
