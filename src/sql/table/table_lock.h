#pragma once

#include <memory>
#include <string>

#include "common/codec.h"
#include "sql/catalog/schema_session.h"
#include "sql/table/row_codec.h"
#include "sql/table/table_keys.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// A mode that excludes writers locks the range of the table's rows. The others lock only that
// range's first key, which no row has, so that they do not conflict with row locks.
inline void lock_table(Transaction& transaction, const Relation& table, LockMode mode,
                       LockWaitPolicy policy = LockWaitPolicy::wait) {
  const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
  transaction.get_locks().lock_range(
      {prefix, mode >= LockMode::share ? get_prefix_end(prefix) : prefix + '\0'},
      make_table_key(table.oid), mode, policy);
}

// Call before committing a change of these tables' definitions, which would abort the READ
// COMMITTED blocks that have written or referenced their rows, and their initial loads. `catalog`
// precedes the change. See journal/write-locks.md.
void wait_for_table_writers(Transaction& transaction, const Catalog& catalog,
                            std::span<const Oid> table_oids, WriterExclusionMode mode,
                            bool includes_row_locks = false, bool includes_ancestors = true);

// Whether the table has no row, and too few removed ones to slow that search.
[[nodiscard]] bool is_empty_table(Transaction& transaction, const Relation& table,
                                  ReadIntent intent);

// Call before COPY reads its input, after which it cannot be retried. If the table is empty or
// partitioned, as when a dump is restored, the changes that would abort the load wait for it. The
// statement runs again if one has come first.
void protect_initial_load(const StatementContext& context, const Relation& table);

// Call before a COPY into a partitioned table writes to `partition`. The removal of that partition
// does not wait for the lock of protect_initial_load(), since most loads do not concern it.
void protect_loaded_partition(Transaction& transaction, const Relation& partition);

// The latest that this node has applied.
[[nodiscard]] inline std::shared_ptr<const Catalog> get_committed_catalog(
    const StatementContext& context) {
  SchemaService& service = SchemaSession::from_context(context).get_service();
  Transaction latest = service.get_transaction_manager().begin({.starts_with_write = true});
  return service.get_catalog(latest);
}

// LOCK TABLE. Other transactions use the committed storage of `table`, which TRUNCATE may have
// replaced in this one.
inline void lock_committed_table(const StatementContext& context, const Relation& table,
                                 LockMode mode, LockWaitPolicy policy) {
  Transaction& transaction = *context.transaction;
  // The committed catalog may have another session's table with this OID.
  if (transaction.get_locks().is_uncommitted_key(make_table_key(table.oid))) {
    return;
  }
  std::shared_ptr<const Catalog> committed_catalog;
  if (!transaction.get_catalog_version()) {
    committed_catalog = get_committed_catalog(context);
  }
  const Relation* committed =
      committed_catalog ? committed_catalog->find_relation(table.oid) : nullptr;
  const bool is_table = committed != nullptr && committed->kind == RelationKind::table;
  // A schema change takes the table's key in mode `share`. lock_range() handles a new catalog.
  if (!do_modes_conflict(mode, LockMode::share)) {
    std::ignore =
        transaction.get_locks().announce_table_use(make_referenced_table_key(table.oid), policy);
  }
  if (table.partitioning) {
    std::ignore =
        transaction.get_locks().announce_table_use(make_partition_list_key(table.oid), policy);
  }
  lock_table(transaction, is_table ? *committed : table, mode, policy);
}

}  // namespace quorate::sql
