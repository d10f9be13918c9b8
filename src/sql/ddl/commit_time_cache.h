#pragma once

#include <cstdint>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "transaction/transaction_manager.h"

namespace quorate::sql {

// Finds the times of commits in this node's log. Methods block for the disk. Not thread-safe.
class CommitTimeCache {
 public:
  explicit CommitTimeCache(const TransactionManager& manager) : manager_(manager) {}

  // Nullopt if the log lacks the entry.
  [[nodiscard]] std::optional<WallTime> read_time(SequenceNumber commit);
  // At most `resolution` earlier than read_time(commit). All commits share about one read of the
  // log per `resolution`. Precondition: commit <= later_commit.
  [[nodiscard]] std::optional<WallTime> estimate_time(SequenceNumber commit,
                                                      SequenceNumber later_commit,
                                                      Duration resolution);

 private:
  const TransactionManager& manager_;
  absl::flat_hash_map<std::uint64_t, std::optional<WallTime>> times_;
};

}  // namespace quorate::sql
