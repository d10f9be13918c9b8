#pragma once

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "sql/catalog/descriptors.h"
#include "sql/context/statement_context.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

// Answers questions about past commits from this node's log. Methods block for the disk. Not
// thread-safe.
class CommitHistory {
 public:
  // Of find_latest_time().
  static constexpr Duration time_resolution = std::chrono::milliseconds(100);

  explicit CommitHistory(const TransactionManager& manager) : manager_(manager) {}

  // The latest time at which `commit`, which `transaction` sees, may have happened. If the log
  // lacks it, that is the time of the log's first entry.
  [[nodiscard]] WallTime find_latest_time(SequenceNumber commit, const Transaction& transaction);
  // The earliest commit since which `table` is known to have had the ttl and the storage that it
  // had at `descriptor_commit`. Later commits have computed the deadlines of their rows from that
  // ttl.
  [[nodiscard]] SequenceNumber find_ttl_commit(const Relation& table,
                                               SequenceNumber descriptor_commit,
                                               StatementContext& context);

 private:
  // Nullopt if the log lacks the entry.
  [[nodiscard]] std::optional<WallTime> read_time(std::uint64_t sequence_number);
  // The first entry from `begin` on that the log has, or `end`.
  [[nodiscard]] std::uint64_t find_retained_entry(std::uint64_t begin, std::uint64_t end);

  const TransactionManager& manager_;
  absl::flat_hash_map<std::uint64_t, std::optional<WallTime>> times_;
  std::uint64_t first_retained_entry_ = 0;
};

}  // namespace quorate::sql
