#pragma once

// The extensions of PostgreSQL that frameworks create by default. Those of their functions that
// exist are built in, so an extension is always installed and has no stored state.

#include <algorithm>
#include <array>
#include <string_view>

#include "sql/types/sql_error.h"

namespace quorate::sql {

struct Extension {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
};

inline constexpr Extension uuid_extension{"uuid-ossp", "1.1", "UUID generation"};
inline constexpr Extension citext_extension{"citext", "1.6", "text that compares without case"};
inline constexpr Extension trigram_extension{"pg_trgm", "1.6",
                                             "similarity of texts, and indexes for patterns"};
inline constexpr Extension btree_gist_extension{"btree_gist", "1.7",
                                                "scalar types in exclusion constraints"};
inline constexpr std::array builtin_extensions = {
    btree_gist_extension,
    citext_extension,
    Extension{"pg_stat_statements", "1.10", "calls, rows and execution times"},
    trigram_extension,
    Extension{"pgcrypto", "1.3", "only gen_random_uuid()"},
    Extension{"plpgsql", "1.0", "accepted by name; stored functions are not supported"},
    Extension{"quorate", "1", "the schema quorate"},
    uuid_extension};

// Throws 0A000.
inline void require_builtin_extension(std::string_view name) {
  if (std::ranges::count(builtin_extensions, name, &Extension::name) == 0) {
    throw_unsupported(fmt::format("extension \"{}\"", name));
  }
}

// For a function or an operator that takes text.
[[nodiscard]] inline bool is_trigram_function(std::string_view name) {
  const auto contains_text = [&](std::string_view part) {
    return name.find(part) != std::string_view::npos;
  };
  return contains_text("%") || contains_text("<->") || contains_text("similarity") ||
         name.starts_with("show_") || name == "set_limit";
}

// Such a function or operator may be qualified with any schema, because an extension can be created
// in any.
[[nodiscard]] inline bool is_extension_function(std::string_view name) {
  constexpr std::array citext_names = {"=",       "<>",         "<",      "<=",
                                       ">",       ">=",         "max",    "min",
                                       "replace", "split_part", "strpos", "translate"};
  return is_trigram_function(name) || name.starts_with("uuid_") || name == "gen_random_uuid" ||
         name.starts_with("citext") || name.starts_with("regexp_") || name.starts_with('~') ||
         name.starts_with("!~") || std::ranges::count(citext_names, name) > 0;
}

}  // namespace quorate::sql
