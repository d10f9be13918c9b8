#include "server/heap_reserve.h"

#include <algorithm>
#include <set>
#include <thread>
#include <vector>

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include "storage/memory_region.h"

namespace quorate {
namespace {

std::size_t count_resident_bytes(void* data, std::size_t size) {
  const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  std::vector<unsigned char> flags(size / page_size);
  EXPECT_EQ(mincore(data, size, flags.data()), 0);
  return page_size *
         std::ranges::count_if(flags, [](unsigned char flag) { return (flag & 1U) != 0; });
}

TEST(HeapReserveTest, ReturnsEachBlockOnceAndResident) {
  constexpr std::size_t total_block_count = HeapReserve::block_count + 3;
  const MemoryRegion region(total_block_count * HeapReserve::block_size, /*uses_huge_pages=*/false);
  std::size_t mapped_count = 0;
  HeapReserve reserve([&]() -> void* {
    return mapped_count < total_block_count
               ? region.get_data() + mapped_count++ * HeapReserve::block_size
               : nullptr;
  });
  std::set<void*> blocks;
  while (blocks.size() < total_block_count) {
    if (void* block = reserve.take_block()) {
      ASSERT_TRUE(blocks.insert(block).second);
      EXPECT_EQ(count_resident_bytes(block, HeapReserve::block_size), HeapReserve::block_size);
    } else {
      std::this_thread::yield();
    }
  }
  EXPECT_EQ(reserve.take_block(), nullptr);
}

}  // namespace
}  // namespace quorate
