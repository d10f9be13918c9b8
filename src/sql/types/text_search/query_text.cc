// The text format of tsquery.

#include "sql/types/evaluation_scope.h"
#include "sql/types/stack_check.h"
#include "sql/types/text.h"
#include "sql/types/text_search/query.h"

namespace quorate::sql {
namespace {

using Kind = SearchQuery::Kind;

int get_precedence(Kind kind) {
  return kind == Kind::disjunction   ? 1
         : kind == Kind::conjunction ? 2
         : kind == Kind::phrase      ? 3
                                     : 4;
}

class QueryParser {
 public:
  QueryParser(std::string_view literal, absl::FunctionRef<SearchQuery(SearchQuery)> expand_lexeme)
      : literal_(literal), input_(literal), expand_lexeme_(expand_lexeme) {}

  SearchQuery parse_query() {
    SearchQuery query = peek_character() != '\0' ? parse_operation(1, 1) : SearchQuery();
    require_syntax(peek_character() == '\0');
    return query;
  }

 private:
  char peek_character() {
    consume_while(input_, is_whitespace);
    return input_.empty() ? '\0' : input_[0];
  }

  void require_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_search_syntax_error("tsquery", literal_);
    }
  }

  SearchQuery parse_operation(int min_precedence, int depth) {
    SearchQuery query = parse_operand(depth);
    while (true) {
      const char symbol = peek_character();
      const Kind kind = symbol == '|'   ? Kind::disjunction
                        : symbol == '&' ? Kind::conjunction
                                        : Kind::phrase;
      if ((kind == Kind::phrase && symbol != '<') || get_precedence(kind) < min_precedence) {
        return query;
      }
      input_.remove_prefix(1);
      const int distance = kind == Kind::phrase ? parse_distance() : 0;
      query = combine_queries(kind, std::move(query),
                              parse_operation(get_precedence(kind) + 1, depth), distance);
    }
  }

  int parse_distance() {
    std::int64_t distance = 0;
    const std::string_view digits = consume_while(input_, is_digit);
    for (const char digit : digits) {
      distance = check_phrase_distance(10 * distance + (digit - '0'));
    }
    require_syntax((!digits.empty() || consume_character(input_, '-')) &&
                   consume_character(input_, '>'));
    return digits.empty() ? 1 : static_cast<int>(distance);
  }

  SearchQuery parse_operand(int depth) {
    steps_.count_step();
    if (depth > max_query_depth) {
      return negate_query({.depth = depth});
    }
    require_syntax(peek_character() != '\0' && input_.substr(0, 1).find_first_of(":&|)<") != 0);
    if (consume_character(input_, '!')) {
      return negate_query(parse_operand(depth + 1));
    }
    if (consume_character(input_, '(')) {
      SearchQuery query = parse_operation(1, depth + 1);
      require_syntax(consume_character(input_, ')'));
      return query;
    }
    SearchQuery query{Kind::lexeme, consume_lexeme(input_, ":!&|()<", "tsquery", literal_)};
    for (bool has_modifier = consume_character(input_, ':'); has_modifier && !input_.empty();) {
      const std::optional<std::uint8_t> weight = parse_weight(input_[0]);
      query.weights |= weight ? 1U << *weight : 0U;
      query.is_prefix |= input_[0] == '*';
      has_modifier = weight || input_[0] == '*';
      input_.remove_prefix(has_modifier ? 1 : 0);
    }
    return expand_lexeme_(std::move(query));
  }

  std::string_view literal_;
  std::string_view input_;
  absl::FunctionRef<SearchQuery(SearchQuery)> expand_lexeme_;
  StepCounter steps_;
};

void append_node(std::string& output, const SearchQuery& node, int min_precedence) {
  const int precedence = get_precedence(node.kind);
  output += precedence < min_precedence ? "( " : "";
  if (node.kind == Kind::lexeme) {
    append_quoted_lexeme(output, node.text);
    output += node.is_prefix ? ":*" : node.weights != 0 ? ":" : "";
    for (unsigned weight = 4; node.weights != 0 && weight-- > 0;) {
      output.append(node.accepts_weight(weight) ? 1 : 0, static_cast<char>('D' - weight));
    }
  } else if (node.kind == Kind::negation) {
    append_node(output += '!', node.operands[0], precedence);
  } else if (!node.is_empty()) {
    append_node(output, node.operands[0], precedence);
    output += node.kind == Kind::disjunction   ? " | "
              : node.kind == Kind::conjunction ? " & "
              : node.distance == 1             ? " <-> "
                                               : fmt::format(" <{}> ", node.distance);
    append_node(output, node.operands[1], precedence + (node.kind == Kind::phrase ? 1 : 0));
  }
  output += precedence < min_precedence ? " )" : "";
}

}  // namespace

const TextFormat text_formats::tsquery{
    [](std::string_view text, Type, const EvaluationContext&) {
      return encode_search_query(
          parse_search_query(text, [](SearchQuery lexeme) { return lexeme; }));
    },
    [](std::string& output, const Value& value, Type, const EvaluationContext&) {
      append_query_text(output, decode_search_query(value));
    }};

SearchQuery parse_search_query(std::string_view literal,
                               absl::FunctionRef<SearchQuery(SearchQuery)> expand_lexeme) {
  check_stack_space();
  return QueryParser(literal, expand_lexeme).parse_query();
}

void append_query_text(std::string& output, const SearchQuery& query) {
  append_node(output, query, 0);
}

}  // namespace quorate::sql
