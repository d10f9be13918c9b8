#include "sql/expression/evaluator.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/assert.h"
#include "sql/expression/execution_state.h"
#include "sql/types/array.h"
#include "sql/types/comparison.h"
#include "sql/types/row_conformer.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

// Shorter arrays are searched linearly.
constexpr std::size_t min_hashed_array_size = 9;

std::vector<Value> evaluate_arguments(const Expression& expression, Frame& frame) {
  std::vector<Value> values(expression.arguments.size());
  evaluate_expressions(expression.arguments, frame, values.data());
  return values;
}

// Two adjacent arguments. It borrows the value of a leaf without counting the reference, for whose
// cache line the workers of a scan would contend.
class ArgumentPair {
 public:
  ArgumentPair() = default;
  ArgumentPair(const ArgumentPair&) = delete;
  ArgumentPair& operator=(const ArgumentPair&) = delete;
  ~ArgumentPair() {
    for (std::size_t index = 0; index < values_.size(); ++index) {
      if (is_borrowed_[index]) {
        new (&values_[index]) Value();
      }
    }
  }

  void evaluate_argument(std::size_t index, const Expression& argument, Frame& frame) {
    if (argument.is_leaf()) {
      is_borrowed_[index] = true;
      std::memcpy(static_cast<void*>(&values_[index]),
                  static_cast<const void*>(&get_leaf_value(argument, frame)), sizeof(Value));
    } else {
      values_[index] = evaluate_operation(argument, frame);
    }
  }
  [[nodiscard]] std::span<const Value> get_values() const { return values_; }

 private:
  std::array<Value, 2> values_;
  std::array<bool, 2> is_borrowed_{};
};

Value call_function(const Expression& call, Frame& frame) {
  const ExpressionList& arguments = call.arguments;
  if (arguments.size() == 1) {
    Value storage;
    return call.function.evaluate({&evaluate_in_place(*arguments[0], frame, storage), 1},
                                  *frame.evaluation);
  }
  if (arguments.size() == 2) {
    ArgumentPair values;
    values.evaluate_argument(0, *arguments[0], frame);
    values.evaluate_argument(1, *arguments[1], frame);
    return call.function.evaluate(values.get_values(), *frame.evaluation);
  }
  absl::InlinedVector<Value, 4> values(arguments.size());
  evaluate_expressions(arguments, frame, values.data());
  return call.function.evaluate(values, *frame.evaluation);
}

// Equality is cheaper to test than order.
[[gnu::always_inline]] inline bool apply_comparison(Comparison comparison, const Value& left,
                                                    const Value& right) {
  return comparison <= Comparison::not_equal
             ? are_values_equal(left, right) == (comparison == Comparison::equal)
             : test_comparison(comparison, compare_values(left, right));
}

std::optional<bool> evaluate_comparison(const Expression& comparison, Frame& frame) {
  Value left_storage;
  Value right_storage;
  const Value& left = evaluate_in_place(*comparison.arguments[0], frame, left_storage);
  const Value& right = evaluate_in_place(*comparison.arguments[1], frame, right_storage);
  if (left.is_null() || right.is_null()) {
    return std::nullopt;
  }
  return apply_comparison(comparison.comparison, left, right);
}

// Three-valued AND (deciding_value is false) or OR (true) of the terms that it is given.
class Junction {
 public:
  explicit Junction(bool deciding_value) : deciding_value_(deciding_value) {}

  // Returns true once the result is decided.
  bool add_term(const Value& term) {
    has_null_ |= term.is_null();
    is_decided_ = !term.is_null() && term.get_bool() == deciding_value_;
    return is_decided_;
  }
  [[nodiscard]] Value get_result() const {
    return has_null_ && !is_decided_ ? Value() : Value::from_bool(is_decided_ == deciding_value_);
  }

 private:
  bool deciding_value_;
  bool has_null_ = false;
  bool is_decided_ = false;
};

Value evaluate_junction(const Expression& expression, Frame& frame) {
  Junction junction(expression.kind == ExpressionKind::logical_or);
  for (const ExpressionPtr& argument : expression.arguments) {
    if (junction.add_term(evaluate_expression(*argument, frame))) {
      break;
    }
  }
  return junction.get_result();
}

bool evaluate_null_test(const Expression& test, Frame& frame) {
  Value storage;
  const Value& value = evaluate_in_place(*test.arguments[0], frame, storage);
  return value.is_null() == (test.kind == ExpressionKind::is_null);
}

bool evaluate_field_null_test(const Expression& test, Frame& frame) {
  Value storage;
  const Value& value = evaluate_in_place(*test.arguments[0], frame, storage);
  const bool expects_null = test.kind == ExpressionKind::has_only_null_fields;
  if (value.is_null()) {
    return expects_null;
  }
  return std::ranges::all_of(value.get_elements(),
                             [&](const Value& field) { return field.is_null() == expects_null; });
}

Value evaluate_distinct_test(const Expression& test, Frame& frame) {
  const Value left = evaluate_expression(*test.arguments[0], frame);
  const Value right = evaluate_expression(*test.arguments[1], frame);
  return Value::from_bool(
      left.is_null() || right.is_null()
          ? left.is_null() != right.is_null()
          : !apply_predicate(test.function, left, right, *frame.evaluation).is_true());
}

Value evaluate_case(const Expression& expression, Frame& frame) {
  const ExpressionList& arguments = expression.arguments;
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    if (test_condition(*arguments[index], frame)) {
      return evaluate_expression(*arguments[index + 1], frame);
    }
  }
  return evaluate_expression(*arguments.back(), frame);
}

Value evaluate_coalesce(const Expression& expression, Frame& frame) {
  for (const ExpressionPtr& argument : expression.arguments) {
    if (Value value = evaluate_expression(*argument, frame); !value.is_null()) {
      return value;
    }
  }
  return {};
}

Value evaluate_extreme(const Expression& expression, Frame& frame) {
  const Comparison is_better =
      expression.kind == ExpressionKind::greatest ? Comparison::greater : Comparison::less;
  Value result;
  for (const ExpressionPtr& argument : expression.arguments) {
    Value value = evaluate_expression(*argument, frame);
    if (!value.is_null() &&
        (result.is_null() || test_comparison(is_better, compare_values(value, result)))) {
      result = std::move(value);
    }
  }
  return result;
}

Value evaluate_subscript(const Expression& expression, Frame& frame) {
  absl::InlinedVector<Value, 3> arguments;
  for (const ExpressionPtr& argument : expression.arguments) {
    arguments.push_back(evaluate_expression(*argument, frame));
  }
  if (std::ranges::any_of(arguments, &Value::is_null)) {
    return {};
  }
  const auto select = expression.kind == ExpressionKind::slice ? slice_array : find_array_element;
  return select(arguments[0], std::span(arguments).subspan(1));
}

Value evaluate_element_update(const Expression& expression, Frame& frame) {
  const std::vector<Value> arguments = evaluate_arguments(expression, frame);
  const bool has_several = arguments[1].get_kind() == ValueKind::array;
  return replace_array_element(
      arguments[0], has_several ? arguments[1].get_elements() : std::span(&arguments[1], 1),
      arguments[2]);
}

Value evaluate_array_comparison(const Expression& expression, Frame& frame) {
  Value left_storage;
  Value array_storage;
  const Value& left = evaluate_in_place(*expression.arguments[0], frame, left_storage);
  const Value& array = evaluate_in_place(*expression.arguments[1], frame, array_storage);
  if (array.is_null()) {
    return {};
  }
  const std::span<const Value> elements = array.get_elements();
  if (expression.cache_index != Expression::no_cache_index && !expression.is_invariant &&
      frame.instance != nullptr && elements.size() >= min_hashed_array_size && !left.is_null() &&
      expression.function.definition->comparison == Comparison::equal) {
    const ValueSet& set = frame.instance->get_element_set(expression.cache_index, elements);
    return set.contains(left)      ? Value::from_bool(true)
           : set.contains(Value()) ? Value()
                                   : Value::from_bool(false);
  }
  if (expression.kind == ExpressionKind::any_element && !left.is_null() &&
      expression.function.definition->comparison == Comparison::equal) {
    bool has_null = false;
    for (const Value& element : elements) {
      has_null |= element.is_null();
      if (are_values_equal(left, element)) {
        return Value::from_bool(true);
      }
    }
    return has_null ? Value() : Value::from_bool(false);
  }
  Junction junction(expression.kind == ExpressionKind::any_element);
  for (const Value& element : elements) {
    if (junction.add_term(apply_predicate(expression.function, left, element, *frame.evaluation))) {
      break;
    }
  }
  return junction.get_result();
}

Value evaluate_field_selection(const Expression& selection, Frame& frame) {
  Value storage;
  const Value& record = evaluate_in_place(*selection.arguments[0], frame, storage);
  if (record.is_null()) {
    return {};
  }
  // A routine can change the row's type while this statement runs.
  const std::vector<RecordField>& fields = *record.get_record_shape();
  const RecordField& expected = selection.record_shape->front();
  if (const auto position = find_field_position(fields, expected, selection.index)) {
    const Value& value = record.get_elements()[*position];
    const Type type = fields[*position].type;
    if (type.is(expected.type) || value.is_null()) {
      return value;
    }
    if (const auto cast = find_cast(type, expected.type, CastContext::implicit)) {
      return cast->apply(value, *frame.evaluation);
    }
  }
  throw_sql_error(SqlState::datatype_mismatch, "field {} of a row no longer has type {}",
                  selection.index + 1, format_type(expected.type, frame.evaluation->catalog));
}

Value evaluate_let(const Expression& expression, Frame& frame) {
  const Value value = evaluate_expression(*expression.arguments[0], frame);
  const Value* outer_value = std::exchange(frame.let_value, &value);
  Value result = evaluate_expression(*expression.arguments[1], frame);
  frame.let_value = outer_value;
  return result;
}

Value compute_operation(const Expression& expression, Frame& frame) {
  switch (expression.kind) {
    case ExpressionKind::function:
      return call_function(expression, frame);
    case ExpressionKind::comparison: {
      const std::optional<bool> result = evaluate_comparison(expression, frame);
      return result ? Value::from_bool(*result) : Value();
    }
    case ExpressionKind::cast: {
      Value storage;
      return expression.cast.apply(evaluate_in_place(*expression.arguments[0], frame, storage),
                                   *frame.evaluation);
    }
    case ExpressionKind::logical_and:
    case ExpressionKind::logical_or:
      return evaluate_junction(expression, frame);
    case ExpressionKind::logical_not: {
      const Value operand = evaluate_expression(*expression.arguments[0], frame);
      return operand.is_null() ? Value() : Value::from_bool(!operand.get_bool());
    }
    case ExpressionKind::is_null:
    case ExpressionKind::is_not_null:
      return Value::from_bool(evaluate_null_test(expression, frame));
    case ExpressionKind::has_only_null_fields:
    case ExpressionKind::has_no_null_field:
      return Value::from_bool(evaluate_field_null_test(expression, frame));
    case ExpressionKind::is_distinct:
      return evaluate_distinct_test(expression, frame);
    case ExpressionKind::case_when:
      return evaluate_case(expression, frame);
    case ExpressionKind::coalesce:
      return evaluate_coalesce(expression, frame);
    case ExpressionKind::greatest:
    case ExpressionKind::least:
      return evaluate_extreme(expression, frame);
    case ExpressionKind::array_constructor:
      return Value::from_array(evaluate_arguments(expression, frame));
    case ExpressionKind::array_stack:
      return stack_arrays(evaluate_arguments(expression, frame));
    case ExpressionKind::row_constructor:
      return Value::from_record(evaluate_arguments(expression, frame), expression.record_shape);
    case ExpressionKind::field_selection:
      return evaluate_field_selection(expression, frame);
    case ExpressionKind::subscript:
    case ExpressionKind::slice:
      return evaluate_subscript(expression, frame);
    case ExpressionKind::element_update:
      return evaluate_element_update(expression, frame);
    case ExpressionKind::any_element:
    case ExpressionKind::all_elements:
      return evaluate_array_comparison(expression, frame);
    case ExpressionKind::subquery:
      return frame.instance->evaluate_subquery(expression);
    case ExpressionKind::let:
      return evaluate_let(expression, frame);
    case ExpressionKind::with_default_settings: {
      const ScopedAssignment defaults(frame.evaluation->uses_default_settings, true);
      return evaluate_expression(*expression.arguments[0], frame);
    }
    case ExpressionKind::let_value:
      return *frame.let_value;
    default:
      QUORATE_UNREACHABLE("expression kind {} is not an operation",
                          static_cast<int>(expression.kind));
  }
}

}  // namespace

Value evaluate_operation(const Expression& expression, Frame& frame) {
  if (expression.cache_index == Expression::no_cache_index || !expression.is_invariant ||
      frame.instance == nullptr) {
    return compute_operation(expression, frame);
  }
  frame.instance->discard_outdated_values(frame.evaluation->settings_version);
  std::optional<Value>& cached_value = frame.instance->get_cached_value(expression.cache_index);
  if (!cached_value) {
    cached_value = compute_operation(expression, frame);
  }
  return *cached_value;
}

bool test_condition(const Expression& condition, Frame& frame) {
  switch (condition.kind) {
    case ExpressionKind::comparison:
      if (condition.arguments[0]->is_leaf() && condition.arguments[1]->is_leaf()) {
        const Value& left = get_leaf_value(*condition.arguments[0], frame);
        const Value& right = get_leaf_value(*condition.arguments[1], frame);
        return !left.is_null() && !right.is_null() &&
               apply_comparison(condition.comparison, left, right);
      }
      return evaluate_comparison(condition, frame).value_or(false);
    case ExpressionKind::logical_and:
      return test_conditions(condition.arguments, frame);
    default:
      return evaluate_expression(condition, frame).is_true();
  }
}

Value apply_predicate(const ResolvedFunction& function, const Value& left, const Value& right,
                      EvaluationContext& context) {
  if (const std::optional<Comparison> comparison = function.definition->comparison) {
    return left.is_null() || right.is_null()
               ? Value()
               : Value::from_bool(apply_comparison(*comparison, left, right));
  }
  return function.evaluate(std::array{left, right}, context);
}

}  // namespace quorate::sql
