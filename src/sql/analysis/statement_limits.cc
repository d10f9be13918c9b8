#include "sql/analysis/statement_limits.h"

#include "sql/types/sql_error.h"

namespace quorate::sql {

void throw_plan_too_complex(std::string_view exceeded_limit) {
  throw SqlError(SqlState::statement_too_complex, "statement is too complex")
      .with_detail(fmt::format("It exceeds the limit of {}.", exceeded_limit));
}

std::uint32_t check_expression_size(std::uint64_t term_count) {
  if (term_count > max_expression_size) {
    throw_plan_too_complex(fmt::format("{} terms in an expression", max_expression_size));
  }
  return static_cast<std::uint32_t>(term_count);
}

}  // namespace quorate::sql
