#include "server/allocator.h"

#include <cstdlib>
#include <vector>

#include <gtest/gtest.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <unistd.h>

namespace quorate {
namespace {

void* free_block(void* block) {
  std::free(block);
  return nullptr;
}

TEST(AllocatorTest, ThreadThatHasNeverAllocatedFreesAdjacentBlocks) {
  // A deadlock in the allocator would also block the report of a failure.
  alarm(120);
  configure_allocator(std::uint64_t{2} << 30U);
  std::vector<void*> blocks(32);
  for (void*& block : blocks) {
    block = mallocx(std::size_t{64} << 10U, 0);
  }
  for (void* block : blocks) {
    pthread_t thread{};
    ASSERT_EQ(pthread_create(&thread, nullptr, free_block, block), 0);
    ASSERT_EQ(pthread_join(thread, nullptr), 0);
  }
}

}  // namespace
}  // namespace quorate
