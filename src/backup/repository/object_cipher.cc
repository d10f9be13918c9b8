#include "backup/repository/object_cipher.h"

#include <algorithm>

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "backup/repository/secret_file.h"
#include "sql/catalog/scram_primitives.h"
#include "transport/openssl.h"

namespace quorate {
namespace {

constexpr std::size_t key_size = 32;
constexpr std::size_t nonce_size = 12;
constexpr std::size_t tag_size = 16;
constexpr std::size_t checksum_size = 8;

std::string compute_checksum(std::string_view name, std::string_view bytes) {
  std::string checksum;
  Encoder(checksum).write_fixed<std::uint64_t>(
      XXH3_64bits_withSeed(bytes.data(), bytes.size(), XXH3_64bits(name.data(), name.size())));
  return checksum;
}

// `object` ends with the nonce and the tag, and is changed in place.
bool run_cipher(const std::string& key, const std::string& name, std::string& object,
                bool encrypts) {
  const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> owner(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* context = owner.get();
  auto* data = reinterpret_cast<unsigned char*>(object.data());
  const auto size = static_cast<int>(object.size() - nonce_size - tag_size);
  unsigned char* tag = data + size + nonce_size;
  int output_size = 0;
  return EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()), data + size,
                           encrypts ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, nullptr, &output_size,
                          reinterpret_cast<const unsigned char*>(name.data()),
                          static_cast<int>(name.size())) == 1 &&
         EVP_CipherUpdate(context, data, &output_size, data, size) == 1 &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_size, tag) == 1) &&
         EVP_CipherFinal_ex(context, data, &output_size) == 1 &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_size, tag) == 1);
}

}  // namespace

ObjectCipher::ObjectCipher(const std::filesystem::path& key_file) {
  if (key_file.empty()) {
    return;
  }
  const std::string digits = read_secret_file("key_file", key_file);
  if (digits.size() != 2 * key_size || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    throw OperationError(
        "key_file={}: expected 64 hexadecimal digits, as `openssl rand -hex 32` prints",
        key_file.string());
  }
  key_ = absl::HexStringToBytes(digits);
}

std::string ObjectCipher::encode_object(const std::string& name, std::string bytes) const {
  bytes += has_key() ? sql::generate_random_bytes(nonce_size) + std::string(tag_size, '\0')
                     : compute_checksum(name, bytes);
  if (has_key() && !run_cipher(key_, name, bytes, /*encrypts=*/true)) {
    throw OperationError("cannot encrypt {}: {}", name, take_openssl_error());
  }
  return bytes;
}

std::optional<std::string> ObjectCipher::decode_object(const std::string& name,
                                                       std::string bytes) const {
  const std::size_t trailer_size = has_key() ? nonce_size + tag_size : checksum_size;
  if (bytes.size() < trailer_size) {
    return std::nullopt;
  }
  const std::size_t size = bytes.size() - trailer_size;
  if (has_key() ? !run_cipher(key_, name, bytes, /*encrypts=*/false)
                : !bytes.ends_with(compute_checksum(name, {bytes.data(), size}))) {
    return std::nullopt;
  }
  bytes.resize(size);
  return bytes;
}

}  // namespace quorate
