#include "sql/planner/pattern_prefix.h"

#include <absl/strings/ascii.h>

namespace quorate::sql {
namespace {

template <bool ignores_case>
Value compute_like_prefix(const FunctionCall& call) {
  const std::string_view pattern = call.get_string(0);
  std::string prefix;
  for (std::size_t index = 0;
       index < pattern.size() && pattern[index] != '%' && pattern[index] != '_'; ++index) {
    index += pattern[index] == '\\' ? 1 : 0;
    if (index == pattern.size()) {
      break;
    }
    if (ignores_case &&
        (absl::ascii_isalpha(pattern[index]) || !absl::ascii_isascii(pattern[index]))) {
      break;
    }
    prefix += pattern[index];
  }
  return Value::from_string(prefix);
}

Value compute_regular_expression_prefix(const FunctionCall& call) {
  const std::string_view pattern = call.get_string(0);
  const auto is_one_of = [&](std::size_t index, std::string_view characters) {
    return index < pattern.size() && characters.find(pattern[index]) != std::string_view::npos;
  };
  std::string prefix;
  const bool is_anchored = pattern.starts_with('^') && pattern.find('|') == std::string_view::npos;
  for (std::size_t index = 1; is_anchored && index < pattern.size(); ++index) {
    const bool is_escaped = pattern[index] == '\\';
    index += is_escaped ? 1 : 0;
    const bool is_literal =
        is_escaped ? index < pattern.size() && absl::ascii_ispunct(pattern[index])
                   : absl::ascii_isascii(pattern[index]) && !is_one_of(index, "^$.[]()*+?{}");
    // A quantifier makes the character optional, also one that follows a (?#comment).
    if (!is_literal || is_one_of(index + 1, "*?{(")) {
      break;
    }
    prefix += pattern[index];
  }
  return Value::from_string(prefix);
}

Value compute_prefix_end(const FunctionCall& call) {
  // UTF-8 has no byte 0xFF.
  return Value::from_string(std::string(call.get_string(0)) + '\xFF');
}

template <Value (*compute_text)(const FunctionCall&)>
ExpressionPtr make_text_call(std::string_view name, const ExpressionPtr& argument) {
  static const FunctionDefinition definition{.name = std::string(name),
                                             .scalar_function = compute_text};
  return make_expression({.kind = ExpressionKind::function,
                          .type = types::text,
                          .arguments = {argument},
                          .function = {&definition, {types::text}, types::text}});
}

}  // namespace

ExpressionPtr match_pattern_prefix(const Expression& condition, const Expression& subject) {
  if (condition.kind != ExpressionKind::function || condition.arguments.size() != 2 ||
      !condition.function.argument_types[0].is(types::text) ||
      !are_expressions_equal(*condition.arguments[0], subject)) {
    return nullptr;
  }
  const std::string& name = condition.function.definition->name;
  const ExpressionPtr& pattern = condition.arguments[1];
  if (name == "~~") {
    return make_text_call<compute_like_prefix<false>>("like_prefix", pattern);
  }
  if (name == "~~*") {
    return make_text_call<compute_like_prefix<true>>("ilike_prefix", pattern);
  }
  if (name == "~") {
    return make_text_call<compute_regular_expression_prefix>("regexp_prefix", pattern);
  }
  return name == "starts_with" || name == "^@" ? pattern : nullptr;
}

ExpressionPtr make_prefix_end(const ExpressionPtr& prefix) {
  return make_text_call<compute_prefix_end>("prefix_end", prefix);
}

}  // namespace quorate::sql
