#include "sql/planner/table_selectivity.h"

#include <algorithm>
#include <cmath>

#include "sql/catalog/privileges.h"
#include "sql/context/statement_context.h"
#include "sql/expression/evaluator.h"
#include "sql/planner/predicates.h"
#include "sql/types/comparison.h"

namespace quorate::sql {
namespace {

// Testing the sample stops at this many matches, which gives an error of about a fifth.
constexpr double sufficient_match_count = 25;
constexpr std::size_t max_examined_element_count = 32;

}  // namespace

std::optional<Value> KnownValues::try_evaluate(const Expression& expression) const {
  if (!expression.is_invariant || expression.calls_routine) {
    return std::nullopt;
  }
  bool is_known = true;
  visit_expression(expression, [&](const Expression& part) {
    is_known &=
        part.subquery == nullptr && (part.kind != ExpressionKind::parameter || !parameters.empty());
  });
  try {
    Frame frame{.parameters = parameters.data(), .evaluation = &evaluation};
    return is_known ? std::optional(evaluate_expression(expression, frame)) : std::nullopt;
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
    return std::nullopt;
  }
}

// The bounds on one column, as the fractions of the rows below them.
struct TableSelectivity::Range {
  const ColumnStatistics* column;
  double begin;
  double end;
};

double TableSelectivity::estimate_selectivity(const ExpressionList& conditions) const {
  std::vector<double> factors;
  std::vector<Range> ranges;
  double guessed_selectivity = 1;
  bool has_guess = false;
  for (const ExpressionPtr& condition : conditions) {
    if (const std::optional<double> factor = estimate_condition(*condition)) {
      factors.push_back(*factor);
    } else if (!add_range_bound(*condition, ranges)) {
      guessed_selectivity *= guess_selectivity(*condition);
      has_guess = true;
    }
  }
  for (const Range& range : ranges) {
    // A range may lie between two quantiles, or hold rows that are newer than the sample.
    constexpr double min_range_selectivity = 1e-4;
    factors.push_back(std::max(range.end - range.begin, min_range_selectivity));
  }
  double selectivity = 1;
  for (const double factor : factors) {
    selectivity *= std::clamp(factor, 0.5 / row_count_, 1.0);
  }
  // The sample shows how columns are correlated, unless one condition alone leaves none of its
  // rows. It is not worth testing more rows than the statement will.
  const auto sample_size = static_cast<double>(statistics_.rows.size());
  const bool is_sample_useful =
      has_guess ? selectivity * row_count_ >= sample_size
                : factors.size() > 1 && std::ranges::min(factors) * sample_size >= 4;
  return (is_sample_useful ? test_sample(conditions, selectivity) : std::nullopt)
      .value_or(selectivity * guessed_selectivity);
}

std::optional<double> TableSelectivity::estimate_distinct_count(const Expression& subject) const {
  if (const ColumnStatistics* column = find_statistics(subject)) {
    return column->distinct_count;
  }
  return subject.is_slot() || find_index_expression(subject) != nullptr
             ? std::optional(std::max(row_count_, assumed_table_row_count) / assumed_rows_per_key)
             : std::nullopt;
}

const IndexKey* TableSelectivity::find_index_expression(const Expression& subject) const {
  for (const BoundIndex& index : table_.indexes) {
    if (const std::optional<std::size_t> position = find_expression(index.keys, subject)) {
      return &index.index->keys[*position];
    }
  }
  return nullptr;
}

const ColumnStatistics* TableSelectivity::find_statistics(const Expression& subject) const {
  if (statistics_.rows.empty() || subject.slots.empty()) {
    return nullptr;
  }
  if (subject.is_slot()) {
    const auto& column = statistics_.columns[subject.index - table_.first_slot];
    return column ? &*column : nullptr;
  }
  const IndexKey* key = find_index_expression(subject);
  const auto entry =
      statistics_.index_expressions.find(key != nullptr ? key->expression.bytes : "");
  return entry != statistics_.index_expressions.end() ? &entry->second : nullptr;
}

std::optional<double> TableSelectivity::estimate_condition(const Expression& condition) const {
  const ExpressionList& arguments = condition.arguments;
  const auto negate_if = [](bool is_negated, std::optional<double> fraction) {
    return is_negated && fraction ? 1 - *fraction : fraction;
  };
  switch (condition.kind) {
    case ExpressionKind::slot:
      return estimate_equality(condition, Value::from_bool(true));
    case ExpressionKind::logical_not:
      return arguments[0]->is_slot() ? estimate_equality(*arguments[0], Value::from_bool(false))
                                     : negate_if(true, estimate_condition(*arguments[0]));
    case ExpressionKind::is_null:
    case ExpressionKind::is_not_null: {
      const ColumnStatistics* column = find_statistics(*arguments[0]);
      return negate_if(condition.kind == ExpressionKind::is_not_null,
                       column != nullptr ? column->null_fraction
                                         : estimate_equality(*arguments[0], std::nullopt));
    }
    case ExpressionKind::any_element:
      return estimate_membership(condition);
    case ExpressionKind::comparison: {
      const std::size_t side = arguments[0]->slots.empty() ? 1 : 0;
      const bool is_negated = condition.comparison == Comparison::not_equal;
      if (!arguments[1 - side]->slots.empty() ||
          (condition.comparison != Comparison::equal && !is_negated)) {
        return std::nullopt;
      }
      return negate_if(is_negated, estimate_equality(*arguments[side],
                                                     values_.try_evaluate(*arguments[1 - side])));
    }
    case ExpressionKind::logical_or: {
      double rejected_fraction = 1;
      for (const ExpressionPtr& alternative : arguments) {
        const std::optional<double> fraction = estimate_condition(*alternative);
        if (!fraction) {
          return std::nullopt;
        }
        rejected_fraction *= 1 - *fraction;
      }
      return 1 - rejected_fraction;
    }
    default:
      return std::nullopt;
  }
}

std::optional<double> TableSelectivity::estimate_equality(const Expression& subject,
                                                          const std::optional<Value>& value) const {
  if (value && value->is_null()) {
    return 0;
  }
  if (const ColumnStatistics* column = find_statistics(subject)) {
    return value && !table_.has_hidden_rows ? column->estimate_equal_fraction(*value)
                                            : (1 - column->null_fraction) / column->distinct_count;
  }
  const std::optional<double> distinct_count = estimate_distinct_count(subject);
  return distinct_count ? std::optional(1 / *distinct_count) : std::nullopt;
}

std::optional<double> TableSelectivity::estimate_membership(const Expression& condition) const {
  const Expression& subject = *condition.arguments[0];
  const std::optional<double> mean_fraction = estimate_equality(subject, std::nullopt);
  if (!mean_fraction || condition.function.definition->comparison != Comparison::equal ||
      !condition.arguments[1]->slots.empty()) {
    return std::nullopt;
  }
  const std::optional<Value> array = values_.try_evaluate(*condition.arguments[1]);
  if (!array) {
    return std::min(*mean_fraction * assumed_array_size, 1.0);
  }
  double fraction = 0;
  for (std::size_t count = 0;
       const Value& element : array->is_null() ? std::span<const Value>() : array->get_elements()) {
    fraction += ++count <= max_examined_element_count
                    ? estimate_equality(subject, element).value_or(0)
                    : *mean_fraction;
  }
  return std::min(fraction, 1.0);
}

bool TableSelectivity::add_range_bound(const Expression& condition,
                                       std::vector<Range>& ranges) const {
  if (condition.arguments.size() != 2) {
    return false;
  }
  const Expression& subject = *condition.arguments[condition.arguments[0]->slots.empty() ? 1 : 0];
  const ColumnStatistics* column = find_statistics(subject);
  if (column == nullptr || table_.has_hidden_rows) {
    return false;
  }
  const auto add_bound = [&](Comparison comparison, const Value& value) {
    auto range = std::ranges::find(ranges, column, &Range::column);
    if (range == ranges.end()) {
      range = ranges.insert(range, {column, 0, 1 - column->null_fraction});
    }
    const bool is_inclusive = test_comparison(comparison, 0);
    if (value.is_null()) {
      range->end = 0;
    } else if (test_comparison(comparison, 1)) {
      range->begin = std::max(range->begin, column->estimate_fraction_below(value, !is_inclusive));
    } else {
      range->end = std::min(range->end, column->estimate_fraction_below(value, is_inclusive));
    }
  };
  if (const ExpressionPtr pattern = match_like_pattern(condition, subject)) {
    const std::optional<Value> text = values_.try_evaluate(*pattern);
    if (!text || text->is_null() || get_like_bound(*text, false).get_string().empty()) {
      return false;
    }
    add_bound(Comparison::greater_or_equal, get_like_bound(*text, false));
    add_bound(Comparison::less, get_like_bound(*text, true));
    return true;
  }
  const std::optional<Restriction> restriction =
      match_restriction(condition, subject, subject.slots);
  const std::optional<Value> value =
      restriction ? values_.try_evaluate(*restriction->operand) : std::nullopt;
  if (!restriction || !value) {
    return false;
  }
  add_bound(restriction->comparison, *value);
  return true;
}

std::optional<ExpressionList> TableSelectivity::bind_to_sample(
    const ExpressionList& expressions) const {
  // Plans are shared between roles, so this look-up must not become one of their catalog reads.
  if (statistics_.rows.empty() || table_.has_hidden_rows ||
      !can_read_relation(Catalog(*context_.catalog, nullptr), context_.role_oid,
                         *table_.relation)) {
    return std::nullopt;
  }
  bool is_testable = std::ranges::none_of(expressions, &Expression::calls_routine);
  const auto replace_operand = [&](const ExpressionPtr& part) -> ExpressionPtr {
    if (part->is_slot() && is_testable) {
      is_testable = !statistics_.is_column_wide[part->index - table_.first_slot];
      return make_slot_reference(part->index - table_.first_slot, part->type);
    }
    if (!part->is_invariant) {
      // Stemming the sample takes longer than a search of an index.
      is_testable &=
          part->function.definition == nullptr || part->function.definition->name != "to_tsvector";
      return nullptr;
    }
    const std::optional<Value> value = values_.try_evaluate(*part);
    is_testable &= value && (value->get_kind() != ValueKind::array ||
                             value->get_elements().size() <= max_examined_element_count);
    return make_constant(value.value_or(Value()), part->type);
  };
  ExpressionList bound;
  for (const ExpressionPtr& expression : expressions) {
    bound.push_back(rewrite_expression(expression, replace_operand));
  }
  return is_testable ? std::optional(std::move(bound)) : std::nullopt;
}

bool TableSelectivity::visit_sample(absl::FunctionRef<bool(Frame&)> visitor) const {
  try {
    for (std::size_t count = 0; const Row& row : statistics_.rows) {
      // Only operators assign slots.
      Frame frame{.slots = const_cast<Value*>(row.data()), .evaluation = &values_.evaluation};
      if (!visitor(frame)) {
        break;
      }
      if (++count % 16 == 0 && values_.evaluation.check_interrupts) {
        values_.evaluation.check_interrupts();
      }
    }
    return true;
  } catch (const SqlError& error) {
    rethrow_if_interruption(error);
    return false;
  }
}

double TableSelectivity::estimate_leading_gap(const OrderedSearch& search) const {
  const auto key = bind_to_sample({search.key.expression});
  const auto range = bind_to_sample(search.range_conditions);
  const auto filter = bind_to_sample(search.filter_conditions);
  if (!key || !range || !filter) {
    return 0;
  }
  const auto precedes = [order = search.key.order](const Value& left, const Value& right) {
    const bool is_reversed =
        left.is_null() || right.is_null() ? order.nulls_first : order.is_descending;
    return is_reversed ? compare_values(left, right) > 0 : compare_values(left, right) < 0;
  };
  std::vector<Value> range_keys;
  std::vector<Value> matching_keys;
  const bool is_tested = visit_sample([&](Frame& frame) {
    if (test_conditions(*range, frame)) {
      range_keys.push_back(evaluate_expression(*key->front(), frame));
      if (test_conditions(*filter, frame)) {
        matching_keys.push_back(range_keys.back());
      }
    }
    return static_cast<double>(matching_keys.size()) < sufficient_match_count;
  });
  if (!is_tested || matching_keys.empty()) {
    return 0;
  }
  const Value first_match = *std::ranges::min_element(matching_keys, precedes);
  const double gap =
      static_cast<double>(std::ranges::count_if(
          range_keys, [&](const Value& value) { return precedes(value, first_match); })) /
      static_cast<double>(range_keys.size());
  // The probability of such a gap among evenly spread matches.
  constexpr double significance_level = 0.005;
  return std::pow(1 - gap, matching_keys.size()) < significance_level ? gap : 0;
}

std::optional<double> TableSelectivity::test_sample(const ExpressionList& conditions,
                                                    double estimate) const {
  const std::optional<ExpressionList> row_conditions = bind_to_sample(conditions);
  if (!row_conditions) {
    return std::nullopt;
  }
  double tested_count = 0;
  double match_count = 0;
  if (!visit_sample([&](Frame& frame) {
        ++tested_count;
        return !test_conditions(*row_conditions, frame) || ++match_count < sufficient_match_count;
      })) {
    return std::nullopt;
  }
  // One match or none only bounds the fraction.
  return match_count > 1 ? match_count / tested_count
                         : std::min(estimate, (match_count + 0.3) / tested_count);
}

double guess_selectivity(const Expression& condition) {
  switch (condition.kind) {
    case ExpressionKind::comparison:
      return condition.comparison == Comparison::equal       ? 0.01
             : condition.comparison == Comparison::not_equal ? 1
                                                             : assumed_bound_selectivity;
    case ExpressionKind::function:
      // Searches and containment.
      return condition.function.definition->name.starts_with('@') ? 0.01 : 0.05;
    case ExpressionKind::any_element:
    case ExpressionKind::is_null:
      return 0.05;
    case ExpressionKind::is_not_null:
    case ExpressionKind::has_no_null_field:
      return 1;
    default:
      return 0.3;
  }
}

}  // namespace quorate::sql
