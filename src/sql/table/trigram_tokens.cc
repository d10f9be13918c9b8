// The tokens of a trigram index. A text has its own trigrams, for the similarity operators, and
// those of its case-folded form, for patterns. They differ only for a few letters, such as ς and İ.

#include <cmath>

#include "sql/functions/text_search/trigrams.h"
#include "sql/table/token_index.h"
#include "sql/types/collation.h"
#include "sql/types/regex_parser.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Two texts that any collation's ILIKE or ~* takes as equal have the same result.
std::string fold_case(std::string_view text) {
  constexpr std::string_view combining_dot = "\u0307";
  const std::string folded = convert_case(convert_case(text, LetterCase::upper, collations::c_utf8),
                                          LetterCase::lower, collations::c_utf8);
  std::string result;
  for (std::size_t start = 0; start < folded.size();) {
    const std::size_t end = std::min(folded.find(combining_dot, start), folded.size());
    result.append(folded, start, end - start);
    start = end + combining_dot.size();
  }
  return result;
}

std::string make_trigram_token(Trigram trigram) {
  return {static_cast<char>(trigram >> 16U), static_cast<char>(trigram >> 8U),
          static_cast<char>(trigram)};
}

// At least `fraction` of the trigrams of `text`.
TokenQuery require_trigrams(std::string_view text, CollationId character_rules,
                            double fraction = 1) {
  std::vector<TokenQuery> operands;
  for (const Trigram trigram : collect_trigrams(text, character_rules)) {
    operands.push_back(TokenQuery::from_token(make_trigram_token(trigram)));
  }
  // A similarity is rounded to a float.
  const double min_count = std::ceil(fraction * static_cast<double>(operands.size()) * (1 - 1e-6));
  return TokenQuery::require_count(static_cast<std::size_t>(min_count), std::move(operands));
}

std::string mark_like_wildcards(std::string_view pattern) {
  std::string text;
  for (bool is_escaped = false; const char byte : pattern) {
    if (is_escaped || byte != '\\') {
      text += !is_escaped && (byte == '%' || byte == '_') ? trigram_wildcard : byte;
    }
    is_escaped = !is_escaped && byte == '\\';
  }
  return text;
}

class RegexAnalyzer {
 public:
  explicit RegexAnalyzer(CollationId character_rules) : character_rules_(character_rules) {}

  TokenQuery analyze_pattern(const RegexNode& root) && {
    add_node(root);
    requirements_.push_back(require_trigrams(text_ + trigram_wildcard, character_rules_));
    return TokenQuery::require_all(std::move(requirements_));
  }

 private:
  // The character to which all of `ranges` fold, or else the wildcard.
  static std::string fold_characters(const CodePointRanges& ranges) {
    std::optional<std::string> common_text;
    for (const auto& [first, last] : ranges) {
      for (char32_t code_point = first; code_point <= last; ++code_point) {
        std::string text;
        append_code_point(text, code_point);
        if (text = fold_case(text); std::exchange(common_text, text).value_or(text) != text) {
          return {trigram_wildcard};
        }
      }
    }
    return common_text.value_or(std::string{trigram_wildcard});
  }

  void add_node(const RegexNode& node) {
    using Kind = RegexNode::Kind;
    EvaluationScope::check_limits(0);
    if (node.kind == Kind::characters) {
      text_ += fold_characters(node.ranges);
    } else if (node.kind == Kind::sequence || node.kind == Kind::capture) {
      std::ranges::for_each(node.children, std::bind_front(&RegexAnalyzer::add_node, this));
    } else if (node.kind == Kind::constraint && node.constraint <= RegexConstraint::line_end) {
      text_ += ' ';
    } else {
      text_ += trigram_wildcard;
    }
    if (node.kind == Kind::alternation || (node.kind == Kind::repetition && node.min_count > 0)) {
      std::vector<TokenQuery> alternatives;
      alternatives.reserve(node.children.size());
      for (const RegexNode& child : node.children) {
        alternatives.push_back(RegexAnalyzer(character_rules_).analyze_pattern(child));
      }
      requirements_.push_back(TokenQuery::require_count(1, std::move(alternatives)));
    }
  }

  CollationId character_rules_;
  std::string text_{trigram_wildcard};
  std::vector<TokenQuery> requirements_;
};

}  // namespace

void visit_trigram_tokens(std::string_view text, CollationId character_rules,
                          absl::FunctionRef<void(std::string_view)> visitor) {
  std::ranges::for_each(collect_trigrams(text, character_rules), visitor, make_trigram_token);
  if (!is_ascii_text(text)) {
    std::ranges::for_each(collect_trigrams(fold_case(text), character_rules), visitor,
                          make_trigram_token);
  }
}

TokenQuery make_trigram_query(std::string_view operator_name, const ResolvedFunction& function,
                              std::string_view operand, const ValueSettings& settings) {
  const CollationId character_rules = function.locale.character_rules;
  if (operator_name.starts_with("~~")) {
    return require_trigrams(fold_case(mark_like_wildcards(operand)), character_rules);
  }
  if (operator_name.starts_with('~')) {
    const RegexLocale locale{function.collation, !function.collation.has_unicode_rules()};
    return RegexAnalyzer(character_rules)
        .analyze_pattern(parse_regex(operand, operator_name == "~*" ? "i" : "", locale).root);
  }
  // Each similarity is at most the share of the operand's trigrams that the text has.
  return require_trigrams(
      operand, character_rules,
      operator_name == "=" ? 1 : settings.similarity_thresholds.at(operator_name.size() - 1));
}

}  // namespace quorate::sql
