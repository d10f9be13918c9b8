#pragma once

// tsquery. docs/formats/values.md describes its bytes.

#include <absl/functional/function_ref.h>

#include "sql/types/text_search/vector.h"

namespace quorate::sql {

inline constexpr int max_query_depth = 1000;
inline constexpr int max_phrase_distance = 16384;

struct SearchQuery {
  // The operators have their codes in the binary format. `empty` is also the place of a stop word,
  // until remove_stop_words().
  enum class Kind : std::uint8_t { lexeme, negation, conjunction, disjunction, phrase, empty };

  Kind kind = Kind::empty;
  std::string text;
  // Bit n accepts LexemePosition::weight n. Zero accepts all.
  std::uint8_t weights = 0;
  bool is_prefix = false;
  int distance = 0;
  int depth = 1;
  std::vector<SearchQuery> operands;

  [[nodiscard]] bool is_empty() const { return kind == Kind::empty; }
  [[nodiscard]] bool accepts_weight(unsigned weight) const {
    return weights == 0 || (weights & (1U << weight)) != 0;
  }
};

// Both throw 54001 above max_query_depth.
[[nodiscard]] SearchQuery negate_query(SearchQuery operand);
[[nodiscard]] SearchQuery combine_queries(SearchQuery::Kind kind, SearchQuery left,
                                          SearchQuery right, int distance = 1);
// Phrases keep the distances between the remaining lexemes.
[[nodiscard]] SearchQuery remove_stop_words(SearchQuery query);
// From left to right.
[[nodiscard]] std::vector<const SearchQuery*> list_query_lexemes(const SearchQuery& query);

// `expand_lexeme` returns what replaces an operand.
[[nodiscard]] SearchQuery parse_search_query(
    std::string_view literal, absl::FunctionRef<SearchQuery(SearchQuery)> expand_lexeme);
void append_query_text(std::string& output, const SearchQuery& query);
// Throws 22023 unless `distance` is from 0 to max_phrase_distance.
int check_phrase_distance(std::int64_t distance);

// PostgreSQL orders lexemes, and hashes trigrams, by this variant of CRC-32, which shifts left but
// has the table of the variant that shifts right.
[[nodiscard]] std::uint32_t compute_lexeme_checksum(std::string_view text);
[[nodiscard]] Value encode_search_query(const SearchQuery& query);
[[nodiscard]] SearchQuery decode_search_query(const Value& value);
// The bytes before the weights and prefix flags. They sort in PostgreSQL's order.
[[nodiscard]] std::string_view get_query_tree_bytes(const Value& value);
[[nodiscard]] std::uint32_t count_query_nodes(const Value& value);

}  // namespace quorate::sql
