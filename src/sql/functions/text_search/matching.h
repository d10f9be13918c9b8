#pragma once

// Whether a document satisfies a tsquery.

#include <memory>

#include "sql/types/text_search/query.h"

namespace quorate::sql {

// Ascending and distinct.
using PositionList = absl::InlinedVector<int, 8>;

// `unknown`: the lexeme occurs, but its positions have been stripped.
enum class Occurrence : std::uint8_t { absent, unknown, present };

// Looks for a lexeme of the query. `positions` is null unless a phrase needs them.
using LexemeFinder =
    absl::FunctionRef<Occurrence(const SearchQuery& lexeme, PositionList* positions)>;

[[nodiscard]] bool test_search_query(const SearchQuery& query, LexemeFinder find_lexeme);
[[nodiscard]] bool test_search_query(const SearchQuery& query, const Value& vector);
// As decode_search_query(). Each thread keeps the last result, since rows usually repeat the query.
[[nodiscard]] std::shared_ptr<const SearchQuery> decode_cached_query(const Value& value);

}  // namespace quorate::sql
