#include <algorithm>

#include "sql/types/evaluation_scope.h"
#include "sql/types/integer.h"
#include "sql/types/json.h"
#include "sql/types/json_path.h"
#include "sql/types/json_path_scanner.h"
#include "sql/types/numeric.h"
#include "sql/types/regex_parser.h"
#include "sql/types/scoped_assignment.h"
#include "sql/types/stack_check.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using TokenKind = PathToken::Kind;
using enum PathKind;

constexpr std::string_view method_names[] = {"abs",   "ceiling",  "datetime", "double",
                                             "floor", "keyvalue", "size",     "type"};

void check_depth(std::size_t depth) {
  check_stack_space();
  if (depth > max_json_path_depth) {
    throw_sql_error(SqlState::statement_too_complex,
                    "nesting depth of a jsonpath exceeds the maximum of {}", max_json_path_depth);
  }
}

void add_operand(PathNode& node, PathNode operand) {
  node.depth = std::max(node.depth, operand.depth + 1);
  check_depth(node.depth);
  node.operands.push_back(std::move(operand));
}

PathNode make_node(PathKind kind, std::string text, std::same_as<PathNode> auto... operands) {
  PathNode node{kind, std::move(text)};
  (add_operand(node, std::move(operands)), ...);
  return node;
}

PathNode make_number(const Value& number) {
  PathNode node{literal};
  append_numeric(node.text, number);
  return node;
}

PathNode make_string(std::string_view text) {
  PathNode node{literal};
  append_json_string(node.text, text);
  return node;
}

class PathParser {
 public:
  explicit PathParser(std::string_view text) : input_(text), token_(consume_path_token(input_)) {
    if (token_.kind == TokenKind::end) {
      throw_invalid_input("jsonpath", text);
    }
  }

  JsonPath parse_path() {
    const bool is_strict = !consume_keyword("lax") && consume_keyword("strict");
    PathNode node = parse_disjunction();
    require_syntax(token_.kind == TokenKind::end);
    return {is_strict, std::move(node)};
  }

 private:
  void require_syntax(bool is_valid) const {
    if (!is_valid) {
      throw_path_syntax_error(token_.text);
    }
  }

  std::string take_token() {
    // A token can become a node and the longest numeric.
    if (++token_count_ % 64 == 0) {
      EvaluationScope::check_limits(0);
    }
    return std::exchange(token_, consume_path_token(input_)).text;
  }

  std::string take_token(TokenKind kind) {
    require_syntax(token_.kind == kind);
    return take_token();
  }

  [[nodiscard]] bool is_at_symbol(std::initializer_list<std::string_view> symbols) const {
    return token_.kind == TokenKind::symbol && std::ranges::count(symbols, token_.text) > 0;
  }

  bool consume_symbol(std::string_view symbol) {
    return is_at_symbol({symbol}) && !take_token().empty();
  }

  bool consume_keyword(std::string_view keyword) {
    return token_.kind == TokenKind::word && convert_to_lower_case(token_.text) == keyword &&
           !take_token().empty();
  }

  [[nodiscard]] PathNode require_predicate(PathNode node, bool is_predicate = true) const {
    require_syntax(node.is_predicate() == is_predicate);
    return node;
  }

  [[nodiscard]] PathNode require_value(PathNode node) const {
    return require_predicate(std::move(node), false);
  }

  // Left-associative. The operands are predicates if the result is one.
  PathNode parse_operations(PathKind kind, std::initializer_list<std::string_view> symbols,
                            PathNode (PathParser::*parse_operand)()) {
    PathNode node = (this->*parse_operand)();
    while (is_at_symbol(symbols)) {
      PathNode left = require_predicate(std::move(node), kind != arithmetic);
      node = make_node(kind, take_token(), std::move(left));
      add_operand(node, require_predicate((this->*parse_operand)(), kind != arithmetic));
    }
    return node;
  }

  PathNode parse_disjunction() {
    const ScopedAssignment depth(depth_, depth_ + 1);
    check_depth(depth_);
    return parse_operations(logical_or, {"||"}, &PathParser::parse_conjunction);
  }
  PathNode parse_conjunction() {
    return parse_operations(logical_and, {"&&"}, &PathParser::parse_test);
  }
  PathNode parse_sum() {
    return parse_operations(arithmetic, {"+", "-"}, &PathParser::parse_product);
  }
  PathNode parse_product() {
    return parse_operations(arithmetic, {"*", "/", "%"}, &PathParser::parse_signed);
  }

  PathNode parse_test() {
    if (consume_symbol("!")) {
      return make_node(
          logical_not, "",
          consume_keyword("exists") ? parse_exists() : require_predicate(parse_parenthesized()));
    }
    PathNode left = parse_sum();
    if (is_at_symbol({"==", "!=", "<>", "<", "<=", ">", ">="})) {
      const std::string symbol = take_token();
      return make_node(comparison, symbol == "<>" ? "!=" : symbol, require_value(std::move(left)),
                       require_value(parse_sum()));
    }
    if (consume_keyword("starts")) {
      require_syntax(consume_keyword("with") &&
                     (token_.kind == TokenKind::string || token_.kind == TokenKind::variable));
      return make_node(starts_with, "starts with", require_value(std::move(left)), parse_primary());
    }
    return consume_keyword("like_regex") ? parse_regex_test(std::move(left)) : std::move(left);
  }

  PathNode parse_regex_test(PathNode operand) {
    constexpr std::string_view known_flags = "ismxq";
    PathNode node =
        make_node(like_regex, take_token(TokenKind::string), require_value(std::move(operand)));
    const std::string flags = consume_keyword("flag") ? take_token(TokenKind::string) : "";
    if (flags.find_first_not_of(known_flags) != std::string::npos) {
      throw_path_syntax_error(flags);
    }
    std::ranges::copy_if(known_flags, std::back_inserter(node.flags),
                         [&](char flag) { return flags.find(flag) != std::string::npos; });
    if (node.flags.ends_with('x')) {
      throw_unsupported("the flag \"x\" of like_regex");
    }
    std::ignore = parse_regex(node.text, node.get_regex_flags());
    return node;
  }

  PathNode parse_signed() {
    if (!is_at_symbol({"+", "-"})) {
      PathNode node = parse_primary();
      while (is_at_symbol({".", "[", "?"})) {
        node = parse_accessor(std::move(node));
      }
      return node;
    }
    const ScopedAssignment depth(depth_, depth_ + 1);
    check_depth(depth_);
    const std::string symbol = take_token();
    PathNode operand = require_value(parse_signed());
    if (operand.kind != literal || get_json_kind(operand.text) != JsonKind::number) {
      return make_node(sign, symbol, std::move(operand));
    }
    return symbol == "-" ? make_number(negate_numeric(parse_numeric(operand.text))) : operand;
  }

  PathNode parse_parenthesized() {
    require_syntax(consume_symbol("("));
    PathNode node = parse_disjunction();
    require_syntax(consume_symbol(")"));
    return node;
  }

  PathNode parse_exists() { return make_node(exists, "", require_value(parse_parenthesized())); }

  PathNode parse_primary() {
    if (token_.kind == TokenKind::number) {
      return make_number(parse_numeric(take_token()));
    }
    if (token_.kind == TokenKind::string) {
      return make_string(take_token());
    }
    if (token_.kind == TokenKind::variable) {
      return {variable, take_token()};
    }
    if (token_.text == "null" || token_.text == "true" || token_.text == "false") {
      return {literal, take_token()};
    }
    if (is_at_symbol({"$"}) || (is_in_filter_ && is_at_symbol({"@"}))) {
      return {token_.text == "$" ? root : current, take_token()};
    }
    if (is_in_subscript_ && consume_keyword("last")) {
      return {last, "last"};
    }
    if (consume_keyword("exists")) {
      return parse_exists();
    }
    PathNode node = parse_parenthesized();
    if (!consume_keyword("is")) {
      return node;
    }
    require_syntax(consume_keyword("unknown"));
    return make_node(is_unknown, "", require_predicate(std::move(node)));
  }

  PathNode parse_accessor(PathNode input) {
    if (consume_symbol("?")) {
      const ScopedAssignment is_in_filter(is_in_filter_, true);
      return make_node(filter, "", std::move(input), require_predicate(parse_parenthesized()));
    }
    if (take_token() == "[") {
      PathNode node = consume_symbol("*") ? make_node(all_elements, "", std::move(input))
                                          : parse_subscripts(std::move(input));
      require_syntax(consume_symbol("]"));
      return node;
    }
    if (consume_symbol("*")) {
      return make_node(all_members, "", std::move(input));
    }
    if (consume_symbol("**")) {
      return parse_levels(make_node(descendants, "", std::move(input)));
    }
    const bool is_word = token_.kind == TokenKind::word;
    const std::string key = take_token(is_word ? TokenKind::word : TokenKind::string);
    const std::string name = convert_to_lower_case(key);
    if (!is_word || std::ranges::count(method_names, name) == 0 || !consume_symbol("(")) {
      return make_node(member, key, std::move(input));
    }
    PathNode node = make_node(method, name, std::move(input));
    if (name == "datetime" && token_.kind == TokenKind::string) {
      add_operand(node, make_string(take_token()));
    }
    require_syntax(consume_symbol(")"));
    return node;
  }

  PathNode parse_subscripts(PathNode input) {
    const ScopedAssignment is_in_subscript(is_in_subscript_, true);
    PathNode node = make_node(subscripts, "", std::move(input));
    do {
      PathNode range = make_node(index_range, "", require_value(parse_disjunction()));
      if (consume_keyword("to")) {
        add_operand(range, require_value(parse_disjunction()));
      }
      add_operand(node, std::move(range));
    } while (consume_symbol(","));
    return node;
  }

  PathNode parse_levels(PathNode node) {
    const auto parse_level = [&] {
      if (consume_keyword("last")) {
        return PathNode::deepest_level;
      }
      require_syntax(std::ranges::all_of(token_.text, is_digit));
      return static_cast<std::uint32_t>(parse_integer(take_token(TokenKind::number), types::int4));
    };
    if (consume_symbol("{")) {
      node.first_level = parse_level();
      node.last_level = consume_keyword("to") ? parse_level() : node.first_level;
      require_syntax(consume_symbol("}"));
    }
    return node;
  }

  std::string_view input_;
  PathToken token_;
  std::size_t token_count_ = 0;
  std::size_t depth_ = 0;
  bool is_in_filter_ = false;
  bool is_in_subscript_ = false;
};

}  // namespace

std::string PathNode::get_regex_flags() const {
  const auto has_flag = [&](char flag) { return flags.find(flag) != std::string::npos; };
  const char mode = has_flag('q')   ? 'q'
                    : has_flag('s') ? (has_flag('m') ? 'w' : 's')
                                    : (has_flag('m') ? 'n' : 'p');
  return {mode, has_flag('i') ? 'i' : 'c'};
}

JsonPath parse_json_path(std::string_view text) {
  return PathParser(text).parse_path();
}

}  // namespace quorate::sql
