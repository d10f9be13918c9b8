#pragma once

// A value of type aclitem is its text, "grantee=privileges/grantor".

#include <string>

#include "sql/types/value_formats.h"

namespace quorate::sql {

struct AccessItem {
  // Empty for PUBLIC.
  std::string grantee;
  // Letters, each followed by '*' if it can be granted.
  std::string privileges;
  std::string grantor;

  // Throws 22P02.
  [[nodiscard]] static AccessItem from_text(std::string_view text);
  [[nodiscard]] std::string to_text() const;
};

namespace text_formats {
extern const TextFormat access_item;
}  // namespace text_formats

}  // namespace quorate::sql
