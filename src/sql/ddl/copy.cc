#include "sql/ddl/copy.h"

#include <algorithm>

#include "sql/catalog/privileges.h"
#include "sql/ddl/copy_binary.h"
#include "sql/ddl/copy_options.h"
#include "sql/ddl/ddl_context.h"
#include "sql/definitions/definition_text.h"
#include "sql/executor/execution.h"
#include "sql/planner/standalone_expression.h"
#include "sql/table/column_defaults.h"
#include "sql/table/write_plan.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";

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
        reader_(options.format, [&client] { return client.read_copy_data(); }),
        binary_reader_([&client] { return client.read_copy_data(); }) {
    for (const ColumnIndex column : columns_) {
      names_.push_back(table.columns[column].name);
    }
    forces_not_null_ = select_columns(options.force_not_null, names_);
    forces_null_ = select_columns(options.force_null, names_);
  }

  std::uint64_t load_rows(const std::optional<StandaloneExpression>& filter) {
    std::vector<ColumnIndex> default_columns = list_all_columns(table_);
    std::erase_if(default_columns, [&](ColumnIndex column) {
      return std::ranges::count(columns_, column) != 0 ||
             table_.columns[column].generation == ColumnGeneration::stored;
    });
    const ColumnDefaults defaults(table_, default_columns, context_);
    const std::shared_ptr<const WritePlan> plan =
        create_write_plan(table_, ModificationCause::copy, context_);
    StatementModifications modifications;
    ModificationPipeline pipeline(*plan, modifications, context_);
    Row row(table_.columns.size());
    std::uint64_t row_count = 0;
    client_.begin_copy_in(table_, columns_, options_.is_binary);
    try {
      if (options_.header != CopyHeader::absent) {
        std::ignore = reader_.read_record();
      }
      // Input without any line has an empty header.
      if (options_.header == CopyHeader::matched) {
        match_header();
      }
      while (options_.is_binary ? read_binary_row(row) : read_text_row(row)) {
        context_.check_interrupts();
        defaults.complete_row(row, *context_.evaluation);
        if (filter && plan->generated_columns) {
          plan->generated_columns->complete_row(row, *context_.evaluation);
        }
        if (!filter || filter->evaluate(row, *context_.evaluation).is_true()) {
          pipeline.insert_row(row);
          ++row_count;
        }
      }
    } catch (SqlError& error) {
      add_input_context(error);
      throw;
    }
    modifications.finish_statement(context_);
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

  bool read_binary_row(Row& row) {
    if (!binary_reader_.begin_row(columns_.size())) {
      return false;
    }
    for (const ColumnIndex column : columns_) {
      const std::optional<std::string_view> bytes = binary_reader_.read_field();
      row[column] =
          bytes ? parse_binary_value(*bytes, table_.columns[column].type, *context_.evaluation)
                : Value();
    }
    return true;
  }

  bool read_text_row(Row& row) {
    if (!reader_.read_record()) {
      return false;
    }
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
    return true;
  }

  [[nodiscard]] bool has_byte_order_mark() const {
    return reader_.get_line_number() == 1 && reader_.get_record().starts_with(byte_order_mark);
  }

  void add_input_context(SqlError& error) const {
    const std::string_view record = reader_.get_record();
    if (error.context.empty()) {
      error.context = fmt::format(
          "COPY {}, line {}", table_.name,
          options_.is_binary ? binary_reader_.get_row_number() : reader_.get_line_number());
      if (!record.empty() || error.message.starts_with("missing data")) {
        error.context += fmt::format(": \"{}\"", abbreviate_input(record));
      }
    }
    if (options_.is_binary || !error.hint.empty() ||
        !format_sqlstate(error.sqlstate).starts_with("22")) {
      return;
    }
    if (has_byte_order_mark()) {
      error.hint = "The input starts with a byte-order mark. Save it as UTF-8 without one.";
    } else if (error.sqlstate == SqlState::character_not_in_repertoire ||
               record.starts_with("\xFF\xFE") || record.starts_with("\xFE\xFF")) {
      error.hint = "Save the input as UTF-8.";
    } else if (record.empty() ? error.message.starts_with("missing data")
                              : record.find_first_not_of(' ') == std::string_view::npos) {
      error.hint = "The line is blank. Remove blank lines from the input.";
    } else if (has_other_delimiter(record)) {
      error.hint =
          "The line seems to use another delimiter. Check the FORMAT and DELIMITER options.";
    } else if (error.sqlstate == SqlState::datetime_field_overflow) {
      error.hint = "A date is read as year-month-day or month/day/year.";
    } else if (reader_.get_line_number() == 1 && options_.header == CopyHeader::absent) {
      error.hint = "If the first line names the columns, add the HEADER option.";
    }
  }

  [[nodiscard]] bool has_other_delimiter(std::string_view record) const {
    const auto separates_all_columns = [&](char delimiter) {
      return std::ranges::count(record, delimiter) + 1 >= std::ssize(columns_);
    };
    return !separates_all_columns(options_.format.delimiter) &&
           std::ranges::any_of(std::string_view(",;\t|"), separates_all_columns);
  }

  const Relation& table_;
  std::vector<ColumnIndex> columns_;
  const CopyOptions& options_;
  StatementContext& context_;
  UtilityClient& client_;
  CopyReader reader_;
  BinaryCopyReader binary_reader_;
  // These three have one element per element of columns_.
  std::vector<std::string> names_;
  std::vector<bool> forces_not_null_;
  std::vector<bool> forces_null_;
};

std::uint64_t write_binary_rows(const std::shared_ptr<const Plan>& plan, StatementContext& context,
                                UtilityClient& client) {
  std::vector<Type> types;
  for (const ResultColumn& column : plan->columns) {
    types.push_back(column.type);
  }
  const QueryFrame frame(*context.transaction);
  Execution execution(plan, {}, context);
  client.begin_copy_out(types.size(), true);
  // Clients expect the header in the message of the first row.
  std::string message(binary_copy_header);
  std::uint64_t row_count = 0;
  for (; execution.next(); ++row_count) {
    append_binary_copy_row(message, execution.get_row(), types, *context.evaluation);
    client.write_copy_data(message);
    message.clear();
  }
  client.write_copy_data(message.append(binary_copy_trailer));
  client.finish_copy_out();
  return row_count;
}

std::uint64_t copy_query_out(const Node& query, std::string_view source_text,
                             const CopyOptions& options, StatementContext& context,
                             UtilityClient& client) {
  if (!is_plannable_statement(query)) {
    throw_unsupported("COPY (SELECT INTO)");
  }
  const std::shared_ptr<const Plan> plan =
      create_plan(query, context, {.allows_parameters = false, .source_text = source_text});
  if (!plan->returns_rows) {
    throw_sql_error(SqlState::feature_not_supported, "COPY query must have a RETURNING clause");
  }
  if (options.is_binary) {
    return write_binary_rows(plan, context, client);
  }
  std::vector<std::string> names;
  for (const ResultColumn& column : plan->columns) {
    names.push_back(column.name);
  }
  const std::vector<bool> forces_quotes = select_columns(options.force_quote, names);
  const QueryFrame frame(*context.transaction);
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
  client.begin_copy_out(names.size(), false);
  if (options.header != CopyHeader::absent) {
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
  const CopyOptions options = parse_copy_options(statement);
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
  require_assumed_role(context);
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
  return CopyLoader(table, std::move(columns), options, context, client).load_rows(filter);
}

}  // namespace quorate::sql
