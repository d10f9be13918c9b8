#pragma once

// What resolved trees and plans have in common. Stored trees contain these values.

#include <cstdint>

#include "locking/lock_mode.h"

namespace quorate::sql {

enum class FrameUnit : std::uint8_t { rows, range, groups };
enum class FrameBoundKind : std::uint8_t { unbounded, current_row, preceding, following };
enum class FrameExclusion : std::uint8_t { none, current_row, group, ties };

enum class JoinKind : std::uint8_t { inner, left, right, full };

// FOR UPDATE or one of its relatives.
struct RowLockClause {
  LockMode mode = LockMode::row_share;
  LockWaitPolicy policy = LockWaitPolicy::wait;

  void serialize(auto& archive) { archive(mode, policy); }
};

}  // namespace quorate::sql
