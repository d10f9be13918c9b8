#pragma once

#include <absl/functional/function_ref.h>

#include "sql/functions/json_path_item.h"
#include "sql/types/json_path.h"

namespace quorate::sql {

// Returns whether to continue.
using ItemConsumer = absl::FunctionRef<bool(const PathItem&)>;

struct PathInput {
  std::string_view document;
  // An object.
  std::string_view variables = "{}";
  // See compare_items().
  const TimeZone* zone = nullptr;
  // Only whether there is an item matters, so a final sign skips an operand that is no number.
  bool tests_existence = false;
  // For like_regex.
  CollationId collation;
};

// Passes the items that `path` selects to `consume_item`. Throws PathError or another SqlError.
void evaluate_json_path(const JsonPath& path, const PathInput& input, ItemConsumer consume_item);

}  // namespace quorate::sql
