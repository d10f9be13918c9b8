#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// What clients hold instead of a sequence number, which a restored cluster assigns a second time.
// At most INT64_MAX.
using ClientPosition = Identifier<struct ClientPositionTag>;

struct ClientPositionRange {
  ClientPosition first;
  ClientPosition last;

  bool operator==(const ClientPositionRange&) const = default;
  void serialize(auto& archive) { archive(first, last); }
};

// Converts between sequence numbers and client positions. In a cluster's first history they are
// equal. A later history starts its positions at the time in nanoseconds, far above any that the
// history it replaces can have reached. See journal/client-positions.md.
struct PositionHistory {
  SequenceNumber first_sequence_number;
  ClientPosition first_position;
  // The positions of earlier histories that this one includes, ascending.
  std::vector<ClientPositionRange> inherited_ranges;

  bool operator==(const PositionHistory&) const = default;
  // An entry of an earlier history gets first_position, which includes it.
  [[nodiscard]] ClientPosition get_position(SequenceNumber sequence_number) const;
  // An entry that includes `position`, and may not exist yet. Nullopt if it was abandoned.
  [[nodiscard]] std::optional<SequenceNumber> find_sequence_number(ClientPosition position) const;
  // Starts a history at first_entry, and abandons the positions after last_inherited_entry.
  // `random_bits` separates the histories if `wall_time` is too early for that.
  void start_history(SequenceNumber last_inherited_entry, SequenceNumber first_entry,
                     WallTime wall_time, std::uint64_t random_bits);

  void serialize(auto& archive) {
    archive(first_sequence_number, first_position, inherited_ranges);
  }
};

}  // namespace quorate
