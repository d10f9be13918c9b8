#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace quorate::sql {

inline constexpr std::string_view scram_verifier_prefix = "SCRAM-SHA-256$";

[[nodiscard]] bool is_scram_verifier(const std::string& text);
// Derives Role::scram_verifier from `password` and a random salt, as RFC 5802 defines.
[[nodiscard]] std::string make_scram_verifier(std::string_view password);
// An exchange names one salt, before the client has shown which password it has. Nullopt if
// `verifier` is malformed, or has more than 100,000 iterations.
[[nodiscard]] std::optional<std::string> make_verifier_with_same_salt(std::string_view password,
                                                                      const std::string& verifier);

}  // namespace quorate::sql
