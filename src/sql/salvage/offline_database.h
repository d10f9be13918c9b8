#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sql/catalog/standalone_context.h"
#include "sql/schema_change/node_schema_service.h"
#include "sql/session/engine/engine.h"
#include "storage/storage.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// The catalog and the rows of a stopped node's storage. Writes bypass the log, in an epoch of their
// own, so the storage must afterwards seed a new cluster. Methods throw std::runtime_error.
class OfflineDatabase {
 public:
  explicit OfflineDatabase(Storage& storage);

  // Its catalog and transaction show the state before any write.
  [[nodiscard]] StatementContext& get_context() { return standalone_.context; }
  // Includes all earlier writes.
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot();
  // Nullopt removes the key.
  void write_key(std::string_view key, std::optional<std::string_view> value,
                 WallTime expiry = no_expiry);
  void discard_range(KeyRange range);

 private:
  void apply_writes(std::string_view final_mutation = {});

  Storage& storage_;
  const Epoch epoch_ = storage_.get_applied_state().position.epoch + 1;
  TransactionManager transaction_manager_;
  NodeSchemaService schema_service_{transaction_manager_, make_session_features()};
  Transaction transaction_ = transaction_manager_.begin();
  StandaloneContext standalone_{schema_service_, nullptr};
  std::map<std::string, std::string> mutations_by_key_;
  std::size_t buffered_size_ = 0;
};

}  // namespace quorate::sql
