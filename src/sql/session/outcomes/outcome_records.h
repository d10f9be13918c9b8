#pragma once

// The rows that make the outcome of a transaction final. An identifier gets a commit record or an
// abort record, never both: the writer of each certifies the absence of the other. Its block and
// its record expire at one time, which the commit must precede. See
// docs/formats/transaction-outcomes.md.

#include <cstdint>
#include <optional>

#include "transaction/transaction_manager.h"

namespace quorate::sql {

// The least time from the assignment of an identifier to its expiry.
inline constexpr Duration outcome_retention = std::chrono::hours(24);

struct TransactionId {
  std::uint64_t value = 0;
  WallTime expiry;
};

struct TransactionIdBlock {
  std::uint64_t first_id = 0;
  std::uint64_t end_id = 0;
  // Of the node that assigns them.
  std::int32_t node_index = 0;
  // See LogStatus.
  std::uint64_t history_id = 0;
  WallTime expiry;

  void serialize(auto& archive) { archive(first_id, end_id, node_index, history_id, expiry); }
};

enum class TransactionOutcome : std::uint8_t { committed, aborted };

// Commits in a transaction of its own.
[[nodiscard]] TransactionIdBlock reserve_id_block(TransactionManager& manager,
                                                  TransactionClient& client,
                                                  std::int32_t node_index,
                                                  std::uint64_t history_id);
// Nullopt if `id` was never reserved, or has expired.
[[nodiscard]] std::optional<TransactionIdBlock> find_id_block(Transaction& transaction,
                                                              std::uint64_t id);
[[nodiscard]] std::optional<TransactionOutcome> read_outcome(Transaction& transaction,
                                                             std::uint64_t id);

// Call directly before transaction.commit(), which must not be a replay. Throws 40001 if `id` has
// expired, or has an abort record.
void write_commit_record(Transaction& transaction, const TransactionId& id);
// The same in a transaction of its own, for a transaction without writes.
void commit_record_separately(TransactionManager& manager, TransactionClient& client,
                              const TransactionId& id);
// Writes an abort record and commits. Precondition: read_outcome() has found none. Returns false
// if the outcome must be read again.
[[nodiscard]] bool try_commit_abort_record(Transaction& transaction, const TransactionId& id);

}  // namespace quorate::sql
