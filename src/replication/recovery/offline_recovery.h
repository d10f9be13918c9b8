#pragma once

// Operations on the log and storage of a stopped node, for restore and forced recovery.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include <absl/status/statusor.h>

#include "common/batch.h"
#include "group/view.h"

namespace quorate {

class Log;
class Storage;
struct StorageState;

// Applies stable `batches`, which continue the storage's applied position.
absl::Status replay_batches(std::span<const Batch> batches, Storage& storage);

// Returns the entries of `batch` through last_sequence_number, which is not before its first one.
// Throws DecodeError.
Batch remove_later_entries(const Batch& batch, SequenceNumber last_sequence_number);

struct RecoverableState {
  // The storage's position and time before the replay.
  LogPosition applied_position;
  WallTime applied_timestamp;
  // Where replay_log() leaves the storage.
  LogPosition position;
  // The last view through `position`.
  View view;
  // Empty unless the log has lost entries or its metadata.
  std::string damage;
};

// Reads the entries that continue `applied`, the storage's state. NotFound if they are evicted.
absl::StatusOr<RecoverableState> find_recoverable_state(const Log& log,
                                                        const StorageState& applied);

// `state`, which find_recoverable_state() returned for `log`, after the entries of later_log.
// FailedPrecondition unless later_log continues the same history beyond it.
absl::StatusOr<RecoverableState> extend_recoverable_state(const Log& log, const Log& later_log,
                                                          const RecoverableState& state);

// Applies the entries of `log` that the storage lacks, whether or not they were stable, up to the
// first unreadable one.
absl::Status replay_log(const Log& log, Storage& storage);
// The same for logs that extend_recoverable_state() has accepted.
absl::Status replay_logs(const Log& log, const Log& later_log, Storage& storage);

// Makes the storage's applied state the first state of a new cluster with the given nodes, and
// empties the log. The old cluster's nodes cannot join it. It starts by itself once this node and
// all the others, with empty data directories, are running. Its first entry commits `mutations`.
// With `has_lost_rows`, it accepts no client position of the old cluster.
absl::Status seed_cluster(const std::vector<NodeDescriptor>& nodes, ClusterId cluster_id, Log& log,
                          Storage& storage, std::string_view mutations = {},
                          bool has_lost_rows = false);

}  // namespace quorate
