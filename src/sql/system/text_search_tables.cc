// The tables of pg_catalog that describe full-text search.

#include "sql/functions/text_search/dictionary.h"
#include "sql/system/routine_tables.h"
#include "sql/system/system_tables.h"
#include "sql/types/postgresql_objects.h"

namespace quorate::sql {
namespace {

constexpr Oid simple_template_oid = 3727;
constexpr Oid snowball_template_oid = 10900;

void scan_dictionaries(SystemScan& scan) {
  for (const SearchLanguage& language : list_search_languages()) {
    const bool is_simple = language.name == "simple";
    std::string options = fmt::format("language = '{}'", language.name);
    options += has_stop_words(language) ? fmt::format(", stopwords = '{}'", language.name) : "";
    scan.emit_row({language.dictionary_oid, language.dictionary_name,
                   is_simple ? simple_template_oid : snowball_template_oid,
                   is_simple ? Value() : Value::from_string(options)});
  }
}

void scan_mappings(SystemScan& scan) {
  for (const SearchLanguage& language : list_search_languages()) {
    for (int type = 1; type <= static_cast<int>(TokenType::entity); ++type) {
      if (const SearchLanguage* dictionary =
              TextAnalyzer{language}.find_dictionary(static_cast<TokenType>(type))) {
        scan.emit_row({language.configuration_oid, type, dictionary->dictionary_oid});
      }
    }
  }
}

}  // namespace

std::vector<SystemRowSource> list_text_search_sources() {
  return {
      {"pg_ts_config", "oid, cfgname, cfgnamespace=11, cfgowner=10, cfgparser",
       [](SystemScan& scan) {
         for (const SearchLanguage& language : list_search_languages()) {
           scan.emit_row({language.configuration_oid, language.name, default_parser_oid});
         }
       }},
      {"pg_ts_config_map", "mapcfg, maptokentype, mapseqno=1, mapdict", scan_mappings},
      {"pg_ts_dict", "oid, dictname, dictnamespace=11, dictowner=10, dicttemplate, dictinitoption",
       scan_dictionaries},
      {"pg_ts_parser",
       "oid, prsname=default, prsnamespace=11, prsstart, prstoken, prsend, prsheadline, prslextype",
       [](SystemScan& scan) {
         const auto get_function_oid = [](const char* name) {
           return postgresql::list_overloads(name)[0]->oid;
         };
         scan.emit_row({default_parser_oid, get_function_oid("prsd_start"),
                        get_function_oid("prsd_nexttoken"), get_function_oid("prsd_end"),
                        get_function_oid("prsd_headline"), get_function_oid("prsd_lextype")});
       }},
      {"pg_ts_template", "oid, tmplname, tmplnamespace=11, tmplinit=0, tmpllexize=0",
       [](SystemScan& scan) {
         scan.emit_row({simple_template_oid, "simple"});
         scan.emit_row({snowball_template_oid, "snowball"});
       }}};
}

}  // namespace quorate::sql
