#pragma once

// The trigrams of pg_trgm.

#include <string_view>
#include <vector>

#include "sql/types/collation_id.h"

namespace quorate::sql {

// Three bytes: the characters if they are ASCII, and otherwise a hash of them.
using Trigram = std::uint32_t;

// Stands for unknown characters in a text, next to which no word is known to begin or end.
inline constexpr char trigram_wildcard = '\0';

// Ascending and distinct.
[[nodiscard]] std::vector<Trigram> collect_trigrams(std::string_view text,
                                                    CollationId character_rules);

}  // namespace quorate::sql
