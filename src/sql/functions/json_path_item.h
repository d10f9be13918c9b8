#pragma once

// The values that a jsonpath computes, and what can be done with one or two of them.

#include <memory>
#include <optional>
#include <string>

#include "sql/types/evaluation_context.h"
#include "sql/types/json.h"

namespace quorate::sql {

// An error that makes a predicate unknown, and that the argument `silent` suppresses.
struct PathError : SqlError {
  using SqlError::SqlError;
};

struct PathItem {
  // Points into the document, the variables, the path or `storage`.
  std::string_view json;
  std::shared_ptr<const std::string> storage;
  // Set for a result of datetime(), whose `json` is a string.
  std::optional<Type> datetime_type;
  std::int64_t datetime = 0;

  [[nodiscard]] static PathItem from_json(std::string json);
  [[nodiscard]] static PathItem from_number(const Value& number);
  // False for a result of datetime().
  [[nodiscard]] bool has_kind(JsonKind kind) const {
    return !datetime_type && get_json_kind(json) == kind;
  }
};

// Nullopt if they are not comparable. Comparing a timestamptz with a date or a timestamp throws
// 0A000 if `zone` is null.
[[nodiscard]] std::optional<int> compare_items(const PathItem& left, const PathItem& right,
                                               const TimeZone* zone);
// Precondition: both are numbers.
[[nodiscard]] PathItem apply_arithmetic(char symbol, const PathItem& left, const PathItem& right);
// Any method except size() and keyvalue().
[[nodiscard]] PathItem apply_method(std::string_view name, const PathItem& item);

}  // namespace quorate::sql
