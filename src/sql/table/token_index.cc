#include "sql/table/token_index.h"

#include "sql/table/row_codec.h"
#include "sql/types/text_search/query.h"

namespace quorate::sql {
namespace {

// Longer tokens are cut, which only adds candidates.
constexpr std::size_t max_token_size = 200;

// No element's key is empty.
constexpr std::string_view empty_array_token;

void visit_element_tokens(const Value& array, absl::FunctionRef<void(std::string_view)> visitor) {
  std::string token;
  for (StepCounter steps; const Value& element : array.get_elements()) {
    steps.count_step();
    token.clear();
    append_key(token, element);
    visitor(token);
  }
}

TokenQuery make_array_query(std::string_view operator_name, const Value& array) {
  std::vector<TokenQuery> elements;
  visit_element_tokens(
      array, [&](std::string_view token) { elements.push_back(TokenQuery::from_token(token)); });
  if (operator_name == "<@" || (operator_name == "=" && elements.empty())) {
    elements.push_back(TokenQuery::from_token(empty_array_token));
  }
  return operator_name == "&&" || operator_name == "<@"
             ? TokenQuery::require_count(1, std::move(elements))
             : TokenQuery::require_all(std::move(elements));
}

TokenQuery make_lexeme_query(const SearchQuery& query) {
  if (query.kind == SearchQuery::Kind::lexeme) {
    return TokenQuery::from_token(query.text, query.is_prefix);
  }
  if (query.kind == SearchQuery::Kind::negation) {
    return {};
  }
  std::vector<TokenQuery> operands;
  std::ranges::transform(query.operands, std::back_inserter(operands), make_lexeme_query);
  return TokenQuery::require_count(query.kind == SearchQuery::Kind::disjunction ? 1 : 2,
                                   std::move(operands));
}

// Enclosed in spaces.
std::string_view get_operator_names(TokenKind kind) {
  switch (kind) {
    case TokenKind::element:
      return " @> <@ && = ";
    case TokenKind::json_key_or_value:
      return " @> @? @@ ? ?| ?& ";
    case TokenKind::json_value:
      return " @> @? @@ ";
    case TokenKind::lexeme:
      return " @@ @@@ ";
    default:
      return " = ~~ ~~* ~ ~* % %> %>> ";
  }
}

}  // namespace

void visit_tokens(TokenKind kind, const Value& value, CollationId character_rules,
                  absl::FunctionRef<void(std::string_view)> visitor) {
  switch (kind) {
    case TokenKind::element:
      return value.get_elements().empty() ? visitor(empty_array_token)
                                          : visit_element_tokens(value, visitor);
    case TokenKind::lexeme:
      std::ranges::for_each(view_lexemes(value), visitor, &LexemeView::text);
      return;
    case TokenKind::trigram:
      return visit_trigram_tokens(value.get_string(), character_rules, visitor);
    default:
      return visit_json_tokens(value.get_string(), kind == TokenKind::json_key_or_value, visitor);
  }
}

void assign_token_prefix(std::string& prefix, const Index& index, std::size_t key_position,
                         std::string_view token) {
  prefix.clear();
  append_storage_prefix(prefix, index.storage_id);
  append_key(prefix, Value::from_integer(static_cast<std::int64_t>(key_position)));
  append_key(prefix, Value::from_string(token.substr(0, max_token_size)));
}

TokenQuery TokenQuery::require_count(std::size_t min_count, std::vector<TokenQuery> operands) {
  const std::size_t satisfied_count =
      std::erase_if(operands, std::mem_fn(&TokenQuery::accepts_every_row));
  if (satisfied_count >= min_count) {
    return {};
  }
  min_count -= satisfied_count;
  return min_count == 1 && operands.size() == 1
             ? std::move(operands[0])
             : TokenQuery{.min_count = min_count, .operands = std::move(operands)};
}

std::string_view find_token_operator(TokenKind kind, const ResolvedFunction& function,
                                     bool is_key_left) {
  using NamePair = std::pair<std::string_view, std::string_view>;
  static constexpr NamePair commutators[] = {{"<@", "@>"}, {"@>", "<@"}, {"&&", "&&"},
                                             {"=", "="},   {"@@", "@@"}, {"@@@", "@@@"},
                                             {"%", "%"},   {"<%", "%>"}, {"<<%", "%>>"}};
  std::string_view name = function.definition->name;
  if (!is_key_left) {
    const NamePair* commutator = std::ranges::find(commutators, name, &NamePair::first);
    name = commutator != std::end(commutators) ? commutator->second : "";
  }
  const bool is_supported =
      function.definition->routine_oid == 0 &&
      get_operator_names(kind).find(fmt::format(" {} ", name)) != std::string_view::npos;
  return is_supported ? name : "";
}

TokenQuery make_token_query(TokenKind kind, std::string_view operator_name,
                            const ResolvedFunction& function, const Value& operand,
                            const ValueSettings& settings) {
  switch (kind) {
    case TokenKind::element:
      return make_array_query(operator_name, operand);
    case TokenKind::lexeme:
      return make_lexeme_query(decode_search_query(operand));
    case TokenKind::trigram:
      return make_trigram_query(operator_name, function, operand.get_string(), settings);
    default:
      return make_json_query(operator_name, operand);
  }
}

}  // namespace quorate::sql
