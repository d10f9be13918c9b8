#pragma once

#include <string_view>

#include "common/mutation.h"

namespace quorate {

// A schema change writes such a key for each name that it adds.
inline constexpr std::string_view name_key_prefix = "\x01n";

// Starts the keys of the time zone rules of indexes. A writer of rows adds only keys that no other
// transaction writes, so they need no lock.
inline constexpr std::string_view index_zone_key_prefix = "\001z";

inline constexpr std::string_view catalog_header_key{"\0\0", 2};
inline constexpr std::string_view recent_catalog_changes_key = "\001c";

// Every schema change writes these two.
[[nodiscard]] inline bool is_catalog_summary_key(std::string_view key) {
  return key == catalog_header_key || key == recent_catalog_changes_key;
}

// Whether it is a key of the catalog's look-ups, which every execution of a statement repeats.
[[nodiscard]] inline bool is_schema_key(std::string_view key) {
  return key.starts_with(catalog_key_prefix) || key.starts_with(name_key_prefix);
}

}  // namespace quorate
