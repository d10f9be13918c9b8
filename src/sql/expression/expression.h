#pragma once

// Typed expressions over slots, as planning produces and the executor evaluates them.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "sql/analysis/statement_limits.h"
#include "sql/expression/slot_set.h"
#include "sql/functions/function.h"
#include "sql/types/cast.h"
#include "sql/types/value.h"

namespace quorate::sql {

struct Expression;
struct PlanNode;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;
using PlanNodePtr = std::shared_ptr<PlanNode>;

enum class SubqueryKind : std::uint8_t { exists, scalar, array, any, all };

struct Subquery {
  SubqueryKind kind = SubqueryKind::scalar;
  PlanNodePtr root;
  ExpressionList outputs;
  // ANY and ALL: one operator per output. The left operands are the expression's arguments.
  std::vector<ResolvedFunction> operators;
  // `= ANY` whose operators all are plain equality.
  bool is_hashable = false;
  // The outer columns that it reads. Its result is reused while their values stay the same.
  SlotSet free_slots;
  bool is_volatile = false;
  bool has_volatile_call = false;
  // Its position in PlanBody::subqueries.
  std::uint32_t index = 0;
};

// Derives free_slots and is_volatile, and appends the subquery to `subqueries`.
std::shared_ptr<Subquery> register_subquery(Subquery subquery,
                                            std::vector<std::shared_ptr<Subquery>>& subqueries);

enum class ExpressionKind : std::uint8_t {
  constant,
  parameter,  // $(index + 1)
  slot,       // the slot `index`
  function,
  comparison,  // a function whose definition has a Comparison
  cast,
  logical_and,
  logical_or,
  logical_not,
  // These two test the value itself, also of a row.
  is_null,
  is_not_null,
  // IS NULL and IS NOT NULL of a row, which test each field. Neither is the other's negation.
  has_only_null_fields,
  has_no_null_field,
  is_distinct,  // `function` is the equality operator
  case_when,    // condition, result, ..., default result
  coalesce,
  greatest,
  least,
  array_constructor,
  array_stack,  // ARRAY[...] of arrays
  row_constructor,
  field_selection,  // the field `index` of a record
  subscript,        // array, one position per dimension
  slice,            // array, lower bound, upper bound
  element_update,   // array, position, new element
  any_element,      // left operand, array; `function` is the operator
  all_elements,
  subquery,
  // Evaluates the first argument once, then the second, in which let_value stands for the first.
  let,
  let_value,
  // Evaluates its argument under the default ValueSettings, whatever those of the session are.
  with_default_settings,
};

struct Expression {
  static constexpr std::uint32_t no_cache_index = UINT32_MAX;

  ExpressionKind kind = ExpressionKind::constant;
  Type type;
  ExpressionList arguments;
  std::uint32_t index = 0;
  Value value;
  ResolvedFunction function;
  Comparison comparison = Comparison::equal;
  Cast cast;
  // Of a row_constructor. For a field_selection, only the field that it expects.
  RecordShape record_shape;
  std::shared_ptr<Subquery> subquery;
  // Where an execution keeps the value of an invariant expression, or the hash set of any_element.
  std::uint32_t cache_index = no_cache_index;

  // Derived by make_expression().
  SlotSet slots;
  Volatility volatility = Volatility::immutable;
  // The value is the same throughout one execution.
  bool is_invariant = true;
  // It applies only immutable operations to constants and parameters.
  bool is_foldable = true;
  // It may run a user's code, other than through a subquery.
  bool calls_routine = false;
  // Unlike is_volatile(), it counts the subqueries that run only once.
  bool has_volatile_call = false;
  std::uint32_t depth = 1;
  std::uint32_t size = 1;

  [[nodiscard]] bool is_volatile() const { return volatility == Volatility::volatile_call; }
  [[nodiscard]] bool is_leaf() const { return kind <= ExpressionKind::slot; }
  [[nodiscard]] bool is_slot() const { return kind == ExpressionKind::slot; }
  [[nodiscard]] bool is_constant() const { return kind == ExpressionKind::constant; }
};

// Computes the derived fields.
[[nodiscard]] std::shared_ptr<Expression> make_expression(Expression expression);
[[nodiscard]] ExpressionPtr make_expression(ExpressionKind kind, Type type,
                                            ExpressionList arguments);
[[nodiscard]] ExpressionPtr make_constant(Value value, Type type);
[[nodiscard]] ExpressionPtr make_slot_reference(Slot slot, Type type);
// Changes the type only. Precondition: both types have the same representation.
[[nodiscard]] ExpressionPtr relabel_expression(const ExpressionPtr& expression, Type type);
// Whether `value` is repeated at each use, instead of being evaluated once by a `let`.
[[nodiscard]] bool is_inlinable(const Expression& value);
// For whatever is stored or enforced on behalf of all sessions: index keys and predicates, CHECK
// constraints and generated columns.
[[nodiscard]] ExpressionPtr apply_default_settings(const ExpressionPtr& expression);

// Structural equality that disregards relabeling.
[[nodiscard]] bool are_expressions_equal(const Expression& left, const Expression& right);
[[nodiscard]] bool are_expression_lists_equal(const ExpressionList& left,
                                              const ExpressionList& right);
[[nodiscard]] std::optional<std::size_t> find_expression(const ExpressionList& list,
                                                         const Expression& expression);

// Replaces, from the root down, each part for which `find_replacement` returns non-null. It does
// not enter subqueries.
[[nodiscard]] ExpressionPtr rewrite_expression(
    const ExpressionPtr& expression,
    absl::FunctionRef<ExpressionPtr(const ExpressionPtr&)> find_replacement);
void visit_expression(const Expression& expression,
                      absl::FunctionRef<void(const Expression&)> visitor);

// Appends the terms of nested ANDs, except for the constant true.
void append_conjuncts(ExpressionList& conjuncts, const ExpressionPtr& condition);
[[nodiscard]] SlotSet collect_slots(const ExpressionList& expressions);

// True for AT TIME ZONE with the name of a zone, which is the first argument.
[[nodiscard]] bool is_named_zone_call(const Expression& expression);

// True if `condition` cannot be true when all of `slots` are NULL.
[[nodiscard]] bool is_null_rejecting(const Expression& condition, const SlotSet& slots);

// The comparison with its operands exchanged.
[[nodiscard]] Comparison commute_comparison(Comparison comparison);
// `order` is a result of compare_values().
[[nodiscard]] constexpr bool test_comparison(Comparison comparison, int order) {
  switch (comparison) {
    case Comparison::equal:
      return order == 0;
    case Comparison::not_equal:
      return order != 0;
    case Comparison::less:
      return order < 0;
    case Comparison::less_or_equal:
      return order <= 0;
    case Comparison::greater:
      return order > 0;
    case Comparison::greater_or_equal:
      return order >= 0;
  }
  return false;
}

}  // namespace quorate::sql
