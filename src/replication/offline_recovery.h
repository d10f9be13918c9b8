#pragma once

// Operations on the log and storage of a stopped node, for restore and forced recovery.

#include <cstdint>
#include <span>
#include <vector>

#include <absl/status/status.h>

#include "common/batch.h"
#include "group/view.h"

namespace quorate {

class Log;
class Storage;

// Applies stable `batches`, which continue the storage's applied position.
absl::Status replay_batches(std::span<const Batch> batches, Storage& storage);

// Returns the entries of `batch` through last_sequence_number, which is not before its first one.
// Throws DecodeError.
Batch remove_later_entries(const Batch& batch, SequenceNumber last_sequence_number);

// Where replay_log() leaves the storage.
[[nodiscard]] LogPosition find_recoverable_position(const Log& log, const Storage& storage);

// Applies every entry of `log` that the storage lacks, whether or not it was stable.
absl::Status replay_log(const Log& log, Storage& storage);

// Makes the storage's applied state the first state of a new cluster with the given nodes, and
// empties the log. The old cluster's nodes cannot join it. It starts by itself once this node and
// all the others, with empty data directories, are running. Its first entry commits `mutations`.
absl::Status seed_cluster(const std::vector<NodeDescriptor>& nodes, ClusterId cluster_id, Log& log,
                          Storage& storage, std::string_view mutations = {});

}  // namespace quorate
