#include "pgwire/tls_allocator.h"

#include <array>
#include <cstdlib>
#include <utility>

#include <openssl/crypto.h>

// NOLINTBEGIN(cppcoreguidelines-no-malloc): OpenSSL's interface is that of malloc().
namespace quorate::pgwire {
namespace {

constexpr std::size_t min_record_buffer_size = 4096;

struct RecordBuffer {
  RecordBuffer() = default;
  RecordBuffer(const RecordBuffer&) = delete;
  RecordBuffer& operator=(const RecordBuffer&) = delete;
  ~RecordBuffer() { std::free(address); }

  void* address = nullptr;
  std::size_t size = 0;
  // Only within a RecordBufferScope.
  bool is_in_use = false;
};

constinit thread_local RecordBuffer* current_buffer = nullptr;
constinit thread_local const TlsAllocationScope::Observer* current_observer = nullptr;

void* acquire_buffer(RecordBuffer& buffer, std::size_t size) {
  if (buffer.size != size) [[unlikely]] {
    std::free(buffer.address);
    buffer.address = std::malloc(size);
    buffer.size = buffer.address != nullptr ? size : 0;
  }
  buffer.is_in_use = buffer.address != nullptr;
  return buffer.address;
}

// Leaves the block to OpenSSL.
void detach_buffer(RecordBuffer& buffer) {
  buffer.address = nullptr;
  buffer.size = 0;
  buffer.is_in_use = false;
}

bool is_current_buffer(const void* address) {
  return current_buffer != nullptr && current_buffer->is_in_use &&
         current_buffer->address == address;
}

void* allocate_block(std::size_t size, const char* source_path, int /*line*/) {
  if (size >= min_record_buffer_size && current_buffer != nullptr && !current_buffer->is_in_use) {
    return acquire_buffer(*current_buffer, size);
  }
  void* const address = std::malloc(size);
  if (current_observer != nullptr && source_path != nullptr) [[unlikely]] {
    (*current_observer)(address, size, source_path);
  }
  return address;
}

void free_block(void* address, const char* /*source_path*/, int /*line*/) {
  if (is_current_buffer(address)) {
    current_buffer->is_in_use = false;
  } else {
    std::free(address);
  }
}

void* reallocate_block(void* address, std::size_t size, const char* source_path, int line) {
  if (size == 0) {
    free_block(address, source_path, line);
    return nullptr;
  }
  if (is_current_buffer(address)) {
    detach_buffer(*current_buffer);
  }
  return std::realloc(address, size);
}

}  // namespace

bool install_tls_allocator() {
  return CRYPTO_set_mem_functions(allocate_block, reallocate_block, free_block) == 1;
}

TlsAllocationScope::TlsAllocationScope(const Observer& observer) {
  current_observer = &observer;
}

TlsAllocationScope::~TlsAllocationScope() {
  current_observer = nullptr;
}

RecordBufferScope::RecordBufferScope(TlsDirection direction) {
  static thread_local std::array<RecordBuffer, 2> buffers;
  current_buffer = &buffers[static_cast<std::size_t>(direction)];
}

RecordBufferScope::~RecordBufferScope() {
  if (RecordBuffer& buffer = *std::exchange(current_buffer, nullptr); buffer.is_in_use) {
    detach_buffer(buffer);
  }
}

}  // namespace quorate::pgwire
// NOLINTEND(cppcoreguidelines-no-malloc)
