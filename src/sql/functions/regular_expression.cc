#include "sql/functions/regular_expression.h"

#include <algorithm>
#include <optional>
#include <vector>

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_pattern_size = 1U << 20U;
constexpr int max_repetition_count = 255;
constexpr std::size_t cache_capacity = 16;
constexpr std::int64_t max_program_memory = 2 << 20;

[[noreturn]] void throw_invalid_pattern(std::string_view reason) {
  throw_sql_error(SqlState::invalid_regular_expression, "invalid regular expression: {}", reason);
}

std::string_view consume_one_character(std::string_view& input) {
  const std::string_view character = input.substr(0, get_character_size(input[0]));
  input.remove_prefix(character.size());
  return character;
}

// Rewrites an advanced regular expression in RE2's syntax.
class PatternTranslator {
 public:
  PatternTranslator(std::string_view pattern, std::string_view flags)
      : pattern_(pattern), input_(pattern) {
    apply_flags(flags);
    if (!is_literal_ && input_.starts_with("(?") && input_.size() > 2 && is_letter(input_[2])) {
      input_.remove_prefix(2);
      apply_flags(consume_while(input_, is_letter));
      if (!consume_character(input_, ')')) {
        throw_invalid_pattern("invalid embedded option");
      }
    }
  }

  std::shared_ptr<const re2::RE2> compile_pattern() {
    output_ = are_anchors_per_line_ ? "(?m)" : "";
    while (!input_.empty()) {
      translate_token();
    }
    re2::RE2::Options options;
    options.set_log_errors(false);
    options.set_max_mem(max_program_memory);
    options.set_case_sensitive(!ignores_case_);
    options.set_dot_nl(!is_newline_excluded_);
    // PostgreSQL takes the longest match unless the first quantifier is non-greedy.
    options.set_longest_match(prefers_longest_.value_or(true));
    auto expression = std::make_shared<const re2::RE2>(output_, options);
    if (!expression->ok()) {
      throw_invalid_pattern(expression->error());
    }
    return expression;
  }

 private:
  void apply_flags(std::string_view flags) {
    for (const char flag : flags) {
      if (flag == 'i' || flag == 'c') {
        ignores_case_ = flag == 'i';
      } else if (std::string_view("nmpws").find(flag) != std::string_view::npos) {
        is_newline_excluded_ = flag != 'w' && flag != 's';
        are_anchors_per_line_ = flag != 'p' && flag != 's';
      } else if (flag == 'x' || flag == 't') {
        is_expanded_ = flag == 'x';
      } else if (flag == 'q') {
        is_literal_ = true;
      } else if (flag == 'b' || flag == 'e') {
        throw_unsupported(fmt::format("regular expression option \"{}\"", flag));
      } else if (flag != 'g') {
        throw_sql_error(SqlState::invalid_parameter_value,
                        "invalid regular expression option: \"{}\"", is_letter(flag) ? flag : '?');
      }
    }
  }

  void append_literal(std::string_view character, bool is_in_brackets) {
    // Under collation "C", only ASCII letters have another case.
    const bool disables_folding = ignores_case_ && character.size() > 1;
    if (disables_folding && is_in_brackets) {
      throw_unsupported("a non-ASCII character in a case-insensitive bracket expression");
    }
    output_ += fmt::format(fmt::runtime(disables_folding ? "(?-i:\\x{{{:x}}})" : "\\x{{{:x}}}"),
                           static_cast<std::uint32_t>(decode_code_point(character)));
  }

  // RE2 has one assertion for both ends of a word, so a mandatory word character must be adjacent.
  void translate_word_constraint(bool is_word_start) {
    static const re2::RE2 word_follows(R"(^(\w|\\[wd])($|[^*?{]))");
    static const re2::RE2 word_precedes(R"(((^|[^\\])\w|\\[wd])\+?\\M$)");
    if (is_word_start ? !re2::RE2::PartialMatch(input_, word_follows)
                      : !re2::RE2::PartialMatch(pattern_.substr(0, pattern_.size() - input_.size()),
                                                word_precedes)) {
      throw_unsupported("\\m or \\M that is not next to a word character");
    }
    output_ += "\\b";
  }

  void translate_escape(bool is_in_brackets) {
    if (input_.empty()) {
      throw_invalid_pattern("invalid escape \\ sequence");
    }
    const std::string_view character = consume_one_character(input_);
    const char letter = character[0];
    if (!is_letter(letter) && !is_digit(letter)) {
      return append_literal(character, is_in_brackets);
    }
    if (letter == 'u' || letter == 'U' || letter == 'x') {
      std::size_t remaining_count = letter == 'u' ? 4 : 8;
      output_ += fmt::format("\\x{{{}}}", consume_while(input_, [&](char digit) {
                               return absl::ascii_isxdigit(digit) && remaining_count-- > 0;
                             }));
      return;
    }
    if (letter >= '1' && letter <= '9') {
      throw_unsupported("a back-reference in a regular expression");
    }
    if ((letter == 'm' || letter == 'M') && !is_in_brackets) {
      return translate_word_constraint(letter == 'm');
    }
    if (letter == 's' || letter == 'S') {
      // RE2's own class omits the vertical tab.
      output_ += fmt::format(fmt::runtime(is_in_brackets ? "[:{}space:]" : "[[:{}space:]]"),
                             letter == 'S' ? "^" : "");
      return;
    }
    static constexpr std::pair<char, std::string_view> translations[] = {
        {'0', "\\0"}, {'a', "\\a"}, {'b', "\\x08"}, {'B', "\\\\"}, {'e', "\\x1b"}, {'f', "\\f"},
        {'n', "\\n"}, {'r', "\\r"}, {'t', "\\t"},   {'v', "\\v"},  {'d', "\\d"},   {'D', "\\D"},
        {'w', "\\w"}, {'W', "\\W"}, {'A', "\\A"},   {'Z', "\\z"},  {'y', "\\b"},   {'Y', "\\B"}};
    for (const auto& [escape_letter, translation] : translations) {
      if (escape_letter == letter) {
        output_ += translation;
        return;
      }
    }
    throw_invalid_pattern("invalid escape \\ sequence");
  }

  void translate_brackets() {
    const bool is_negated = consume_character(input_, '^');
    output_ += !is_negated ? "[" : is_newline_excluded_ ? "[^\\n" : "[^";
    for (bool is_first = true; is_first || !consume_character(input_, ']'); is_first = false) {
      if (input_.empty()) {
        throw_invalid_pattern("brackets [] not balanced");
      }
      if (input_.starts_with("[.") || input_.starts_with("[=") || input_.starts_with("[:<") ||
          input_.starts_with("[:>")) {
        throw_unsupported("a collating element or word constraint in a bracket expression");
      }
      if (const std::size_t end = input_.starts_with("[:") ? input_.find(":]") : 0;
          end != 0 && end != std::string_view::npos) {
        output_ += input_.substr(0, end + 2);
        input_.remove_prefix(end + 2);
      } else if (consume_character(input_, '\\')) {
        translate_escape(true);
      } else if (!is_first && consume_character(input_, '-')) {
        output_ += '-';
      } else {
        append_literal(consume_one_character(input_), true);
      }
    }
    output_ += ']';
  }

  void translate_quantifier(std::string_view quantifier) {
    if (output_.ends_with('^') || output_.ends_with('$')) {
      throw_invalid_pattern("quantifier operand invalid");
    }
    const bool is_greedy = !consume_character(input_, '?');
    output_.append(quantifier).append(is_greedy ? "" : "?");
    if (!prefers_longest_ &&
        (quantifier.size() == 1 || quantifier.find(',') != std::string::npos)) {
      prefers_longest_ = is_greedy;
    }
  }

  void translate_token() {
    const std::string_view character = consume_one_character(input_);
    const char first_byte = is_literal_ ? '\0' : character[0];
    if (is_expanded_ && (is_whitespace(first_byte) || first_byte == '#')) {
      consume_while(input_, [first_byte](char next) { return first_byte == '#' && next != '\n'; });
    } else if (first_byte == '\\') {
      translate_escape(false);
    } else if (first_byte == '[') {
      translate_brackets();
    } else if (first_byte == '*' || first_byte == '+' || first_byte == '?') {
      translate_quantifier(character);
    } else if (first_byte == '{' && !input_.empty() && is_digit(input_[0])) {
      const std::string_view bounds =
          consume_while(input_, [](char next) { return is_digit(next) || next == ','; });
      if (!consume_character(input_, '}')) {
        throw_invalid_pattern("braces {} not balanced");
      }
      if (int count = 0;
          re2::RE2::PartialMatch(bounds, R"((\d+),?$)", &count) && count > max_repetition_count) {
        throw_invalid_pattern("invalid repetition count(s)");
      }
      translate_quantifier(fmt::format("{{{}}}", bounds));
    } else if (first_byte == '(' && consume_character(input_, '?')) {
      if (input_.find_first_of("=!<") == 0) {
        throw_unsupported("lookahead or lookbehind in a regular expression");
      }
      if (!consume_character(input_, ':')) {
        throw_invalid_pattern("quantifier operand invalid");
      }
      output_ += "(?:";
    } else if (std::string_view("().|^$").find(first_byte) != std::string_view::npos) {
      output_ += first_byte;
    } else {
      append_literal(character, false);
    }
  }

  std::string_view pattern_;
  std::string_view input_;
  std::string output_;
  bool ignores_case_ = false;
  bool is_newline_excluded_ = false;
  bool are_anchors_per_line_ = false;
  bool is_expanded_ = false;
  bool is_literal_ = false;
  std::optional<bool> prefers_longest_;
};

struct CacheEntry {
  std::string pattern;
  std::string flags;
  std::shared_ptr<const re2::RE2> expression;
};

}  // namespace

std::shared_ptr<const re2::RE2> compile_regular_expression(std::string_view pattern,
                                                           std::string_view flags) {
  // Most recently used first.
  thread_local std::vector<CacheEntry> cache;
  auto entry = std::ranges::find_if(cache, [&](const CacheEntry& candidate) {
    return candidate.pattern == pattern && candidate.flags == flags;
  });
  if (entry == cache.end()) {
    if (pattern.size() > max_pattern_size) {
      throw_invalid_pattern(fmt::format("pattern exceeds {} bytes", max_pattern_size));
    }
    auto expression = PatternTranslator(pattern, flags).compile_pattern();
    cache.resize(std::min(cache.size() + 1, cache_capacity));
    entry = cache.end() - 1;
    *entry = {std::string(pattern), std::string(flags), std::move(expression)};
  }
  std::rotate(cache.begin(), entry, entry + 1);
  return cache[0].expression;
}

std::string convert_similar_pattern(std::string_view pattern, std::string_view escape) {
  std::string output = "^(?:";
  bool is_in_brackets = false;
  int separator_count = 0;
  while (!pattern.empty()) {
    const std::string_view character = consume_one_character(pattern);
    if (character == escape) {
      if (!is_in_brackets && consume_character(pattern, '"')) {
        if (++separator_count > 2) {
          throw_sql_error(SqlState::invalid_use_of_escape_character,
                          "SQL regular expression may not contain more than two "
                          "escape-double-quote separators");
        }
        output += separator_count == 1 ? "){1,1}?(" : "){1,1}(?:";
      } else if (!pattern.empty()) {
        output.append("\\").append(consume_one_character(pattern));
      }
    } else if (is_in_brackets || character == "[") {
      output += character == "\\" ? "\\\\" : character;
      is_in_brackets = character != "]";
    } else if (character == "%" || character == "_" || character == "(") {
      output += character == "%" ? ".*" : character == "_" ? "." : "(?:";
    } else {
      output.append(character.find_first_of("\\.^$") == 0 ? "\\" : "").append(character);
    }
  }
  return output + ")$";
}

}  // namespace quorate::sql
