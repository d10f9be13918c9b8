// The operators and functions that take a tsvector.

#include <algorithm>

#include <absl/container/flat_hash_set.h>

#include "sql/functions/text_search/matching.h"
#include "sql/functions/text_search/registration.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

Value concatenate_vectors(const Call& call) {
  std::vector<Lexeme> lexemes = list_lexemes(call[0]);
  int last_position = 0;
  for (const Lexeme& lexeme : lexemes) {
    last_position =
        std::max(last_position, lexeme.positions.empty() ? 0 : lexeme.positions.back().position);
  }
  const LexemeViews left_lexemes = view_lexemes(call[0]);
  for (Lexeme& lexeme : list_lexemes(call[1])) {
    // Of several positions at the limit, the first one stays, whatever its weight.
    const std::span<const LexemeView> left =
        find_lexemes(left_lexemes, lexeme.text, /*is_prefix=*/false);
    const std::size_t left_count = left.empty() ? 0 : left[0].count_positions();
    LexemePosition previous =
        left_count > 0 ? left[0].get_position(left_count - 1) : LexemePosition();
    for (const LexemePosition item : std::exchange(lexeme.positions, {})) {
      if (previous.position < max_lexeme_position) {
        previous = LexemePosition::from_number(item.position + last_position, item.weight);
        lexeme.positions.push_back(previous);
      }
    }
    lexemes.push_back(std::move(lexeme));
  }
  return make_search_vector(std::move(lexemes));
}

// `words` is a string, or an array whose NULLs are ignored.
absl::flat_hash_set<std::string_view> collect_words(const Value& words) {
  absl::flat_hash_set<std::string_view> result;
  for (const Value& word :
       words.get_kind() == ValueKind::array ? words.get_elements() : std::span(&words, 1)) {
    if (!word.is_null()) {
      result.insert(word.get_string());
    }
  }
  return result;
}

Value set_weights(const Call& call) {
  const std::optional<std::uint8_t> weight = parse_weight(static_cast<char>(call.get_integer(1)));
  if (!weight) {
    throw_sql_error(SqlState::invalid_parameter_value, "unrecognized weight: {}",
                    call.get_integer(1));
  }
  const bool has_filter = call.get_argument_count() > 2;
  const auto words = has_filter ? collect_words(call[2]) : absl::flat_hash_set<std::string_view>();
  std::vector<Lexeme> lexemes = list_lexemes(call[0]);
  for (Lexeme& lexeme : lexemes) {
    if (!has_filter || words.contains(lexeme.text)) {
      std::ranges::for_each(lexeme.positions, [&](LexemePosition& item) { item.weight = *weight; });
    }
  }
  return make_search_vector(std::move(lexemes));
}

Value strip_positions(const Call& call) {
  std::vector<Lexeme> lexemes = list_lexemes(call[0]);
  return make_search_vector(std::move(lexemes), /*position_limit=*/0);
}

Value delete_lexemes(const Call& call) {
  const auto words = collect_words(call[1]);
  std::vector<Lexeme> lexemes = list_lexemes(call[0]);
  std::erase_if(lexemes, [&](const Lexeme& lexeme) { return words.contains(lexeme.text); });
  return make_search_vector(std::move(lexemes));
}

Value filter_by_weights(const Call& call) {
  std::array<bool, 4> is_kept{};
  for (const Value& letter : call[1].get_elements()) {
    if (letter.is_null()) {
      throw SqlError(SqlState::null_value_not_allowed, "the array of weights has a NULL element");
    }
    const std::optional<std::uint8_t> weight =
        parse_weight(static_cast<char>(letter.get_integer()));
    if (!weight) {
      throw_sql_error(SqlState::invalid_parameter_value, "unrecognized weight: {}",
                      letter.get_integer());
    }
    is_kept.at(*weight) = true;
  }
  std::vector<Lexeme> lexemes = list_lexemes(call[0]);
  for (auto& [text, positions] : lexemes) {
    const auto removed = std::ranges::remove_if(
        positions, [&](LexemePosition item) { return !is_kept.at(item.weight); });
    positions.erase(removed.begin(), removed.end());
  }
  std::erase_if(lexemes, [](const Lexeme& lexeme) { return lexeme.positions.empty(); });
  return make_search_vector(std::move(lexemes));
}

Value convert_vector_to_array(const Call& call) {
  std::vector<Value> words;
  for (const LexemeView& lexeme : view_lexemes(call[0])) {
    words.push_back(Value::from_string(lexeme.text));
  }
  return Value::from_array(std::move(words));
}

Value convert_array_to_vector(const Call& call) {
  std::vector<Lexeme> lexemes;
  for (StepCounter steps; const Value& word : call[0].get_elements()) {
    steps.count_step();
    if (word.is_null()) {
      throw SqlError(SqlState::null_value_not_allowed, "the array of lexemes has a NULL element");
    }
    if (word.get_string().empty()) {
      throw SqlError(SqlState::zero_length_character_string,
                     "the array of lexemes has an empty string");
    }
    lexemes.emplace_back(std::string(word.get_string()));
  }
  return make_search_vector(std::move(lexemes));
}

std::unique_ptr<RowGenerator> generate_lexemes(const Call& call) {
  std::vector<Value> values;
  for (const Lexeme& lexeme : list_lexemes(call[0])) {
    std::vector<Value> positions;
    std::vector<Value> weights;
    for (const auto [position, weight] : lexeme.positions) {
      positions.push_back(Value::from_integer(position));
      weights.push_back(Value::from_string(std::string_view("DCBA").substr(weight, 1)));
    }
    values.push_back(Value::from_string(lexeme.text));
    for (std::vector<Value>* elements : {&positions, &weights}) {
      values.push_back(elements->empty() ? Value() : Value::from_array(std::move(*elements)));
    }
  }
  return make_list_generator(std::move(values));
}

template <std::size_t query_index>
Value test_match(const Call& call) {
  return Value::from_bool(
      test_search_query(*decode_cached_query(call[query_index]), call[1 - query_index]));
}

}  // namespace

void register_text_search_functions(FunctionRegistry& registry) {
  using namespace types;
  add_comparison_operators(registry, tsvector);
  for (const char* symbol : {"@@", "@@@"}) {
    registry.add_operator(symbol, {tsvector, tsquery}, boolean, test_match<1>);
    registry.add_operator(symbol, {tsquery, tsvector}, boolean, test_match<0>);
  }
  registry.add_operator("||", {tsvector, tsvector}, tsvector, concatenate_vectors);
  registry.add_function("length", {tsvector}, int4, [](const Call& call) {
    return Value::from_integer(std::ssize(view_lexemes(call[0])));
  });
  registry.add_function("setweight", {tsvector, internal_char, text_array}, tsvector, set_weights,
                        one_optional_parameter);
  registry.add_function("strip", {tsvector}, tsvector, strip_positions);
  registry.add_function("ts_delete", {tsvector, text}, tsvector, delete_lexemes);
  registry.add_function("ts_delete", {tsvector, text_array}, tsvector, delete_lexemes);
  registry.add_function("ts_filter", {tsvector, internal_char_array}, tsvector, filter_by_weights);
  registry.add_function("tsvector_to_array", {tsvector}, text_array, convert_vector_to_array);
  registry.add_function("array_to_tsvector", {text_array}, tsvector, convert_array_to_vector);
  registry.add_set_returning_function(
      "unnest", {tsvector}, {{"lexeme", text}, {"positions", int2_array}, {"weights", text_array}},
      generate_lexemes);
  register_document_functions(registry);
  register_headline_functions(registry);
  register_normalization_functions(registry);
  register_query_functions(registry);
  register_ranking_functions(registry);
  register_trigram_functions(registry);
}

}  // namespace quorate::sql
