#include "sql/functions/text_search/dictionary.h"

#include <absl/container/flat_hash_set.h>
#include <libstemmer.h>

#include "sql/types/collation.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// A longer word is only converted to lower case.
constexpr std::size_t max_stemmed_size = 1000;

using WordSet = absl::flat_hash_set<std::string_view>;

std::size_t get_language_index(const SearchLanguage& language) {
  return &language - list_search_languages().data();
}

const WordSet& get_stop_words(const SearchLanguage& language) {
  static const std::vector<WordSet> sets = [] {
    constexpr std::pair<std::string_view, std::string_view> lists[] = {
#include "sql/functions/text_search/stop_words.inc"
    };
    std::vector<WordSet> result(list_search_languages().size());
    for (auto [name, words] : lists) {
      WordSet& set = result[get_language_index(resolve_search_language(types::regconfig, name))];
      for (; !words.empty(); words.remove_prefix(1)) {
        set.insert(consume_while(words, [](char byte) { return byte != ' '; }));
      }
    }
    return result;
  }();
  return sets[get_language_index(language)];
}

std::string stem_word(const SearchLanguage& language, std::string_view word) {
  using Stemmer =
      std::unique_ptr<sb_stemmer,
                      decltype([](sb_stemmer* stemmer) { sb_stemmer_delete(stemmer); })>;
  thread_local std::vector<Stemmer> stemmers(list_search_languages().size());
  Stemmer& stemmer = stemmers[get_language_index(language)];
  if (stemmer == nullptr) {
    stemmer.reset(sb_stemmer_new(language.name.c_str(), "UTF_8"));
  }
  const sb_symbol* stem =
      stemmer != nullptr
          ? sb_stemmer_stem(stemmer.get(), reinterpret_cast<const sb_symbol*>(word.data()),
                            static_cast<int>(word.size()))
          : nullptr;
  if (stem == nullptr) {
    throw_sql_error(SqlState::out_of_memory, "the stemmer for {} could not allocate memory",
                    language.name);
  }
  return {stem, stem + sb_stemmer_length(stemmer.get())};
}

}  // namespace

bool has_stop_words(const SearchLanguage& language) {
  return !get_stop_words(language).empty();
}

TextAnalyzer TextAnalyzer::from_call(const FunctionCall& call) {
  const Type type = call.function.argument_types[0];
  return {type.is(types::regconfig) || type.is(types::regdictionary)
              ? resolve_search_language(type, static_cast<Oid>(call.get_integer(0)))
              : get_default_language(call.context),
          call.function.locale.character_rules};
}

const SearchLanguage* TextAnalyzer::find_dictionary(TokenType type) const {
  static const SearchLanguage& english = resolve_search_language(types::regconfig, "english");
  switch (type) {
    case TokenType::ascii_word:
    case TokenType::ascii_compound:
    case TokenType::ascii_part:
      return language.name == std::string_view("russian") ||
                     language.name == std::string_view("hindi")
                 ? &english
                 : &language;
    case TokenType::word:
    case TokenType::compound:
    case TokenType::word_part:
      return &language;
    case TokenType::blank:
    case TokenType::tag:
    case TokenType::protocol:
    case TokenType::entity:
      return nullptr;
    default:
      return list_search_languages().data();
  }
}

std::string TextAnalyzer::normalize_word(std::string_view word) const {
  std::string text = convert_case(word, LetterCase::lower, character_rules);
  if (get_language_index(language) == 0 || word.size() > max_stemmed_size) {
    return text;
  }
  return get_stop_words(language).contains(text) ? std::string() : stem_word(language, text);
}

std::optional<std::string> TextAnalyzer::normalize_token(const DocumentToken& token) const {
  const SearchLanguage* dictionary = find_dictionary(token.type);
  if (dictionary == nullptr || token.text.size() > max_lexeme_size) {
    return std::nullopt;
  }
  return TextAnalyzer{*dictionary, character_rules}.normalize_word(token.text);
}

std::int64_t TextAnalyzer::append_lexemes(std::vector<Lexeme>& lexemes, std::string_view text,
                                          std::int64_t last_position) const {
  DocumentTokenizer tokenizer(text, character_rules);
  while (const std::optional<DocumentToken> token = tokenizer.read_token()) {
    std::optional<std::string> lexeme = normalize_token(*token);
    last_position += lexeme ? 1 : 0;
    if (lexeme && !lexeme->empty()) {
      lexemes.push_back({std::move(*lexeme), {LexemePosition::from_number(last_position)}});
    }
  }
  return last_position;
}

const SearchLanguage& get_default_language(const EvaluationContext& context) {
  const Oid oid = context.get_settings().search_configuration_oid;
  static const SearchLanguage& english = resolve_search_language(types::regconfig, "english");
  return oid != 0 ? resolve_search_language(types::regconfig, oid) : english;
}

std::span<const Value> skip_language_argument(const FunctionCall& call) {
  return call.arguments.subspan(call.function.argument_types[0].is(types::regconfig) ? 1 : 0);
}

}  // namespace quorate::sql
