#pragma once

#include <absl/status/statusor.h>

#include "group/durable_state.h"
#include "group/log_index.h"
#include "replication/recovery/runtime_record.h"

namespace quorate {

class Log;
class Storage;
struct LogState;

struct RecoveredNode {
  DurableState state;
  LogIndex log;
  SequenceNumber stable_sequence_number;
  // Why the process is confirmed from its start; empty if it is not.
  std::string_view confirmation_reason;
  RuntimeRecord runtime_record;
};

// True if `position` is the log's base or one of its entries. Comparing it with the last position
// is not enough: until the reset that follows a snapshot, the log can hold the tail of a deposed
// epoch, which may be earlier or later than the snapshot's.
[[nodiscard]] bool contains_position(const LogState& state, LogPosition position);

// Zero unless the log is intact, so that recover_node() may keep its incarnation.
[[nodiscard]] Incarnation find_intact_incarnation(const Log& log);

// Makes the log continue the storage's applied position, and reads the part that the storage lacks.
// An intact log that starts after that position is kept, and the storage then awaits a checkpoint.
// If the disk may have forgotten a promise or an acknowledgement, first stores `new_incarnation`.
// Updates `runtime_record` if it confirms the process, and removes it otherwise.
absl::StatusOr<RecoveredNode> recover_node(Log& log, const Storage& storage,
                                           RuntimeRecord runtime_record,
                                           Incarnation new_incarnation);

}  // namespace quorate
