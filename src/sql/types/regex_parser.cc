#include "sql/types/regex_parser.h"

#include <algorithm>
#include <charconv>
#include <optional>

#include <absl/strings/ascii.h>

#include "sql/types/sql_error.h"
#include "sql/types/stack_check.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Kind = RegexNode::Kind;
using namespace std::string_view_literals;

constexpr int max_repetition_count = 255;
constexpr int max_nesting_depth = 100;
constexpr std::size_t max_atom_count = 100'000;

void normalize_ranges(CodePointRanges& ranges) {
  std::ranges::sort(ranges);
  CodePointRanges merged;
  for (const auto& [first, last] : ranges) {
    if (!merged.empty() && first <= merged.back().second + 1) {
      merged.back().second = std::min(std::max(merged.back().second, last), max_code_point);
    } else if (first <= max_code_point) {
      merged.emplace_back(first, std::min(last, max_code_point));
    }
  }
  ranges = std::move(merged);
}

CodePointRanges complement_ranges(CodePointRanges ranges) {
  normalize_ranges(ranges);
  CodePointRanges result;
  char32_t next = 0;
  for (const auto& [first, last] : ranges) {
    if (first > next) {
      result.emplace_back(next, first - 1);
    }
    next = last + 1;
  }
  if (next <= max_code_point) {
    result.emplace_back(next, max_code_point);
  }
  return result;
}

// Under collation "C", only ASCII letters have another case.
void add_other_case(CodePointRanges& ranges) {
  for (const auto& [first, last] : CodePointRanges(ranges)) {
    for (const auto& [low, high] : {std::pair(U'A', U'Z'), std::pair(U'a', U'z')}) {
      if (first <= high && last >= low) {
        ranges.emplace_back(std::max(first, low) ^ 0x20U, std::min(last, high) ^ 0x20U);
      }
    }
  }
}

CodePointRanges get_ascii_class(std::string_view name) {
  // Each pair of bytes is one range.
  static constexpr std::pair<std::string_view, std::string_view> classes[] = {
      {"alnum", "09AZaz"},   {"alpha", "AZaz"},   {"ascii", "\0\x7f"sv},
      {"blank", "\t\t  "},   {"digit", "09"},     {"cntrl", "\0\x1f\x7f\x9f"sv},
      {"graph", "!~"},       {"lower", "az"},     {"print", " ~"},
      {"punct", "!/:@[`{~"}, {"space", "\t\r  "}, {"upper", "AZ"},
      {"word", "09AZ__az"},  {"xdigit", "09AFaf"}};
  for (const auto& [class_name, bounds] : classes) {
    if (class_name == name) {
      CodePointRanges ranges;
      for (std::size_t index = 0; index < bounds.size(); index += 2) {
        ranges.emplace_back(static_cast<unsigned char>(bounds[index]),
                            static_cast<unsigned char>(bounds[index + 1]));
      }
      return ranges;
    }
  }
  throw_invalid_regex("invalid character class");
}

RegexNode make_parent(Kind kind, RegexNode child) {
  RegexNode node{.kind = kind, .traits = child.traits};
  node.children.push_back(std::move(child));
  return node;
}

class RegexParser {
 public:
  RegexParser(std::string_view pattern, std::string_view flags, RegexLocale locale)
      : input_(pattern), locale_(locale) {
    require_determinate_collation(locale.collation, "regular expression");
    for (const char flag : flags) {
      if (flag != 'g' && !apply_option(flag)) {
        throw_sql_error(SqlState::invalid_parameter_value,
                        "invalid regular expression option: \"{}\"", is_letter(flag) ? flag : '?');
      }
    }
    if (is_literal_ && (is_expanded_ || is_newline_excluded_ || are_anchors_per_line_)) {
      throw_invalid_regex("invalid argument to regex function");
    }
    is_literal_ = is_literal_ || consume_token("***=");
    if (!is_literal_) {
      parse_embedded_options();
    }
  }

  ParsedRegex parse_pattern() {
    RegexNode root = parse_alternation(0);
    if (!input_.empty()) {
      throw_invalid_regex("parentheses () not balanced");
    }
    return {std::move(root), capture_count_, has_unicode_classes_};
  }

 private:
  CodePointRanges get_class_ranges(std::string_view name) {
    name = ignores_case_ && (name == "lower" || name == "upper") ? "alpha" : name;
    const CodePointRanges* ranges = find_unicode_class(name, locale_.collation);
    if (ranges == nullptr) {
      return get_ascii_class(name);
    }
    if (locale_.is_text_ascii) {
      return {ranges->begin(),
              std::ranges::upper_bound(*ranges, std::pair(U'\x7F', max_code_point))};
    }
    has_unicode_classes_ = true;
    // Such a class takes as much memory as this many other elements.
    atom_count_ += ranges->size() / 16;
    return *ranges;
  }

  // The automata know only the word characters of ASCII.
  RegexNode make_unicode_word_constraint(RegexConstraint constraint) {
    RegexNode alternation{.kind = Kind::alternation};
    const auto add_alternative = [&](bool follows_word, bool precedes_word) {
      RegexNode& sequence = alternation.children.emplace_back();
      for (const bool looks_behind : {true, false}) {
        RegexNode& test = sequence.children.emplace_back(make_parent(
            Kind::lookaround, {.kind = Kind::characters, .ranges = get_class_ranges("word")}));
        test.looks_behind = looks_behind;
        test.is_negated = !(looks_behind ? follows_word : precedes_word);
      }
    };
    const bool is_boundary = constraint != RegexConstraint::not_word_boundary;
    if (constraint != RegexConstraint::word_end) {
      add_alternative(false, is_boundary);
    }
    if (constraint != RegexConstraint::word_start) {
      add_alternative(true, !is_boundary);
    }
    return alternation;
  }

  bool consume_token(std::string_view token) {
    const bool is_present = input_.starts_with(token);
    input_.remove_prefix(is_present ? token.size() : 0);
    return is_present;
  }

  bool apply_option(char option) {
    if (option == 'i' || option == 'c') {
      ignores_case_ = option == 'i';
    } else if ("nmpws"sv.find(option) != std::string_view::npos) {
      is_newline_excluded_ = option != 'w' && option != 's';
      are_anchors_per_line_ = option != 'p' && option != 's';
    } else if (option == 'x' || option == 't') {
      is_expanded_ = option == 'x';
    } else if (option == 'q') {
      is_literal_ = true;
    } else if (option == 'b' || option == 'e') {
      throw_unsupported(fmt::format("regular expression option \"{}\"", option));
    } else {
      return false;
    }
    return true;
  }

  void parse_embedded_options() {
    consume_token("***:");
    if (input_.starts_with("(?") && input_.size() > 2 && is_letter(input_[2])) {
      input_.remove_prefix(2);
      if (!std::ranges::all_of(consume_while(input_, is_letter),
                               [this](char option) { return apply_option(option); }) ||
          !consume_character(input_, ')')) {
        throw_invalid_regex("invalid embedded option");
      }
    }
  }

  void skip_expanded_space() {
    while (is_expanded_ && !input_.empty() && (is_whitespace(input_[0]) || input_[0] == '#')) {
      const bool is_comment = input_[0] == '#';
      input_.remove_prefix(1);
      consume_while(input_, [is_comment](char next) { return is_comment && next != '\n'; });
    }
  }

  void skip_comments() {
    for (skip_expanded_space(); consume_token("(?#"); skip_expanded_space()) {
      consume_while(input_, [](char next) { return next != ')'; });
      consume_token(")");
    }
  }

  char32_t consume_code_point() {
    const std::string_view character = input_.substr(0, get_character_size(input_[0]));
    input_.remove_prefix(character.size());
    return decode_code_point(character);
  }

  RegexNode parse_alternation(int depth) {
    check_stack_space();
    if (depth > max_nesting_depth) {
      throw_invalid_regex(fmt::format("parentheses are nested over {} deep", max_nesting_depth));
    }
    RegexNode node{.kind = Kind::alternation, .traits = {MatchPreference::longest}};
    do {
      node.children.push_back(parse_sequence(depth));
      node.traits = combine_traits(node.traits, node.children.back().traits);
    } while (consume_character(input_, '|'));
    return node.children.size() == 1 ? std::move(node.children[0]) : std::move(node);
  }

  RegexNode parse_sequence(int depth) {
    RegexNode sequence;
    while (true) {
      if (++atom_count_ > max_atom_count) {
        throw_invalid_regex(fmt::format("the pattern has over {} elements", max_atom_count));
      }
      if (!is_literal_) {
        skip_comments();
      }
      if (is_literal_ ? input_.empty() : is_at_sequence_end()) {
        return sequence;
      }
      RegexNode item = is_literal_ ? make_literal(consume_code_point()) : parse_atom(depth);
      if (!is_literal_ && item.kind != Kind::constraint && item.kind != Kind::lookaround) {
        item = parse_quantifier(std::move(item), sequence.traits);
      }
      sequence.traits = combine_traits(sequence.traits, item.traits);
      sequence.children.push_back(std::move(item));
    }
  }

  [[nodiscard]] bool is_at_sequence_end() const {
    return input_.empty() || input_[0] == '|' || input_[0] == ')';
  }

  // A brace is an ordinary character unless a digit follows it.
  bool consume_bound_start() {
    const std::string_view start = input_;
    if (consume_character(input_, '{')) {
      skip_expanded_space();
      if (!input_.empty() && is_digit(input_[0])) {
        return true;
      }
    }
    input_ = start;
    return false;
  }

  std::optional<int> parse_count() {
    std::optional<int> count;
    for (skip_expanded_space(); !input_.empty() && is_digit(input_[0]); skip_expanded_space()) {
      count = count.value_or(0) * 10 + (input_[0] - '0');
      input_.remove_prefix(1);
      if (*count > max_repetition_count) {
        throw_invalid_regex("invalid repetition count(s)");
      }
    }
    return count;
  }

  RegexNode parse_quantifier(RegexNode atom, RegexTraits preceding_traits) {
    skip_comments();
    int min_count = 0;
    int max_count = unbounded_repetition;
    bool has_preference = true;
    if (consume_bound_start()) {
      min_count = parse_count().value_or(0);
      has_preference = consume_character(input_, ',');
      max_count = has_preference ? parse_count().value_or(unbounded_repetition) : min_count;
      if (!consume_character(input_, '}') ||
          (max_count != unbounded_repetition && max_count < min_count)) {
        throw_invalid_regex("invalid repetition count(s)");
      }
    } else if (consume_character(input_, '+')) {
      min_count = 1;
    } else if (consume_character(input_, '?')) {
      max_count = 1;
    } else if (!consume_character(input_, '*')) {
      return atom;
    }
    const bool is_greedy = !consume_character(input_, '?');
    if (max_count == 0) {
      return {};
    }
    const RegexTraits atom_traits = atom.traits;
    RegexNode node = make_parent(Kind::repetition, std::move(atom));
    node.min_count = min_count;
    node.max_count = max_count;
    if (has_preference) {
      node.traits = combine_traits(
          {is_greedy ? MatchPreference::longest : MatchPreference::shortest}, atom_traits);
    }
    // PostgreSQL ignores the preference of {1,1} on an atom that has none, if the atom ends its
    // branch and is matched apart from the preceding atoms.
    skip_comments();
    if (min_count == 1 && max_count == 1 && atom_traits.preference == MatchPreference::none &&
        is_at_sequence_end() &&
        (atom_traits.has_captures ||
         (node.traits.preference != preceding_traits.preference &&
          preceding_traits.preference != MatchPreference::none && !preceding_traits.has_captures &&
          !preceding_traits.has_mixed_preferences))) {
      node.traits = atom_traits;
    }
    return node;
  }

  RegexNode parse_atom(int depth) {
    if (input_.substr(0, 1).find_first_of("*+?") == 0 || consume_bound_start()) {
      throw_invalid_regex("quantifier operand invalid");
    }
    if (const std::optional<RegexConstraint> constraint = consume_constraint()) {
      if (*constraint >= RegexConstraint::word_start && !locale_.is_text_ascii) {
        return make_unicode_word_constraint(*constraint);
      }
      return {.kind = Kind::constraint, .constraint = *constraint};
    }
    if (consume_character(input_, '(')) {
      return parse_group(depth);
    }
    if (consume_character(input_, '[')) {
      return parse_brackets();
    }
    if (consume_character(input_, '.')) {
      return make_characters({}, /*is_negated=*/true);
    }
    if (std::optional<CodePointRanges> ranges = consume_class_escape()) {
      return make_characters(std::move(*ranges), /*is_negated=*/false);
    }
    return make_literal(parse_character());
  }

  std::optional<RegexConstraint> consume_constraint() {
    using enum RegexConstraint;
    const std::pair<std::string_view, RegexConstraint> constraints[] = {
        {"^", are_anchors_per_line_ ? line_start : text_start},
        {"$", are_anchors_per_line_ ? line_end : text_end},
        {"\\A", text_start},
        {"\\Z", text_end},
        {"\\m", word_start},
        {"\\M", word_end},
        {"[[:<:]]", word_start},
        {"[[:>:]]", word_end},
        {"\\y", word_boundary},
        {"\\Y", not_word_boundary}};
    for (const auto& [text, constraint] : constraints) {
      if (consume_token(text)) {
        return constraint;
      }
    }
    return std::nullopt;
  }

  RegexNode parse_group(int depth) {
    const bool looks_behind = input_.starts_with("?<");
    const bool is_negated = consume_token("?!") || consume_token("?<!");
    const bool is_lookaround = is_negated || consume_token("?=") || consume_token("?<=");
    // No group inside a lookaround captures.
    lookaround_depth_ += is_lookaround ? 1 : 0;
    const std::size_t capture_number =
        is_lookaround || consume_token("?:") || lookaround_depth_ > 0 ? 0 : ++capture_count_;
    RegexNode node = parse_alternation(depth + 1);
    if (!consume_character(input_, ')')) {
      throw_invalid_regex("parentheses () not balanced");
    }
    if (is_lookaround) {
      --lookaround_depth_;
      node = make_parent(Kind::lookaround, std::move(node));
      node.traits = {};
      node.looks_behind = looks_behind;
      node.is_negated = is_negated;
    }
    if (capture_number != 0) {
      node = make_parent(Kind::capture, std::move(node));
      node.capture_number = capture_number;
      node.traits.has_captures = true;
    }
    return node;
  }

  std::optional<CodePointRanges> consume_class_escape() {
    if (input_.size() < 2 || input_[0] != '\\') {
      return std::nullopt;
    }
    const char letter = absl::ascii_tolower(input_[1]);
    if (letter != 'd' && letter != 's' && letter != 'w') {
      return std::nullopt;
    }
    const bool is_complement = letter != input_[1];
    input_.remove_prefix(2);
    CodePointRanges ranges = get_class_ranges(letter == 'd'   ? "digit"
                                              : letter == 's' ? "space"
                                                              : "word");
    return is_complement ? complement_ranges(std::move(ranges)) : ranges;
  }

  char32_t parse_hexadecimal(std::size_t min_digit_count, std::size_t max_digit_count) {
    const std::string_view digits = consume_while(
        input_, [&](char digit) { return absl::ascii_isxdigit(digit) && max_digit_count-- > 0; });
    std::uint32_t value = 0;
    if (digits.size() < min_digit_count ||
        std::from_chars(digits.begin(), digits.end(), value, 16).ec != std::errc() ||
        value >= INT32_MAX) {
      throw_invalid_regex("invalid escape \\ sequence");
    }
    return value;
  }

  // Parses a character, or an escape that stands for one.
  char32_t parse_character() {
    if (!consume_character(input_, '\\')) {
      return consume_code_point();
    }
    if (input_.empty() || input_ == "c") {
      throw_invalid_regex("invalid escape \\ sequence");
    }
    const char letter = input_[0];
    const char32_t code_point = consume_code_point();
    if (!is_letter(letter) && !is_digit(letter)) {
      return code_point;
    }
    if (const std::size_t index = "abBefnrtv"sv.find(letter); index != std::string_view::npos) {
      return U"\a\b\\\x1b\f\n\r\t\v"[index];
    }
    switch (letter) {
      case 'c':
        return consume_code_point() & 0x1FU;
      case 'u':
        return parse_hexadecimal(4, 4);
      case 'U':
        return parse_hexadecimal(8, 8);
      case 'x':
        return parse_hexadecimal(1, 255);
      case '0':
        return parse_octal_digits();
      default:
        if (is_digit(letter)) {
          throw_unsupported("a back-reference in a regular expression");
        }
        throw_invalid_regex("invalid escape \\ sequence");
    }
  }

  char32_t parse_octal_digits() {
    char32_t value = 0;
    for (int count = 0; count < 2 && input_.find_first_of("01234567") == 0; ++count) {
      value = value * 8 + (consume_code_point() - U'0');
    }
    return value;
  }

  std::optional<CodePointRanges> consume_bracket_class() {
    if (input_.starts_with("[.") || input_.starts_with("[=")) {
      throw_unsupported("a collating element in a bracket expression");
    }
    if (!consume_token("[:")) {
      return consume_class_escape();
    }
    const std::size_t end = input_.find(":]");
    if (end == std::string_view::npos) {
      throw_invalid_regex("brackets [] not balanced");
    }
    return get_class_ranges(std::exchange(input_, input_.substr(end + 2)).substr(0, end));
  }

  RegexNode parse_brackets() {
    const bool is_negated = consume_character(input_, '^');
    const auto is_at_range_operator = [this] {
      return input_.size() > 1 && input_[0] == '-' && input_[1] != ']';
    };
    CodePointRanges ranges;
    for (bool is_first = true; is_first || !consume_character(input_, ']'); is_first = false) {
      if (input_.empty()) {
        throw_invalid_regex("brackets [] not balanced");
      }
      if (!is_first && is_at_range_operator()) {
        throw_invalid_regex("invalid character range");
      }
      if (ranges.size() > max_atom_count) {
        throw_invalid_regex(fmt::format("the pattern has over {} elements", max_atom_count));
      }
      if (const std::optional<CodePointRanges> class_ranges = consume_bracket_class()) {
        ranges.insert(ranges.end(), class_ranges->begin(), class_ranges->end());
        continue;
      }
      const char32_t first = parse_character();
      char32_t last = first;
      if (is_at_range_operator()) {
        input_.remove_prefix(1);
        const bool ends_in_class = consume_bracket_class().has_value();
        last = ends_in_class ? first : parse_character();
        if (ends_in_class || last < first) {
          throw_invalid_regex("invalid character range");
        }
      }
      ranges.emplace_back(first, last);
    }
    return make_characters(std::move(ranges), is_negated);
  }

  [[nodiscard]] RegexNode make_literal(char32_t code_point) const {
    return make_characters({{code_point, code_point}}, /*is_negated=*/false);
  }

  [[nodiscard]] RegexNode make_characters(CodePointRanges ranges, bool is_negated) const {
    if (ignores_case_ && locale_.collation.has_unicode_rules()) {
      add_unicode_cases(ranges);
    } else if (ignores_case_) {
      add_other_case(ranges);
    }
    if (is_negated && is_newline_excluded_) {
      ranges.emplace_back(U'\n', U'\n');
    }
    normalize_ranges(ranges);
    return {.kind = Kind::characters,
            .ranges = is_negated ? complement_ranges(std::move(ranges)) : std::move(ranges)};
  }

  std::string_view input_;
  RegexLocale locale_;
  bool has_unicode_classes_ = false;
  std::size_t capture_count_ = 0;
  std::size_t atom_count_ = 0;
  int lookaround_depth_ = 0;
  bool ignores_case_ = false;
  bool is_newline_excluded_ = false;
  bool are_anchors_per_line_ = false;
  bool is_expanded_ = false;
  bool is_literal_ = false;
};

}  // namespace

RegexTraits combine_traits(RegexTraits first, RegexTraits second) {
  const bool has_first = first.preference != MatchPreference::none;
  const bool has_conflict = has_first && second.preference != MatchPreference::none &&
                            second.preference != first.preference;
  return {has_first ? first.preference : second.preference,
          first.has_mixed_preferences || second.has_mixed_preferences || has_conflict,
          first.has_captures || second.has_captures};
}

ParsedRegex parse_regex(std::string_view pattern, std::string_view flags, RegexLocale locale) {
  return RegexParser(pattern, flags, locale).parse_pattern();
}

void throw_invalid_regex(std::string_view reason) {
  throw_sql_error(SqlState::invalid_regular_expression, "invalid regular expression: {}", reason);
}

}  // namespace quorate::sql
