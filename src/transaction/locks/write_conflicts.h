#pragma once

#include <optional>
#include <string>
#include <vector>

#include "locking/lock_client.h"
#include "transaction/locks/referenced_rows.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

// How the requests that a node knows of relate to one transaction's exact writes and references.
struct WriteConflicts {
  // A key on which another owner holds a conflicting lock, and a mode that waits for that lock.
  std::optional<std::string> blocked_key;
  LockMode blocked_mode = LockMode::row_exclusive;
  // See StagedKeys.
  std::vector<LockId> compatible_ids;
};

// Considers the requests that intersect `cover`, which contains every written key, and those of
// `references` unless that is null. A write of `rekeyed_rows` counts as a removal. Waits.
[[nodiscard]] WriteConflicts find_write_conflicts(const LockClient& lock_client, LockId owner,
                                                  const WriteBuffer& writes,
                                                  const ReferencedRows& rekeyed_rows,
                                                  const ReferencedRows* references,
                                                  const KeyIntervalSet& cover);

}  // namespace quorate
