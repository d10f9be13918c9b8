#pragma once

#include <absl/functional/function_ref.h>

#include "sql/context/identity_scope.h"
#include "sql/definitions/sql_printer.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {

// Appends the SQL of expressions to its output.
class ExpressionWriter {
 public:
  // Until its destruction, a portable style replaces the search path and settings of `context`.
  ExpressionWriter(StatementContext& context, SqlStyle style);
  virtual ~ExpressionWriter() = default;

  // Whether an implicit cast at the top of an expression is printed.
  enum class Casts : std::uint8_t { hidden, shown };

  void write_expression(const ResolvedExpression& expression, Casts casts = Casts::shown);
  [[nodiscard]] std::string take_output() { return std::move(output_); }

 protected:
  // The name by which the text refers to `expression`. Nullopt if it has to be computed.
  [[nodiscard]] virtual std::optional<std::string> find_reference(
      const ResolvedExpression& expression) const = 0;
  virtual void write_subquery_body(const ResolvedQuery& query) = 0;
  // Writes what follows OVER.
  virtual void write_window_reference(std::size_t window_index) = 0;

  void write_text(const auto&... parts) { (output_.append(parts), ...); }
  // Starts a line with `indent_` plus `offset` spaces.
  void start_line(int offset = 0);
  void write_separated(const auto& elements, const auto& write_element,
                       std::string_view separator = ", ") {
    std::string_view prefix;
    for (const auto& element : elements) {
      write_text(std::exchange(prefix, separator));
      write_element(element);
    }
  }
  void write_list(std::span<const ResolvedPtr> expressions, Casts casts = Casts::shown);
  // For a position in which `alias.*` would stand for several columns.
  void write_field(const ResolvedExpression& expression, Casts casts = Casts::shown);
  // For a key of ORDER BY, GROUP BY and similar clauses.
  void write_key(const ResolvedExpression& key);
  void write_key_order(KeyOrder order);
  void write_sort_keys(const std::vector<ResolvedSortKey>& keys);
  [[nodiscard]] std::string format_type_name(Type type) const;

  StatementContext& context_;
  const SqlStyle style_;
  std::string output_;
  int indent_ = 0;

 private:
  void write_enclosed(bool is_enclosed, absl::FunctionRef<void()> write_content);
  void write_operand(const ResolvedExpression& parent, std::size_t position,
                     Casts casts = Casts::shown);
  void write_operation(const ResolvedExpression& operation);
  void write_array_comparison(const ResolvedExpression& comparison);
  // Returns whether the text alone has the constant's type.
  bool write_literal(const ResolvedExpression& constant);
  void write_cast(const ResolvedExpression& cast, Casts casts);
  void write_case(const ResolvedExpression& expression);
  void write_indirection(const ResolvedExpression& expression);
  // Writes one side of each comparison.
  void write_compared_fields(const ResolvedList& comparisons, std::size_t side);
  void write_subquery(const ResolvedExpression& subquery);

  // write_call.cc
  void write_routine_call(const ResolvedExpression& call);
  void write_call(const ResolvedExpression& call);
  bool try_write_keyword_call(const ResolvedExpression& call);
  void write_value_function(const ResolvedExpression& function);

  IdentityScope search_path_;
  ScopedAssignment<bool> default_settings_;
};

}  // namespace quorate::sql
