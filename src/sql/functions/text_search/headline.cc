// ts_headline(): the passages of a document that best show why it matches.

#include <algorithm>

#include "sql/functions/text_search/matching.h"
#include "sql/functions/text_search/registration.h"
#include "sql/types/json.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

struct HeadlineOptions {
  std::int64_t min_words = 15;
  std::int64_t max_words = 35;
  std::int64_t short_word_size = 3;
  std::int64_t max_fragments = 0;
  bool highlights_all = false;
  std::string start_marker = "<b>";
  std::string stop_marker = "</b>";
  std::string fragment_delimiter = " ... ";

  void set_option(const std::string& name, const std::string& value) {
    for (const auto& [key, number] : {std::pair("minwords", &min_words),
                                      {"maxwords", &max_words},
                                      {"shortword", &short_word_size},
                                      {"maxfragments", &max_fragments}}) {
      if (name == key) {
        *number = parse_text_value(value, types::int4, {}).get_integer();
        return;
      }
    }
    for (const auto& [key, text] : {std::pair("startsel", &start_marker),
                                    {"stopsel", &stop_marker},
                                    {"fragmentdelimiter", &fragment_delimiter}}) {
      if (name == key) {
        *text = value;
        return;
      }
    }
    if (name != "highlightall") {
      throw_sql_error(SqlState::invalid_parameter_value, "ts_headline has no option \"{}\"", name);
    }
    highlights_all = std::ranges::count(std::array{"1", "on", "true", "t", "y", "yes"},
                                        convert_to_lower_case(value)) != 0;
  }
};

// Removes a word that ends at one of `delimiters`, or a string in either kind of quotes.
std::optional<std::string> consume_option_word(std::string_view& input,
                                               std::string_view delimiters) {
  consume_while(input, is_whitespace);
  if (input.empty()) {
    return std::nullopt;
  }
  const char quote = input[0];
  if (quote != '"' && quote != '\'') {
    const std::string_view word = input.substr(0, input.find_first_of(delimiters, 1));
    input.remove_prefix(word.size());
    return std::string(word);
  }
  std::string word;
  for (bool is_doubled = false; consume_character(input, quote); is_doubled = true) {
    word.append(is_doubled ? 1 : 0, quote);
    word += consume_while(input, [&](char byte) { return byte != quote; });
    if (!consume_character(input, quote)) {
      return std::nullopt;
    }
  }
  return word;
}

HeadlineOptions parse_options(std::string_view text) {
  HeadlineOptions options;
  const auto is_separator = [](char byte) { return byte == ',' || is_whitespace(byte); };
  for (std::string_view input = text; consume_while(input, is_separator), !input.empty();) {
    const std::optional<std::string> name = consume_option_word(input, "= \t\r\n");
    consume_while(input, is_whitespace);
    const std::optional<std::string> value =
        consume_character(input, '=') ? consume_option_word(input, ", \t\r\n") : std::nullopt;
    if (!name || !value) {
      throw_sql_error(SqlState::syntax_error, "\"{}\" is not a list of name=value options", text);
    }
    options.set_option(convert_to_lower_case(*name), *value);
  }
  if (!options.highlights_all &&
      (options.min_words >= options.max_words || options.min_words <= 0 ||
       options.short_word_size < 0 || options.max_fragments < 0)) {
    throw_sql_error(SqlState::invalid_parameter_value,
                    "MinWords ({}) must be positive and below MaxWords ({}), and ShortWord ({}) "
                    "and MaxFragments ({}) must not be negative",
                    options.min_words, options.max_words, options.short_word_size,
                    options.max_fragments);
  }
  return options;
}

class HeadlineBuilder {
 public:
  HeadlineBuilder(const TextAnalyzer& analyzer, const SearchQuery& query,
                  const HeadlineOptions& options, std::string_view document)
      : query_(query), options_(options) {
    std::vector<const SearchQuery*> operands = list_query_lexemes(query);
    std::ranges::reverse(operands);
    DocumentTokenizer tokenizer(document, analyzer.character_rules);
    for (int position = 0; const std::optional<DocumentToken> token = tokenizer.read_token();) {
      if (token->text.size() > max_lexeme_size) {
        continue;
      }
      const std::optional<std::string> lexeme = analyzer.normalize_token(*token);
      position = std::min(position + (lexeme ? 1 : 0), max_lexeme_position);
      items_.push_back({*token, position});
      for (const SearchQuery* operand :
           std::span(operands).first(lexeme && !lexeme->empty() ? operands.size() : 0)) {
        steps_.count_step();
        if (operand->is_prefix ? lexeme->starts_with(operand->text) : *lexeme == operand->text) {
          if (items_.back().operand != nullptr) {
            items_.push_back({.token = *token, .position = position, .is_repetition = true});
          }
          items_.back().operand = operand;
        }
      }
    }
  }

  std::string build_headline() {
    if (options_.max_fragments != 0) {
      select_fragments();
    } else {
      select_passage(options_.highlights_all ? Passage{0, count_items() - 1} : choose_passage());
    }
    std::string output;
    bool has_fragment = false;
    bool is_in_fragment = false;
    for (const Item& item : items_) {
      if (item.is_repetition) {
        continue;
      }
      if (!std::exchange(is_in_fragment, item.is_selected) && item.is_selected &&
          std::exchange(has_fragment, true)) {
        output += options_.fragment_delimiter;
      }
      if (!item.is_selected || item.token.has_parts()) {
        continue;
      }
      if (item.operand != nullptr) {
        output.append(options_.start_marker).append(item.token.text).append(options_.stop_marker);
      } else {
        output +=
            item.token.type == TokenType::tag && !options_.highlights_all ? " " : item.token.text;
      }
      check_value_size(output.size());
    }
    return output;
  }

 private:
  // A token occurs once for each operand that it matches.
  struct Item {
    DocumentToken token;
    int position = 0;
    const SearchQuery* operand = nullptr;
    bool is_repetition = false;
    bool is_selected = false;
  };

  // The items from `first` through `last`.
  struct Passage {
    std::ptrdiff_t first = 0;
    std::ptrdiff_t last = -1;
    std::int64_t word_count = 0;
    std::int64_t match_count = 0;
  };

  [[nodiscard]] std::ptrdiff_t count_items() const { return std::ssize(items_); }
  [[nodiscard]] bool is_word(std::ptrdiff_t index) const {
    const DocumentToken& token = items_[index].token;
    return token.type != TokenType::blank && token.type != TokenType::tag && !token.has_parts();
  }
  [[nodiscard]] bool is_match(std::ptrdiff_t index) const {
    return items_[index].operand != nullptr && !items_[index].is_repetition;
  }
  // Whether a passage may begin or end with the item.
  [[nodiscard]] bool is_boundary(std::ptrdiff_t index) const {
    const auto [type, text] = items_[index].token;
    const bool is_symbolic = type == TokenType::scientific_number || type == TokenType::version ||
                             type == TokenType::protocol || type >= TokenType::decimal_number;
    return is_match(index) ||
           (is_word(index) && !is_symbolic && std::ssize(text) > options_.short_word_size);
  }
  void count_item(Passage& passage, std::ptrdiff_t index, int sign = 1) {
    steps_.count_step();
    passage.word_count += is_word(index) ? sign : 0;
    passage.match_count += is_match(index) ? sign : 0;
  }
  // Appends items through `last`, until the passage has `word_count` words.
  void extend_passage(Passage& passage, std::ptrdiff_t last, std::int64_t word_count) {
    while (passage.last < last && passage.word_count < word_count) {
      count_item(passage, ++passage.last);
    }
  }
  void select_passage(const Passage& passage) {
    for (std::ptrdiff_t index = passage.first; index <= passage.last; ++index) {
      items_[index].is_selected = !items_[index].is_repetition;
    }
  }
  Passage get_opening_passage() {
    Passage passage;
    extend_passage(passage, count_items() - 1, options_.min_words);
    return passage;
  }

  bool satisfies_query(std::span<const Item> items) {
    return test_search_query(query_, [&](const SearchQuery& operand, PositionList* positions) {
      Occurrence result = Occurrence::absent;
      for (const Item& item : items) {
        steps_.count_step();
        if (item.operand == &operand) {
          result = Occurrence::present;
          if (positions != nullptr && (positions->empty() || positions->back() < item.position)) {
            positions->push_back(item.position);
          }
        }
      }
      return result;
    });
  }

  // For each matching item, the shortest passage of limited length from there that satisfies the
  // query.
  std::vector<Passage> list_covers() {
    const std::int64_t max_length =
        std::max<std::int64_t>(std::min<std::int64_t>(10 * options_.max_words, INT32_MAX), 100) *
        std::max<std::int64_t>(options_.max_fragments, 1);
    std::vector<Passage> covers;
    for (std::ptrdiff_t first = 0; first < count_items(); ++first) {
      for (std::ptrdiff_t last = first;
           items_[first].operand != nullptr && last < std::min(count_items(), first + max_length);
           ++last) {
        steps_.count_step();
        if (items_[last].operand != nullptr &&
            satisfies_query(std::span(items_).subspan(first, last - first + 1))) {
          covers.push_back({first, last});
          break;
        }
      }
    }
    return covers;
  }

  // Moves `edge` towards `limit`, until the passage is long enough and ends well, or is full.
  void move_edge(Passage& passage, std::ptrdiff_t& edge, std::ptrdiff_t limit) {
    while (edge != limit && passage.word_count < options_.max_words &&
           !(is_boundary(edge) && passage.word_count >= options_.min_words)) {
      count_item(passage, edge += edge < limit ? 1 : -1);
    }
  }

  Passage fit_cover(const Passage& cover) {
    Passage passage{cover.first, cover.first - 1};
    extend_passage(passage, cover.last, options_.max_words);
    if (passage.word_count < options_.max_words) {
      move_edge(passage, passage.last, count_items() - 1);
      if (passage.word_count < options_.min_words && passage.first > 0) {
        count_item(passage, --passage.first);
        move_edge(passage, passage.first, 0);
      }
      return passage;
    }
    for (std::ptrdiff_t index = std::min(passage.last + 1, cover.last);
         passage.word_count > options_.min_words && !is_boundary(index); passage.last = --index) {
      count_item(passage, index, -1);
    }
    return passage;
  }

  Passage choose_passage() {
    Passage best = get_opening_passage();
    std::tuple<bool, std::int64_t, bool> best_score(false, -1, false);
    for (const Passage& cover : list_covers()) {
      const Passage passage = fit_cover(cover);
      const std::tuple score(passage.last >= cover.last, passage.match_count,
                             is_boundary(passage.last));
      if (score > best_score) {
        best = passage;
        best_score = score;
      }
    }
    return best;
  }

  // Splits the covers into passages of at most MaxWords words, with a match at both ends.
  std::vector<Passage> list_fragments() {
    std::vector<Passage> fragments;
    for (const Passage& cover : list_covers()) {
      for (std::ptrdiff_t first = cover.first; first <= cover.last;
           first = fragments.back().last + 1) {
        while (first < cover.last && !is_match(first)) {
          ++first;
        }
        Passage& fragment = fragments.emplace_back(first, first - 1);
        extend_passage(fragment, cover.last, options_.max_words);
        fragment.last = std::min(fragment.last + 1, cover.last);
        for (; fragment.last < cover.last && !is_match(fragment.last); --fragment.last) {
          count_item(fragment, fragment.last, -1);
        }
      }
    }
    return fragments;
  }

  // Adds unselected items in `direction` up to `word_count` words, and returns to a boundary.
  void widen_fragment(Passage& fragment, std::ptrdiff_t& edge, int direction,
                      std::int64_t word_count) {
    const std::ptrdiff_t original_edge = edge;
    while (edge + direction >= 0 && edge + direction < count_items() &&
           fragment.word_count < word_count && !items_[edge + direction].is_selected) {
      count_item(fragment, edge += direction);
    }
    for (; edge != original_edge && !is_boundary(edge); edge -= direction) {
      count_item(fragment, edge, -1);
    }
  }

  void select_fragments() {
    std::vector<Passage> fragments = list_fragments();
    if (fragments.empty() || options_.max_fragments < 0) {
      select_passage(get_opening_passage());
    }
    for (std::int64_t count = 0; count < options_.max_fragments && !fragments.empty(); ++count) {
      Passage best = std::ranges::min(fragments, {}, [](const Passage& fragment) {
        return std::pair(-fragment.match_count, fragment.word_count);
      });
      widen_fragment(best, best.first, -1, (options_.max_words + best.word_count) / 2);
      widen_fragment(best, best.last, 1, options_.max_words);
      select_passage(best);
      std::erase_if(fragments, [&](const Passage& other) {
        steps_.count_step();
        return other.first <= best.last && other.last >= best.first;
      });
    }
  }

  const SearchQuery& query_;
  const HeadlineOptions& options_;
  std::vector<Item> items_;
  StepCounter steps_;
};

// Copies `json` without whitespace, and passes its string values through `transform`.
void transform_json_strings(std::string& output, std::string_view json,
                            absl::FunctionRef<std::string(std::string_view)> transform) {
  if (get_json_kind(json) == JsonKind::string) {
    append_json_string(output, transform(decode_json_string(json)));
  } else if (!is_json_container(json)) {
    output += json;
  } else {
    output += json.front();
    const char* separator = "";
    for (JsonCursor cursor(json); const std::optional<JsonChild> child = cursor.read_child();) {
      output.append(std::exchange(separator, ","))
          .append(child->key)
          .append(child->key.empty() ? "" : ":");
      transform_json_strings(output, child->value, transform);
    }
    output += json.back();
  }
  check_value_size(output.size());
}

Value make_headline(const FunctionCall& call) {
  const TextAnalyzer analyzer = TextAnalyzer::from_call(call);
  const std::span<const Value> arguments = skip_language_argument(call);
  const std::shared_ptr<const SearchQuery> query = decode_cached_query(arguments[1]);
  const HeadlineOptions options =
      parse_options(arguments.size() > 2 ? arguments[2].get_string() : "");
  const auto build_headline = [&](std::string_view text) {
    return HeadlineBuilder(analyzer, *query, options, text).build_headline();
  };
  if (call.function.result_type.is(types::text)) {
    return Value::from_string(build_headline(arguments[0].get_string()));
  }
  std::string json;
  transform_json_strings(json, trim_whitespace(arguments[0].get_string()), build_headline);
  return parse_text_value(json, call.function.result_type, call.context);
}

}  // namespace

void register_headline_functions(FunctionRegistry& registry) {
  for (const Type type : {types::text, types::json, types::jsonb}) {
    add_language_function(registry, "ts_headline", {type, types::tsquery}, type, make_headline);
    add_language_function(registry, "ts_headline", {type, types::tsquery, types::text}, type,
                          make_headline);
  }
}

}  // namespace quorate::sql
