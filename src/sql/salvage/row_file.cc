#include "sql/salvage/row_file.h"

#include <cerrno>
#include <system_error>

#include "sql/copy/copy_format.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

void RowFile::append_row(std::span<const Value> row) {
  std::vector<std::optional<std::string>> fields;
  if (row_count_++ == 0) {
    stream_.open(path_, std::ios::binary);
    for (const ColumnIndex column : columns_) {
      fields.emplace_back(table_.columns[column].name);
    }
    append_record(std::exchange(fields, {}));
  }
  for (const ColumnIndex column : columns_) {
    fields.push_back(
        row[column].is_null()
            ? std::nullopt
            : std::optional(format_value(row[column], table_.columns[column].type, context_)));
  }
  append_record(fields);
}

void RowFile::append_record(const std::vector<std::optional<std::string>>& fields) {
  const CopyFormat format{.is_csv = true, .delimiter = ',', .null_marker = ""};
  std::string record;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    record += index > 0 ? "," : "";
    if (const std::optional<std::string>& field = fields[index]) {
      append_copy_field(record, *field, format, /*forces_quotes=*/true);
    }
  }
  stream_ << record << '\n';
}

std::uint64_t RowFile::close_file() {
  if (row_count_ > 0) {
    stream_.close();
  }
  if (stream_.fail()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  }
  return row_count_;
}

}  // namespace quorate::sql
