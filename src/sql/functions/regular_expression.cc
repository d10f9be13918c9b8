#include "sql/functions/regular_expression.h"

#include <algorithm>
#include <mutex>
#include <vector>

#include <fmt/format.h>
#include <re2/re2.h>

#include "sql/types/evaluation_scope.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/sql_error.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_pattern_size = 1U << 20U;
constexpr std::size_t cache_capacity = 16;
// RE2's limit on the product of nested repetition counts.
constexpr int max_nested_repetition_count = 1000;
constexpr std::int64_t max_program_memory = 2 << 20;
// RE2 cannot be interrupted, and without its DFA takes up to 7 ns per instruction and byte. Above
// this product of both, it may search only as long as the DFA works.
constexpr std::size_t max_search_work = std::size_t{16} << 20U;
constexpr int max_cache_reset_count = 4;
// Enough for a pattern that fits max_program_memory. Such an automaton lasts for one search.
constexpr std::size_t max_search_state_count = 400'000;
constexpr std::size_t max_unchecked_search_work = std::size_t{128} << 10U;

std::string_view consume_one_character(std::string_view& input) {
  const std::string_view character = input.substr(0, get_character_size(input[0]));
  input.remove_prefix(character.size());
  return character;
}

// Thrown through RE2, which has no other way to end a search. It holds its locks in scoped objects.
struct SearchAbandonedError : std::exception {};

// Set during a search that may be abandoned.
thread_local std::optional<int> remaining_reset_count;

void install_search_hooks() {
  re2::hooks::SetDFAStateCacheResetHook([](const re2::hooks::DFAStateCacheReset&) {
    if (remaining_reset_count && --*remaining_reset_count < 0) {
      throw SearchAbandonedError();
    }
  });
  re2::hooks::SetDFASearchFailureHook([](const re2::hooks::DFASearchFailure&) {
    if (remaining_reset_count) {
      throw SearchAbandonedError();
    }
  });
}

struct CacheEntry {
  std::string pattern;
  std::string flags;
  RegexLocale locale;
  std::shared_ptr<const RegularExpression> expression;
};

}  // namespace

RegularExpression::RegularExpression(ParsedRegex parsed)
    : capture_count_(parsed.capture_count),
      prefers_shortest_(parsed.root.traits.preference == MatchPreference::shortest),
      root_(std::move(parsed.root)) {
  static std::once_flag hooks_flag;
  std::call_once(hooks_flag, install_search_hooks);
  std::string pattern = "(?m)";
  append_search_pattern(pattern, root_, max_nested_repetition_count);
  re2::RE2::Options options;
  options.set_log_errors(false);
  options.set_max_mem(max_program_memory * (parsed.has_unicode_classes ? 4 : 1));
  options.set_longest_match(!prefers_shortest_ && !is_search_approximate_);
  search_ = std::make_unique<const re2::RE2>(pattern, options);
  if (!search_->ok()) {
    throw_invalid_regex("regular expression is too complex");
  }
  if (capture_count_ > 0 || prefers_shortest_ || is_search_approximate_) {
    automaton_.emplace(root_);
  }
}

RegularExpression::~RegularExpression() = default;

void RegularExpression::append_search_pattern(std::string& output, const RegexNode& node,
                                              int max_count) {
  if (node.kind == RegexNode::Kind::characters) {
    output += node.ranges.empty() ? "[^\\x00-\\x{10ffff}" : "[";
    for (const auto& [first, last] : node.ranges) {
      output += fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", std::uint32_t{first}, std::uint32_t{last});
    }
    output += ']';
    return;
  }
  if (node.kind == RegexNode::Kind::constraint) {
    // RE2 has one assertion for both ends of a word, and its \B also holds inside a character.
    static constexpr std::string_view assertions[] = {"\\A", "\\z", "^",   "$",
                                                      "\\b", "\\b", "\\b", "\\B"};
    output += assertions[static_cast<std::size_t>(node.constraint)];
    is_search_approximate_ |= node.constraint == RegexConstraint::word_start ||
                              node.constraint == RegexConstraint::word_end ||
                              node.constraint == RegexConstraint::not_word_boundary;
    return;
  }
  if (node.kind == RegexNode::Kind::lookaround) {
    is_search_approximate_ = true;
    return;
  }
  const int count = std::max({node.min_count, node.max_count, 1});
  // RE2 merges adjacent repetitions of one character class, and compiles the result in quadratic
  // time, during which it cannot be interrupted. It merges none across a capture.
  if (node.kind == RegexNode::Kind::repetition) {
    mergeable_count_ += count;
  }
  const bool separates_repetitions = mergeable_count_ > max_nested_repetition_count;
  if (separates_repetitions) {
    mergeable_count_ = 0;
  }
  output += separates_repetitions ? "(" : "(?:";
  for (const RegexNode& child : node.children) {
    if (node.kind == RegexNode::Kind::alternation && &child != node.children.data()) {
      output += '|';
    }
    append_search_pattern(output, child, count > max_count ? max_count : max_count / count);
  }
  output += ')';
  if (count > max_count) {
    output += node.min_count == 0 ? "*?" : "+?";
    is_search_approximate_ = true;
  } else if (node.kind == RegexNode::Kind::repetition) {
    // Non-greedy quantifiers keep the search for a shortest match from reading far past its end.
    output +=
        fmt::format("{{{},{}}}{}", node.min_count,
                    node.max_count == unbounded_repetition ? "" : std::to_string(node.max_count),
                    prefers_shortest_ ? "?" : "");
  }
}

std::optional<bool> RegularExpression::try_search(
    std::string_view text, std::size_t offset, std::string_view* match,
    absl::FunctionRef<void()> check_interrupts) const {
  const std::size_t work = (text.size() - offset) * search_->ProgramSize();
  if (work > max_unchecked_search_work) {
    check_interrupts();
  }
  try {
    const ScopedAssignment limit(remaining_reset_count, work > max_search_work
                                                            ? std::optional(max_cache_reset_count)
                                                            : std::nullopt);
    re2::StringPiece candidate;
    const bool is_found = search_->Match(text, offset, text.size(), re2::RE2::UNANCHORED,
                                         &candidate, match != nullptr ? 1 : 0);
    if (match != nullptr) {
      *match = {candidate.data(), candidate.size()};
    }
    return is_found;
  } catch (const SearchAbandonedError&) {
    return std::nullopt;
  }
}

bool RegularExpression::has_match(std::string_view text,
                                  absl::FunctionRef<void()> check_interrupts) const {
  if (is_search_approximate_) {
    std::string_view match;
    return find_match(text, 0, {&match, 1}, check_interrupts);
  }
  const std::optional<bool> is_found = try_search(text, 0, nullptr, check_interrupts);
  return is_found
             ? *is_found
             : RegexSimulator(RegexAutomaton(root_, max_search_state_count), text, check_interrupts)
                   .find_match_start(0)
                   .has_value();
}

bool RegularExpression::find_match(std::string_view text, std::size_t offset,
                                   std::span<std::string_view> groups,
                                   absl::FunctionRef<void()> check_interrupts) const {
  const auto set_groups = [&](RegexSimulator& simulator, std::size_t begin, std::size_t end) {
    std::ranges::fill(groups, std::string_view());
    groups[0] = text.substr(begin, end - begin);
    if (groups.size() > 1) {
      simulator.find_captures(begin, end, groups);
    }
  };
  const bool is_end_known = !prefers_shortest_ && !is_search_approximate_;
  while (offset <= text.size()) {
    std::string_view candidate;
    const std::optional<bool> is_found = try_search(text, offset, &candidate, check_interrupts);
    if (!is_found) {
      const RegexAutomaton automaton(root_, max_search_state_count);
      RegexSimulator simulator(automaton, text, check_interrupts);
      const std::optional<std::size_t> begin = simulator.find_match_start(offset);
      if (begin) {
        set_groups(simulator, *begin, simulator.find_match_end(*begin).value());
      }
      return begin.has_value();
    }
    if (!*is_found) {
      return false;
    }
    const auto begin = static_cast<std::size_t>(candidate.data() - text.data());
    if (is_end_known && groups.size() == 1) {
      groups[0] = text.substr(begin, candidate.size());
      return true;
    }
    offset = begin + 1;
    if (begin < text.size() && is_continuation_byte(text[begin])) {
      continue;
    }
    RegexSimulator simulator(automaton_.value(), text, check_interrupts);
    if (const std::optional<std::size_t> end =
            is_end_known ? begin + candidate.size() : simulator.find_match_end(begin)) {
      set_groups(simulator, begin, *end);
      return true;
    }
    check_interrupts();
  }
  return false;
}

std::shared_ptr<const RegularExpression> compile_regular_expression(std::string_view pattern,
                                                                    std::string_view flags,
                                                                    CollationId collation,
                                                                    std::string_view text) {
  const RegexLocale locale{collation, !collation.has_unicode_rules() || is_ascii_text(text)};
  // Most recently used first.
  thread_local std::vector<CacheEntry> cache;
  auto entry = std::ranges::find_if(cache, [&](const CacheEntry& candidate) {
    return candidate.pattern == pattern && candidate.flags == flags && candidate.locale == locale;
  });
  if (entry == cache.end()) {
    if (pattern.size() > max_pattern_size) {
      throw_invalid_regex(fmt::format("pattern exceeds {} bytes", max_pattern_size));
    }
    auto expression =
        std::make_shared<const RegularExpression>(parse_regex(pattern, flags, locale));
    cache.resize(std::min(cache.size() + 1, cache_capacity));
    entry = cache.end() - 1;
    *entry = {std::string(pattern), std::string(flags), locale, std::move(expression)};
  }
  std::rotate(cache.begin(), entry, entry + 1);
  return cache[0].expression;
}

std::string convert_similar_pattern(std::string_view pattern, std::string_view escape) {
  std::string output = "^(?:";
  // Counts [:class:] too.
  int bracket_depth = 0;
  // A "]" before the first member of a bracket expression is itself a member.
  bool has_bracket_member = false;
  int separator_count = 0;
  for (StepCounter steps; !pattern.empty(); steps.count_step(output.size())) {
    const std::string_view character = consume_one_character(pattern);
    if (character == escape) {
      if (bracket_depth == 0 && consume_character(pattern, '"')) {
        if (++separator_count > 2) {
          throw_sql_error(SqlState::invalid_use_of_escape_character,
                          "SQL regular expression may not contain more than two "
                          "escape-double-quote separators");
        }
        output += separator_count == 1 ? "){1,1}?(" : "){1,1}(?:";
      } else if (!pattern.empty()) {
        output.append("\\").append(consume_one_character(pattern));
        has_bracket_member = true;
      }
    } else if (bracket_depth > 0) {
      output += character == "\\" ? "\\\\" : character;
      bracket_depth += character == "[" ? 1 : character == "]" && has_bracket_member ? -1 : 0;
      has_bracket_member = true;
    } else if (character == "[") {
      output += escape != "^" && consume_character(pattern, '^') ? "[^" : "[";
      bracket_depth = 1;
      has_bracket_member = false;
    } else if (character == "%" || character == "_" || character == "(") {
      output += character == "%" ? ".*" : character == "_" ? "." : "(?:";
    } else {
      output.append(character.find_first_of("\\.^$") == 0 ? "\\" : "").append(character);
    }
  }
  return output + ")$";
}

}  // namespace quorate::sql
