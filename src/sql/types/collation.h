#pragma once

// The order, case mappings and character classes of each collation. All are deterministic: only
// identical strings are equal, so hashing and equality need no collation.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/types/value.h"

namespace quorate::sql {

inline constexpr std::string_view icu_collation_suffix = "-x-icu";

struct CollationEntry {
  Oid oid = 0;
  std::string name;
  // Empty unless ICU provides it.
  std::string icu_locale;
};

// The rows of pg_collation.
[[nodiscard]] std::span<const CollationEntry> list_collations();
[[nodiscard]] const CollationEntry* find_collation(std::string_view name);
// Throws 22023 unless ICU accepts `locale`.
[[nodiscard]] CollationId resolve_icu_locale(std::string_view locale);
// The collation that a value of `type` has without a COLLATE clause.
[[nodiscard]] CollationId get_implicit_collation(Type type);
// Names the libraries whose data determine sort keys, case mappings and stems.
[[nodiscard]] const std::string& get_text_library_version();

// As compare_values(), but with `collation` for strings, also in arrays and jsonb. A record's field
// uses the collation of its type, if that has one.
[[nodiscard]] int compare_collated(const Value& left, const Value& right, CollationId collation);
[[nodiscard]] CollationId get_element_collation(const Value& container, std::size_t index,
                                                CollationId collation);
// Bytes in the order of `collation`: ICU's sort key, a zero byte, and `text`.
// Precondition: collation.has_linguistic_order().
[[nodiscard]] std::string make_sort_key(std::string_view text, CollationId collation);

enum class LetterCase : std::uint8_t { lower, upper, title };

[[nodiscard]] std::string convert_case(std::string_view text, LetterCase letter_case,
                                       CollationId collation);

// Inclusive, sorted and disjoint.
using CodePointRanges = std::vector<std::pair<char32_t, char32_t>>;

// Null if the class `name` of a regular expression is the same as under "C".
[[nodiscard]] const CodePointRanges* find_unicode_class(std::string_view name,
                                                        CollationId collation);
// Appends the lower and upper case of each code point, which leaves `ranges` unsorted.
void add_unicode_cases(CodePointRanges& ranges);
// These two follow C.utf8.
[[nodiscard]] bool is_unicode_letter(char32_t code_point);
[[nodiscard]] bool is_unicode_space(char32_t code_point);
// Whether it combines with the preceding character, or has no width.
[[nodiscard]] bool is_unicode_mark(char32_t code_point);

// Throws 42P22 for collations::indeterminate.
void require_determinate_collation(CollationId collation, std::string_view operation);

}  // namespace quorate::sql
