#pragma once

#include <initializer_list>
#include <vector>

#include "log/log.h"
#include "storage/lost_ranges.h"
#include "storage/snapshot.h"
#include "storage/staged_mutations.h"

namespace quorate {

// For a salvage: replaces the blocks of the commit at sequence_number whose fragments `snapshot`
// has lost, from the entries that wrote them. If none of `logs`, which may be null, still has a
// block, its keys join lost_ranges.
absl::Status repair_staged_commit(StagedMutations& staged, SequenceNumber sequence_number,
                                  const Snapshot& snapshot, std::initializer_list<const Log*> logs,
                                  std::vector<LostRange>& lost_ranges);

}  // namespace quorate
