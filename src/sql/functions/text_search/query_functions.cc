// The functions that make and combine values of tsquery.

#include <algorithm>
#include <set>

#include "sql/functions/text_search/matching.h"
#include "sql/functions/text_search/registration.h"
#include "sql/types/collation.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;
using Kind = SearchQuery::Kind;

// Joins the words of `operand.text` by `kind`. They keep its weights and prefix flag.
SearchQuery analyze_operand(const TextAnalyzer& analyzer, SearchQuery operand, Kind kind) {
  std::vector<Lexeme> lexemes;
  analyzer.append_lexemes(lexemes, operand.text);
  operand.kind = Kind::lexeme;
  SearchQuery result;
  for (int last_position = 0; Lexeme & lexeme : lexemes) {
    operand.text = std::move(lexeme.text);
    const int position = lexeme.positions[0].position;
    result = result.is_empty()
                 ? operand
                 : combine_queries(kind, std::move(result), operand, position - last_position);
    last_position = position;
  }
  return result;
}

Value convert_query(const Call& call) {
  const TextAnalyzer analyzer = TextAnalyzer::from_call(call);
  return encode_search_query(remove_stop_words(
      parse_search_query(call.arguments.back().get_string(), [&](SearchQuery operand) {
        return analyze_operand(analyzer, std::move(operand), Kind::phrase);
      })));
}

template <Kind kind>
Value convert_plain_text(const Call& call) {
  return encode_search_query(
      analyze_operand(TextAnalyzer::from_call(call),
                      {.text = std::string(call.arguments.back().get_string())}, kind));
}

// Words, "phrases", -negations and OR. No input is an error.
class WebSearchParser {
 public:
  explicit WebSearchParser(const Call& call)
      : analyzer_(TextAnalyzer::from_call(call)), input_(call.arguments.back().get_string()) {}

  SearchQuery parse_alternatives() {
    SearchQuery query = parse_terms();
    while (!input_.empty()) {
      input_.remove_prefix(2);
      query = combine_queries(Kind::disjunction, std::move(query), parse_terms());
    }
    return query;
  }

 private:
  static bool is_separator(char byte) {
    return is_whitespace(byte) || std::string_view("!&|()<").find(byte) != std::string_view::npos;
  }

  [[nodiscard]] bool is_at_disjunction() const {
    if (input_.size() < 3 || convert_to_lower_case(input_.substr(0, 2)) != "or") {
      return false;
    }
    const char next = input_[2];
    return next != '-' && next != '_' && !is_letter(next) && !is_digit(next) &&
           !(analyzer_.character_rules && is_unicode_letter(decode_code_point(input_.substr(2)))) &&
           !trim_whitespace(input_.substr(2 + get_character_size(next))).empty();
  }

  SearchQuery parse_terms() {
    SearchQuery query = parse_term();
    while (consume_while(input_, is_separator), !input_.empty() && !is_at_disjunction()) {
      query = combine_queries(Kind::conjunction, std::move(query), parse_term());
    }
    return query;
  }

  SearchQuery parse_term() {
    auto negation_count = std::ranges::count(
        consume_while(input_, [](char byte) { return byte == '-' || is_separator(byte); }), '-');
    const bool is_quoted = consume_character(input_, '"');
    const std::string_view text = consume_while(input_, [&, is_first = true](char byte) mutable {
      return byte != '"' &&
             (is_quoted || std::exchange(is_first, false) || (byte != ':' && !is_separator(byte)));
    });
    std::ignore = is_quoted && consume_character(input_, '"');
    SearchQuery term = analyze_operand(analyzer_, {.text = std::string(text)}, Kind::phrase);
    while (negation_count-- > 0) {
      term = negate_query(std::move(term));
    }
    return term;
  }

  TextAnalyzer analyzer_;
  std::string_view input_;
};

template <Kind kind>
Value combine_arguments(const Call& call) {
  const int distance =
      call.get_argument_count() > 2 ? check_phrase_distance(call.get_integer(2)) : 1;
  return encode_search_query(remove_stop_words(
      combine_queries(kind, decode_search_query(call[0]), decode_search_query(call[1]), distance)));
}

template <std::size_t container_index>
Value test_containment(const Call& call) {
  const auto collect_words = [](const SearchQuery& query) {
    std::set<std::string> words;
    for (const SearchQuery* lexeme : list_query_lexemes(query)) {
      words.insert(lexeme->text);
    }
    return words;
  };
  return Value::from_bool(
      std::ranges::includes(collect_words(decode_search_query(call[container_index])),
                            collect_words(decode_search_query(call[1 - container_index]))));
}

// Empty if any document can match.
SearchQuery remove_negations(SearchQuery query) {
  if (query.operands.size() < 2) {
    return query.kind == Kind::lexeme ? query : SearchQuery();
  }
  SearchQuery left = remove_negations(std::move(query.operands[0]));
  SearchQuery right = remove_negations(std::move(query.operands[1]));
  if (!left.is_empty() && !right.is_empty()) {
    return combine_queries(query.kind, std::move(left), std::move(right), query.distance);
  }
  return query.kind == Kind::disjunction ? SearchQuery()
                                         : std::move(left.is_empty() ? right : left);
}

Value format_indexable_part(const Call& call) {
  std::string text;
  append_query_text(text, remove_negations(decode_search_query(call[0])));
  return Value::from_string(text.empty() && count_query_nodes(call[0]) > 0 ? "T" : text);
}

Value test_text_match(const Call& call) {
  std::vector<Lexeme> lexemes;
  TextAnalyzer::from_call(call).append_lexemes(lexemes, call.get_string(0));
  const Value query = call.function.argument_types[1].is(types::tsquery)
                          ? call[1]
                          : convert_plain_text<Kind::conjunction>(call);
  return Value::from_bool(
      test_search_query(*decode_cached_query(query), make_document_vector(std::move(lexemes))));
}

}  // namespace

void register_query_functions(FunctionRegistry& registry) {
  using namespace types;
  add_comparison_operators(registry, tsquery);
  add_language_function(registry, "to_tsquery", {text}, tsquery, convert_query);
  add_language_function(registry, "plainto_tsquery", {text}, tsquery,
                        convert_plain_text<Kind::conjunction>);
  add_language_function(registry, "phraseto_tsquery", {text}, tsquery,
                        convert_plain_text<Kind::phrase>);
  add_language_function(registry, "websearch_to_tsquery", {text}, tsquery, [](const Call& call) {
    return encode_search_query(remove_stop_words(WebSearchParser(call).parse_alternatives()));
  });
  registry.add_operator("&&", {tsquery, tsquery}, tsquery, combine_arguments<Kind::conjunction>);
  registry.add_operator("||", {tsquery, tsquery}, tsquery, combine_arguments<Kind::disjunction>);
  registry.add_operator("<->", {tsquery, tsquery}, tsquery, combine_arguments<Kind::phrase>);
  registry.add_function("tsquery_phrase", {tsquery, tsquery, int4}, tsquery,
                        combine_arguments<Kind::phrase>, one_optional_parameter);
  registry.add_operator("!!", {tsquery}, tsquery, [](const Call& call) {
    return encode_search_query(remove_stop_words(negate_query(decode_search_query(call[0]))));
  });
  registry.add_operator("@>", {tsquery, tsquery}, boolean, test_containment<0>);
  registry.add_operator("<@", {tsquery, tsquery}, boolean, test_containment<1>);
  registry.add_operator("@@", {text, tsquery}, boolean, test_text_match, default_language_options);
  registry.add_operator("@@", {text, text}, boolean, test_text_match, default_language_options);
  registry.add_function("numnode", {tsquery}, int4, [](const Call& call) {
    return Value::from_integer(count_query_nodes(call[0]));
  });
  registry.add_function("querytree", {tsquery}, text, format_indexable_part);
}

}  // namespace quorate::sql
