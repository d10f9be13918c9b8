#pragma once

// Mutations that are too large for one entry are first committed in fragments, as expiring rows of
// a key range that SQL does not use. Those commits interleave with others, and survive failovers,
// restarts and snapshots like any row. A last, small entry then names the fragments, and every node
// applies their contents at its sequence number. See journal/large-transactions.md.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include <absl/status/statusor.h>

#include "storage/snapshot.h"

namespace quorate {

// Stands in for the mutations of a WriteSet with is_staged.
struct StagedMutations {
  // Random.
  std::uint64_t stage_id = 0;
  std::uint64_t byte_count = 0;

  // The key of the fragment that starts at `offset`.
  [[nodiscard]] std::string make_fragment_key(std::uint64_t offset) const;
  void serialize(auto& archive) { archive(stage_id, byte_count); }
};

// Returns the mutations, followed by one that discards their fragments.
absl::StatusOr<std::string> read_staged_mutations(const StagedMutations& staged,
                                                  const Snapshot& snapshot);

}  // namespace quorate
