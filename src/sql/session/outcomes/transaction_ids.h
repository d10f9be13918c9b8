#pragma once

// The identifiers of pg_current_xact_id(). See journal/transaction-outcomes.md.

#include <cstdint>
#include <mutex>
#include <optional>

#include <absl/container/flat_hash_set.h>

#include "sql/session/engine/engine.h"
#include "sql/session/outcomes/outcome_records.h"

namespace quorate::sql {

// What the node that has reserved an identifier knows of it.
enum class TransactionIdState : std::uint8_t { ended, active, unassigned };

// Assigns identifiers from blocks that this node reserves through the log. Thread-safe.
class TransactionIdRegistry {
 public:
  explicit TransactionIdRegistry(Engine::State& engine) : engine_(engine) {}

  // The result is active until release_id(). May wait for a commit, and throws as one does.
  [[nodiscard]] TransactionId assign_id(const Transaction& transaction, TransactionClient& client);
  void release_id(std::uint64_t id);
  [[nodiscard]] TransactionIdState get_id_state(std::uint64_t id);

 private:
  Engine::State& engine_;
  std::mutex mutex_;
  TransactionIdBlock block_;
  // The identifiers from this one to block_.end_id are unassigned.
  std::uint64_t next_id_ = 0;
  bool is_reserving_ = false;
  absl::flat_hash_set<std::uint64_t> active_ids_;
};

// Keeps an identifier active.
class ActiveTransactionId {
 public:
  ActiveTransactionId(TransactionIdRegistry& registry, const Transaction& transaction,
                      TransactionClient& client)
      : registry_(registry), id_(registry.assign_id(transaction, client)) {}
  ActiveTransactionId(const ActiveTransactionId&) = delete;
  ActiveTransactionId& operator=(const ActiveTransactionId&) = delete;
  ~ActiveTransactionId() { registry_.release_id(id_.value); }

  [[nodiscard]] const TransactionId& get_id() const { return id_; }

 private:
  TransactionIdRegistry& registry_;
  TransactionId id_;
};

}  // namespace quorate::sql
