#pragma once

#include <cstdint>
#include <string_view>

namespace quorate::sql {

// Denotes a collation within one process, and is stored as its name. The zero value is the
// database's default in a Type, and "C" wherever values are processed. See sql/types/collation.h.
struct CollationId {
  std::uint16_t index = 0;

  // Accepts any ICU locale before "-x-icu", so that another version of ICU can read a stored name.
  [[nodiscard]] static CollationId from_name(std::string_view name);
  [[nodiscard]] std::string_view get_name() const;
  // Whether it has the case mappings and character classes of Unicode instead of ASCII's.
  [[nodiscard]] constexpr bool has_unicode_rules() const { return index >= 4; }
  // Whether its order differs from that of bytes.
  [[nodiscard]] constexpr bool has_linguistic_order() const { return index >= 5; }

  constexpr explicit operator bool() const { return index != 0; }
  friend constexpr bool operator==(CollationId, CollationId) = default;

  void serialize(auto& archive) {
    std::string_view name = get_name();
    archive(name);
    // Encoding must not write to a shared object.
    if (name != get_name()) {
      *this = from_name(name);
    }
  }
};

namespace collations {
inline constexpr CollationId c{1};
inline constexpr CollationId c_utf8{4};
// The result of two different implicit collations. Each use of its rules throws 42P22.
inline constexpr CollationId indeterminate{5};
}  // namespace collations

// What a database determines about text.
struct DatabaseLocale {
  CollationId default_collation;
  // LC_CTYPE: zero or C.utf8. Text search and trigrams use it, whatever their input's collation.
  CollationId character_rules;

  friend bool operator==(DatabaseLocale, DatabaseLocale) = default;
  void serialize(auto& archive) { archive(default_collation, character_rules); }
};

}  // namespace quorate::sql
