// LIKE, SIMILAR TO and the regular expression functions.

#include <algorithm>

#include "sql/functions/builtins.h"
#include "sql/functions/regular_expression.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

constexpr std::size_t interrupt_check_interval = 1U << 14U;

[[noreturn]] void throw_trailing_escape() {
  throw_sql_error(SqlState::invalid_escape_sequence,
                  "LIKE pattern must not end with escape character");
}

// Only the latest % is retried: whatever an earlier one could match, the latest can match too.
// Skips the positions of `text` at which a literal first byte of `pattern` cannot match.
std::string_view skip_to_candidate(std::string_view text, std::string_view pattern) {
  const char first = pattern[0];
  return first == '%' || first == '_' || first == '\\'
             ? text
             : text.substr(std::min(text.find(first), text.size()));
}

bool match_like(std::string_view text, std::string_view pattern, const FunctionCall& call) {
  const bool is_binary = call.function.argument_types[0].is(types::bytea);
  const auto skip_character = [is_binary](std::string_view& input) {
    input.remove_prefix(is_binary ? 1 : std::min(get_character_size(input[0]), input.size()));
  };
  std::optional<std::string_view> retry_pattern;
  std::string_view retry_text;
  for (std::size_t step_count = 1; !text.empty(); ++step_count) {
    if (step_count % interrupt_check_interval == 0) {
      check_interrupts(call);
    }
    if (consume_character(pattern, '%')) {
      if (pattern.empty()) {
        return true;
      }
      retry_pattern = pattern;
      retry_text = text = skip_to_candidate(text, pattern);
    } else if (consume_character(pattern, '_')) {
      skip_character(text);
    } else if (consume_character(pattern, '\\') && pattern.empty()) {
      throw_trailing_escape();
    } else if (consume_character(pattern, text[0])) {
      text.remove_prefix(1);
    } else if (retry_pattern) {
      skip_character(retry_text);
      pattern = *retry_pattern;
      retry_text = text = skip_to_candidate(retry_text, pattern);
    } else {
      return false;
    }
  }
  // PostgreSQL also reports an escape that directly follows the wildcards that ended the text.
  if (retry_pattern && pattern.ends_with('\\') && pattern.find('_') == std::string_view::npos &&
      retry_pattern->find_first_not_of("%_") == retry_pattern->size() - 1) {
    throw_trailing_escape();
  }
  return pattern.find_first_not_of('%') == std::string_view::npos;
}

template <bool ignores_case, bool is_negated>
Value test_like(const FunctionCall& call) {
  const auto get_lower_case = [&](std::size_t index) {
    return convert_case(call.get_string(index), LetterCase::lower, call.function.collation);
  };
  const bool is_match = ignores_case ? match_like(get_lower_case(0), get_lower_case(1), call)
                                     : match_like(call.get_string(0), call.get_string(1), call);
  return Value::from_bool(is_match != is_negated);
}

std::string_view get_escape_argument(const FunctionCall& call, std::size_t index) {
  const std::string_view escape = index < call.get_argument_count() ? call.get_string(index) : "\\";
  if (count_characters(escape) > 1) {
    throw SqlError(SqlState::invalid_escape_sequence, "invalid escape string")
        .with_hint("Escape string must be empty or one character.");
  }
  return escape;
}

// Rewrites a LIKE pattern to use the backslash as its escape character.
Value convert_like_escape(const FunctionCall& call) {
  const std::string_view escape = get_escape_argument(call, 1);
  std::string output;
  bool is_escaped = false;
  for (std::string_view input = call.get_string(0); !input.empty();) {
    const bool is_escape = !is_escaped && !escape.empty() && input.starts_with(escape);
    if (is_escape || (!is_escaped && input[0] == '\\')) {
      output += '\\';
    }
    output += input.substr(0, is_escape ? 0 : 1);
    input.remove_prefix(is_escape ? escape.size() : 1);
    is_escaped = is_escape;
  }
  return Value::from_string(output);
}

template <bool ignores_case, bool is_negated>
Value test_regular_expression(const FunctionCall& call) {
  const auto expression = compile_regular_expression(call.get_string(1), ignores_case ? "i" : "",
                                                     call.function.collation, call.get_string(0));
  return Value::from_bool(
      expression->has_match(call.get_string(0), [&] { check_interrupts(call); }) != is_negated);
}

// Iterates over the matches in the first argument.
class MatchIterator {
 public:
  MatchIterator(const FunctionCall& call, std::string_view pattern, std::string_view flags)
      : call_(call),
        text_(call.get_string(0)),
        expression_(compile_regular_expression(pattern, flags, call.function.collation, text_)),
        groups_(expression_->get_capture_count() + 1) {}

  // Saves the work of finding capture groups, for a caller that reads only whole matches.
  void ignore_captures() { groups_.resize(1); }

  // Skips the characters before the one-based `position`.
  void start_at(std::int64_t position) {
    const auto index = static_cast<std::size_t>(position - 1);
    search_offset_ =
        index > count_characters(text_) ? text_.size() + 1 : find_character_offset(text_, index);
  }

  bool find_next_match() {
    if (++match_count_ % 64 == 0) {
      check_interrupts(call_);
    }
    if (!expression_->find_match(text_, search_offset_, groups_,
                                 [&] { check_interrupts(call_); })) {
      return false;
    }
    search_offset_ = get_end_offset();
    if (groups_[0].empty()) {
      search_offset_ +=
          search_offset_ < text_.size() ? get_character_size(text_[search_offset_]) : 1;
    }
    return true;
  }

  bool find_match(std::int64_t match_number) {
    while (find_next_match()) {
      if (--match_number == 0) {
        return true;
      }
    }
    return false;
  }

  [[nodiscard]] bool has_group(std::size_t index) const {
    return index < groups_.size() && groups_[index].data() != nullptr;
  }
  [[nodiscard]] std::string_view get_group_text(std::size_t index) const {
    return has_group(index) ? groups_[index] : "";
  }
  [[nodiscard]] Value get_group(std::size_t index) const {
    return has_group(index) ? Value::from_string(get_group_text(index)) : Value();
  }
  // The first parenthesized group, or the whole match if the pattern has none.
  [[nodiscard]] std::size_t get_first_group_index() const { return groups_.size() > 1 ? 1 : 0; }
  [[nodiscard]] Value get_group_array() const {
    std::vector<Value> elements;
    for (std::size_t index = get_first_group_index(); index < groups_.size(); ++index) {
      elements.push_back(get_group(index));
    }
    return Value::from_array(std::move(elements));
  }
  [[nodiscard]] std::size_t get_start_offset(std::size_t index = 0) const {
    return static_cast<std::size_t>(groups_[index].data() - text_.data());
  }
  [[nodiscard]] std::size_t get_end_offset(std::size_t index = 0) const {
    return get_start_offset(index) + groups_[index].size();
  }

 private:
  const FunctionCall& call_;
  std::string_view text_;
  std::shared_ptr<const RegularExpression> expression_;
  std::vector<std::string_view> groups_;
  std::size_t search_offset_ = 0;
  std::size_t match_count_ = 0;
};

std::string_view get_flags(const FunctionCall& call, std::size_t index) {
  return index < call.get_argument_count() ? call.get_string(index) : "";
}

bool has_global_flag(std::string_view flags) {
  return flags.find('g') != std::string_view::npos;
}

// For the functions that reject the flag "g".
MatchIterator make_match_iterator(const FunctionCall& call, std::size_t flags_index) {
  const std::string_view flags = get_flags(call, flags_index);
  if (has_global_flag(flags)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "{}() does not support the \"global\" option", call.function.definition->name);
  }
  return {call, call.get_string(1), flags};
}

// An omitted argument defaults to `minimum`.
std::int64_t get_bounded_argument(const FunctionCall& call, std::size_t index,
                                  std::string_view parameter_name, std::int64_t minimum,
                                  std::int64_t maximum = INT32_MAX) {
  const std::int64_t value = index < call.get_argument_count() ? call.get_integer(index) : minimum;
  if (value < minimum || value > maximum) {
    throw_sql_error(SqlState::invalid_parameter_value, "invalid value for parameter \"{}\": {}",
                    parameter_name, value);
  }
  return value;
}

Value extract_match(const FunctionCall& call) {
  const std::string pattern =
      call.get_argument_count() > 2
          ? convert_similar_pattern(call.get_string(1), get_escape_argument(call, 2))
          : std::string(call.get_string(1));
  MatchIterator matches(call, pattern, "");
  return matches.find_next_match() ? matches.get_group(matches.get_first_group_index()) : Value();
}

void append_replacement(std::string& output, std::string_view replacement,
                        const MatchIterator& matches) {
  while (true) {
    output += consume_while(replacement, [](char character) { return character != '\\'; });
    check_value_size(output.size());
    if (!consume_character(replacement, '\\')) {
      return;
    }
    if (consume_character(replacement, '&')) {
      output += matches.get_group_text(0);
    } else if (replacement.find_first_of("123456789") == 0) {
      output += matches.get_group_text(static_cast<std::size_t>(replacement[0] - '0'));
      replacement.remove_prefix(1);
    } else {
      output += '\\';
      std::ignore = consume_character(replacement, '\\');
    }
  }
}

Value replace_matches(const FunctionCall& call) {
  const bool has_start =
      call.get_argument_count() > 3 && call.function.argument_types[3].is(types::int4);
  const std::string_view flags = get_flags(call, has_start ? 5 : 3);
  const std::int64_t start = has_start ? get_bounded_argument(call, 3, "start", 1) : 1;
  // 0 replaces every match.
  const std::int64_t match_number = has_start && call.get_argument_count() > 4
                                        ? get_bounded_argument(call, 4, "n", 0)
                                        : std::int64_t{!has_global_flag(flags)};
  const std::string_view text = call.get_string(0);
  MatchIterator matches(call, call.get_string(1), flags);
  matches.start_at(start);
  if (call.get_string(2).find('\\') == std::string_view::npos) {
    matches.ignore_captures();
  }
  std::string output;
  std::size_t copied_size = 0;
  while (matches.find_match(std::max<std::int64_t>(match_number, 1))) {
    output += text.substr(copied_size, matches.get_start_offset() - copied_size);
    append_replacement(output, call.get_string(2), matches);
    copied_size = matches.get_end_offset();
    if (match_number != 0) {
      break;
    }
  }
  return Value::from_string(output.append(text.substr(copied_size)));
}

std::vector<Value> split_at_matches(const FunctionCall& call) {
  const std::string_view text = call.get_string(0);
  std::vector<Value> parts;
  std::size_t part_offset = 0;
  MatchIterator matches = make_match_iterator(call, 2);
  for (matches.ignore_captures(); matches.find_next_match();) {
    // An empty match at either end, or just after the previous match, does not split.
    if (matches.get_start_offset() < text.size() && matches.get_end_offset() > part_offset) {
      check_value_size(parts.size() * sizeof(Value));
      parts.push_back(
          Value::from_string(text.substr(part_offset, matches.get_start_offset() - part_offset)));
      part_offset = matches.get_end_offset();
    }
  }
  parts.push_back(Value::from_string(text.substr(part_offset)));
  return parts;
}

std::unique_ptr<RowGenerator> generate_matches(const FunctionCall& call) {
  const std::string_view flags = get_flags(call, 2);
  MatchIterator matches(call, call.get_string(1), flags);
  std::vector<Value> rows;
  std::size_t total_size = 0;
  while ((rows.empty() || has_global_flag(flags)) && matches.find_next_match()) {
    total_size += rows.emplace_back(matches.get_group_array()).get_heap_size();
    check_value_size(total_size);
  }
  return make_list_generator(std::move(rows));
}

Value count_matches(const FunctionCall& call) {
  const std::int64_t start = get_bounded_argument(call, 2, "start", 1);
  MatchIterator matches = make_match_iterator(call, 3);
  matches.ignore_captures();
  std::int64_t match_count = 0;
  for (matches.start_at(start); matches.find_next_match();) {
    ++match_count;
  }
  return Value::from_integer(match_count);
}

// regexp_instr has one more parameter than regexp_substr, before the flags.
template <bool returns_position>
Value locate_match(const FunctionCall& call) {
  const std::int64_t start = get_bounded_argument(call, 2, "start", 1);
  const std::int64_t match_number = get_bounded_argument(call, 3, "n", 1);
  const bool returns_end =
      returns_position && get_bounded_argument(call, 4, "endoption", 0, 1) == 1;
  auto group_index =
      static_cast<std::size_t>(get_bounded_argument(call, 5 + returns_position, "subexpr", 0));
  MatchIterator matches = make_match_iterator(call, 4 + returns_position);
  matches.start_at(start);
  group_index = group_index == 1 ? matches.get_first_group_index() : group_index;
  if (!matches.find_match(match_number) || !matches.has_group(group_index)) {
    return returns_position ? Value::from_integer(0) : Value();
  }
  if (!returns_position) {
    return matches.get_group(group_index);
  }
  const std::size_t offset =
      returns_end ? matches.get_end_offset(group_index) : matches.get_start_offset(group_index);
  return Value::from_integer(
      static_cast<std::int64_t>(count_characters(call.get_string(0).substr(0, offset))) + 1);
}

void register_regular_expression_functions(FunctionRegistry& registry) {
  using namespace types;
  registry.add_function("substring", {text, text, text}, text, extract_match,
                        one_optional_parameter);
  registry.add_function(
      "regexp_like", {text, text, text}, boolean,
      [](const FunctionCall& call) {
        MatchIterator matches = make_match_iterator(call, 2);
        matches.ignore_captures();
        return Value::from_bool(matches.find_next_match());
      },
      one_optional_parameter);
  registry.add_function(
      "regexp_match", {text, text, text}, text_array,
      [](const FunctionCall& call) {
        MatchIterator matches = make_match_iterator(call, 2);
        return matches.find_next_match() ? matches.get_group_array() : Value();
      },
      one_optional_parameter);
  registry.add_set_returning_function("regexp_matches", {text, text, text}, {{"", text_array}},
                                      generate_matches, one_optional_parameter);
  registry.add_function("regexp_replace", {text, text, text, text}, text, replace_matches,
                        one_optional_parameter);
  registry.add_function("regexp_replace", {text, text, text, int4, int4, text}, text,
                        replace_matches, {.optional_parameter_count = 2});
  registry.add_function(
      "regexp_split_to_array", {text, text, text}, text_array,
      [](const FunctionCall& call) { return Value::from_array(split_at_matches(call)); },
      one_optional_parameter);
  registry.add_set_returning_function(
      "regexp_split_to_table", {text, text, text}, {{"", text}},
      [](const FunctionCall& call) { return make_list_generator(split_at_matches(call)); },
      one_optional_parameter);
  registry.add_function("regexp_count", {text, text, int4, text}, int4, count_matches,
                        {.optional_parameter_count = 2});
  registry.add_function("regexp_substr", {text, text, int4, int4, text, int4}, text,
                        locate_match<false>, {.optional_parameter_count = 4});
  registry.add_function("regexp_instr", {text, text, int4, int4, int4, text, int4}, int4,
                        locate_match<true>, {.optional_parameter_count = 5});
}

}  // namespace

void register_pattern_matching(FunctionRegistry& registry) {
  using namespace types;
  for (const Type type : {text, name, bpchar}) {
    registry.add_operator("~~", {type, text}, boolean, test_like<false, false>);
    registry.add_operator("!~~", {type, text}, boolean, test_like<false, true>);
    registry.add_operator("~~*", {type, text}, boolean, test_like<true, false>);
    registry.add_operator("!~~*", {type, text}, boolean, test_like<true, true>);
    registry.add_operator("~", {type, text}, boolean, test_regular_expression<false, false>);
    registry.add_operator("!~", {type, text}, boolean, test_regular_expression<false, true>);
    registry.add_operator("~*", {type, text}, boolean, test_regular_expression<true, false>);
    registry.add_operator("!~*", {type, text}, boolean, test_regular_expression<true, true>);
  }
  registry.add_operator("~~", {bytea, bytea}, boolean, test_like<false, false>);
  registry.add_operator("!~~", {bytea, bytea}, boolean, test_like<false, true>);
  registry.add_function("like_escape", {text, text}, text, convert_like_escape);
  registry.add_function("like_escape", {bytea, bytea}, bytea, convert_like_escape);
  registry.add_function(
      "similar_to_escape", {text, text}, text,
      [](const FunctionCall& call) {
        return Value::from_string(
            convert_similar_pattern(call.get_string(0), get_escape_argument(call, 1)));
      },
      one_optional_parameter);
  register_regular_expression_functions(registry);
}

}  // namespace quorate::sql
