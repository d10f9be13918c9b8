#pragma once

#include <cstdint>

#include "sql/types/type.h"

namespace quorate::sql {

// The ResolvedExpression::index of an operator_call that compares rows with dissimilar fields. No
// index or hash table may evaluate it: only a comparison of the values tells if it reaches those.
inline constexpr std::uint32_t dissimilar_rows_index = 1;

// Whether require_similar_fields() accepts the two types.
[[nodiscard]] bool are_field_types_similar(Type left, Type right);

}  // namespace quorate::sql
