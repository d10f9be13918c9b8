#include "sql/catalog/scram_verifier.h"

#include <algorithm>
#include <cstdlib>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <stringprep.h>

#include "sql/catalog/scram_primitives.h"
#include "sql/types/sql_error.h"

namespace quorate::sql {
namespace {

constexpr int default_iteration_count = 4096;
// The derivation cannot be interrupted.
constexpr int max_iteration_count = 100'000;
constexpr std::size_t salt_size = 16;
constexpr std::size_t key_size = 32;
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

std::string derive_verifier(std::string_view password, const std::string& salt,
                            int iteration_count) {
  const std::string salted_password =
      compute_pbkdf2_sha256(normalize_password(std::string(password)), salt, iteration_count);
  const std::string stored_key = compute_sha256(compute_hmac_sha256(salted_password, "Client Key"));
  const std::string server_key = compute_hmac_sha256(salted_password, "Server Key");
  return fmt::format("{}{}:{}${}:{}", scram_verifier_prefix, iteration_count,
                     absl::Base64Escape(salt), absl::Base64Escape(stored_key),
                     absl::Base64Escape(server_key));
}

struct VerifierParameters {
  int iteration_count = 0;
  std::string salt;
};

std::optional<VerifierParameters> parse_verifier(const std::string& verifier) {
  const std::vector<std::string> parts = absl::StrSplit(verifier, absl::ByAnyChar("$:"));
  const auto is_key = [](const std::string& text) {
    std::string key;
    return absl::Base64Unescape(text, &key) && key.size() == key_size;
  };
  VerifierParameters parameters;
  if (!verifier.starts_with(scram_verifier_prefix) || parts.size() != 5 ||
      !absl::SimpleAtoi(parts[1], &parameters.iteration_count) || parameters.iteration_count < 1 ||
      !absl::Base64Unescape(parts[2], &parameters.salt) || !is_key(parts[3]) || !is_key(parts[4])) {
    return std::nullopt;
  }
  return parameters;
}

}  // namespace

bool is_scram_verifier(const std::string& text) {
  return parse_verifier(text).has_value();
}

std::string make_scram_verifier(std::string_view password) {
  return derive_verifier(password, generate_random_bytes(salt_size), default_iteration_count);
}

std::optional<std::string> make_verifier_with_same_salt(std::string_view password,
                                                        const std::string& verifier) {
  const std::optional<VerifierParameters> parameters = parse_verifier(verifier);
  if (!parameters || parameters->iteration_count > max_iteration_count) {
    return std::nullopt;
  }
  return derive_verifier(password, parameters->salt, parameters->iteration_count);
}

}  // namespace quorate::sql
