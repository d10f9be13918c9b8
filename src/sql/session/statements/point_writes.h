#pragma once

#include <cstdint>

#include "sql/session/prepared/compiled_statement.h"

namespace quorate::sql {

// The statements that may run while a block's updates are pending. See LockTransfers.
enum class PointWriteKind : std::uint8_t {
  none,
  // An INSERT of listed values, without ON CONFLICT.
  insertion,
  // An UPDATE by a whole unique key.
  update,
  // The same without RETURNING. It may accept a transfer.
  silent_update,
};

// Each kind excludes routines, triggers, subqueries and other tables.
[[nodiscard]] PointWriteKind classify_point_write(const CompiledStatement& statement);

}  // namespace quorate::sql
