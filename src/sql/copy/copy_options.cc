#include "sql/copy/copy_options.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/ddl/ddl_context.h"

namespace quorate::sql {
namespace {

void require_supported(bool is_supported, std::string_view message) {
  if (!is_supported) {
    throw SqlError(SqlState::feature_not_supported, std::string(message));
  }
}

void validate_format(const CopyFormat& format) {
  const auto require_valid = [](bool is_valid, std::string_view message) {
    if (!is_valid) {
      throw SqlError(SqlState::invalid_parameter_value, std::string(message));
    }
  };
  require_valid(format.delimiter != '\n' && format.delimiter != '\r',
                "COPY delimiter cannot be newline or carriage return");
  require_valid(format.null_marker.find_first_of("\r\n") == std::string::npos,
                "COPY null representation cannot use newline or carriage return");
  require_valid(format.is_csv || !(format.delimiter == '\\' || format.delimiter == '.' ||
                                   absl::ascii_islower(format.delimiter) ||
                                   absl::ascii_isdigit(format.delimiter)),
                fmt::format("COPY delimiter cannot be \"{}\"", format.delimiter));
  require_valid(!format.is_csv || format.delimiter != format.quote,
                "COPY delimiter and quote must be different");
  require_supported(format.null_marker.find(format.delimiter) == std::string::npos,
                    "COPY delimiter must not appear in the NULL specification");
  require_supported(!format.is_csv || format.null_marker.find(format.quote) == std::string::npos,
                    "CSV quote character must not appear in the NULL specification");
}

}  // namespace

CopyOptions parse_copy_options(const PgQuery__CopyStmt& statement) {
  const NodeList nodes = QUORATE_NODES(statement, options);
  require_distinct_options(nodes);
  CopyOptions options;
  for (const Node* node : nodes) {
    const std::string text = get_option_text(*node->def_elem);
    if (std::string_view(node->def_elem->defname) != "format" || text == "text") {
      continue;
    }
    if (text == "binary") {
      options.is_binary = true;
      continue;
    }
    if (text != "csv") {
      throw_sql_error(SqlState::invalid_parameter_value, "COPY format \"{}\" not recognized", text);
    }
    options.format = {.is_csv = true, .delimiter = ',', .null_marker = ""};
  }
  const bool is_input = statement.is_from != 0;
  std::optional<char> escape;
  for (const Node* node : nodes) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    const std::string text = get_option_text(option);
    const auto get_character = [&] {
      require_supported(text.size() == 1,
                        fmt::format("COPY {} must be a single one-byte character", name));
      return text[0];
    };
    if (options.is_binary && (name == "delimiter" || name == "null" ||
                              (name == "header" && get_option_boolean(option)))) {
      throw_sql_error(name == "header" ? SqlState::feature_not_supported : SqlState::syntax_error,
                      "cannot specify {} in BINARY mode", name);
    }
    if (name == "quote" || name == "escape" || name.starts_with("force_")) {
      require_supported(options.format.is_csv,
                        fmt::format("COPY {} available only in CSV mode", name));
      require_supported(
          !name.starts_with("force_") || is_input != (name == "force_quote"),
          fmt::format("COPY {} only available using COPY {}", name, is_input ? "TO" : "FROM"));
    }
    if (name == "delimiter") {
      options.format.delimiter = get_character();
    } else if (name == "quote") {
      options.format.quote = get_character();
    } else if (name == "escape") {
      escape = get_character();
    } else if (name == "null") {
      options.format.null_marker = text;
    } else if (name == "header" && absl::AsciiStrToLower(text) == "match") {
      require_supported(is_input, R"(cannot use "match" with HEADER in COPY TO)");
      options.header = CopyHeader::matched;
    } else if (name == "header") {
      options.header = get_option_boolean(option) ? CopyHeader::present : CopyHeader::absent;
    } else if (name == "force_quote") {
      options.force_quote = option.arg;
    } else if (name == "force_not_null") {
      options.force_not_null = option.arg;
    } else if (name == "force_null") {
      options.force_null = option.arg;
    } else if (name == "encoding") {
      options.encoding = resolve_conversion(text);
    } else if (name == "freeze") {
      options.is_frozen = get_option_boolean(option);
    } else if (name != "format") {
      throw_sql_error(SqlState::syntax_error, "option \"{}\" not recognized", name);
    }
  }
  options.format.escape = escape.value_or(options.format.quote);
  validate_format(options.format);
  return options;
}

std::vector<bool> select_columns(const Node* list, const std::vector<std::string>& names) {
  std::vector<bool> is_selected(names.size(),
                                is_present(list) && list->node_case == PG_QUERY__NODE__NODE_A_STAR);
  for (const Node* item : is_present(list) ? get_list_items(*list) : NodeList()) {
    const auto found = std::ranges::find(names, get_string(*item));
    if (found == names.end()) {
      throw_sql_error(SqlState::invalid_column_reference,
                      "FORCE column \"{}\" not referenced by COPY", get_string(*item));
    }
    is_selected[static_cast<std::size_t>(found - names.begin())] = true;
  }
  return is_selected;
}

}  // namespace quorate::sql
