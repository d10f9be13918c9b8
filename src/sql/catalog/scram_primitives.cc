#include "sql/catalog/scram_primitives.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/assert.h"

namespace quorate::sql {
namespace {

unsigned char* get_output_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

const unsigned char* get_input_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string generate_random_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  QUORATE_ASSERT(RAND_bytes(get_output_bytes(bytes), static_cast<int>(byte_count)) == 1,
                 "RAND_bytes() failed");
  return bytes;
}

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  SHA256(get_input_bytes(data), data.size(), get_output_bytes(digest));
  return digest;
}

std::string compute_hmac_sha256(std::string_view key, std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  QUORATE_ASSERT(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), get_input_bytes(data),
                      data.size(), get_output_bytes(digest), nullptr) != nullptr,
                 "HMAC() failed");
  return digest;
}

std::string compute_pbkdf2_sha256(std::string_view password, std::string_view salt,
                                  int iteration_count) {
  std::string key(SHA256_DIGEST_LENGTH, '\0');
  QUORATE_ASSERT(
      PKCS5_PBKDF2_HMAC(password.data(), static_cast<int>(password.size()), get_input_bytes(salt),
                        static_cast<int>(salt.size()), iteration_count, EVP_sha256(),
                        SHA256_DIGEST_LENGTH, get_output_bytes(key)) == 1,
      "PKCS5_PBKDF2_HMAC() failed");
  return key;
}

}  // namespace quorate::sql
