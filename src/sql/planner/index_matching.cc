#include "sql/planner/index_matching.h"

#include <algorithm>

#include "sql/planner/local_time_bound.h"
#include "sql/planner/pattern_prefix.h"
#include "sql/planner/predicates.h"
#include "sql/table/index_cursor.h"

namespace quorate::sql {
namespace {

// The most seeks that several IN lists may multiply to.
constexpr double max_combined_key_count = 1000;

// `a = 1 OR a = 2` as an array of the operands.
ExpressionPtr match_equality_list(const Expression& condition, const Expression& key,
                                  const SlotSet& row_slots) {
  ExpressionList elements;
  for (const ExpressionPtr& alternative : condition.arguments) {
    const std::optional<Restriction> restriction = match_restriction(*alternative, key, row_slots);
    if (!restriction || restriction->comparison != Comparison::equal) {
      return nullptr;
    }
    elements.push_back(restriction->operand);
  }
  return make_expression(ExpressionKind::array_constructor, types::anyarray, std::move(elements));
}

// A parameter, column or literal, which is safe to evaluate outside its alternative.
bool is_plain_value(const Expression& expression) {
  return expression.is_leaf() || (expression.kind == ExpressionKind::cast &&
                                  expression.cast.source_type.is(types::unknown));
}

// The operand of a term that excludes the values of `key` below it if `side` is 1, or above it if
// `side` is -1. Null if there is no such term.
ExpressionPtr find_plain_bound(const ExpressionList& terms, const Expression& key, int side,
                               const SlotSet& row_slots) {
  for (const ExpressionPtr& term : terms) {
    const auto restriction = match_restriction(*term, key, row_slots);
    if (restriction && !test_comparison(restriction->comparison, -side) &&
        is_plain_value(*restriction->operand)) {
      return restriction->operand;
    }
  }
  return nullptr;
}

// `key > x OR (key = y AND ...)`, the usual condition of keyset paging.
struct KeysetCondition {
  // x and y, which clients send as equal values.
  ExpressionPtr strict_operand;
  ExpressionPtr tie_operand;
  // The terms of the alternative with y.
  ExpressionList tie_terms;

  // The bound on the key that the condition implies.
  [[nodiscard]] ExpressionPtr make_bound(int side, Type type) const {
    return make_expression(side > 0 ? ExpressionKind::least : ExpressionKind::greatest, type,
                           {strict_operand, tie_operand});
  }
};

// `side` is as for find_plain_bound().
std::optional<KeysetCondition> match_keyset(const Expression& condition, const Expression& key,
                                            int side, const SlotSet& row_slots) {
  if (condition.kind != ExpressionKind::logical_or) {
    return std::nullopt;
  }
  KeysetCondition keyset;
  ExpressionList tie_alternatives;
  for (const ExpressionPtr& alternative : condition.arguments) {
    const auto restriction = match_restriction(*alternative, key, row_slots);
    if (keyset.strict_operand == nullptr && restriction &&
        restriction->comparison == (side > 0 ? Comparison::greater : Comparison::less) &&
        is_plain_value(*restriction->operand)) {
      keyset.strict_operand = restriction->operand;
    } else {
      tie_alternatives.push_back(alternative);
    }
  }
  ExpressionList tie_operands;
  for (const ExpressionPtr& alternative : tie_alternatives) {
    keyset.tie_terms.clear();
    append_conjuncts(keyset.tie_terms, alternative);
    tie_operands.push_back(find_plain_bound(keyset.tie_terms, key, side, row_slots));
  }
  if (keyset.strict_operand == nullptr || tie_operands.empty() ||
      std::ranges::count(tie_operands, nullptr) != 0) {
    return std::nullopt;
  }
  keyset.tie_operand = tie_operands[0];
  if (tie_operands.size() > 1) {
    keyset.tie_operand = make_expression(
        side > 0 ? ExpressionKind::least : ExpressionKind::greatest, key.type, tie_operands);
    keyset.tie_terms.clear();
  }
  return keyset;
}

class IndexMatcher {
 public:
  IndexMatcher(const BoundIndex& index, const ScanRequirements& requirements)
      : requirements_(requirements),
        conditions_(requirements.conditions),
        row_slots_(requirements.row_slots),
        scan_{.table = requirements.scan.table, .index = &index},
        remaining_conditions_(conditions_) {
    append_keys(index);
    range_key_count_ = keys_.size();
    append_keys(scan_.table->indexes[0]);
    // The clustered key of a unique entry is in its value, where no range reaches it.
    range_key_count_ = index.index->is_unique ? range_key_count_ : keys_.size();
  }

  void skip_first_key() {
    scan_.skips_first_key = true;
    scan_.key_prefix.push_back(
        {.expression = make_constant({}, keys_[0].expression->type), .matches_null = true});
  }

  IndexMatch match_index() && {
    match_range();
    std::erase_if(remaining_conditions_, [&](const ExpressionPtr& condition) {
      return find_expression(scan_.index->predicate_conjuncts, *condition).has_value();
    });
    const bool is_covering =
        std::ranges::all_of(requirements_.scan.needed_columns,
                            [&](ColumnIndex column) { return is_in_entries(column); });
    if (!is_covering) {
      scan_.entry_conditions =
          extract_conditions(remaining_conditions_, [&](const Expression& condition) {
            return !contains_subquery(condition) &&
                   std::ranges::all_of(
                       condition.slots.get_intersection(row_slots_),
                       [&](Slot slot) { return is_in_entries(slot - scan_.table->first_slot); });
          });
    }
    bool is_ordered = match_ordering(keys_, true);
    if (!is_ordered && !scan_.skips_first_key && scan_.key_set != nullptr &&
        scan_.key_set->is_foldable && scan_.key_prefix.size() < range_key_count_) {
      is_ordered = scan_.merges_ranges = match_ordering(
          std::span(keys_).first(range_key_count_).subspan(scan_.key_prefix.size()), false);
    }
    return {std::move(scan_), std::move(remaining_conditions_), is_ordered, is_covering};
  }

 private:
  void append_keys(const BoundIndex& index) {
    for (std::size_t position = 0; position < index.keys.size(); ++position) {
      keys_.push_back({index.keys[position], index.index->keys[position].order});
    }
  }

  [[nodiscard]] bool is_in_entries(ColumnIndex column) const {
    return is_column_in_entries(*scan_.table->relation, *scan_.index->index, column);
  }

  void add_index_condition(const ExpressionPtr& condition) {
    if (std::ranges::count(scan_.index_conditions, condition) == 0) {
      scan_.index_conditions.push_back(condition);
    }
  }

  void consume_condition(const ExpressionPtr& condition) {
    add_index_condition(condition);
    std::erase(remaining_conditions_, condition);
  }

  void match_range() {
    std::size_t position = scan_.key_prefix.size();
    while (position < range_key_count_ && (add_single_key(*keys_[position].expression) ||
                                           (position < scan_.index->keys.size() &&
                                            (add_set_key(*keys_[position].expression) ||
                                             add_array_key(*keys_[position].expression))))) {
      ++position;
    }
    if (is_set_subquery_ && std::ranges::count(scan_.key_prefix, nullptr, &KeyValue::expression) <
                                std::ssize(scan_.key_set->arguments)) {
      remaining_conditions_.push_back(scan_.key_set);
    }
    if (position < range_key_count_) {
      add_exact_bounds(*keys_[position].expression);
      add_wider_bounds(*keys_[position].expression);
      add_tie_breakers(scan_.lower_bound, position, 1);
      add_tie_breakers(scan_.upper_bound, position, -1);
    }
  }

  bool add_single_key(const Expression& key) {
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> restriction = match_restriction(*condition, key, row_slots_);
      if (restriction && restriction->comparison == Comparison::equal) {
        scan_.key_prefix.push_back({.expression = restriction->operand});
      } else if (condition->kind == ExpressionKind::is_null &&
                 are_expressions_equal(*condition->arguments[0], key)) {
        scan_.key_prefix.push_back(
            {.expression = make_constant({}, key.type), .matches_null = true});
      } else {
        continue;
      }
      consume_condition(condition);
      return true;
    }
    return false;
  }

  // A scan has one key set, which may supply several keys.
  bool add_set_key(const Expression& key) {
    if (scan_.key_set != nullptr) {
      const std::optional<std::size_t> column =
          is_set_subquery_ ? find_expression(scan_.key_set->arguments, key) : std::nullopt;
      const bool is_new = column && std::ranges::none_of(scan_.key_prefix, [&](const auto& used) {
                            return used.expression == nullptr && used.set_column == *column;
                          });
      if (is_new) {
        scan_.key_prefix.push_back({.set_column = static_cast<std::uint32_t>(*column)});
      }
      return is_new;
    }
    for (const ExpressionPtr& condition : conditions_) {
      std::optional<std::size_t> column = 0;
      ExpressionPtr key_set = match_array(*condition, key);
      bool is_exact = true;
      if (key_set == nullptr) {
        const KeySubquery subquery =
            condition->slots.intersects(key.slots) && !scan_.skips_first_key
                ? requirements_.find_key_subquery(condition)
                : KeySubquery();
        key_set = subquery.key_set;
        is_exact = subquery.is_exact;
        column = key_set != nullptr ? find_expression(key_set->arguments, key) : std::nullopt;
        is_set_subquery_ = column.has_value();
      }
      if (column) {
        scan_.key_set = key_set;
        scan_.key_prefix.push_back({.set_column = static_cast<std::uint32_t>(*column)});
        if (is_exact) {
          std::erase(remaining_conditions_, condition);
        }
        add_index_condition(is_set_subquery_ ? key_set : condition);
        return true;
      }
    }
    return false;
  }

  // A further IN list, after one that has become the key set.
  bool add_array_key(const Expression& key) {
    if (scan_.key_set == nullptr || is_set_subquery_) {
      return false;
    }
    for (const ExpressionPtr& condition : conditions_) {
      const ExpressionPtr array = match_array(*condition, key);
      if (array == nullptr) {
        continue;
      }
      scan_.key_prefix.push_back({.expression = array, .is_array = true});
      if (count_combined_keys() <= max_combined_key_count) {
        consume_condition(condition);
        return true;
      }
      scan_.key_prefix.pop_back();
    }
    return false;
  }

  [[nodiscard]] double count_combined_keys() const {
    double key_count = 1;
    for (const ExpressionPtr& array : scan_.list_key_arrays()) {
      const bool is_known = array->kind == ExpressionKind::array_constructor ||
                            requirements_.estimator.decide_condition(make_expression(
                                ExpressionKind::is_not_null, types::boolean, {array})) == true;
      key_count *= is_known ? requirements_.estimator.estimate_magnitude(array, 0)
                            : max_combined_key_count + 1;
    }
    return key_count;
  }

  [[nodiscard]] ExpressionPtr match_array(const Expression& condition,
                                          const Expression& key) const {
    if (condition.kind == ExpressionKind::logical_or) {
      return match_equality_list(condition, key, row_slots_);
    }
    const bool is_match = condition.kind == ExpressionKind::any_element &&
                          condition.function.definition->comparison == Comparison::equal &&
                          are_expressions_equal(*condition.arguments[0], key) &&
                          !condition.arguments[1]->slots.intersects(row_slots_);
    return is_match ? condition.arguments[1] : nullptr;
  }

  void add_exact_bounds(const Expression& key) {
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> restriction = match_restriction(*condition, key, row_slots_);
      if (restriction && restriction->comparison != Comparison::not_equal) {
        const Comparison comparison = restriction->comparison;
        KeyBound& bound = test_comparison(comparison, 1) ? scan_.lower_bound : scan_.upper_bound;
        if (bound.expression == nullptr) {
          bound = {restriction->operand, test_comparison(comparison, 0)};
          consume_condition(condition);
        }
      } else if (condition->kind == ExpressionKind::is_not_null &&
                 are_expressions_equal(*condition->arguments[0], key)) {
        scan_.excludes_nulls = true;
        std::erase(remaining_conditions_, condition);
      }
    }
  }

  // These bounds admit more rows than their condition, which therefore remains.
  void add_wider_bounds(const Expression& key) {
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> widened =
          match_widened_restriction(*condition, key, row_slots_);
      const ExpressionPtr prefix = find_useful_prefix(*condition, key);
      for (const int side : {1, -1}) {
        KeyBound& bound = side > 0 ? scan_.lower_bound : scan_.upper_bound;
        if (bound.expression != nullptr) {
          continue;
        }
        if (widened && !test_comparison(widened->comparison, -side)) {
          bound.expression =
              make_local_time_bound(widened->operand, key.type, /*is_lower=*/side > 0);
        } else if (const auto keyset = match_keyset(*condition, key, side, row_slots_)) {
          bound.expression = keyset->make_bound(side, key.type);
        } else if (prefix != nullptr) {
          bound.expression = side > 0 ? prefix : make_prefix_end(prefix);
        }
        if (bound.expression != nullptr) {
          add_index_condition(condition);
        }
      }
    }
  }

  // Null unless `condition` is a pattern match whose prefix may be non-empty.
  [[nodiscard]] ExpressionPtr find_useful_prefix(const Expression& condition,
                                                 const Expression& key) const {
    const ExpressionPtr prefix = match_pattern_prefix(condition, key);
    const bool is_useful =
        prefix != nullptr && prefix->is_foldable &&
        requirements_.estimator.decide_condition(make_comparison(
            prefix, Comparison::equal, make_constant(Value::from_string(""), types::text))) != true;
    return is_useful ? prefix : nullptr;
  }

  // With `(a, b) > (x, y)`, the range starts at b = y among the entries with a = x. `bound` is on
  // the key at `position`, and `side` is as for find_plain_bound().
  void add_tie_breakers(KeyBound& bound, std::size_t position, int side) {
    ExpressionList terms = conditions_;
    for (ExpressionPtr key_bound = bound.is_inclusive ? bound.expression : nullptr;
         key_bound != nullptr && position + 1 < range_key_count_; ++position) {
      const std::optional<KeysetCondition> keyset = find_keyset(terms, position, side);
      if (!keyset) {
        return;
      }
      // Then only the tie alternative admits entries whose key equals `key_bound`.
      const ExpressionPtr is_tie = make_comparison(
          keyset->strict_operand,
          side > 0 ? Comparison::greater_or_equal : Comparison::less_or_equal, key_bound);
      const Expression& next_key = *keys_[position + 1].expression;
      if (keys_[position + 1].order.is_descending != keys_[position].order.is_descending) {
        side = -side;
      }
      terms = keyset->tie_terms;
      const std::optional<KeysetCondition> next_keyset = find_keyset(terms, position + 1, side);
      key_bound = next_keyset ? next_keyset->make_bound(side, next_key.type)
                              : find_plain_bound(terms, next_key, side, row_slots_);
      if (key_bound != nullptr) {
        bound.tie_breakers.push_back(
            make_expression(ExpressionKind::case_when, next_key.type,
                            {is_tie, key_bound, make_constant({}, next_key.type)}));
      }
    }
  }

  [[nodiscard]] std::optional<KeysetCondition> find_keyset(const ExpressionList& terms,
                                                           std::size_t position, int side) const {
    for (const ExpressionPtr& term : terms) {
      if (auto keyset = match_keyset(*term, *keys_[position].expression, side, row_slots_)) {
        return keyset;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] bool is_fixed_by_condition(const Expression& expression) const {
    return !expression.slots.intersects(row_slots_) ||
           std::ranges::any_of(conditions_, [&](const ExpressionPtr& condition) {
             const auto restriction = match_restriction(*condition, expression, row_slots_);
             return (restriction && restriction->comparison == Comparison::equal) ||
                    (condition->kind == ExpressionKind::is_null &&
                     are_expressions_equal(*condition->arguments[0], expression) &&
                     !expression.type.is(types::record));
           });
  }

  [[nodiscard]] bool can_be_null(const Expression& key) const {
    if (key.is_slot() &&
        (scan_.table->relation->columns[key.index - scan_.table->first_slot].is_not_null ||
         std::ranges::any_of(conditions_, [&](const ExpressionPtr& condition) {
           return is_null_rejecting(*condition, key.slots);
         }))) {
      return false;
    }
    return std::ranges::none_of(conditions_, [&](const ExpressionPtr& condition) {
      return condition->kind == ExpressionKind::is_not_null &&
             are_expressions_equal(*condition->arguments[0], key);
    });
  }

  // `is_total` says that no two rows are equal in all of `keys`.
  bool match_ordering(std::span<const SortKey> keys, bool is_total) {
    if (requirements_.ordering.empty()) {
      return false;
    }
    std::vector<SortKey> index_order;
    for (const SortKey& key : keys) {
      if (!is_fixed_by_condition(*key.expression) &&
          !find_expression(get_key_expressions(index_order), *key.expression)) {
        index_order.push_back(key);
      }
    }
    std::size_t position = 0;
    bool is_backward = false;
    for (const SortKey& key : requirements_.ordering) {
      if (key.expression->is_volatile()) {
        return false;
      }
      if ((position == index_order.size() && is_total) || is_fixed_by_condition(*key.expression)) {
        continue;
      }
      if (position == index_order.size()) {
        return false;
      }
      const SortKey& index_key = index_order[position];
      const bool is_reversed = key.order.is_descending != index_key.order.is_descending;
      if (!are_expressions_equal(*key.expression, *index_key.expression) ||
          (position > 0 && is_reversed != is_backward) ||
          ((key.order.nulls_first != index_key.order.nulls_first) != is_reversed &&
           can_be_null(*index_key.expression))) {
        return false;
      }
      is_backward = is_reversed;
      ++position;
    }
    scan_.is_backward = is_backward;
    return true;
  }

  const ScanRequirements& requirements_;
  const ExpressionList& conditions_;
  const SlotSet& row_slots_;
  ScanNode scan_;
  ExpressionList remaining_conditions_;
  // The index's keys, then the clustered key.
  std::vector<SortKey> keys_;
  std::size_t range_key_count_ = 0;
  bool is_set_subquery_ = false;
};

}  // namespace

IndexMatch match_index(const BoundIndex& index, const ScanRequirements& requirements) {
  return IndexMatcher(index, requirements).match_index();
}

std::optional<IndexMatch> match_skip_scan(const BoundIndex& index,
                                          const ScanRequirements& requirements) {
  if (index.keys.size() < 2 ||
      !collect_slots(requirements.conditions).intersects(index.keys[1]->slots)) {
    return std::nullopt;
  }
  IndexMatcher matcher(index, requirements);
  matcher.skip_first_key();
  IndexMatch match = std::move(matcher).match_index();
  return match.scan.index_conditions.empty() ? std::nullopt : std::optional(std::move(match));
}

}  // namespace quorate::sql
