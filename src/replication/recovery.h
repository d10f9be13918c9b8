#pragma once

#include <absl/status/statusor.h>

#include "group/durable_state.h"
#include "group/log_index.h"

namespace quorate {

class Log;
class Storage;

struct RecoveredNode {
  DurableState state;
  LogIndex log;
};

// Makes the log continue the storage's applied position, and reads the part that the storage lacks.
// If the disk may have forgotten a promise or an acknowledgement, first stores `new_incarnation`.
absl::StatusOr<RecoveredNode> recover_node(Log& log, const Storage& storage,
                                           Incarnation new_incarnation);

}  // namespace quorate
