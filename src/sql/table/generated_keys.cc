#include "sql/table/generated_keys.h"

#include <algorithm>

#include "sql/table/key_owner.h"
#include "sql/table/partitions.h"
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
  std::string_view key = conflict.key;
  std::string_view row_key = conflict.row_key;
  const KeyOwner owner = find_key_owner(catalog, key);
  const Relation* table = conflict.is_parent ? find_key_owner(catalog, row_key).table : owner.table;
  if (owner.table == nullptr || table == nullptr) {
    return {SqlState::serialization_failure, conflict.what()};
  }
  SqlError error(
      SqlState::unique_violation,
      fmt::format("duplicate key value violates unique constraint \"{}\"", owner.index->name));
  error.constraint_name = owner.index->name;
  error.detail = "Another transaction has committed a key of an earlier INSERT of this block.";
  if (conflict.is_parent) {
    std::vector<const Relation*> parents = list_ancestors(catalog, *owner.table);
    parents.push_back(owner.table);
    const auto constraint = std::ranges::find_if(table->constraints, [&](const Constraint& other) {
      return std::ranges::count(parents, other.referenced_table_oid, &Relation::oid) > 0;
    });
    const std::string name = constraint != table->constraints.end() ? constraint->name : "";
    error = SqlError(
        SqlState::foreign_key_violation,
        fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                    table->name, name));
    error.constraint_name = name;
    error.detail = fmt::format(
        "Another transaction has removed a key of table \"{}\" that an earlier INSERT of this "
        "block references.",
        owner.table->name);
  }
  error.schema_name = catalog.get_schema(table->schema_oid).name;
  error.table_name = table->name;
  return error;
}

}  // namespace quorate::sql
