#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "pgwire/tls_allocator.h"

struct ssl_st;

namespace quorate::pgwire {

// The memory that OpenSSL touches for each record of one connection. It is out of the cache by the
// next request, and OpenSSL reaches it through about 40 dependent loads, which a prefetch overlaps.
// The addresses are never dereferenced, so with another version of OpenSSL only the gain is lost.
// Not thread-safe. See journal/client-tls.md.
class TlsWorkingSet {
 public:
  // As SSL_do_handshake(), and finds the ciphers' state among what that allocates.
  int run_handshake_step(ssl_st& tls);
  // Call it after the last step.
  void finish_handshake(const ssl_st& tls);
  void prefetch_state(const ssl_st& tls, TlsDirection direction) const;

 private:
  // The blocks of the two directions. During the handshake, the two latest allocations.
  using BlockPair = std::array<const char*, 2>;

  void record_allocation(const void* address, std::size_t size, std::string_view source_path);

  BlockPair cipher_contexts_{};
  BlockPair cipher_states_{};
  std::size_t cipher_state_size_ = 0;
  const void* bio_ = nullptr;
  const char* session_ = nullptr;
};

}  // namespace quorate::pgwire
