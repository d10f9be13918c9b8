#include "sql/table/generated_keys.h"

#include <algorithm>

#include "sql/table/key_owner.h"
#include "sql/table/write_plan.h"
#include "transaction/locks/pending_inserts.h"

namespace quorate::sql {

bool has_only_generated_keys(const WritePlan& plan, std::span<const ColumnIndex> generated_columns,
                             std::span<const Value> row, Transaction& transaction) {
  return std::ranges::all_of(plan.table->indexes, [&](const Index& index) {
    const auto is_key = [&index](ColumnIndex column) {
      return std::ranges::count(index.keys, std::optional(column), &IndexKey::column) > 0;
    };
    const auto references_own_parent = [&](const ForeignKey& foreign_key) {
      return std::ranges::all_of(foreign_key.constraint->columns, is_key) &&
             is_parent_inserted(foreign_key, row, transaction);
    };
    if (!index.is_ready || !index.exclusion_elements.empty()) {
      return false;
    }
    return !index.is_unique || (plan.row_id_column && is_key(*plan.row_id_column)) ||
           std::ranges::any_of(generated_columns, is_key) ||
           std::ranges::any_of(plan.outgoing_foreign_keys, references_own_parent);
  });
}

SqlError make_pending_insert_error(const PendingInsertError& conflict, const Catalog& catalog) {
  const auto make_error = [&](SqlState sqlstate, std::string message, std::string detail,
                              const Relation& table, const std::string& constraint_name) {
    SqlError error(sqlstate, std::move(message));
    error.detail = std::move(detail);
    error.schema_name = catalog.get_schema(table.schema_oid).name;
    error.table_name = table.name;
    error.constraint_name = constraint_name;
    return error;
  };
  std::string_view key = conflict.key;
  const KeyOwner owner = find_key_owner(catalog, key);
  if (conflict.constraint_id == 0 && owner.table != nullptr) {
    return make_error(
        SqlState::unique_violation,
        fmt::format("duplicate key value violates unique constraint \"{}\"", owner.index->name),
        "Another transaction has committed a key of an earlier INSERT of this block.", *owner.table,
        owner.index->name);
  }
  for (const auto& [oid, table] : catalog.get_relations()) {
    if (const auto constraint =
            std::ranges::find(table->constraints, conflict.constraint_id, &Constraint::oid);
        constraint != table->constraints.end()) {
      return make_error(
          SqlState::foreign_key_violation,
          fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                      table->name, constraint->name),
          "Another transaction has removed the parent of an earlier INSERT of this block.", *table,
          constraint->name);
    }
  }
  return {SqlState::serialization_failure, conflict.what()};
}

}  // namespace quorate::sql
