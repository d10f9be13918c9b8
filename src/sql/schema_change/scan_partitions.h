#pragma once

// The stored progress of an online change. A large table is scanned in several key ranges at once,
// so that the encoding, certification and application of their steps overlap, as do their round
// trips.

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction.h"

namespace quorate::sql {

struct ScanPartition {
  // The clustered index's. If either has changed since, the scan starts again.
  StorageId storage_id;
  StorageId next_storage_id;
  // The row keys that remain.
  std::string next_key;
  std::string end_key;

  [[nodiscard]] bool is_finished() const { return next_key >= end_key; }
  void serialize(auto& archive) { archive(storage_id, next_storage_id, next_key, end_key); }
};

// A certified read. Nullopt if the partition is absent or belongs to earlier storage of `table`.
[[nodiscard]] std::optional<ScanPartition> read_scan_partition(Transaction& transaction,
                                                               const Relation& table,
                                                               Oid pending_oid, std::size_t index);
void write_scan_partition(Transaction& transaction, Oid pending_oid, std::size_t index,
                          const ScanPartition& partition);
// Whether the stored partitions cover the table, and are all finished. A certified read.
[[nodiscard]] bool is_scan_finished(Transaction& transaction, const Relation& table,
                                    Oid pending_oid);
// Returns all partitions, after storing new ones if there are none. A table
// that is small, or not `is_divisible`, is entirely in the first.
[[nodiscard]] std::vector<ScanPartition> load_scan_partitions(StatementContext& context,
                                                              const Relation& table,
                                                              Oid pending_oid, bool is_divisible);

}  // namespace quorate::sql
