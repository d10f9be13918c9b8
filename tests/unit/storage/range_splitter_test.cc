#include "storage/range_splitter.h"

#include <algorithm>
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(RangeSplitterTest, PartsOfSkewedKeysHaveAboutTheRequestedSize) {
  std::vector<std::string> keys(100'000);
  for (std::uint64_t number = 0; number < keys.size(); ++number) {
    keys[number] = fmt::format("https://example.com/{}", number * number);
  }
  std::ranges::sort(keys);
  std::size_t estimate_count = 0;
  RangeSplitter splitter({}, [&](KeyRange range) -> std::uint64_t {
    ++estimate_count;
    return std::ranges::lower_bound(keys, range.end) - std::ranges::lower_bound(keys, range.begin);
  });
  const std::vector<RangeSplitter::Part> parts = splitter.take_parts(100);
  EXPECT_EQ(parts.size(), 100U);
  for (const RangeSplitter::Part& part : parts) {
    EXPECT_GT(part.estimated_size, 500U);
    EXPECT_LT(part.estimated_size, 2000U);
  }
  EXPECT_LT(estimate_count, 30 * parts.size());
}

TEST(RangeSplitterTest, PartsCoverTheRangeWhateverTheEstimates) {
  std::mt19937_64 generator;
  for (int round = 0; round < 200; ++round) {
    const bool is_forward = round % 2 == 0;
    RangeSplitter splitter(
        {"b", "x\x01"}, [&](KeyRange) { return generator() % 3 * (generator() % 1000); },
        is_forward ? ScanDirection::forward : ScanDirection::reverse);
    std::string position = is_forward ? "b" : "x\x01";
    for (std::uint64_t size = 100; !splitter.is_finished(); size += 100) {
      const std::string boundary(2, static_cast<char>('a' + generator() % 26));
      const RangeSplitter::Part part =
          generator() % 4 == 0 ? splitter.take_part_until(boundary) : splitter.take_part(size);
      ASSERT_LE(part.begin, part.end);
      ASSERT_EQ(is_forward ? part.begin : part.end, position);
      position = is_forward ? part.end : part.begin;
    }
    ASSERT_EQ(position, is_forward ? "x\x01" : "b");
  }
}

}  // namespace
}  // namespace quorate
