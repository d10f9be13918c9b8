#pragma once

#include <optional>
#include <string>
#include <vector>

#include "locking/lock_client.h"
#include "transaction/workspace/write_buffer.h"

namespace quorate {

// How the requests that a node knows of relate to one transaction's exact writes.
struct WriteConflicts {
  // A written key on which another owner holds a conflicting lock.
  std::optional<std::string> blocked_key;
  // See StagedKeys.
  std::vector<LockId> compatible_ids;
};

// Considers the requests that intersect `cover`, which contains every written key. Waits.
[[nodiscard]] WriteConflicts find_write_conflicts(const LockClient& lock_client, LockId owner,
                                                  const WriteBuffer& writes,
                                                  const KeyIntervalSet& cover);

}  // namespace quorate
