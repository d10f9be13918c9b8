#include "transport/packet_cipher.h"

#include <algorithm>
#include <cstring>

#include "common/assert.h"
#include "transport/openssl.h"

namespace quorate {
namespace {

constexpr std::size_t packet_number_offset = sizeof(PacketKey::id);
constexpr int keep_direction = -1;

CipherContext create_context(const PacketKey& key, bool is_encrypting) {
  CipherContext context(EVP_CIPHER_CTX_new());
  QUORATE_ASSERT(context && EVP_CipherInit_ex2(context.get(), EVP_aes_128_gcm(), key.secret.data(),
                                               nullptr, is_encrypting ? 1 : 0, nullptr) == 1,
                 "cannot initialize AES-128-GCM: {}", take_openssl_error());
  return context;
}

std::span<char> get_payload(std::span<char> datagram) {
  return datagram.subspan(cipher_header_byte_count, datagram.size() - cipher_overhead_byte_count);
}

// Sets the nonce as TLS 1.3 does, and transforms the payload in place.
bool transform_payload(EVP_CIPHER_CTX* context, const PacketKey& key, std::uint64_t packet_number,
                       std::span<char> payload) {
  auto nonce = key.initialization_vector;
  for (std::size_t index = 0; index < sizeof(packet_number); ++index) {
    nonce[nonce.size() - 1 - index] ^= static_cast<unsigned char>(packet_number >> (8 * index));
  }
  auto* bytes = reinterpret_cast<unsigned char*>(payload.data());
  int output_byte_count = 0;
  return EVP_CipherInit_ex2(context, nullptr, nullptr, nonce.data(), keep_direction, nullptr) ==
             1 &&
         EVP_CipherUpdate(context, bytes, &output_byte_count, bytes,
                          static_cast<int>(payload.size())) == 1;
}

bool finish_packet(EVP_CIPHER_CTX* context) {
  std::array<unsigned char, EVP_MAX_BLOCK_LENGTH> unused_output{};
  int output_byte_count = 0;
  return EVP_CipherFinal_ex(context, unused_output.data(), &output_byte_count) == 1;
}

bool access_tag(EVP_CIPHER_CTX* context, int operation, std::span<char> datagram) {
  return EVP_CIPHER_CTX_ctrl(context, operation, cipher_tag_byte_count,
                             datagram.last(cipher_tag_byte_count).data()) == 1;
}

}  // namespace

void CipherContextDeleter::operator()(EVP_CIPHER_CTX* context) const {
  EVP_CIPHER_CTX_free(context);
}

std::optional<std::uint32_t> get_key_id(std::span<const char> datagram) {
  if (datagram.size() < cipher_overhead_byte_count) {
    return std::nullopt;
  }
  std::uint32_t key_id = 0;
  std::memcpy(&key_id, datagram.data(), sizeof(key_id));
  return key_id;
}

PacketEncryptor::PacketEncryptor(const PacketKey& key)
    : key_(key), context_(create_context(key, true)) {}

void PacketEncryptor::encrypt(std::span<char> datagram) {
  const std::uint64_t packet_number = next_packet_number_++;
  std::memcpy(datagram.data(), &key_.id, sizeof(key_.id));
  std::memcpy(&datagram[packet_number_offset], &packet_number, sizeof(packet_number));
  const bool is_encrypted =
      transform_payload(context_.get(), key_, packet_number, get_payload(datagram)) &&
      finish_packet(context_.get()) && access_tag(context_.get(), EVP_CTRL_AEAD_GET_TAG, datagram);
  QUORATE_ASSERT(is_encrypted, "cannot encrypt a datagram: {}", take_openssl_error());
}

PacketDecryptor::PacketDecryptor(const PacketKey& key)
    : key_(key), context_(create_context(key, false)) {}

std::optional<std::string_view> PacketDecryptor::decrypt(std::span<char> datagram) {
  if (quorate::get_key_id(datagram) != key_.id) {
    return std::nullopt;
  }
  std::uint64_t packet_number = 0;
  std::memcpy(&packet_number, &datagram[packet_number_offset], sizeof(packet_number));
  if (packet_number < window_end_ && (window_end_ - packet_number > is_accepted_.size() ||
                                      is_accepted_[packet_number % is_accepted_.size()])) {
    return std::nullopt;
  }
  const std::span<char> payload = get_payload(datagram);
  if (!transform_payload(context_.get(), key_, packet_number, payload) ||
      !access_tag(context_.get(), EVP_CTRL_AEAD_SET_TAG, datagram) ||
      !finish_packet(context_.get())) {
    return std::nullopt;
  }
  if (packet_number >= window_end_) {
    const std::uint64_t skipped_count =
        std::min<std::uint64_t>(packet_number - window_end_, is_accepted_.size());
    for (std::uint64_t number = packet_number - skipped_count; number < packet_number; ++number) {
      is_accepted_[number % is_accepted_.size()] = false;
    }
    window_end_ = packet_number + 1;
  }
  is_accepted_[packet_number % is_accepted_.size()] = true;
  return std::string_view(payload.data(), payload.size());
}

}  // namespace quorate
