#include "sql/context/execution_identity.h"

#include <fmt/format.h>

#include "sql/types/sql_error.h"

namespace quorate::sql {

void ExecutionIdentity::throw_forbidden_effect(std::string_view action) const {
  throw_unsupported_in_context(
      fmt::format("{} in a function that {} calls", action, effect_limit.caller_name));
}

}  // namespace quorate::sql
