#pragma once

// Protects datagrams with AES-128-GCM. A datagram is: key identifier, packet number, ciphertext,
// tag. The identifier selects the key and the number forms the nonce, so both are authenticated.

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

struct evp_cipher_ctx_st;  // OpenSSL's EVP_CIPHER_CTX

namespace quorate {

// Exported from a TLS connection. Each key protects one direction of one link.
struct PacketKey {
  std::uint32_t id = 0;
  std::array<unsigned char, 16> secret{};
  std::array<unsigned char, 12> initialization_vector{};
};

inline constexpr std::size_t cipher_header_byte_count = 12;
inline constexpr std::size_t cipher_tag_byte_count = 16;
inline constexpr std::size_t cipher_overhead_byte_count =
    cipher_header_byte_count + cipher_tag_byte_count;

// Empty if `datagram` is too short.
std::optional<std::uint32_t> get_key_id(std::span<const char> datagram);

struct CipherContextDeleter {
  void operator()(evp_cipher_ctx_st* context) const;
};
using CipherContext = std::unique_ptr<evp_cipher_ctx_st, CipherContextDeleter>;

// Create at most one per key: a second one would repeat nonces. Not thread-safe.
class PacketEncryptor {
 public:
  explicit PacketEncryptor(const PacketKey& key);

  // Encrypts in place. The plaintext lies between the header and the tag, which this fills in.
  void encrypt(std::span<char> datagram);
  [[nodiscard]] std::uint64_t get_packet_count() const { return next_packet_number_; }

 private:
  PacketKey key_;
  CipherContext context_;
  std::uint64_t next_packet_number_ = 0;
};

// Not thread-safe.
class PacketDecryptor {
 public:
  static constexpr std::size_t replay_window_packet_count = 4096;

  explicit PacketDecryptor(const PacketKey& key);

  // Decrypts in place. Empty if the datagram is forged, replayed or older than the replay window.
  std::optional<std::string_view> decrypt(std::span<char> datagram);
  [[nodiscard]] std::uint32_t get_key_id() const { return key_.id; }

 private:
  PacketKey key_;
  CipherContext context_;
  std::uint64_t window_end_ = 0;  // The highest accepted packet number plus one.
  std::bitset<replay_window_packet_count> is_accepted_;  // Indexed by packet number modulo size.
};

}  // namespace quorate
