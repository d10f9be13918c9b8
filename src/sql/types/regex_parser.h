#pragma once

// Parses PostgreSQL's advanced regular expressions.

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/types/collation.h"

namespace quorate::sql {

inline constexpr char32_t max_code_point = 0x10FFFF;
inline constexpr int unbounded_repetition = -1;

struct RegexLocale {
  CollationId collation;
  // The pattern is applied to ASCII text only, so its classes need no other characters.
  bool is_text_ascii = true;

  friend bool operator==(RegexLocale, RegexLocale) = default;
};

enum class RegexConstraint : std::uint8_t {
  text_start,
  text_end,
  line_start,
  line_end,
  word_start,
  word_end,
  word_boundary,
  not_word_boundary,
};

enum class MatchPreference : std::uint8_t { none, longest, shortest };

// What a subexpression contributes to the choice among several possible matches.
struct RegexTraits {
  MatchPreference preference = MatchPreference::none;
  bool has_mixed_preferences = false;
  bool has_captures = false;
};

// The traits of a concatenation: the first preference wins.
[[nodiscard]] RegexTraits combine_traits(RegexTraits first, RegexTraits second);

struct RegexNode {
  enum class Kind : std::uint8_t {
    characters,
    constraint,
    sequence,
    alternation,
    repetition,
    capture,
    lookaround,
  };

  Kind kind = Kind::sequence;
  RegexTraits traits;
  CodePointRanges ranges;
  RegexConstraint constraint = RegexConstraint::text_start;
  // A repetition, a capture and a lookaround have one child.
  std::vector<RegexNode> children;
  int min_count = 1;
  int max_count = 1;
  bool looks_behind = false;
  bool is_negated = false;
  // One-based.
  std::size_t capture_number = 0;
};

struct ParsedRegex {
  RegexNode root;
  std::size_t capture_count = 0;
  bool has_unicode_classes = false;
};

// `flags` are the letters of the regexp_* functions; "g" is ignored. Throws 2201B for an invalid
// pattern, and 0A000 for back-references and collating elements.
[[nodiscard]] ParsedRegex parse_regex(std::string_view pattern, std::string_view flags,
                                      RegexLocale locale = {});

[[noreturn]] void throw_invalid_regex(std::string_view reason);

}  // namespace quorate::sql
