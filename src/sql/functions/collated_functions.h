#pragma once

// The variants of the functions that order values, for a collation that does not order by bytes.

#include "sql/functions/function.h"

namespace quorate::sql {

// Replaces a comparison operator by one that uses `collation`, unless it only tests equality.
void collate_comparison(ResolvedFunction& function, CollationId collation);
// The test that such a replacement makes, or nullopt for any other function.
[[nodiscard]] std::optional<Comparison> find_collated_comparison(const ResolvedFunction& function);
// Whether the result of the lowered `function`, which may be empty, can depend on ICU or Snowball.
[[nodiscard]] bool may_use_text_libraries(const ResolvedFunction& function);
// GREATEST or LEAST.
[[nodiscard]] ResolvedFunction make_collated_extremum(bool is_greatest, Type type,
                                                      CollationId collation);

}  // namespace quorate::sql
