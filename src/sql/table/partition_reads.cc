#include "sql/table/partition_reads.h"

#include <tuple>

#include "sql/catalog/definition_keys.h"
#include "sql/table/table_keys.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction.h"

namespace quorate::sql {

void PartitionReads::record_partition(Oid partition_oid) const {
  if (is_transient()) {
    return context_.transaction->record_query_read(make_descriptor_key(partition_oid));
  }
  if (is_read_committed()) {
    delay_schema_changes(purpose_ == Purpose::row_locks ? make_row_lock_table_key(partition_oid)
                                                        : make_referenced_table_key(partition_oid));
  }
  std::ignore = context_.catalog->find_relation(partition_oid);
}

void PartitionReads::record_partition_list(Oid table_oid) const {
  if (is_transient()) {
    return context_.transaction->record_query_read(make_descriptor_key(table_oid));
  }
  if (is_read_committed()) {
    delay_schema_changes(make_partition_list_key(table_oid));
  }
  report_partition_list_read(*context_.catalog, table_oid);
}

bool PartitionReads::is_read_committed() const {
  return context_.transaction != nullptr && context_.transaction->is_read_committed();
}

// A routine's query may belong to a statement whose snapshot moves.
bool PartitionReads::is_transient() const {
  return purpose_ == Purpose::query && context_.routine_depth == 0 && is_read_committed();
}

void PartitionReads::delay_schema_changes(std::string lock_key) const {
  Transaction& transaction = *context_.transaction;
  if (purpose_ != Purpose::row_locks) {
    transaction.get_locks().find_write_dependencies()->require_table_lock(std::move(lock_key));
  } else if (!transaction.get_locks().announce_table_use(std::move(lock_key))) {
    transaction.require_retry(RetryReason::changed_dependency);
  }
}

}  // namespace quorate::sql
