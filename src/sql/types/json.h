#pragma once

// json and jsonb. Both are stored as text: json as written, and jsonb in its normalized output form
// (sorted unique keys, numbers as numeric prints them). One set of functions thus serves both.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr std::size_t max_json_depth = 1000;

// In jsonb's sort order.
enum class JsonKind : std::uint8_t { null, string, number, boolean, array, object };

// Both throw 22P02, or 54001 past max_json_depth.
void validate_json(std::string_view text);
[[nodiscard]] Value parse_jsonb(std::string_view text);

// Throws 22P05.
[[noreturn]] void throw_zero_character();

// Appends `text` as a JSON string.
void append_json_string(std::string& output, std::string_view text);

// The rest take valid JSON without surrounding whitespace, and return views into it.

[[nodiscard]] JsonKind get_json_kind(std::string_view json);
[[nodiscard]] std::string_view get_json_kind_name(JsonKind kind);
[[nodiscard]] inline bool is_json_container(std::string_view json) {
  return json[0] == '[' || json[0] == '{';
}
// Precondition: `json` is a string.
[[nodiscard]] std::string decode_json_string(std::string_view json);

struct JsonChild {
  // Quoted and escaped; empty for an array element.
  std::string_view key;
  std::string_view value;
};

// Iterates over the members of an object or the elements of an array.
class JsonCursor {
 public:
  explicit JsonCursor(std::string_view container)
      : is_object_(container[0] == '{'), input_(container.substr(1)) {}

  [[nodiscard]] std::optional<JsonChild> read_child();

 private:
  bool is_object_;
  std::string_view input_;
};

[[nodiscard]] std::vector<JsonChild> list_json_children(std::string_view container);
[[nodiscard]] std::int64_t count_json_children(std::string_view container);
[[nodiscard]] bool is_json_key_equal(std::string_view quoted_key, std::string_view key);
// These return nothing if `json` is of another kind. The last duplicate key wins, and a negative
// index counts from the end.
[[nodiscard]] std::optional<std::string_view> find_json_member(std::string_view json,
                                                               std::string_view key);
[[nodiscard]] std::optional<std::string_view> find_jsonb_member(std::string_view jsonb,
                                                                std::string_view key);
[[nodiscard]] std::optional<std::string_view> find_json_element(std::string_view json,
                                                                std::int64_t index);

}  // namespace quorate::sql
