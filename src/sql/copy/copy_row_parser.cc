#include "sql/copy/copy_row_parser.h"

#include <algorithm>

#include "sql/copy/copy_binary.h"
#include "sql/ddl/ddl_context.h"
#include "sql/types/text.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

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

std::vector<ColumnIndex> list_default_columns(const Relation& table,
                                              const std::vector<ColumnIndex>& copied_columns) {
  std::vector<ColumnIndex> columns = list_all_columns(table);
  std::erase_if(columns, [&](ColumnIndex column) {
    return std::ranges::count(copied_columns, column) != 0 ||
           table.columns[column].generation == ColumnGeneration::stored;
  });
  return columns;
}

}  // namespace

CopyRowParser::CopyRowParser(const WritePlan& plan, std::vector<ColumnIndex> columns,
                             const CopyOptions& options, std::optional<StandaloneExpression> filter,
                             StatementContext& context)
    : plan_(plan),
      table_(*plan.table),
      columns_(std::move(columns)),
      options_(options),
      filter_(std::move(filter)),
      defaults_(table_, list_default_columns(table_, columns_), context) {
  for (const ColumnIndex column : columns_) {
    names_.push_back(table_.columns[column].name);
  }
  forces_not_null_ = select_columns(options.force_not_null, names_);
  forces_null_ = select_columns(options.force_null, names_);
}

void CopyRowParser::visit_expressions(StandaloneExpressionVisitor visit) const {
  defaults_.visit_expressions(visit);
  if (filter_) {
    visit(*filter_);
  }
}

void CopyRowParser::match_header(std::string_view record) const {
  validate_utf8(record);
  CopyFieldSplitter splitter(options_.format);
  const std::vector<CopyField>& fields = splitter.split_fields(record, max_column_count + 1);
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

bool CopyRowParser::parse_record(CopyRecord record, Row& row, CopyFieldSplitter& splitter,
                                 EvaluationContext& evaluation) const {
  if (options_.is_binary) {
    for (const ColumnIndex column : columns_) {
      const std::optional<std::string_view> bytes = take_binary_field(record.bytes);
      row[column] =
          bytes ? parse_binary_value(*bytes, table_.columns[column].type, evaluation) : Value();
    }
  } else {
    parse_text_fields(record, row, splitter, evaluation);
  }
  defaults_.complete_row(row, evaluation);
  if (filter_ && plan_.generated_columns) {
    plan_.generated_columns->complete_row(row, evaluation);
  }
  return !filter_ || filter_->evaluate(row, evaluation).is_true();
}

void CopyRowParser::parse_text_fields(CopyRecord record, Row& row, CopyFieldSplitter& splitter,
                                      EvaluationContext& evaluation) const {
  const std::vector<CopyField>& fields = splitter.split_fields(record.bytes, columns_.size() + 1);
  if (fields.size() > columns_.size() && !record.bytes.empty()) {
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
                  : parse_text_value(field.text, table_.columns[columns_[index]].type, evaluation);
    } catch (SqlError& error) {
      error.context = fmt::format(R"(COPY {}, line {}, column {}: "{}")", table_.name,
                                  record.number, names_[index], abbreviate_input(field.text));
      throw;
    }
  }
}

void CopyRowParser::add_input_context(SqlError& error, CopyRecord record) const {
  if (error.context.empty()) {
    error.context = fmt::format("COPY {}, line {}", table_.name, record.number);
    // A bulk load finds a duplicate when it no longer has the record.
    if (!options_.is_binary && error.sqlstate != SqlState::unique_violation &&
        (!record.bytes.empty() || error.message.starts_with("missing data"))) {
      error.context += fmt::format(": \"{}\"", abbreviate_input(record.bytes));
    }
  }
  if (options_.is_binary || !error.hint.empty() ||
      !format_sqlstate(error.sqlstate).starts_with("22")) {
    return;
  }
  if (record.has_byte_order_mark()) {
    error.hint = "The input starts with a byte-order mark. Save it as UTF-8 without one.";
  } else if (error.sqlstate == SqlState::character_not_in_repertoire ||
             record.bytes.starts_with("\xFF\xFE") || record.bytes.starts_with("\xFE\xFF")) {
    error.hint = "Save the input as UTF-8.";
  } else if (record.bytes.empty() ? error.message.starts_with("missing data")
                                  : record.bytes.find_first_not_of(' ') == std::string_view::npos) {
    error.hint = "The line is blank. Remove blank lines from the input.";
  } else if (has_other_delimiter(record.bytes)) {
    error.hint = "The line seems to use another delimiter. Check the FORMAT and DELIMITER options.";
  } else if (error.sqlstate == SqlState::datetime_field_overflow) {
    error.hint = "A date is read as year-month-day or month/day/year.";
  } else if (record.number == 1 && options_.header == CopyHeader::absent) {
    error.hint = "If the first line names the columns, add the HEADER option.";
  }
}

bool CopyRowParser::has_other_delimiter(std::string_view record) const {
  const auto separates_all_columns = [&](char delimiter) {
    return std::ranges::count(record, delimiter) + 1 >= std::ssize(columns_);
  };
  return !separates_all_columns(options_.format.delimiter) &&
         std::ranges::any_of(std::string_view(",;\t|"), separates_all_columns);
}

}  // namespace quorate::sql
