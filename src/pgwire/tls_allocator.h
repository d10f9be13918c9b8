#pragma once

// Hooks into OpenSSL's allocations, which stay blocks of malloc(). Both scopes apply to the calling
// thread, must not span a suspension of a fiber, and do nothing without the hooks.
// See journal/client-tls.md.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include <absl/functional/function_ref.h>

namespace quorate::pgwire {

enum class TlsDirection : std::uint8_t { input, output };

// Returns false, without an effect, if OpenSSL has already allocated.
bool install_tls_allocator();

// Reports each allocation, with the path of OpenSSL's source file that requests it.
class TlsAllocationScope {
 public:
  using Observer =
      absl::FunctionRef<void(const void* address, std::size_t size, std::string_view source_path)>;

  explicit TlsAllocationScope(const Observer& observer);
  ~TlsAllocationScope();
  TlsAllocationScope(const TlsAllocationScope&) = delete;
  TlsAllocationScope& operator=(const TlsAllocationScope&) = delete;
};

// With SSL_MODE_RELEASE_BUFFERS, each read or write allocates and frees a record buffer, which is
// too large for the fast path of malloc(). Within this scope, it gets the thread's previous buffer
// for `direction`. A buffer that OpenSSL keeps beyond the scope belongs to its connection.
class RecordBufferScope {
 public:
  explicit RecordBufferScope(TlsDirection direction);
  ~RecordBufferScope();
  RecordBufferScope(const RecordBufferScope&) = delete;
  RecordBufferScope& operator=(const RecordBufferScope&) = delete;
};

}  // namespace quorate::pgwire
