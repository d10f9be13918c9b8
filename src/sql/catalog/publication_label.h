#pragma once

// pg_dump knows no option skip_expiry, so a publication shows that option as a security label.

#include <string_view>

namespace quorate::sql {

inline constexpr std::string_view publication_label_provider = "quorate";
inline constexpr std::string_view skip_expiry_label = "skip_expiry";

}  // namespace quorate::sql
