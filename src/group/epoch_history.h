#pragma once

#include <optional>
#include <vector>

#include "common/identifiers.h"

namespace quorate {

// Identifies an epoch. Its number alone does not: a voter whose disk was rolled back can promise
// one number twice.
struct EpochOpening {
  LogPosition position;
  BootId sequencer_boot;

  bool operator==(const EpochOpening&) const = default;
  void serialize(auto& archive) { archive(position, sequencer_boot); }
};

// The latest epochs of a log, ascending.
using EpochHistory = std::vector<EpochOpening>;

// Appends `opening`, unless `history` ends with that epoch, and drops the oldest epochs. It keeps
// many more while a node is absent, whose log may end in any of them.
void record_epoch(EpochHistory& history, const EpochOpening& opening, bool is_node_absent);

// A log's entries through last_sequence_number, all of which are committed.
struct StablePrefix {
  const EpochHistory& history;
  SequenceNumber last_sequence_number;
};

// If the two prefixes differ, returns the earliest entry for which their histories prove that.
[[nodiscard]] std::optional<SequenceNumber> find_divergence(const StablePrefix& first,
                                                            const StablePrefix& second);
// If different sequencers opened an epoch of one number, returns the first entry of `first`'s.
[[nodiscard]] std::optional<SequenceNumber> find_duplicate_epoch(const EpochHistory& first,
                                                                 const EpochHistory& second);

}  // namespace quorate
