#pragma once

#include "runtime/fiber.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {

// Throws 54001 if the stack is nearly exhausted. Call it in each recursive function whose depth has
// no limit, and before a recursion that relies on reserved_stack_size.
inline void check_stack_space() {
  if (is_stack_exhausted()) [[unlikely]] {
    throw_sql_error(SqlState::statement_too_complex, "stack depth limit exceeded");
  }
}

}  // namespace quorate::sql
