#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

inline constexpr std::string_view scram_verifier_prefix = "SCRAM-SHA-256$";

// Derives Role::scram_verifier from `password` and a random salt, as RFC 5802 defines.
[[nodiscard]] std::string make_scram_verifier(std::string_view password);

}  // namespace quorate::sql
