#pragma once

#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/types/evaluation_context.h"

namespace quorate::sql {

// Some columns of a table's rows, as a CSV file with a header that COPY can read. The first row
// creates the file. Methods throw std::system_error.
class RowFile {
 public:
  RowFile(std::filesystem::path path, const Relation& table, std::vector<ColumnIndex> columns,
          EvaluationContext& context)
      : path_(std::move(path)), table_(table), columns_(std::move(columns)), context_(context) {}

  void append_row(std::span<const Value> row);
  // Returns the row count.
  std::uint64_t close_file();
  [[nodiscard]] std::string get_name() const { return path_.filename(); }

 private:
  void append_record(const std::vector<std::optional<std::string>>& fields);

  std::filesystem::path path_;
  const Relation& table_;
  std::vector<ColumnIndex> columns_;
  EvaluationContext& context_;
  std::ofstream stream_;
  std::uint64_t row_count_ = 0;
};

}  // namespace quorate::sql
