#pragma once

// The operator classes of the indexes that have an entry per token.

#include <algorithm>
#include <array>

#include "sql/catalog/descriptors.h"
#include "sql/types/text_search/types.h"

namespace quorate::sql {

enum class TokenKind : std::uint8_t { element, json_key_or_value, json_value, lexeme, trigram };

struct TokenClass {
  Oid oid = 0;
  std::string_view method;
  std::string_view name;
  Type type;
  bool is_default = false;
  TokenKind kind{};

  [[nodiscard]] Oid get_family_oid() const { return oid - 10; }
  [[nodiscard]] bool accepts_type(Type key_type) const {
    return type.is(types::anyarray) ? is_array_type(key_type) && is_comparable_type(key_type)
                                    : type.is(key_type.is(types::varchar) ? types::text : key_type);
  }
};

inline constexpr std::array<TokenClass, 7> token_classes = {
    {{10890, "gin", "array_ops", types::anyarray, true, TokenKind::element},
     {10891, "gin", "jsonb_ops", types::jsonb, true, TokenKind::json_key_or_value},
     {10892, "gin", "jsonb_path_ops", types::jsonb, false, TokenKind::json_value},
     {10893, "gin", "tsvector_ops", types::tsvector, true, TokenKind::lexeme},
     {10894, "gin", "gin_trgm_ops", types::text, false, TokenKind::trigram},
     {10895, "gist", "tsvector_ops", types::tsvector, true, TokenKind::lexeme},
     {10896, "gist", "gist_trgm_ops", types::text, false, TokenKind::trigram}}};

// `name` is empty for the default class. Null if there is no such class for `type`.
[[nodiscard]] inline const TokenClass* find_token_class(std::string_view method,
                                                        std::string_view name, Type type) {
  const auto* found = std::ranges::find_if(token_classes, [&](const TokenClass& entry) {
    return entry.method == method && (name.empty() ? entry.is_default : entry.name == name) &&
           entry.accepts_type(type);
  });
  return found != token_classes.end() ? found : nullptr;
}

// Precondition: `index` has a token_method.
[[nodiscard]] inline const TokenClass& get_token_class(const Index& index, const IndexKey& key) {
  return *find_token_class(index.token_method, key.operator_class, key.type);
}

[[nodiscard]] constexpr Oid get_token_method_oid(std::string_view method) {
  return method == "gin" ? 2742 : 783;
}

}  // namespace quorate::sql
