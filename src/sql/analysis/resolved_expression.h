#pragma once

// Expressions in which every name, type, overload and conversion has been decided. They keep the
// form in which they were written, and are neither simplified nor executable. The catalog stores
// them, so the enumerations here may only grow at their end: see docs/formats/definitions.md.

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "sql/functions/function.h"
#include "sql/types/key_encoding.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct ResolvedExpression;
struct ResolvedQuery;
using ResolvedPtr = std::shared_ptr<const ResolvedExpression>;
using ResolvedList = std::vector<ResolvedPtr>;
using QueryPtr = std::shared_ptr<const ResolvedQuery>;

// Identifies a source of rows, such as a FROM item, among all levels of one tree.
enum class RangeId : std::uint32_t {};
// The table of an expression outside a query.
inline constexpr RangeId table_range{0};
// In the condition of a trigger, where table_range is the new row.
inline constexpr RangeId old_row_range{1};

// A comment lists the arguments, or says what the other fields hold.
enum class ResolvedKind : std::uint8_t {
  constant,
  parameter,  // $(index + 1)
  column,     // the column `index` of `range`; a ColumnIndex if that is a relation
  // Of `range`. The row of the relation `relation_oid` has its current columns. Any other row has
  // its fields as arguments.
  whole_row,
  table_oid,  // of `range`
  // The subject of the enclosing simple_case, or the column `index` of the compared subquery.
  placeholder,
  // `index` is 1 if it truncates a long string. A cast of an untyped constant reads it anew in each
  // execution.
  cast,
  collation,  // `value` is the name
  // The operands of a comparison of date and timestamp types are not converted.
  operator_call,
  function_call,
  set_call,
  aggregate_call,  // belongs to the query that is `index` levels further out
  grouping_call,   // likewise
  window_call,     // `index` is a position in ResolvedQuery::windows
  value_function,  // `index` is a ValueFunction
  logical_and,
  logical_or,
  logical_not,
  value_test,     // `index` is a ValueTest
  is_distinct,    // `call` is the equality operator
  null_if,        // likewise
  searched_case,  // condition, result, ..., default result
  simple_case,    // the subject, then as above
  coalesce,
  greatest,
  least,
  array_constructor,
  row_constructor,
  row_comparison,  // for each field, a call of the same one of <, <=, > and >=
  // The field `index`, named `value`, or else the column `index` of a row of `relation_oid`.
  field_selection,
  subscript,    // container, key or one position per dimension
  slice,        // array, two bounds per dimension; a bit of `index` marks each omitted one
  any_element,  // left operand, array; `call` is the operator
  all_elements,
  subquery,          // `index` is a SubqueryForm; one operator_call per compared column
  default_argument,  // an omitted argument of a user's routine
  // In FROM, a call whose rows are expanded to `record_shape`. `index` is 1 if that was written,
  // and for a composite type the number of its relation's columns, hidden ones included.
  record_columns,
};

enum class ValueTest : std::uint8_t {
  is_null,
  is_not_null,
  is_true,
  is_not_true,
  is_false,
  is_not_false,
  is_unknown,
  is_not_unknown,
};

enum class ValueFunction : std::uint8_t {
  current_date,
  current_timestamp,
  localtime,
  localtimestamp,
  current_role,
  current_user,
  user,
  session_user,
  current_catalog,
  current_schema,
};

enum class SubqueryForm : std::uint8_t { exists, scalar, array, any, all, row_comparison };

// How a node was written. It never changes the node's value.
enum class Notation : std::uint8_t {
  standard,
  implicit,  // a cast that analysis added
  keywords,  // a call such as EXTRACT(a FROM b)
  row_list,  // the OR of `(a, b) IN (...)`, or the AND of NOT IN
};

struct ResolvedSortKey {
  ResolvedPtr value;
  KeyOrder order;

  void serialize(auto& archive) { archive(value, order); }
};

struct CallDetails {
  ResolvedFunction function;
  // Aggregates only. An ordered-set aggregate has its sort key as its last argument too.
  bool is_distinct = false;
  std::vector<ResolvedSortKey> order_keys;
  ResolvedPtr filter;

  void serialize(auto& archive) { archive(function, is_distinct, order_keys, filter); }
};

struct ResolvedExpression {
  ResolvedKind kind = ResolvedKind::constant;
  Notation notation = Notation::standard;
  Type type;
  ResolvedList arguments;
  RangeId range{};
  std::uint32_t index = 0;
  Oid relation_oid = 0;
  Value value;
  std::shared_ptr<const CallDetails> call;
  QueryPtr query;
  // The fields of a record, if analysis knows them. Only record_columns, and a whole_row with
  // arguments, store them.
  RecordShape record_shape;
  // A byte offset in the source text, or -1. Not stored.
  int location = -1;
  // The number of terms, counting a shared one at each use. Derived by make_resolved().
  std::uint32_t size = 1;
  // Whether type.collation comes from a COLLATE clause. Likewise derived.
  bool has_explicit_collation = false;

  [[nodiscard]] bool is_constant() const { return kind == ResolvedKind::constant; }
  [[nodiscard]] bool is_implicit_cast() const { return notation == Notation::implicit; }
  [[nodiscard]] bool reads_range() const {
    return kind >= ResolvedKind::column && kind <= ResolvedKind::table_oid;
  }
  [[nodiscard]] bool is_aggregate() const {
    return kind == ResolvedKind::aggregate_call || kind == ResolvedKind::grouping_call;
  }
  // Precondition: `call` is set.
  [[nodiscard]] const FunctionDefinition& get_overload() const { return *call->function.overload; }
  template <typename Variant>
  [[nodiscard]] Variant get_variant() const {
    return static_cast<Variant>(index);
  }
};

// Throws 54001 above max_expression_size.
[[nodiscard]] ResolvedPtr make_resolved(ResolvedExpression&& expression);
[[nodiscard]] ResolvedPtr make_resolved(ResolvedKind kind, Type type, ResolvedList arguments);
[[nodiscard]] ResolvedPtr make_resolved_constant(Value value, Type type, int location = -1);
[[nodiscard]] ResolvedPtr make_resolved_column(RangeId range, std::size_t index, Type type);
[[nodiscard]] ResolvedPtr make_placeholder(std::size_t index, Type type);
// Its type is the function's result type.
[[nodiscard]] ResolvedPtr make_resolved_call(ResolvedKind kind, CallDetails call,
                                             ResolvedList arguments, std::size_t index = 0);

[[nodiscard]] std::vector<Type> get_types(const ResolvedList& expressions);
// The fields f1, f2, ... of ROW(...).
[[nodiscard]] RecordShape make_row_shape(const ResolvedList& fields);
// The built-in function whose result, after a cast, is the value.
[[nodiscard]] std::string_view get_underlying_function_name(ValueFunction function);
// Whether it is an ARRAY[...] whose elements become a further dimension.
[[nodiscard]] bool is_array_of_arrays(const ResolvedExpression& expression);
[[nodiscard]] bool is_ordered_set_aggregate(std::string_view name);

}  // namespace quorate::sql
