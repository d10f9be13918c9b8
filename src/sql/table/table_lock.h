#pragma once

#include <memory>
#include <string>

#include "common/codec.h"
#include "sql/catalog/schema_session.h"
#include "sql/table/row_codec.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// A mode that excludes writers locks the range of the table's rows. The others lock only that
// range's first key, which no row has, so that they do not conflict with row locks.
inline void lock_table(Transaction& transaction, const Relation& table, LockMode mode,
                       LockWaitPolicy policy = LockWaitPolicy::wait) {
  const std::string prefix = make_storage_prefix(table.get_clustered_index().storage_id);
  // As an advisory key of no arguments. TRUNCATE and rewrites change the prefix.
  const std::string identity_key = "\xFF" + encode(table.oid, 0U, 0U);
  transaction.get_locks().lock_range(
      {prefix, mode >= LockMode::share ? get_prefix_end(prefix) : prefix + '\0'}, identity_key,
      mode, policy);
}

// LOCK TABLE. Other transactions use the committed storage of `table`, which TRUNCATE may have
// replaced in this one.
inline void lock_committed_table(const StatementContext& context, const Relation& table,
                                 LockMode mode, LockWaitPolicy policy) {
  Transaction& transaction = *context.transaction;
  std::shared_ptr<const Catalog> committed_catalog;
  if (!transaction.get_catalog_version()) {
    SchemaService& service = SchemaSession::from_context(context).get_service();
    Transaction latest = service.get_transaction_manager().begin({.starts_with_write = true});
    committed_catalog = service.get_catalog(latest);
  }
  const Relation* committed =
      committed_catalog ? committed_catalog->find_relation(table.oid) : nullptr;
  const bool is_table = committed != nullptr && committed->kind == RelationKind::table;
  lock_table(transaction, is_table ? *committed : table, mode, policy);
}

}  // namespace quorate::sql
