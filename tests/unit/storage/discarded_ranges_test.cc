#include "storage/discarded_ranges.h"

#include <algorithm>
#include <random>

#include <gtest/gtest.h>

namespace quorate {
namespace {

TEST(DiscardedRangesTest, AgreesWithTestingEveryRange) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
  const auto make_key = [](std::size_t offset) {
    return std::string(1, static_cast<char>('0' + offset));
  };
  for (int round = 0; round < 200; ++round) {
    DiscardedRanges ranges;
    std::vector<DiscardedRange> expected_ranges;
    for (int range_count = 0; range_count < 8; ++range_count) {
      for (std::size_t offset = 0; offset < 60; ++offset) {
        const std::string key = make_key(offset);
        const StoredRow row{.key = key, .version = {.sequence_number = {random() % 8}}};
        ASSERT_EQ(ranges.hides_row(row), std::ranges::any_of(expected_ranges, [&](auto& range) {
                    return range.begin <= key && key < range.end &&
                           row.version.sequence_number <= range.sequence_number;
                  }));
        const std::string end = make_key(offset + 1 + random() % 5);
        ASSERT_EQ(ranges.overlaps_range({key, end}),
                  std::ranges::any_of(expected_ranges, [&](auto& range) {
                    return range.begin < end && key < range.end;
                  }));
      }
      const std::size_t first = random() % 40;
      expected_ranges.push_back({make_key(first), make_key(first + random() % 20), {random() % 8}});
      ranges.add_ranges({expected_ranges.back()});
    }
  }
}

}  // namespace
}  // namespace quorate
