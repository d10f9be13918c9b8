#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace quorate {

// A statement with more reads waits for its logged grant. The sequencer certifies them in one step.
inline constexpr std::size_t max_early_read_set_size = std::size_t{4} << 10U;

// A grant that the running statement has received before it was stable. It is no barrier: only the
// reads of its request are known to be current, and only if the block commits. See
// journal/early-grants.md.
struct EarlyGrant {
  // Zero if there is none.
  std::uint64_t request_number = 0;
  // See LockAcquisition::read_set.
  std::string read_set;

  // Whether the sequencer has certified all of `other_read_set`, which may be empty.
  [[nodiscard]] bool covers_reads(std::string_view other_read_set) const;
};

}  // namespace quorate
