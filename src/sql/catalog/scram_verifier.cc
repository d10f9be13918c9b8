#include "sql/catalog/scram_verifier.h"

#include <array>
#include <cstdlib>
#include <span>

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <stringprep.h>

#include "common/assert.h"

namespace quorate::sql {
namespace {

constexpr int iteration_count = 4096;
constexpr std::size_t salt_size = 16;

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

// Like libpq, uses the password unchanged if SASLprep rejects it.
std::string normalize_password(std::string password) {
  char* normalized = nullptr;
  if (stringprep_profile(password.c_str(), &normalized, "SASLprep", STRINGPREP_NO_UNASSIGNED) ==
      STRINGPREP_OK) {
    password = normalized;
    std::free(normalized);
  }
  return password;
}

Digest compute_hmac(const Digest& key, std::string_view message) {
  Digest digest;
  const unsigned char* result = HMAC(EVP_sha256(), key.data(), SHA256_DIGEST_LENGTH,
                                     reinterpret_cast<const unsigned char*>(message.data()),
                                     message.size(), digest.data(), nullptr);
  QUORATE_ASSERT(result != nullptr, "HMAC failed");
  return digest;
}

std::string encode_base64(std::span<const unsigned char> bytes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

}  // namespace

std::string make_scram_verifier(std::string_view password) {
  const std::string normalized_password = normalize_password(std::string(password));
  std::array<unsigned char, salt_size> salt;
  Digest salted_password;
  const bool is_derived =
      RAND_bytes(salt.data(), salt_size) == 1 &&
      PKCS5_PBKDF2_HMAC(normalized_password.data(), static_cast<int>(normalized_password.size()),
                        salt.data(), salt_size, iteration_count, EVP_sha256(), SHA256_DIGEST_LENGTH,
                        salted_password.data()) == 1;
  QUORATE_ASSERT(is_derived, "OpenSSL failed to derive a salted password");
  const Digest client_key = compute_hmac(salted_password, "Client Key");
  Digest stored_key;
  SHA256(client_key.data(), client_key.size(), stored_key.data());
  return fmt::format("{}{}:{}${}:{}", scram_verifier_prefix, iteration_count, encode_base64(salt),
                     encode_base64(stored_key),
                     encode_base64(compute_hmac(salted_password, "Server Key")));
}

}  // namespace quorate::sql
