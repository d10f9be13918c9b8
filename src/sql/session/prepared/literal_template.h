#pragma once

// Lets simple queries that differ only in literals share one plan, without being parsed.
// See journal/unprepared-statements.md.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

struct PgQuery__Node;

namespace quorate::sql {

struct QueryLiteral {
  // Points into the query's text, and includes the sign or the quotes.
  std::string_view text;
  // types::unknown for a string, whose value is not set.
  Type type;
  Value value;
};

struct ScannedQuery {
  // The text with each literal replaced by a byte for its type and sign. Texts with equal shapes
  // have the same parse tree, apart from the literals' values.
  std::string shape;
  absl::InlinedVector<QueryLiteral, 16> literals;
};

// Returns false unless `text` is a short SELECT, INSERT, UPDATE or DELETE that has literals and
// only the plainest tokens: no comments, dollar signs or string prefixes.
[[nodiscard]] bool scan_query(std::string_view text, ScannedQuery& query);

// One shape, with parameters in place of the literals that are mere values.
struct LiteralTemplate {
  // `statement` is the parse tree of `query_text`, from which `query` was scanned. Its
  // locations count `text_offset` bytes before that text.
  LiteralTemplate(std::string_view query_text, const ScannedQuery& query,
                  const PgQuery__Node& statement, std::ptrdiff_t text_offset);

  // Whether the template has parameters, and `query` agrees with it in the other literals.
  [[nodiscard]] bool matches_query(const ScannedQuery& query) const;
  // Throws SqlError if a string is not valid input for its type.
  [[nodiscard]] std::vector<Value> extract_parameters(const ScannedQuery& query,
                                                      std::span<const Type> literal_input_types,
                                                      const EvaluationContext& context) const;

  std::string text;
  std::vector<Type> type_hints;
  // Per literal: nullopt for a parameter, otherwise its text.
  std::vector<std::optional<std::string>> fixed_literals;
  // The statement is one call of a function, and the parameters are its arguments.
  bool is_function_call = false;
  // A catalog under which `text` cannot be planned, or would be planned worse than with literals.
  std::optional<std::uint64_t> unusable_catalog_version;
};

}  // namespace quorate::sql
