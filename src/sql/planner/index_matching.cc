#include "sql/planner/index_matching.h"

#include <algorithm>

#include "sql/planner/local_time_bound.h"
#include "sql/planner/predicates.h"
#include "sql/table/index_cursor.h"
#include "sql/table/token_index.h"

namespace quorate::sql {
namespace {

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

// `a > x OR (a = x AND ...)`, the usual condition of keyset paging, implies `a >= x`.
std::optional<Restriction> match_common_bound(const Expression& condition, const Expression& key,
                                              const SlotSet& row_slots) {
  if (condition.kind != ExpressionKind::logical_or) {
    return std::nullopt;
  }
  for (const int side : {1, -1}) {
    ExpressionList operands;
    for (const ExpressionPtr& alternative : condition.arguments) {
      ExpressionList terms;
      append_conjuncts(terms, alternative);
      for (const ExpressionPtr& term : terms) {
        const auto restriction = match_restriction(*term, key, row_slots);
        if (restriction && !test_comparison(restriction->comparison, -side) &&
            is_plain_value(*restriction->operand)) {
          operands.push_back(restriction->operand);
          break;
        }
      }
    }
    if (operands.size() == condition.arguments.size()) {
      return Restriction{
          side > 0 ? Comparison::greater_or_equal : Comparison::less_or_equal,
          make_expression(side > 0 ? ExpressionKind::least : ExpressionKind::greatest, key.type,
                          std::move(operands))};
    }
  }
  return std::nullopt;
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

  IndexMatch match_index() && {
    match_range();
    restore_row_conditions();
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
    if (!is_ordered && scan_.key_set != nullptr && scan_.key_set->is_foldable &&
        scan_.key_prefix.size() < range_key_count_) {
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
    std::size_t position = 0;
    while (position < range_key_count_ &&
           (add_single_key(*keys_[position].expression) ||
            (position < scan_.index->keys.size() && add_set_key(*keys_[position].expression)))) {
      ++position;
    }
    if (is_set_subquery_ && std::ranges::count(scan_.key_prefix, nullptr, &KeyValue::expression) <
                                std::ssize(scan_.key_set->arguments)) {
      remaining_conditions_.push_back(scan_.key_set);
    }
    if (position < range_key_count_) {
      add_exact_bounds(*keys_[position].expression, keys_[position].order.collation);
      if (!keys_[position].order.collation) {
        add_wider_bounds(*keys_[position].expression);
      }
    }
  }

  // The key of a row has no field types, so it also matches a row whose fields are dissimilar. Only
  // a comparison of the values refuses that.
  void restore_row_conditions() {
    for (const ExpressionPtr& condition : scan_.index_conditions) {
      bool has_row = false;
      visit_expression(*condition, [&](const Expression& part) {
        has_row |= is_row_type(get_scalar_type(part.type)) &&
                   std::ranges::any_of(keys_, [&](const SortKey& key) {
                     return are_expressions_equal(part, *key.expression);
                   });
      });
      if (has_row && std::ranges::count(remaining_conditions_, condition) == 0) {
        remaining_conditions_.push_back(condition);
      }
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
      if (key_set == nullptr) {
        key_set = condition->slots.intersects(key.slots)
                      ? requirements_.find_key_subquery(condition)
                      : nullptr;
        column = key_set != nullptr ? find_expression(key_set->arguments, key) : std::nullopt;
        is_set_subquery_ = column.has_value();
      }
      if (column) {
        scan_.key_set = key_set;
        scan_.key_prefix.push_back({.set_column = static_cast<std::uint32_t>(*column)});
        std::erase(remaining_conditions_, condition);
        add_index_condition(is_set_subquery_ ? key_set : condition);
        return true;
      }
    }
    return false;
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

  void add_exact_bounds(const Expression& key, CollationId collation) {
    for (const ExpressionPtr& condition : conditions_) {
      const std::optional<Restriction> restriction =
          match_restriction(*condition, key, row_slots_, collation);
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
      const std::optional<Restriction> common = match_common_bound(*condition, key, row_slots_);
      const ExpressionPtr pattern = match_like_pattern(*condition, key);
      const bool may_have_prefix = pattern != nullptr && pattern->is_foldable &&
                                   (!pattern->is_constant() || pattern->value.is_null() ||
                                    !get_like_bound(pattern->value, false).get_string().empty());
      for (const int side : {1, -1}) {
        KeyBound& bound = side > 0 ? scan_.lower_bound : scan_.upper_bound;
        if (bound.expression != nullptr) {
          continue;
        }
        if (widened && !test_comparison(widened->comparison, -side)) {
          bound.expression =
              make_local_time_bound(widened->operand, key.type, /*is_lower=*/side > 0);
        } else if (common && !test_comparison(common->comparison, -side)) {
          bound.expression = common->operand;
        } else if (may_have_prefix) {
          bound.expression = make_like_bound(pattern, /*is_upper=*/side < 0);
        }
        if (bound.expression != nullptr) {
          add_index_condition(condition);
        }
      }
    }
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
          key.order.collation != index_key.order.collation ||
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

IndexMatch match_token_index(const BoundIndex& index, const ScanRequirements& requirements) {
  IndexMatch match{{.table = requirements.scan.table, .index = &index}, requirements.conditions};
  for (const ExpressionPtr& condition : requirements.conditions) {
    if ((condition->kind != ExpressionKind::function &&
         condition->kind != ExpressionKind::comparison) ||
        condition->arguments.size() != 2) {
      continue;
    }
    const bool is_key_left = condition->arguments[0]->slots.intersects(requirements.row_slots);
    const ExpressionPtr& operand = condition->arguments[is_key_left ? 1 : 0];
    const std::optional<std::size_t> position =
        find_expression(index.keys, *condition->arguments[is_key_left ? 0 : 1]);
    if (!position || operand->is_volatile() || operand->slots.intersects(requirements.row_slots)) {
      continue;
    }
    const TokenKind kind = get_token_class(*index.index, index.index->keys[*position]).kind;
    if (const std::string_view name = find_token_operator(kind, condition->function, is_key_left);
        !name.empty()) {
      match.scan.token_conditions.push_back({*position, name, condition->function, operand});
      match.scan.index_conditions.push_back(condition);
    }
  }
  return match;
}

}  // namespace

IndexMatch match_index(const BoundIndex& index, const ScanRequirements& requirements) {
  return !index.index->token_method.empty() ? match_token_index(index, requirements)
                                            : IndexMatcher(index, requirements).match_index();
}

}  // namespace quorate::sql
