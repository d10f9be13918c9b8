#include <algorithm>

#include "sql/types/sql_error.h"
#include "sql/types/text.h"
#include "sql/types/text_search/types.h"

namespace quorate::sql {
namespace {

Oid SearchLanguage::* get_oid_field(Type type) {
  return type.is(types::regconfig) ? &SearchLanguage::configuration_oid
                                   : &SearchLanguage::dictionary_oid;
}

std::string SearchLanguage::* get_name_field(Type type) {
  return type.is(types::regconfig) ? &SearchLanguage::name : &SearchLanguage::dictionary_name;
}

const SearchLanguage* find_language(const auto& key, auto field) {
  const std::span<const SearchLanguage> languages = list_search_languages();
  const auto language = std::ranges::find(languages, key, field);
  return language != languages.end() ? &*language : nullptr;
}

const SearchLanguage& require_language(const SearchLanguage* language, Type type, const auto& key) {
  if (language == nullptr) {
    throw_sql_error(SqlState::undefined_object, "text search {} \"{}\" does not exist",
                    type.is(types::regconfig) ? "configuration" : "dictionary", key);
  }
  return *language;
}

}  // namespace

std::span<const SearchLanguage> list_search_languages() {
  static const std::vector<SearchLanguage> languages = [] {
    std::vector<SearchLanguage> result = {{"simple", "simple", 3748, 3765}};
    // Values store the OIDs, so a new language goes to the end.
    for (const std::string name :
         {"arabic",  "armenian", "basque",     "catalan", "danish",    "dutch",      "english",
          "finnish", "french",   "german",     "greek",   "hindi",     "hungarian",  "indonesian",
          "irish",   "italian",  "lithuanian", "nepali",  "norwegian", "portuguese", "romanian",
          "russian", "serbian",  "spanish",    "swedish", "tamil",     "turkish",    "yiddish"}) {
      const Oid oid = 10900 + 2 * static_cast<Oid>(result.size());
      result.push_back({name, name + "_stem", oid, oid + 1});
    }
    return result;
  }();
  return languages;
}

const SearchLanguage& resolve_search_language(Type type, Oid oid) {
  return require_language(find_language(oid, get_oid_field(type)), type, oid);
}

const SearchLanguage& resolve_search_language(Type type, std::string_view name) {
  const std::vector<std::string> parts = split_identifiers(name);
  if (parts.empty()) {
    throw_sql_error(SqlState::invalid_name, "invalid name syntax: \"{}\"", name);
  }
  const bool is_in_catalog = parts.size() == 1 || parts[parts.size() - 2] == "pg_catalog";
  return require_language(
      is_in_catalog ? find_language(parts.back(), get_name_field(type)) : nullptr, type, name);
}

const TextFormat text_formats::search_object{
    [](std::string_view text, Type type, const EvaluationContext& context) {
      return !text.empty() && std::ranges::all_of(text, is_digit)
                 ? integer.parse_value(text, types::oid, context)
                 : Value::from_integer(
                       text == "-" ? 0 : resolve_search_language(type, text).*get_oid_field(type));
    },
    [](std::string& output, const Value& value, Type type, const EvaluationContext&) {
      const auto oid = static_cast<Oid>(value.get_integer());
      const SearchLanguage* language = find_language(oid, get_oid_field(type));
      output += language != nullptr ? language->*get_name_field(type)
                : oid == 0          ? "-"
                                    : std::to_string(oid);
    }};

}  // namespace quorate::sql
