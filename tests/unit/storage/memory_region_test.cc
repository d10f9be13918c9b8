#include "storage/memory_region.h"

#include <algorithm>
#include <filesystem>
#include <span>
#include <thread>

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr std::size_t region_size = std::size_t{4} << 20U;

TEST(MemoryRegionTest, PopulatingKeepsConcurrentWrites) {
  MemoryRegion region(region_size, /*uses_huge_pages=*/false);
  const std::span bytes(region.get_data(), region_size);
  std::thread populator([&] { region.populate(2 * region_size); });
  std::ranges::fill(bytes, 'x');
  populator.join();
  EXPECT_EQ(std::ranges::count(bytes, 'x'), region_size);
}

TEST(MemoryRegionTest, PopulatingSkipsReadOnlySpilledPages) {
  MemoryRegion region(region_size, /*uses_huge_pages=*/false);
  region.get_data()[0] = 'x';
  ASSERT_TRUE(region.spill_to_file(std::filesystem::temp_directory_path(), region_size / 2).ok());
  region.populate(region_size);
  EXPECT_EQ(region.get_data()[0], 'x');
}

TEST(MemoryRegionTest, SpillingKeepsTheBytesOfAConcurrentReader) {
  MemoryRegion region(region_size, /*uses_huge_pages=*/false);
  const std::span bytes(region.get_data(), 8192);
  std::ranges::fill(bytes, 'x');
  const std::jthread reader([bytes](const std::stop_token& stop_token) {
    do {
      ASSERT_EQ(std::ranges::count(bytes, 'x'), bytes.size());
    } while (!stop_token.stop_requested());
  });
  ASSERT_TRUE(region.spill_to_file(std::filesystem::temp_directory_path(), bytes.size()).ok());
}

}  // namespace
}  // namespace quorate
