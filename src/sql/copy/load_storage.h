#pragma once

// Where a COPY into an empty table puts more rows than one transaction can write. Transactions of
// their own reserve storage that no descriptor names, and fill it by the batch. The client's commit
// then gives that storage to the table. The client holds an advisory lock meanwhile, so whoever
// gets that lock knows that the storage is abandoned.

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "runtime/background_tasks.h"
#include "sql/catalog/schema_service.h"
#include "sql/context/statement_context.h"
#include "transaction/bulk_insert.h"
#include "transaction/transaction_client.h"

namespace quorate::sql {

class LoadStorage {
 public:
  // Locks `table` against writers, advances the transaction's snapshot, and copies the rows that
  // the statement has written. Throws 54000 unless the table was empty. Both must outlive this
  // object.
  LoadStorage(const Relation& table, StatementContext& context);

  // `segments` have the keys of the table's current storage.
  [[nodiscard]] std::vector<RowSegment> sort_batch(const std::vector<RowSegment>& segments) const;
  // `segments` are a result of sort_batch(). Precondition: no batch is running.
  void start_batch(std::vector<RowSegment> segments);
  // Returns at once if none is running. After a duplicate, the batch is not stored.
  [[nodiscard]] std::optional<DuplicateKey> wait_for_batch();
  // Advances the snapshot past the batches, and changes the table's descriptor.
  void attach_to_table();

 private:
  // Interrupts a batch's commit, before it waits for the batch.
  struct BatchLane final : TransactionClient {
    ~BatchLane() override;
    [[nodiscard]] bool is_interrupted() const override { return is_cancelled; }
    [[noreturn]] void throw_interruption() override { throw TaskCancelledError(); }

    std::atomic<bool> is_cancelled = false;
    BackgroundTasks tasks{1};
  };

  void require_empty_table() const;
  void reserve_storage();
  [[nodiscard]] StorageId get_new_storage_id(const Index& index) const;
  [[nodiscard]] std::vector<RowSegment> read_written_rows() const;
  [[nodiscard]] std::size_t hash_written_rows() const;
  void copy_zone_rules() const;
  void commit_batch(std::vector<RowSegment> segments);

  const Relation& table_;
  StatementContext& context_;
  TransactionManager& transaction_manager_;
  // The table's storage identifiers in ascending order, whose replacements are consecutive.
  std::vector<StorageId> old_storage_ids_;
  StorageId first_storage_id_;
  // Of the rows that the constructor has copied.
  std::size_t written_rows_hash_ = 0;
  BulkInsertOptions insert_options_;
  std::optional<DuplicateKey> duplicate_;
  // Of the rows of all batches.
  WallTime earliest_deadline_ = no_expiry;
  BatchLane lane_;
};

// Whether `transaction` has called attach_to_table(), and so holds the lock of the catalog header.
[[nodiscard]] bool has_attached_load(Transaction& transaction);

// Discards the storage of every load whose transaction has ended without attaching it.
void drop_abandoned_loads(TransactionManager& transaction_manager);

}  // namespace quorate::sql
