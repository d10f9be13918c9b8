#pragma once

// GIN indexes. A row has one entry for each token of its keys, so that writers of different rows
// never write the same entry. See journal/token-indexes.md and docs/formats/rows.md.

#include "sql/catalog/token_classes.h"
#include "sql/functions/function.h"

namespace quorate::sql {

// The tokens of `value`, which is not NULL, in any order and possibly repeated.
void visit_tokens(TokenKind kind, const Value& value, CollationId character_rules,
                  absl::FunctionRef<void(std::string_view)> visitor);

// The start of the keys of a token's entries, which continue with the clustered key. Without its
// last byte, it also starts those of the longer tokens.
void assign_token_prefix(std::string& prefix, const Index& index, std::size_t key_position,
                         std::string_view token);

// What the tokens of a row must include if the row satisfies a condition. The reverse need not
// hold.
struct TokenQuery {
  // A leaf has a token, and a min_count of 1.
  std::optional<std::string> token;
  bool is_prefix = false;
  // Otherwise, this many of the operands must hold.
  std::size_t min_count = 0;
  std::vector<TokenQuery> operands;

  [[nodiscard]] static TokenQuery from_token(std::string_view token, bool is_prefix = false) {
    return {std::string(token), is_prefix, 1};
  }
  // Removes the operands that accept every row.
  [[nodiscard]] static TokenQuery require_count(std::size_t min_count,
                                                std::vector<TokenQuery> operands);
  [[nodiscard]] static TokenQuery require_all(std::vector<TokenQuery> operands) {
    const std::size_t count = operands.size();
    return require_count(count, std::move(operands));
  }
  [[nodiscard]] bool accepts_every_row() const { return min_count == 0; }
};

// The name that an operator has when the index's key is its left operand. Empty if an index of
// `kind` does not support it.
[[nodiscard]] std::string_view find_token_operator(TokenKind kind, const ResolvedFunction& function,
                                                   bool is_key_left);
// For `key operator_name operand`, where `operand` is not NULL.
[[nodiscard]] TokenQuery make_token_query(TokenKind kind, std::string_view operator_name,
                                          const ResolvedFunction& function, const Value& operand,
                                          const ValueSettings& settings);

// The parts of the two functions above for jsonb and for trigrams.
void visit_json_tokens(std::string_view json, bool includes_keys,
                       absl::FunctionRef<void(std::string_view)> visitor);
[[nodiscard]] TokenQuery make_json_query(std::string_view operator_name, const Value& operand);
void visit_trigram_tokens(std::string_view text, CollationId character_rules,
                          absl::FunctionRef<void(std::string_view)> visitor);
[[nodiscard]] TokenQuery make_trigram_query(std::string_view operator_name,
                                            const ResolvedFunction& function,
                                            std::string_view operand,
                                            const ValueSettings& settings);

}  // namespace quorate::sql
