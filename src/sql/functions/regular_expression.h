#pragma once

// PostgreSQL's regular expressions. RE2 finds where a match starts; a RegexAutomaton makes the
// choices in which RE2's rules differ from PostgreSQL's, and the searches that could take long.

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/functions/regex_automaton.h"

namespace re2 {
class RE2;
}

namespace quorate::sql {

// Immutable.
class RegularExpression {
 public:
  explicit RegularExpression(ParsedRegex parsed);
  ~RegularExpression();

  [[nodiscard]] std::size_t get_capture_count() const { return capture_count_; }
  [[nodiscard]] bool has_match(std::string_view text,
                               absl::FunctionRef<void()> check_interrupts) const;
  // Finds the first match from the byte `offset` on. groups[0] receives the match, and groups[n]
  // capture n, with null data if it takes no part. `groups` has 1 or 1 + capture count elements.
  [[nodiscard]] bool find_match(std::string_view text, std::size_t offset,
                                std::span<std::string_view> groups,
                                absl::FunctionRef<void()> check_interrupts) const;

 private:
  // Searches with RE2. `match` may be null. Nullopt if that would take long.
  [[nodiscard]] std::optional<bool> try_search(std::string_view text, std::size_t offset,
                                               std::string_view* match,
                                               absl::FunctionRef<void()> check_interrupts) const;
  void append_search_pattern(std::string& output, const RegexNode& node, int max_count);

  std::size_t capture_count_;
  bool prefers_shortest_;
  RegexNode root_;
  // The search pattern also matches texts that the expression does not.
  bool is_search_approximate_ = false;
  // The sum of the repetition counts since the search pattern's last capture.
  int mergeable_count_ = 0;
  std::unique_ptr<const re2::RE2> search_;
  std::optional<RegexAutomaton> automaton_;
};

// Recent patterns are cached per thread. See parse_regex() for `flags` and the errors. The
// result is valid for `text` only.
[[nodiscard]] std::shared_ptr<const RegularExpression> compile_regular_expression(
    std::string_view pattern, std::string_view flags, CollationId collation, std::string_view text);

// Converts a SIMILAR TO pattern to a regular expression. `escape` has at most one character.
[[nodiscard]] std::string convert_similar_pattern(std::string_view pattern,
                                                  std::string_view escape);

}  // namespace quorate::sql
