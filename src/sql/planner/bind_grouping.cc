#include <algorithm>
#include <set>

#include "sql/planner/binder.h"
#include "sql/planner/predicates.h"

namespace quorate::sql {
namespace {

using GroupingSets = std::vector<std::vector<std::size_t>>;

constexpr std::size_t max_cube_element_count = 12;

void check_grouping_set_count(std::size_t set_count) {
  if (set_count > max_grouping_set_count) {
    throw_sql_error(SqlState::statement_too_complex, "too many grouping sets present (maximum {})",
                    max_grouping_set_count);
  }
}

// Every union of a set of `left` with a set of `right`.
GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  check_grouping_set_count(left.size() * right.size());
  GroupingSets product;
  for (const std::vector<std::size_t>& first : left) {
    for (const std::vector<std::size_t>& second : right) {
      std::ranges::set_union(first, second, std::back_inserter(product.emplace_back()));
    }
  }
  return product;
}

// In `SELECT a x, a y ... GROUP BY x, ROLLUP (y)`, the column that PostgreSQL 15 sets to NULL
// depends on its plan.
bool has_ambiguous_keys(const ExpressionList& keys, const GroupingSets& sets) {
  for (std::size_t position = 0; position < keys.size(); ++position) {
    const std::size_t first = find_expression(keys, *keys[position]).value_or(position);
    if (first != position && std::ranges::any_of(sets, [&](const std::vector<std::size_t>& set) {
          return std::ranges::binary_search(set, first) !=
                 std::ranges::binary_search(set, position);
        })) {
      return true;
    }
  }
  return false;
}

// PostgreSQL drops a cast back to the operand's own type only after it has assigned the keys to
// target columns.
ExpressionPtr remove_round_trip_casts(const ExpressionPtr& expression) {
  return rewrite_expression(expression, [](const ExpressionPtr& part) {
    return part->is_identity_cast() && part->cast.source_type == part->cast.target_type
               ? remove_round_trip_casts(part->arguments[0])
               : nullptr;
  });
}

// The primary key of the table that `slot` belongs to, if the keys include it. Otherwise null.
const Constraint* find_determining_key(Slot slot, const SlotSet& common_key_slots,
                                       const Scope& scope) {
  for (const RangeEntry& entry : scope.entries) {
    const TableReference* table = entry.table.get();
    if (table == nullptr || slot < table->first_slot ||
        slot >= table->first_slot + table->relation->columns.size()) {
      continue;
    }
    const Constraint* primary_key = table->relation->find_primary_key();
    if (primary_key != nullptr && !table->relation->has_pending_primary_key() &&
        std::ranges::all_of(primary_key->columns, [&](ColumnIndex column) {
          return common_key_slots.contains(table->first_slot + column);
        })) {
      return primary_key;
    }
  }
  return nullptr;
}

// If one of `keys` is an identity cast of `slot`, makes `slot` a key of the same grouping sets and
// returns true. The groups stay the same.
bool try_add_uncast_key(AggregateNode& aggregate, const ExpressionList& keys, Slot slot) {
  for (std::size_t position = 0; position < keys.size(); ++position) {
    const ExpressionPtr column = remove_identity_casts(keys[position]);
    if (!column->is_slot() || column->index != slot) {
      continue;
    }
    for (std::vector<std::size_t>& set : aggregate.grouping_sets) {
      if (std::ranges::binary_search(set, position)) {
        set.push_back(aggregate.keys.size());
      }
    }
    aggregate.keys.push_back({slot, column});
    return true;
  }
  return false;
}

// Returns for each key the reference of the equal key that comes first among the target columns.
// That is the one which other expressions read in PostgreSQL.
ExpressionList select_first_equal_keys(const ExpressionList& keys,
                                       const std::vector<std::size_t>& target_indexes,
                                       const ExpressionList& key_references) {
  ExpressionList references;
  for (std::size_t position = 0; position < keys.size(); ++position) {
    std::size_t first = position;
    for (std::size_t other = 0; other < keys.size(); ++other) {
      if (target_indexes[other] < target_indexes[first] &&
          are_expressions_equal(*keys[other], *keys[position])) {
        first = other;
      }
    }
    references.push_back(key_references[first]);
  }
  return references;
}

// Replaces the parts of expressions that are grouping keys by references to those keys. With
// several grouping sets, this decides which parts become NULL. The rule is that of PostgreSQL 15: a
// part is a key if it has the same casts, and a subquery is a key only in its own target column. A
// part that would then read an ungrouped column is any key that has its value.
class GroupKeyMatcher {
 public:
  GroupKeyMatcher(const ExpressionList& keys, const ExpressionList& key_references,
                  bool has_several_sets, absl::FunctionRef<bool(Slot)> is_ungrouped)
      : keys_(keys), key_references_(key_references), is_ungrouped_(is_ungrouped) {
    for (const ExpressionPtr& key : keys) {
      uncast_keys_.push_back(normalize_casts(key));
      is_exact_key_.push_back(!has_several_sets || !contains_subquery(*key));
    }
  }

  [[nodiscard]] std::optional<std::size_t> find_key(const ExpressionPtr& expression) const {
    const std::optional<std::size_t> position = find_expression(keys_, *expression);
    return position ? position : find_expression(uncast_keys_, *normalize_casts(expression));
  }

  [[nodiscard]] ExpressionPtr replace_keys(const ExpressionPtr& expression) const {
    ExpressionPtr result = replace_exact_keys(expression);
    if (!reads_ungrouped_slot(*result)) {
      return result;
    }
    return rewrite_expression(expression, [&](const ExpressionPtr& part) -> ExpressionPtr {
      const std::optional<std::size_t> position = find_key(part);
      if (!position) {
        return nullptr;
      }
      const ExpressionPtr exact = replace_exact_keys(part);
      return reads_ungrouped_slot(*exact) ? key_references_[*position] : exact;
    });
  }

 private:
  [[nodiscard]] ExpressionPtr replace_exact_keys(const ExpressionPtr& expression) const {
    return rewrite_expression(expression, [&](const ExpressionPtr& part) {
      // A constant key is replaced only in its own column, as in GROUP BY 1.
      const std::optional<std::size_t> position =
          part->is_constant() ? std::nullopt : find_expression(keys_, *part);
      return position && is_exact_key_[*position] ? key_references_[*position] : nullptr;
    });
  }
  [[nodiscard]] bool reads_ungrouped_slot(const Expression& expression) const {
    for (const Slot slot : expression.slots) {
      if (is_ungrouped_(slot)) {
        return true;
      }
    }
    return false;
  }

  const ExpressionList& keys_;
  const ExpressionList& key_references_;
  absl::FunctionRef<bool(Slot)> is_ungrouped_;
  ExpressionList uncast_keys_;
  std::vector<bool> is_exact_key_;
};

}  // namespace

Binder::Grouping Binder::bind_group_clause(const PgQuery__SelectStmt& select, TargetList& targets) {
  Grouping grouping;
  if (select.n_group_clause == 0) {
    return grouping;
  }
  GroupingSets sets(1);
  for (const Node* item : QUORATE_NODES(select, group_clause)) {
    sets = multiply_sets(sets, expand_grouping_item(*item, targets, grouping));
  }
  if (has_ambiguous_keys(grouping.written_keys, sets)) {
    throw_unsupported("a grouping set with only one of two equal output columns");
  }
  ExpressionList uncast_keys;
  std::ranges::transform(grouping.keys, std::back_inserter(uncast_keys), normalize_casts);
  body_.has_keys_differing_by_cast |= open_views_.empty() && has_ambiguous_keys(uncast_keys, sets);
  if (grouping.has_folded_key && sets.size() > 1) {
    throw_unsupported("a constant expression as a key of grouping sets");
  }
  std::set<std::vector<std::size_t>> seen_sets;
  for (std::vector<std::size_t>& set : sets) {
    if (select.group_distinct == 0 || seen_sets.insert(set).second) {
      grouping.sets.push_back(std::move(set));
    }
  }
  return grouping;
}

GroupingSets Binder::expand_grouping_item(const Node& item, TargetList& targets,
                                          Grouping& grouping) {
  GroupingSets sets(1);
  if (item.node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
      item.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
    for (const Node* element : QUORATE_NODES(*item.row_expr, args)) {
      sets = multiply_sets(sets, expand_grouping_item(*element, targets, grouping));
    }
    return sets;
  }
  if (item.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) {
    const std::size_t index =
        find_target(targets, item, {.name = "GROUP BY", .allows_set_functions = true});
    const ExpressionPtr& expression = targets.columns[index].expression;
    if (expression->slots.intersects(scope_->collect_aggregate_slots())) {
      throw SqlError(SqlState::grouping_error, "aggregate functions are not allowed in GROUP BY");
    }
    if (expression->slots.intersects(scope_->collect_window_slots())) {
      throw SqlError(SqlState::windowing_error, "window functions are not allowed in GROUP BY");
    }
    require_comparable_type(expression->type, "equality");
    grouping.has_folded_key |= expression->is_constant() &&
                               item.node_case != PG_QUERY__NODE__NODE_A_CONST &&
                               item.node_case != PG_QUERY__NODE__NODE_COLUMN_REF;
    const auto position = static_cast<std::size_t>(
        std::ranges::find(grouping.target_indexes, index) - grouping.target_indexes.begin());
    if (position == grouping.keys.size()) {
      grouping.keys.push_back(remove_round_trip_casts(expression));
      grouping.written_keys.push_back(expression);
      grouping.target_indexes.push_back(index);
    }
    return {{position}};
  }

  const NodeList elements = QUORATE_NODES(*item.grouping_set, content);
  const PgQuery__GroupingSetKind kind = item.grouping_set->kind;
  if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE &&
      elements.size() > max_cube_element_count) {
    throw_sql_error(SqlState::too_many_columns, "CUBE is limited to {} elements",
                    max_cube_element_count);
  }
  if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) {
    sets.clear();
  }
  for (const Node* element : elements) {
    GroupingSets element_sets = expand_grouping_item(*element, targets, grouping);
    if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP) {
      sets.insert(sets.begin(), multiply_sets({sets[0]}, element_sets)[0]);
    } else if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE) {
      element_sets.emplace_back();
      sets = multiply_sets(sets, element_sets);
    } else {
      sets.insert(sets.end(), element_sets.begin(), element_sets.end());
    }
    check_grouping_set_count(sets.size());
  }
  return sets;
}

ExpressionPtr Binder::add_group_key(AggregateNode& aggregate, const ExpressionPtr& expression,
                                    const PlanNode& input) {
  if (!expression->is_slot() || !input.produced_slots.contains(expression->index)) {
    return assign_to_new_slot(expression, aggregate.keys);
  }
  if (std::ranges::count(aggregate.keys, expression->index, &Assignment::slot) == 0) {
    aggregate.keys.push_back({expression->index, expression});
  }
  return expression;
}

PlanNodePtr Binder::add_aggregation(PlanNodePtr input, const Grouping& grouping,
                                    TargetList& targets, ExpressionPtr having) {
  Scope& scope = *scope_;
  if (scope.has_recursive_reference && !scope.aggregates.empty()) {
    throw SqlError(SqlState::invalid_recursion,
                   "aggregate functions are not allowed in a recursive query's recursive term");
  }
  // Set-returning functions that the keys read run before grouping.
  SlotSet key_input_slots = collect_slots(grouping.keys);
  std::vector<PendingSetFunction> early_functions;
  for (std::size_t index = scope.set_functions.size(); index-- > 0;) {
    const SetFunctionCall& call = scope.set_functions[index].call;
    if (scope.set_functions[index].is_read_by(key_input_slots)) {
      key_input_slots.insert_all(collect_slots(call.arguments));
      early_functions.push_back(std::move(scope.set_functions[index]));
      scope.set_functions.erase(scope.set_functions.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
  input = add_set_function_nodes(input, std::move(early_functions));

  AggregateNode aggregate{.calls = scope.aggregates};
  ExpressionList key_references;
  SlotSet available_slots;
  SlotSet common_key_slots;
  SlotSet uncast_common_key_slots;
  for (std::size_t position = 0; position < grouping.keys.size(); ++position) {
    const ExpressionPtr& key = grouping.keys[position];
    const bool needs_copy =
        grouping.sets.size() > 1 && find_expression(grouping.keys, *key) != position;
    key_references.push_back(needs_copy ? assign_to_new_slot(key, aggregate.keys)
                                        : add_group_key(aggregate, key, *input));
    available_slots.insert(key_references.back()->index);
    if (std::ranges::all_of(grouping.sets, [&](const std::vector<std::size_t>& set) {
          return std::ranges::binary_search(set, position);
        })) {
      common_key_slots.insert(key_references.back()->index);
      if (const ExpressionPtr column = remove_identity_casts(key); column->is_slot()) {
        uncast_common_key_slots.insert(column->index);
      }
    }
  }
  if (grouping.sets.size() > 1) {
    aggregate.grouping_sets = grouping.sets;
  }
  const auto is_ungrouped = [&, key_slots = available_slots](Slot slot) {
    return input->produced_slots.contains(slot) && !key_slots.contains(slot) &&
           find_determining_key(slot, common_key_slots, scope) == nullptr;
  };
  const ExpressionList matched_references =
      select_first_equal_keys(grouping.keys, grouping.target_indexes, key_references);
  const GroupKeyMatcher matcher(grouping.keys, matched_references, grouping.sets.size() > 1,
                                is_ungrouped);
  for (const auto& [slot, arguments] : scope.grouping_calls) {
    GroupingCall& call = aggregate.grouping_calls.emplace_back(GroupingCall{slot});
    for (const ExpressionPtr& argument : arguments) {
      std::optional<std::size_t> position = find_expression(grouping.written_keys, *argument);
      position = position ? position : matcher.find_key(remove_round_trip_casts(argument));
      if (!position) {
        throw SqlError(SqlState::grouping_error,
                       "arguments to GROUPING must be grouping expressions of the associated query "
                       "level");
      }
      call.key_positions.push_back(*position);
    }
  }

  const auto rewrite_above_grouping = [&](ExpressionPtr& expression) {
    expression = matcher.replace_keys(remove_round_trip_casts(expression));
    for (const Slot slot : expression->slots) {
      if (!input->produced_slots.contains(slot) || available_slots.contains(slot)) {
        continue;
      }
      // The matcher does not rewrite a subquery, which may read the operand of a cast key.
      if (is_ungrouped(slot) && try_add_uncast_key(aggregate, grouping.keys, slot)) {
        available_slots.insert(slot);
        continue;
      }
      const Constraint* key = find_determining_key(slot, uncast_common_key_slots, scope);
      if (key != nullptr && bindings_ != nullptr) {
        bindings_->grouping_index_oids.insert(key->index_oid);
      }
      // A view that an earlier release left without its key must still follow renames.
      if (key == nullptr && bindings_ == nullptr) {
        throw_sql_error(SqlState::grouping_error,
                        "column \"{}\" must appear in the GROUP BY clause or be used in an "
                        "aggregate function",
                        body_.slot_names[slot]);
      }
      available_slots.insert(slot);
      aggregate.dependent_slots.push_back(slot);
    }
  };
  for (std::size_t index = 0; index < targets.columns.size(); ++index) {
    ExpressionPtr& expression = targets.columns[index].expression;
    if (const auto key = std::ranges::find(grouping.target_indexes, index);
        key != grouping.target_indexes.end()) {
      expression = key_references[key - grouping.target_indexes.begin()];
    } else if (!expression->type.is(types::unknown)) {
      rewrite_above_grouping(expression);
    }
  }
  for (WindowNode& window : scope.windows) {
    NodeDetails details = std::move(window);
    visit_node_expressions(details, rewrite_above_grouping);
    window = std::get<WindowNode>(std::move(details));
  }
  for (PendingSetFunction& function : scope.set_functions) {
    std::ranges::for_each(function.call.arguments, rewrite_above_grouping);
  }
  FilterNode filter;
  if (having != nullptr) {
    rewrite_above_grouping(having);
    append_conjuncts(filter.conditions, having);
  }
  PlanNodePtr root = make_node(std::move(aggregate), {input});
  return filter.conditions.empty() ? root : make_node(std::move(filter), {root});
}

}  // namespace quorate::sql
