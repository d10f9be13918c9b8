#include "sql/ddl/copy.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "sql/catalog/definition_text.h"
#include "sql/catalog/privileges.h"
#include "sql/ddl/copy_format.h"
#include "sql/ddl/ddl_context.h"
#include "sql/executor/execution.h"
#include "sql/table/column_defaults.h"
#include "sql/table/row_writer.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

enum class Header : std::uint8_t { absent, present, matched };

struct CopyOptions {
  CopyFormat format;
  Header header = Header::absent;
  // Each is a column list, `*` or null.
  const Node* force_quote = nullptr;
  const Node* force_not_null = nullptr;
  const Node* force_null = nullptr;
};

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

CopyOptions parse_options(const PgQuery__CopyStmt& statement) {
  const NodeList nodes = QUORATE_NODES(statement, options);
  require_distinct_options(nodes);
  CopyOptions options;
  for (const Node* node : nodes) {
    const std::string text = get_option_text(*node->def_elem);
    if (std::string_view(node->def_elem->defname) != "format" || text == "text") {
      continue;
    }
    if (text == "binary") {
      throw_unsupported("COPY in binary format");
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
      options.header = Header::matched;
    } else if (name == "header") {
      options.header = get_option_boolean(option) ? Header::present : Header::absent;
    } else if (name == "force_quote") {
      options.force_quote = option.arg;
    } else if (name == "force_not_null") {
      options.force_not_null = option.arg;
    } else if (name == "force_null") {
      options.force_null = option.arg;
    } else if (name == "encoding") {
      const std::string encoding = absl::AsciiStrToLower(text);
      if (encoding != "utf8" && encoding != "utf-8" && encoding != "unicode") {
        throw_unsupported(fmt::format("COPY encoding \"{}\"", text));
      }
    } else if (name != "format" && name != "freeze") {
      throw_sql_error(SqlState::syntax_error, "option \"{}\" not recognized", name);
    }
  }
  options.format.escape = escape.value_or(options.format.quote);
  validate_format(options.format);
  return options;
}

// Per element of `names`, whether a FORCE option lists it.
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

std::vector<ColumnIndex> resolve_copied_columns(const Relation& table, NodeList names) {
  std::vector<ColumnIndex> columns;
  const auto is_generated = [&](ColumnIndex column) {
    return table.columns[column].generation == ColumnGeneration::stored;
  };
  if (names.empty()) {
    columns = list_all_columns(table);
    std::erase_if(columns, [&](ColumnIndex column) {
      return !table.columns[column].is_visible() || is_generated(column);
    });
  }
  for (const std::string& name : get_strings(names)) {
    const ColumnIndex column = resolve_column(table, name);
    if (is_generated(column)) {
      throw_sql_error(SqlState::invalid_column_reference, "column \"{}\" is a generated column",
                      name);
    }
    if (std::ranges::count(columns, column) != 0) {
      throw_sql_error(SqlState::duplicate_column, "column \"{}\" specified more than once", name);
    }
    columns.push_back(column);
  }
  return columns;
}

// Valid UTF-8 of bounded length, for an error's context.
std::string abbreviate_input(std::string_view text) {
  constexpr std::size_t max_size = 100;
  try {
    validate_utf8(text);
  } catch (const SqlError&) {
    return "...";
  }
  const std::size_t size = find_character_offset(text, max_size);
  return fmt::format("{}{}", text.substr(0, size), size < text.size() ? "..." : "");
}

class CopyLoader {
 public:
  CopyLoader(const Relation& table, std::vector<ColumnIndex> columns, const CopyOptions& options,
             StatementContext& context, UtilityClient& client)
      : table_(table),
        columns_(std::move(columns)),
        options_(options),
        context_(context),
        client_(client),
        reader_(options.format, [&client] { return client.read_copy_data(); }) {
    for (const ColumnIndex column : columns_) {
      names_.push_back(table.columns[column].name);
    }
    forces_not_null_ = select_columns(options.force_not_null, names_);
    forces_null_ = select_columns(options.force_null, names_);
  }

  std::uint64_t load_rows(const std::optional<StandaloneExpression>& filter) {
    std::vector<ColumnIndex> default_columns = list_all_columns(table_);
    std::erase_if(default_columns,
                  [&](ColumnIndex column) { return std::ranges::count(columns_, column) != 0; });
    const ColumnDefaults defaults(table_, default_columns, context_);
    const std::shared_ptr<const WritePlan> plan = create_write_plan(table_, context_);
    RowWriter writer(*plan, context_);
    Row row(table_.columns.size());
    std::uint64_t row_count = 0;
    client_.begin_copy_in(columns_.size());
    try {
      if (options_.header != Header::absent && reader_.read_record() &&
          options_.header == Header::matched) {
        match_header();
      }
      while (reader_.read_record()) {
        context_.check_interrupts();
        parse_row(row);
        defaults.complete_row(row, *context_.evaluation);
        if (!filter || filter->evaluate(row, *context_.evaluation).is_true()) {
          writer.insert_row(row);
          ++row_count;
        }
      }
    } catch (SqlError& error) {
      add_input_context(error);
      throw;
    }
    writer.finish_statement();
    return row_count;
  }

 private:
  void match_header() {
    validate_utf8(reader_.get_record());
    const std::vector<CopyField>& fields = reader_.split_fields(max_column_count + 1);
    if (fields.size() != names_.size()) {
      throw_sql_error(SqlState::bad_copy_file_format,
                      "wrong number of fields in header line: got {}, expected {}", fields.size(),
                      names_.size());
    }
    for (std::size_t index = 0; index < fields.size(); ++index) {
      if (fields[index].text != names_[index]) {
        throw_sql_error(SqlState::bad_copy_file_format,
                        R"(column name mismatch in header line field {}: got "{}", expected "{}")",
                        index + 1, abbreviate_input(fields[index].text), names_[index]);
      }
    }
  }

  void parse_row(Row& row) {
    const std::vector<CopyField>& fields = reader_.split_fields(columns_.size() + 1);
    if (fields.size() > columns_.size() && !reader_.get_record().empty()) {
      throw_sql_error(SqlState::bad_copy_file_format, "extra data after last expected column");
    }
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      if (index == fields.size()) {
        throw_sql_error(SqlState::bad_copy_file_format, "missing data for column \"{}\"",
                        names_[index]);
      }
      const CopyField& field = fields[index];
      const bool is_null = field.is_null
                               ? !forces_not_null_[index]
                               : forces_null_[index] && field.text == options_.format.null_marker;
      try {
        row[columns_[index]] =
            is_null ? Value()
                    : parse_text_value(field.text, table_.columns[columns_[index]].type,
                                       *context_.evaluation);
      } catch (SqlError& error) {
        error.context =
            fmt::format(R"(COPY {}, line {}, column {}: "{}")", table_.name,
                        reader_.get_line_number(), names_[index], abbreviate_input(field.text));
        throw;
      }
    }
    if (has_byte_order_mark()) {
      client_.send_notice(SqlError(
          SqlState::warning,
          fmt::format(
              "line 1 starts with a byte-order mark, which is loaded as part of column \"{}\"",
              names_.at(0))));
    }
  }

  [[nodiscard]] bool has_byte_order_mark() const {
    return reader_.get_line_number() == 1 && reader_.get_record().starts_with(byte_order_mark);
  }

  void add_input_context(SqlError& error) const {
    const std::string_view record = reader_.get_record();
    if (error.context.empty()) {
      error.context = fmt::format("COPY {}, line {}", table_.name, reader_.get_line_number());
      if (!record.empty()) {
        error.context += fmt::format(": \"{}\"", abbreviate_input(record));
      }
    }
    if (!error.hint.empty() || !format_sqlstate(error.sqlstate).starts_with("22")) {
      return;
    }
    if (has_byte_order_mark()) {
      error.hint = "The input starts with a byte-order mark. Save it as UTF-8 without one.";
    } else if (error.sqlstate == SqlState::character_not_in_repertoire ||
               record.starts_with("\xFF\xFE") || record.starts_with("\xFE\xFF")) {
      error.hint = "Save the input as UTF-8.";
    } else if (record.empty() && error.message.starts_with("missing data")) {
      error.hint = "The line is blank. Remove blank lines from the input.";
    } else if (columns_.size() > 1 && !record.empty() &&
               record.find(options_.format.delimiter) == std::string_view::npos) {
      error.hint = "The line has no delimiter. Check the FORMAT and DELIMITER options.";
    }
  }

  const Relation& table_;
  std::vector<ColumnIndex> columns_;
  const CopyOptions& options_;
  StatementContext& context_;
  UtilityClient& client_;
  CopyReader reader_;
  // These three have one element per element of columns_.
  std::vector<std::string> names_;
  std::vector<bool> forces_not_null_;
  std::vector<bool> forces_null_;
};

std::uint64_t copy_query_out(const Node& query, std::string_view source_text,
                             const CopyOptions& options, StatementContext& context,
                             UtilityClient& client) {
  require_supported(is_plannable_statement(query), "COPY (SELECT INTO) is not supported");
  const std::shared_ptr<const Plan> plan =
      create_plan(query, context, {.allows_parameters = false, .source_text = source_text});
  require_supported(plan->returns_rows, "COPY query must have a RETURNING clause");
  std::vector<std::string> names;
  for (const ResultColumn& column : plan->columns) {
    names.push_back(column.name);
  }
  const std::vector<bool> forces_quotes = select_columns(options.force_quote, names);
  Execution execution(plan, {}, context);

  std::string line;
  std::string text;
  // `append_text` returns false for NULL.
  const auto write_line = [&](auto append_text, bool is_header) {
    line.clear();
    for (std::size_t index = 0; index < names.size(); ++index) {
      line.append(index > 0 ? 1 : 0, options.format.delimiter);
      text.clear();
      if (append_text(index)) {
        const bool resembles_end_marker = names.size() == 1 && text == "\\.";
        append_copy_field(line, text, options.format,
                          resembles_end_marker || (forces_quotes[index] && !is_header));
      } else {
        line += options.format.null_marker;
      }
    }
    line.push_back('\n');
    client.write_copy_data(line);
  };
  client.begin_copy_out(names.size());
  if (options.header != Header::absent) {
    write_line(
        [&](std::size_t index) {
          text = names[index];
          return true;
        },
        true);
  }
  std::uint64_t row_count = 0;
  for (; execution.next(); ++row_count) {
    write_line(
        [&](std::size_t index) {
          const Value& value = execution.get_row()[index];
          if (!value.is_null()) {
            append_text_value(text, value, plan->columns[index].type, *context.evaluation);
          }
          return !value.is_null();
        },
        false);
  }
  client.finish_copy_out();
  return row_count;
}

}  // namespace

std::uint64_t execute_copy(const PgQuery__CopyStmt& statement, std::string_view source_text,
                           StatementContext& context, UtilityClient& client) {
  if (*statement.filename != '\0' || statement.is_program != 0) {
    throw make_unsupported_error("COPY with a file or program on the server")
        .with_hint("Use STDIN or STDOUT, as psql's \\copy does.");
  }
  const CopyOptions options = parse_options(statement);
  if (statement.relation == nullptr) {
    return copy_query_out(*statement.query, source_text, options, context, client);
  }
  const Catalog& catalog = *context.catalog;
  const Relation& table =
      catalog.resolve_relation(get_name(*statement.relation), context.search_path);
  const bool is_input = statement.is_from != 0;
  if (table.kind != RelationKind::table &&
      (is_input || table.kind != RelationKind::virtual_table)) {
    throw_sql_error(SqlState::wrong_object_type, "cannot copy {} {} \"{}\"",
                    is_input ? "to" : "from", table.get_kind_name(), table.name);
  }
  std::vector<ColumnIndex> columns =
      resolve_copied_columns(table, QUORATE_NODES(statement, attlist));
  if (!is_input) {
    const std::string query = fmt::format("SELECT {} FROM {}", quote_column_names(table, columns),
                                          quote_relation_name(catalog, table));
    return copy_query_out(*parse_statements(query).at(0).node, {}, options, context, client);
  }
  require_privilege(catalog, context.role_oid, table, Privilege::insert);
  if (context.is_read_only) {
    throw_sql_error(SqlState::read_only_sql_transaction,
                    "cannot execute COPY FROM in a read-only transaction");
  }
  std::optional<StandaloneExpression> filter;
  if (is_present(statement.where_clause)) {
    filter = bind_standalone_expression(*statement.where_clause, context,
                                        {.table = &table,
                                         .target_type = types::boolean,
                                         .clause_name = "COPY FROM WHERE conditions",
                                         .source_text = source_text});
  }
  context.transaction->require_certification();
  context.transaction->begin_statement();
  return CopyLoader(table, std::move(columns), options, context, client).load_rows(filter);
}

}  // namespace quorate::sql
