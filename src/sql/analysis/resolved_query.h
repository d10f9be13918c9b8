#pragma once

// Queries in which every name has been resolved. Views are not expanded.
//
// Each serialize() lists a struct's fields for the codec and for traversal. A range is listed
// before the expressions that read it. transfer_notation() takes the fields that only affect how
// the query is printed.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/analysis/clause_kinds.h"
#include "sql/analysis/resolved_expression.h"

namespace quorate::sql {

struct FromItem;
struct Modification;

// The table or view column that a result column is a plain reference to.
struct ColumnOrigin {
  // Zero for any other result column.
  Oid relation_oid = 0;
  std::uint16_t column_index = 0;
};

struct NamedValue {
  std::string name;
  ResolvedPtr value;
  // Not stored.
  ColumnOrigin origin;

  void serialize(auto& archive) {
    archive.transfer_notation(name);
    archive(value);
  }
};

struct RelationSource {
  Oid oid = 0;
  // ONLY, before a partitioned table. A stored tree cannot have it.
  bool excludes_partitions = false;

  void serialize(auto& archive) { archive.transfer_relation(oid); }
};

struct SubquerySource {
  QueryPtr query;

  void serialize(auto& archive) { archive(query); }
};

// A reference to a WITH query.
struct CommonTableSource {
  RangeId table{};
  std::vector<Type> column_types;

  void serialize(auto& archive) { archive(table, column_types); }
};

struct FunctionSource {
  // A set_call has a column per output. Any other expression has one column and one row.
  ResolvedList calls;
  bool has_ordinality = false;

  // Those of the item, without its aliases.
  [[nodiscard]] std::vector<RecordField> list_columns() const;
  void serialize(auto& archive) { archive(calls, has_ordinality); }
};

// json_to_record() and its relatives, with a column definition list.
struct JsonRecordSource {
  ResolvedPtr document;
  bool is_set = false;
  std::vector<RecordField> columns;

  [[nodiscard]] std::string get_function_name() const;
  void serialize(auto& archive) { archive(document, is_set, columns); }
};

// A column of USING or NATURAL.
struct MergedColumn {
  std::string name;
  ResolvedPtr left;
  ResolvedPtr right;
  ResolvedPtr condition;
  // What a reference to the column resolves to.
  ResolvedPtr value;

  void serialize(auto& archive) {
    archive.transfer_notation(name);
    archive(left, right, condition, value);
  }
};

// A join has no columns of its own: references through it resolve to those of its inputs.
struct JoinSource {
  JoinKind kind = JoinKind::inner;
  // The left and the right one.
  std::vector<FromItem> inputs;
  std::vector<MergedColumn> merged_columns;
  // ON. May be null.
  ResolvedPtr condition;
  // USING (...) AS alias.
  RangeId using_range{};
  std::string using_alias;

  void serialize(auto& archive) {
    archive(kind, inputs, merged_columns, condition, using_range);
    archive.transfer_notation(using_alias);
  }
};

struct FromItem {
  RangeId range{};
  std::variant<RelationSource, SubquerySource, CommonTableSource, FunctionSource, JsonRecordSource,
               JoinSource>
      source;
  // A subquery was written with LATERAL, or a function reads an earlier item.
  bool is_lateral = false;
  // Empty for a relation or a join without an alias.
  std::string alias;
  // Of a subquery, a WITH query or a function: the name of each column.
  std::vector<std::string> column_names;
  // Of a relation or a join: the columns that its alias list renames.
  std::vector<NamedValue> renamed_columns;
  bool has_alias_list = false;

  template <typename Source>
  [[nodiscard]] const Source* find_source() const {
    return std::get_if<Source>(&source);
  }
  void serialize(auto& archive) {
    archive(range, source, is_lateral);
    archive.record_item(*this);
    archive.transfer_notation(alias, column_names, renamed_columns, has_alias_list);
  }
};

enum class Materialization : std::uint8_t { automatic, always, never };

// A WITH query.
struct CommonTableDefinition {
  RangeId id{};
  std::string name;
  std::vector<std::string> column_aliases;
  QueryPtr query;
  Materialization materialization = Materialization::automatic;
  // `query` is then a UNION whose right input reads this table once.
  bool is_recursive = false;

  void serialize(auto& archive) {
    archive(id, query, materialization, is_recursive);
    archive.transfer_notation(name, column_aliases);
  }
};

enum class SetOperator : std::uint8_t { set_union, intersect, except };

// The columns of both inputs are converted implicitly to the types of the result columns.
struct SetOperation {
  SetOperator set_operator = SetOperator::set_union;
  bool keeps_duplicates = false;
  QueryPtr left;
  QueryPtr right;

  [[nodiscard]] std::string_view get_keyword() const;
  void serialize(auto& archive) { archive(set_operator, keeps_duplicates, left, right); }
};

// An item of GROUP BY.
struct GroupingElement {
  // A list has only keys. It is empty, or is an element of one of the three later kinds.
  enum class Kind : std::uint8_t { key, list, rollup, cube, sets };

  Kind kind = Kind::key;
  std::size_t target_index = 0;
  std::vector<GroupingElement> elements;

  void serialize(auto& archive) { archive(kind, target_index, elements); }
};

struct ResolvedFrameBound {
  FrameBoundKind kind = FrameBoundKind::unbounded;
  ResolvedPtr offset;

  void serialize(auto& archive) { archive(kind, offset); }
};

// It includes the keys that it inherits.
struct WindowDefinition {
  std::string name;
  std::string base_name;
  ResolvedList partition_keys;
  std::vector<ResolvedSortKey> order_keys;
  bool inherits_order = false;
  bool has_frame_clause = false;
  bool has_frame_end = false;
  FrameUnit unit = FrameUnit::range;
  ResolvedFrameBound start;
  ResolvedFrameBound end;
  FrameExclusion exclusion = FrameExclusion::none;

  void serialize(auto& archive) {
    archive(partition_keys, order_keys, unit, start, end, exclusion);
    archive.transfer_notation(name, base_name, inherits_order, has_frame_clause, has_frame_end);
  }
};

struct TargetOrder {
  std::size_t target_index = 0;
  KeyOrder order;

  void serialize(auto& archive) { archive(target_index, order); }
};

struct LockingClause {
  RowLockClause lock;
  // Those of OF. Empty for every FROM item.
  std::vector<RangeId> ranges;

  void serialize(auto& archive) { archive(lock, ranges); }
};

enum class Distinctness : std::uint8_t { all, distinct, distinct_on };

// One level of a query.
struct ResolvedQuery {
  // It reads the lower ranges from outer queries, and defines the others.
  RangeId first_range{};
  // Each reads only itself and earlier ones.
  std::vector<CommonTableDefinition> common_tables;
  bool has_recursive_keyword = false;

  // At most one of these three supplies the rows. Those of the last two are `result_range`.
  std::vector<FromItem> from;
  std::vector<ResolvedList> values;
  std::optional<SetOperation> set_operation;
  RangeId result_range{};
  // Set for INSERT, UPDATE, DELETE and MERGE, whose `targets` are RETURNING. Not stored.
  std::shared_ptr<const Modification> modification;

  // The result columns, followed by the expressions that only sort or group.
  std::vector<NamedValue> targets;
  std::size_t column_count = 0;
  ResolvedPtr where;
  std::vector<GroupingElement> group_by;
  bool is_group_distinct = false;
  ResolvedPtr having;
  // The indexes of the primary keys by which the grouping keys determine other columns.
  std::vector<Oid> grouping_index_oids;
  std::vector<WindowDefinition> windows;
  Distinctness distinctness = Distinctness::all;
  // Positions in `targets`.
  std::vector<std::size_t> distinct_indexes;
  std::vector<TargetOrder> order_by;
  ResolvedPtr limit;
  ResolvedPtr offset;
  bool includes_ties = false;
  std::vector<LockingClause> locking_clauses;

  // Calls that belong to this level. GROUPING() counts as an aggregate.
  bool has_aggregates = false;
  bool has_window_calls = false;
  bool has_set_calls = false;

  [[nodiscard]] std::span<const NamedValue> get_columns() const {
    return std::span(targets).first(column_count);
  }
  [[nodiscard]] bool is_grouped() const {
    return has_aggregates || !group_by.empty() || having != nullptr;
  }
  [[nodiscard]] bool is_limited() const { return limit != nullptr || offset != nullptr; }

  void serialize(auto& archive) {
    archive(common_tables, from, values, set_operation, result_range, targets, column_count, where,
            group_by, is_group_distinct, having, grouping_index_oids, windows, distinctness,
            distinct_indexes, order_by, limit, offset, includes_ties, locking_clauses,
            has_aggregates, has_window_calls, has_set_calls);
    archive.transfer_notation(first_range, has_recursive_keyword);
  }
};

// Throws 0A000 if the rows of the query are not those of its tables, as FOR UPDATE requires.
void require_lockable_query(const ResolvedQuery& query);

}  // namespace quorate::sql
