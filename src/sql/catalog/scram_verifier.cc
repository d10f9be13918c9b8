#include "sql/catalog/scram_verifier.h"

#include <algorithm>
#include <cstdlib>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <stringprep.h>

#include "sql/catalog/scram_primitives.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

constexpr int iteration_count = 4096;
constexpr std::size_t salt_size = 16;
constexpr std::size_t max_normalized_password_size = 2048;

// Like libpq, uses the password unchanged if SASLprep rejects it.
std::string normalize_password(std::string password) {
  // SASLprep changes no ASCII password, and takes quadratic time for others.
  if (std::ranges::all_of(password, absl::ascii_isascii)) {
    return password;
  }
  if (password.size() > max_normalized_password_size) {
    throw_sql_error(SqlState::program_limit_exceeded,
                    "a password with non-ASCII characters exceeds the limit of {} bytes",
                    max_normalized_password_size);
  }
  char* normalized = nullptr;
  if (stringprep_profile(password.c_str(), &normalized, "SASLprep", STRINGPREP_NO_UNASSIGNED) ==
      STRINGPREP_OK) {
    password = normalized;
    std::free(normalized);
  }
  return password;
}

}  // namespace

std::string make_scram_verifier(std::string_view password) {
  const std::string salt = generate_random_bytes(salt_size);
  const std::string salted_password =
      compute_pbkdf2_sha256(normalize_password(std::string(password)), salt, iteration_count);
  const std::string stored_key = compute_sha256(compute_hmac_sha256(salted_password, "Client Key"));
  const std::string server_key = compute_hmac_sha256(salted_password, "Server Key");
  return fmt::format("{}{}:{}${}:{}", scram_verifier_prefix, iteration_count,
                     absl::Base64Escape(salt), absl::Base64Escape(stored_key),
                     absl::Base64Escape(server_key));
}

}  // namespace quorate::sql
