#include "pgwire/tls_working_set.h"

#include <cstdint>
#include <functional>
#include <span>
#include <utility>

#include <openssl/ssl.h>

#include "common/prefetch.h"

namespace quorate::pgwire {
namespace {

// The cache lines of the opaque structures that SSL_read_ex() and SSL_write_ex() of OpenSSL 3.0
// touch, by a trace of their loads and stores. The SSL object has 119.
constexpr auto input_line_indexes = std::to_array<std::uint8_t>(
    {0, 1, 2, 6, 11, 19, 33, 36, 39, 40, 49, 50, 74, 75, 114, 115, 116});
constexpr auto output_line_indexes = std::to_array<std::uint8_t>(
    {0, 1, 2, 6, 11, 19, 33, 34, 36, 39, 40, 42, 46, 49, 50, 51, 114, 115, 116, 117});
constexpr std::size_t session_line_index = 13;
constexpr std::size_t bio_size = 128;
constexpr std::size_t cipher_context_size = 184;

}  // namespace

void TlsWorkingSet::record_allocation(const void* address, std::size_t size,
                                      std::string_view source_path) {
  const auto add_block = [address](BlockPair& blocks) {
    blocks = {blocks[1], static_cast<const char*>(address)};
  };
  if (source_path.ends_with("/evp_enc.c")) {
    add_block(cipher_contexts_);
  } else if (source_path.ends_with("/cipher_aes_gcm.c") ||
             source_path.ends_with("/cipher_chacha20_poly1305.c")) {
    add_block(cipher_states_);
    cipher_state_size_ = size;
  }
}

int TlsWorkingSet::run_handshake_step(SSL& tls) {
  const auto record = std::bind_front(&TlsWorkingSet::record_allocation, this);
  const TlsAllocationScope::Observer observer = record;
  const TlsAllocationScope scope(observer);
  return SSL_do_handshake(&tls);
}

void TlsWorkingSet::finish_handshake(const SSL& tls) {
  // Only in TLS 1.3 does the server change its keys before the client.
  if (SSL_version(&tls) >= TLS1_3_VERSION) {
    std::swap(cipher_contexts_[0], cipher_contexts_[1]);
    std::swap(cipher_states_[0], cipher_states_[1]);
  }
  bio_ = SSL_get_rbio(&tls);
  session_ = reinterpret_cast<const char*>(SSL_get_session(&tls));
}

void TlsWorkingSet::prefetch_state(const SSL& tls, TlsDirection direction) const {
  if (session_ == nullptr) {
    return;
  }
  using Indexes = std::span<const std::uint8_t>;
  for (const std::size_t index : direction == TlsDirection::input ? Indexes(input_line_indexes)
                                                                  : Indexes(output_line_indexes)) {
    __builtin_prefetch(reinterpret_cast<const char*>(&tls) + index * cache_line_size);
  }
  __builtin_prefetch(session_ + session_line_index * cache_line_size);
  prefetch_bytes(bio_, bio_size);
  const auto index = static_cast<std::size_t>(direction);
  prefetch_bytes(cipher_contexts_[index], cipher_context_size);
  prefetch_bytes(cipher_states_[index], cipher_state_size_);
}

}  // namespace quorate::pgwire
