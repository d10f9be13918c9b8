#include "pgwire/tls_allocator.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <openssl/crypto.h>

namespace quorate::pgwire {
namespace {

constexpr std::size_t buffer_size = 16'000;

const bool is_installed = install_tls_allocator();

void* allocate_in_scope(std::size_t size = buffer_size) {
  const RecordBufferScope scope(TlsDirection::input);
  return OPENSSL_malloc(size);
}

TEST(TlsAllocatorTest, BufferThatIsFreedWithinItsScopeStaysWithTheThread) {
  ASSERT_TRUE(is_installed);
  void* buffer = nullptr;
  {
    const RecordBufferScope scope(TlsDirection::input);
    buffer = OPENSSL_malloc(buffer_size);
    void* const second_buffer = OPENSSL_malloc(buffer_size);
    EXPECT_NE(second_buffer, buffer);
    OPENSSL_free(second_buffer);
    OPENSSL_free(buffer);
  }
  void* const other_block = OPENSSL_malloc(buffer_size);
  EXPECT_NE(other_block, buffer);
  EXPECT_EQ(allocate_in_scope(), buffer);
  OPENSSL_free(buffer);
  OPENSSL_free(other_block);
}

TEST(TlsAllocatorTest, BufferThatOutlastsItsScopeIsNotShared) {
  void* const buffer = allocate_in_scope();
  void* const next_buffer = allocate_in_scope();
  EXPECT_NE(next_buffer, buffer);
  OPENSSL_free(buffer);
  OPENSSL_free(next_buffer);
}

TEST(TlsAllocatorTest, ResizedBufferIsNotShared) {
  const RecordBufferScope scope(TlsDirection::output);
  void* const resized_buffer = OPENSSL_realloc(OPENSSL_malloc(buffer_size), 1);
  OPENSSL_free(resized_buffer);
  void* const buffer = OPENSSL_malloc(buffer_size);
  EXPECT_GE(malloc_usable_size(buffer), buffer_size);
  OPENSSL_free(buffer);
}

}  // namespace
}  // namespace quorate::pgwire
