#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/copy/copy_options.h"
#include "sql/table/column_defaults.h"
#include "sql/table/write_plan.h"

namespace quorate::sql {

struct CopyRecord {
  std::string_view bytes;
  // The last line, or the row of binary input. One-based.
  std::uint64_t number = 0;

  [[nodiscard]] bool has_byte_order_mark() const {
    return number == 1 && bytes.starts_with("\xEF\xBB\xBF");
  }
};

// Turns the records of COPY FROM into rows. Immutable and thread-safe.
class CopyRowParser {
 public:
  // `plan` and `options` must outlive the parser.
  CopyRowParser(const WritePlan& plan, std::vector<ColumnIndex> columns, const CopyOptions& options,
                std::optional<StandaloneExpression> filter, StatementContext& context);

  [[nodiscard]] const CopyOptions& get_options() const { return options_; }
  // The defaults and the WHERE condition.
  void visit_expressions(StandaloneExpressionVisitor visit) const;

  void match_header(std::string_view record) const;
  // Assigns the fields and the defaults to `row`. Returns false if the condition excludes it.
  [[nodiscard]] bool parse_record(CopyRecord record, Row& row, CopyFieldSplitter& splitter,
                                  EvaluationContext& evaluation) const;
  void add_input_context(SqlError& error, CopyRecord record) const;

 private:
  void parse_text_fields(CopyRecord record, Row& row, CopyFieldSplitter& splitter,
                         EvaluationContext& evaluation) const;
  [[nodiscard]] bool has_other_delimiter(std::string_view record) const;

  const WritePlan& plan_;
  const Relation& table_;
  std::vector<ColumnIndex> columns_;
  const CopyOptions& options_;
  std::optional<StandaloneExpression> filter_;
  ColumnDefaults defaults_;
  // These three have one element per element of columns_.
  std::vector<std::string> names_;
  std::vector<bool> forces_not_null_;
  std::vector<bool> forces_null_;
};

}  // namespace quorate::sql
