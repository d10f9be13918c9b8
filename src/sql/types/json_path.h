#pragma once

// The SQL/JSON path language. A value of type jsonpath is the text that format_json_path() gives.

#include <string>
#include <vector>

#include "sql/types/value_formats.h"

namespace quorate::sql {

// Deeper paths, counting each accessor and operator of a chain, are refused with 54001.
inline constexpr std::size_t max_json_path_depth = 1000;

enum class PathKind : std::uint8_t {
  // Without operands. A literal has its JSON as `text`, and a variable its name.
  literal,
  variable,
  root,
  current,
  last,
  // Accessors, whose first operand gives their input.
  member,  // `text` is the key.
  all_members,
  all_elements,
  subscripts,   // Each further operand is an index_range.
  descendants,  // At the depths from first_level to last_level.
  filter,       // The second operand is the predicate.
  method,       // `text` is the name. A second operand is the template of datetime().
  // One index, or the first and the last.
  index_range,
  // These three have the operator as `text`.
  sign,
  arithmetic,
  comparison,  // The first of the predicates.
  logical_and,
  logical_or,
  logical_not,
  is_unknown,
  exists,
  starts_with,
  like_regex,  // `text` is the pattern.
};

struct PathNode {
  // The level `last`.
  static constexpr std::uint32_t deepest_level = UINT32_MAX;

  PathKind kind = PathKind::root;
  std::string text;
  std::vector<PathNode> operands;
  // Those of like_regex, in the order "ismxq".
  std::string flags;
  std::uint32_t first_level = 0;
  std::uint32_t last_level = deepest_level;
  std::size_t depth = 1;

  [[nodiscard]] bool is_predicate() const { return kind >= PathKind::comparison; }
  // `flags` as those of parse_regex().
  [[nodiscard]] std::string get_regex_flags() const;
};

struct JsonPath {
  bool is_strict = false;
  PathNode root;
};

// Throws 42601.
[[nodiscard]] JsonPath parse_json_path(std::string_view text);
[[nodiscard]] std::string format_json_path(const JsonPath& path);

namespace text_formats {
extern const TextFormat json_path;
}  // namespace text_formats

}  // namespace quorate::sql
