#include "group/position_history.h"

#include <algorithm>

namespace quorate {
namespace {

constexpr std::size_t max_inherited_range_count = 32;
// Exceeds every sequence number, and so every position of a first history.
constexpr ClientPosition min_later_position{std::uint64_t{1} << 56U};
constexpr std::uint64_t max_random_gap = std::uint64_t{1} << 52U;

}  // namespace

ClientPosition PositionHistory::get_position(SequenceNumber sequence_number) const {
  return first_position +
         (std::max(sequence_number, first_sequence_number) - first_sequence_number);
}

std::optional<SequenceNumber> PositionHistory::find_sequence_number(ClientPosition position) const {
  if (position >= first_position) {
    return first_sequence_number + (position - first_position);
  }
  const bool is_inherited =
      std::ranges::any_of(inherited_ranges, [&](const ClientPositionRange& range) {
        return range.first <= position && position <= range.last;
      });
  return is_inherited ? std::optional(first_sequence_number) : std::nullopt;
}

void PositionHistory::start_history(SequenceNumber last_inherited_entry, SequenceNumber first_entry,
                                    WallTime wall_time, std::uint64_t random_bits) {
  const ClientPosition last_position = get_position(last_inherited_entry);
  // The history of a seed has no position that a client could hold.
  if (last_inherited_entry >= first_sequence_number) {
    inherited_ranges.push_back({first_position, last_position});
  }
  if (inherited_ranges.size() > max_inherited_range_count) {
    inherited_ranges.erase(inherited_ranges.begin());
  }
  const ClientPosition lower_bound = std::max(last_position, min_later_position);
  const ClientPosition clock_position{static_cast<std::uint64_t>(
      std::chrono::nanoseconds(std::max(wall_time, WallTime()).time_since_epoch()).count())};
  first_position = clock_position > lower_bound ? clock_position
                                                : lower_bound + 1 + random_bits % max_random_gap;
  first_sequence_number = first_entry;
}

}  // namespace quorate
