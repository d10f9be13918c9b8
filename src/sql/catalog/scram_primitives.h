#pragma once

// The OpenSSL functions that both a SCRAM verifier and a SCRAM exchange need, on byte strings.

#include <cstddef>
#include <string>
#include <string_view>

namespace quorate::sql {

// From a cryptographically secure generator.
[[nodiscard]] std::string generate_random_bytes(std::size_t byte_count);
[[nodiscard]] std::string compute_sha256(std::string_view data);
[[nodiscard]] std::string compute_hmac_sha256(std::string_view key, std::string_view data);
[[nodiscard]] std::string compute_pbkdf2_sha256(std::string_view password, std::string_view salt,
                                                int iteration_count);

}  // namespace quorate::sql
