#pragma once

// tsvector. Its bytes sort in PostgreSQL's order: see docs/formats/values.md.

#include <absl/container/inlined_vector.h>

#include "sql/types/text_search/types.h"

namespace quorate::sql {

inline constexpr std::size_t max_lexeme_size = 2046;
inline constexpr int max_lexeme_position = 16383;
inline constexpr std::size_t max_position_count = 256;

struct LexemePosition {
  std::uint16_t position = 0;
  // 0 for D to 3 for A.
  std::uint8_t weight = 0;

  [[nodiscard]] static LexemePosition from_number(std::int64_t number, std::uint8_t weight = 0) {
    return {static_cast<std::uint16_t>(std::min<std::int64_t>(number, max_lexeme_position)),
            weight};
  }
};

struct Lexeme {
  std::string text;
  absl::InlinedVector<LexemePosition, 4> positions;
};

// A lexeme within a value.
struct LexemeView {
  std::string_view text;
  std::string_view encoded_positions;

  [[nodiscard]] std::size_t count_positions() const { return encoded_positions.size() / 2; }
  [[nodiscard]] LexemePosition get_position(std::size_t index) const;
};
using LexemeViews = absl::InlinedVector<LexemeView, 32>;

// Sorts the lexemes and their positions, and merges duplicates. Throws 54000 above 1 MiB.
[[nodiscard]] Value make_search_vector(std::vector<Lexeme> lexemes,
                                       std::size_t position_limit = max_position_count);
// In ascending order. The views are valid as long as `vector`.
[[nodiscard]] LexemeViews view_lexemes(const Value& vector);
[[nodiscard]] std::vector<Lexeme> list_lexemes(const Value& vector);
[[nodiscard]] std::span<const LexemeView> find_lexemes(std::span<const LexemeView> lexemes,
                                                       std::string_view text, bool is_prefix);

// Nullopt unless `letter` is one of A to D, in either case.
[[nodiscard]] std::optional<std::uint8_t> parse_weight(char letter);
// Removes a quoted lexeme from `input`, or a bare one that ends at a space or at one of
// `delimiters`. Throws 42601.
[[nodiscard]] std::string consume_lexeme(std::string_view& input, std::string_view delimiters,
                                         std::string_view type_name, std::string_view literal);
void append_quoted_lexeme(std::string& output, std::string_view text);
// A lexeme of the binary formats, which a zero byte ends.
[[nodiscard]] std::string read_binary_lexeme(std::string_view& input,
                                             const EvaluationContext& context);
void append_binary_lexeme(std::string& output, std::string_view text,
                          const EvaluationContext& context);
[[noreturn]] void throw_search_syntax_error(std::string_view type_name, std::string_view literal);

}  // namespace quorate::sql
