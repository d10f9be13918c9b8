#include "sql/table/row_locks.h"

#include <optional>
#include <string>

#include "sql/expression/plan_node.h"
#include "sql/table/index_entry.h"
#include "sql/table/key_owner.h"
#include "sql/table/partitions.h"
#include "sql/table/row_writer.h"
#include "sql/table/table_keys.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

bool read_table_row(Transaction& transaction, const Relation& table, std::string_view key,
                    std::span<Value> row) {
  return RowDecoder(table, list_all_columns(table))
      .read_row(transaction, key, constraint_read_mode, row);
}

// Another transaction has committed `key`.
void throw_if_duplicate(const std::string& key, StatementContext& context) {
  Transaction& transaction = *context.transaction;
  std::string_view remainder = key;
  const auto [table, index] = find_key_owner(*context.catalog, remainder);
  std::string value;
  if (index == nullptr || !index->is_unique || !index->is_ready ||
      !transaction.has_written_key(key) || !transaction.get(key, value, constraint_read_mode)) {
    return;
  }
  const Index& clustered_index = table->get_clustered_index();
  if (index == &clustered_index && table->columns[*index->keys[0].column].is_row_id) {
    return;
  }
  const std::string row_key = index == &clustered_index
                                  ? key
                                  : make_storage_prefix(clustered_index.storage_id) +
                                        std::string(get_clustered_key(*index, key, value));
  if (Row row(table->columns.size()); read_table_row(transaction, *table, row_key, row)) {
    throw_duplicate_key(*table, *index, row, context);
  }
}

}  // namespace

PlanLockScope::PlanLockScope(Transaction& transaction) {
  if (is_locking_run(transaction)) {
    dependencies_ = transaction.get_locks().find_write_dependencies();
    dependencies_->begin_plan();
  }
}

PlanLockScope::~PlanLockScope() {
  if (dependencies_ != nullptr) {
    dependencies_->end_plan();
  }
}

bool is_locking_run(Transaction& transaction) {
  return transaction.is_read_committed() && transaction.get_locks().is_locking_run();
}

void lock_plan_writes(StatementContext& context) {
  Transaction& transaction = *context.transaction;
  if (!is_locking_run(transaction)) [[likely]] {
    return;
  }
  TransactionLocks& locks = transaction.get_locks();
  if (const std::optional<std::string> changed_key = locks.lock_plan_writes()) {
    // The key may be one that ON CONFLICT handles.
    if (!locks.has_skipped_new_keys()) {
      throw_if_duplicate(get_owning_row_key(*changed_key).value_or(*changed_key), context);
    }
    transaction.require_retry(RetryReason::changed_dependency);
  }
}

bool read_latest_row(StatementContext& context, const Relation& table, std::string_view key,
                     std::span<Value> row) {
  if (!table.partitioning) {
    return read_table_row(*context.transaction, table, key, row);
  }
  const Relation& leaf = context.catalog->get_relation(
      static_cast<Oid>(row[table.columns.size() + PartitionFields::table_oid].get_integer()));
  Row leaf_row(leaf.columns.size());
  if (!read_table_row(*context.transaction, leaf, key, leaf_row)) {
    return false;
  }
  for (const auto& [root_column, leaf_column] : map_columns(table, leaf)) {
    row[root_column] = leaf_row[leaf_column];
  }
  return true;
}

}  // namespace quorate::sql
