#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "common/mutation.h"

namespace quorate {

// PostgreSQL's table lock modes. Its four row lock modes conflict as four of these do.
enum class LockMode : std::uint8_t {
  // Not PostgreSQL's. As row_exclusive, but it also conflicts with row_share.
  removal,
  access_share,
  row_share,  // FOR KEY SHARE
  row_exclusive,
  share_update_exclusive,
  share,                // FOR SHARE
  share_row_exclusive,  // FOR NO KEY UPDATE
  exclusive,            // FOR UPDATE
  access_exclusive,
};
inline constexpr std::size_t lock_mode_count = 9;

[[nodiscard]] constexpr bool do_modes_conflict(LockMode left, LockMode right) {
  constexpr std::array<unsigned, lock_mode_count> conflict_masks = {
      0b1111'0010'0, 0b1000'0000'0, 0b1100'0000'1, 0b1111'0000'0, 0b1111'1000'0,
      0b1110'1100'1, 0b1111'1100'1, 0b1111'1110'1, 0b1111'1111'1};
  return (conflict_masks[static_cast<std::size_t>(left)] >> static_cast<unsigned>(right) & 1U) != 0;
}

// These modes are compatible, or writers that have their turn together would block each other.
[[nodiscard]] constexpr LockMode get_write_lock_mode(MutationKind kind) {
  return kind == MutationKind::put ? LockMode::row_exclusive : LockMode::removal;
}

// In ascending order of precedence.
enum class LockWaitPolicy : std::uint8_t { wait, skip_locked, no_wait };

}  // namespace quorate
