// to_tsvector(), and the functions that show its steps.

#include <algorithm>

#include "sql/functions/text_search/registration.h"
#include "sql/types/json.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

using Call = FunctionCall;

// The alias and the description of each TokenType.
constexpr std::pair<std::string_view, std::string_view> token_names[] = {
    {"asciiword", "Word, all ASCII"},
    {"word", "Word, all letters"},
    {"numword", "Word, letters and digits"},
    {"email", "Email address"},
    {"url", "URL"},
    {"host", "Host"},
    {"sfloat", "Scientific notation"},
    {"version", "Version number"},
    {"hword_numpart", "Hyphenated word part, letters and digits"},
    {"hword_part", "Hyphenated word part, all letters"},
    {"hword_asciipart", "Hyphenated word part, all ASCII"},
    {"blank", "Space symbols"},
    {"tag", "XML tag"},
    {"protocol", "Protocol head"},
    {"numhword", "Hyphenated word, letters and digits"},
    {"asciihword", "Hyphenated word, all ASCII"},
    {"hword", "Hyphenated word, all letters"},
    {"url_path", "URL path"},
    {"file", "File or path name"},
    {"float", "Decimal notation"},
    {"int", "Signed integer"},
    {"uint", "Unsigned integer"},
    {"entity", "XML entity"}};

Value convert_text(const Call& call) {
  std::vector<Lexeme> lexemes;
  TextAnalyzer::from_call(call).append_lexemes(lexemes, call.arguments.back().get_string());
  return make_document_vector(std::move(lexemes));
}

class JsonAnalyzer {
 public:
  // `filter` is a JSON string or an array of them.
  JsonAnalyzer(const Call& call, std::string_view filter)
      : analyzer_(TextAnalyzer::from_call(call)) {
    for (const JsonChild& child :
         filter[0] == '[' ? list_json_children(filter) : std::vector<JsonChild>{{{}, filter}}) {
      const std::string flag = convert_to_lower_case(child.value);
      bool is_known = false;
      for (const auto& [name, is_selected] : {std::pair(R"("key")", &has_keys_),
                                              {R"("string")", &has_strings_},
                                              {R"("numeric")", &has_numbers_},
                                              {R"("boolean")", &has_booleans_}}) {
        if (flag == name || flag == R"("all")") {
          is_known = *is_selected = true;
        }
      }
      if (!is_known) {
        throw SqlError(
            SqlState::invalid_parameter_value,
            fmt::format("{} is not a kind of JSON value to index", truncate_text(child.value, 100)))
            .with_hint(R"(The kinds are "string", "numeric", "boolean", "key" and "all".)");
      }
    }
  }

  Value make_vector(std::string_view json) && {
    add_value(json);
    return make_document_vector(std::move(lexemes_));
  }

 private:
  void add_value(std::string_view json) {
    steps_.count_step();
    const JsonKind kind = get_json_kind(json);
    if (is_json_container(json)) {
      for (JsonCursor cursor(json); const std::optional<JsonChild> child = cursor.read_child();) {
        if (has_keys_ && !child->key.empty()) {
          add_text(decode_json_string(child->key));
        }
        add_value(child->value);
      }
    } else if (kind == JsonKind::string && has_strings_) {
      add_text(decode_json_string(json));
    } else if ((kind == JsonKind::number && has_numbers_) ||
               (kind == JsonKind::boolean && has_booleans_)) {
      add_text(json);
    }
  }

  void add_text(std::string_view text) {
    const std::size_t old_count = lexemes_.size();
    last_position_ = analyzer_.append_lexemes(lexemes_, text, last_position_);
    // The gap keeps a phrase from spanning two values.
    last_position_ += lexemes_.size() > old_count ? 1 : 0;
  }

  TextAnalyzer analyzer_;
  bool has_keys_ = false;
  bool has_strings_ = false;
  bool has_numbers_ = false;
  bool has_booleans_ = false;
  std::vector<Lexeme> lexemes_;
  std::int64_t last_position_ = 0;
  StepCounter steps_;
};

Value convert_json(const Call& call) {
  const std::span<const Value> arguments = skip_language_argument(call);
  return JsonAnalyzer(call, arguments.size() > 1 ? arguments[1].get_string() : R"("string")")
      .make_vector(trim_whitespace(arguments[0].get_string()));
}

Value make_lexeme_array(const std::string& lexeme) {
  return Value::from_array(std::vector(lexeme.empty() ? 0 : 1, Value::from_string(lexeme)));
}

void require_default_parser(const Call& call) {
  if (const std::string name = format_argument(call, 0);
      name != "default" && name != "pg_catalog.default" &&
      name != std::to_string(default_parser_oid)) {
    throw_sql_error(SqlState::undefined_object, "text search parser \"{}\" does not exist", name);
  }
}

std::unique_ptr<RowGenerator> generate_token_types(const Call& call) {
  require_default_parser(call);
  std::vector<Value> values;
  for (int number = 0; const auto& [alias, description] : token_names) {
    values.insert(values.end(), {Value::from_integer(++number), Value::from_string(alias),
                                 Value::from_string(description)});
  }
  return make_list_generator(std::move(values));
}

std::unique_ptr<RowGenerator> generate_tokens(const Call& call) {
  require_default_parser(call);
  std::vector<Value> values;
  DocumentTokenizer tokenizer(call.get_string(1), call.function.locale.character_rules);
  while (const std::optional<DocumentToken> token = tokenizer.read_token()) {
    values.insert(values.end(), {Value::from_integer(static_cast<int>(token->type)),
                                 Value::from_string(token->text)});
  }
  return make_list_generator(std::move(values));
}

std::unique_ptr<RowGenerator> generate_debug_rows(const Call& call) {
  const TextAnalyzer analyzer = TextAnalyzer::from_call(call);
  std::vector<Value> values;
  DocumentTokenizer tokenizer(call.arguments.back().get_string(), analyzer.character_rules);
  while (const std::optional<DocumentToken> token = tokenizer.read_token()) {
    const auto& [alias, description] = token_names[static_cast<int>(token->type) - 1];
    values.insert(values.end(), {Value::from_string(alias), Value::from_string(description),
                                 Value::from_string(token->text)});
    if (const SearchLanguage* dictionary = analyzer.find_dictionary(token->type)) {
      const Value oid = Value::from_integer(dictionary->dictionary_oid);
      const std::string lexeme =
          TextAnalyzer{*dictionary, analyzer.character_rules}.normalize_word(token->text);
      values.insert(values.end(), {Value::from_array({oid}), oid, make_lexeme_array(lexeme)});
    } else {
      values.insert(values.end(), {Value::from_array({}), Value(), Value()});
    }
  }
  return make_list_generator(std::move(values));
}

}  // namespace

void register_document_functions(FunctionRegistry& registry) {
  using namespace types;
  add_language_function(registry, "to_tsvector", {text}, tsvector, convert_text);
  for (const Type type : {json, jsonb}) {
    add_language_function(registry, "to_tsvector", {type}, tsvector, convert_json);
    add_language_function(registry, format_type(type) + "_to_tsvector", {type, jsonb}, tsvector,
                          convert_json);
  }
  registry.add_function(
      "get_current_ts_config", {}, regconfig,
      [](const Call& call) {
        return Value::from_integer(get_default_language(call.context).configuration_oid);
      },
      default_language_options);
  registry.add_function(
      "ts_lexize", {regdictionary, text}, text_array,
      [](const Call& call) {
        return make_lexeme_array(TextAnalyzer::from_call(call).normalize_word(call.get_string(1)));
      },
      text_search_options);
  for (const Type parser : {text, oid}) {
    registry.add_set_returning_function("ts_token_type", {parser},
                                        {{"tokid", int4}, {"alias", text}, {"description", text}},
                                        generate_token_types);
    registry.add_set_returning_function("ts_parse", {parser, text},
                                        {{"tokid", int4}, {"token", text}}, generate_tokens);
  }
  const std::vector<RecordField> debug_columns = {{"alias", text},
                                                  {"description", text},
                                                  {"token", text},
                                                  {"dictionaries", get_array_type(regdictionary)},
                                                  {"dictionary", regdictionary},
                                                  {"lexemes", text_array}};
  registry.add_set_returning_function("ts_debug", {text}, debug_columns, generate_debug_rows,
                                      stable_options);
  registry.add_set_returning_function("ts_debug", {regconfig, text}, debug_columns,
                                      generate_debug_rows, stable_options);
}

}  // namespace quorate::sql
