#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include <absl/status/statusor.h>

#include "common/batch.h"
#include "replication/replica.h"
#include "storage/storage.h"

namespace quorate {

struct ReplayResult {
  StorageState state;
  // The outcomes of the local boot's submissions, by counter.
  std::vector<std::pair<std::uint64_t, Outcome>> outcomes;
  // Of the first of those. Set by the caller.
  std::optional<SubmissionTimes> first_submission_times;
  std::vector<View> views;
  std::uint64_t commit_count = 0;
  std::uint64_t small_commit_count = 0;
  std::uint64_t conflict_count = 0;
};

// Applies stable batches that continue `state`, the storage's applied state. `handle_marker` may be
// empty.
absl::StatusOr<ReplayResult> apply_batches(std::span<const Batch> batches, StorageState state,
                                           BootId local_boot, Storage& storage,
                                           MarkerHandler& handle_marker);

// Returns the commits with mutations, and the staged ones. Throws DecodeError.
OrderedTail extract_commits(std::span<const Batch> batches);

// The storage's metadata is the payload of the last view entry applied. Throws DecodeError.
View decode_applied_view(const StorageState& state);

}  // namespace quorate
