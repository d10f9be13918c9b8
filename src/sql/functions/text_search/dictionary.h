#pragma once

// Turns the tokens of a document into lexemes, by Snowball's stemmers and stop words.

#include "sql/functions/function.h"
#include "sql/functions/text_search/tokenizer.h"
#include "sql/types/text_search/query.h"

namespace quorate::sql {

inline constexpr FunctionOptions text_search_options{.uses_text_libraries = true};
// For a function that reads default_text_search_config.
inline constexpr FunctionOptions default_language_options{.volatility = Volatility::stable};

[[nodiscard]] bool has_stop_words(const SearchLanguage& language);

struct TextAnalyzer {
  const SearchLanguage& language;
  CollationId character_rules;

  // For the first argument if that is a regconfig, and otherwise for the session's default.
  [[nodiscard]] static TextAnalyzer from_call(const FunctionCall& call);

  // The language whose dictionary takes such a token. Null if the token is not indexed.
  [[nodiscard]] const SearchLanguage* find_dictionary(TokenType type) const;
  // By the dictionary of `language`. Empty for a stop word.
  [[nodiscard]] std::string normalize_word(std::string_view word) const;
  // Nullopt if the token takes no position, and empty for a stop word.
  [[nodiscard]] std::optional<std::string> normalize_token(const DocumentToken& token) const;
  // Numbers the words from `last_position` + 1 on, and returns the number of the last.
  std::int64_t append_lexemes(std::vector<Lexeme>& lexemes, std::string_view text,
                              std::int64_t last_position = 0) const;
};

[[nodiscard]] const SearchLanguage& get_default_language(const EvaluationContext& context);
// The arguments after the optional regconfig.
[[nodiscard]] std::span<const Value> skip_language_argument(const FunctionCall& call);
// Keeps as many positions per lexeme as to_tsvector().
[[nodiscard]] inline Value make_document_vector(std::vector<Lexeme> lexemes) {
  return make_search_vector(std::move(lexemes), max_position_count - 1);
}

}  // namespace quorate::sql
