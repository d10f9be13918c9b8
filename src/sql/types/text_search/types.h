#pragma once

// The types of full-text search, and its built-in configurations.

#include <span>

#include "sql/types/value_formats.h"

namespace quorate::sql {

namespace types {
inline constexpr Type tsvector{3614};
inline constexpr Type tsquery{3615};
inline constexpr Type regconfig{3734};
inline constexpr Type regdictionary{3769};
}  // namespace types

namespace text_formats {
extern const TextFormat tsvector, tsquery, search_object;
}  // namespace text_formats

namespace binary_formats {
extern const BinaryFormat tsvector, tsquery;
}  // namespace binary_formats

inline constexpr Oid default_parser_oid = 3722;

// A configuration, and the dictionary that it has for words.
struct SearchLanguage {
  std::string name;
  std::string dictionary_name;
  Oid configuration_oid = 0;
  Oid dictionary_oid = 0;
};

// The first is "simple".
[[nodiscard]] std::span<const SearchLanguage> list_search_languages();
// `type` is regconfig or regdictionary. Both throw 42704.
[[nodiscard]] const SearchLanguage& resolve_search_language(Type type, Oid oid);
[[nodiscard]] const SearchLanguage& resolve_search_language(Type type, std::string_view name);

}  // namespace quorate::sql
