#include "sql/planner/scope.h"

#include <algorithm>
#include <array>

namespace quorate::sql {
namespace {

[[noreturn]] void throw_ambiguous_column(std::string_view name) {
  throw_sql_error(SqlState::ambiguous_column, "column reference \"{}\" is ambiguous", name);
}

}  // namespace

ExpressionList BoundQuery::get_expressions() const {
  ExpressionList expressions;
  expressions.reserve(columns.size());
  for (const ScopeColumn& column : columns) {
    expressions.push_back(column.expression);
  }
  return expressions;
}

bool PendingSetFunction::is_read_by(const SlotSet& slots) const {
  return std::ranges::any_of(slots, [&](Slot slot) {
    return slot >= call.first_slot && slot < call.first_slot + call.column_count;
  });
}

// Of several clauses for one table, the strongest mode and policy apply.
std::optional<RowLockClause> Scope::find_lock_clause(std::string_view alias) const {
  constexpr std::array modes = {LockMode::row_share, LockMode::share, LockMode::share_row_exclusive,
                                LockMode::exclusive};
  std::optional<RowLockClause> result = inherited_lock;
  for (const Node* node : locking_clauses) {
    const PgQuery__LockingClause& clause = *node->locking_clause;
    const NodeList relations = QUORATE_NODES(clause, locked_rels);
    if (relations.empty() || std::ranges::any_of(relations, [&](const Node* relation) {
          return alias == relation->range_var->relname;
        })) {
      const RowLockClause previous = result.value_or(RowLockClause{});
      const LockMode mode =
          modes.at(clause.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE);
      const auto policy = static_cast<LockWaitPolicy>(clause.wait_policy -
                                                      PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock);
      result = {std::max(previous.mode, mode), std::max(previous.policy, policy)};
    }
  }
  return result;
}

SlotSet Scope::collect_aggregate_slots() const {
  SlotSet slots;
  for (const AggregateCall& call : aggregates) {
    slots.insert(call.slot);
  }
  for (const auto& [slot, arguments] : grouping_calls) {
    slots.insert(slot);
  }
  return slots;
}

SlotSet Scope::collect_window_slots() const {
  SlotSet slots;
  for (const WindowNode& window : windows) {
    for (const WindowCall& call : window.calls) {
      slots.insert(call.slot);
    }
  }
  return slots;
}

bool Scope::reads_set_function(const SlotSet& slots) const {
  return std::ranges::any_of(set_functions, [&](const PendingSetFunction& function) {
    return function.is_read_by(slots);
  });
}

const RangeEntry* Scope::find_entry(std::string_view alias) const {
  const RangeEntry* result = nullptr;
  for (const RangeEntry& entry : entries) {
    if (!hides_entries && entry.alias == alias) {
      if (result != nullptr) {
        throw_sql_error(SqlState::ambiguous_alias, "table reference \"{}\" is ambiguous", alias);
      }
      result = &entry;
    }
  }
  return result;
}

const ScopeColumn* Scope::find_column(std::string_view name) const {
  const ScopeColumn* result = nullptr;
  for (const RangeEntry& entry : entries) {
    if (hides_entries || !entry.exposes_columns) {
      continue;
    }
    if (const ScopeColumn* column = find_named_column(entry.columns, name)) {
      if (result != nullptr) {
        throw_ambiguous_column(name);
      }
      result = column;
    }
  }
  return result;
}

const ScopeColumn* find_named_column(const std::vector<ScopeColumn>& columns,
                                     std::string_view name) {
  const ScopeColumn* result = nullptr;
  for (const ScopeColumn& column : columns) {
    if (column.name == name) {
      if (result != nullptr) {
        throw_ambiguous_column(name);
      }
      result = &column;
    }
  }
  return result;
}

}  // namespace quorate::sql
