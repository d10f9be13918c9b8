#pragma once

#include <optional>
#include <span>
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

// The latest epochs of a log, ascending. An opening with epoch zero stands for omitted epochs.
using EpochHistory = std::vector<EpochOpening>;

// Appends `opening`, unless `history` ends with that epoch, and drops the oldest epochs. While
// nodes are absent, it keeps many more: the latest, and those nearest to absent_sequence_numbers,
// which has the last entry that each of those nodes is known to hold.
void record_epoch(EpochHistory& history, const EpochOpening& opening,
                  std::span<const SequenceNumber> absent_sequence_numbers);

// The opening of the epoch of that entry. Nullopt if `history` omits it.
[[nodiscard]] std::optional<EpochOpening> find_epoch_opening(const EpochHistory& history,
                                                             SequenceNumber sequence_number);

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
