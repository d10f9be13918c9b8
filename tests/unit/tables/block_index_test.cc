#include "storage/tables/block_index.h"

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace quorate::tables {
namespace {

// A high exponent crowds the keys, so that interpolation errs and many heads are equal.
TEST(BlockIndexTest, FindsTheSameBlockAsABinarySearchForEvenAndSkewedKeys) {
  std::mt19937_64 random(1);
  for (const double exponent : {1.0, 0.1, 3.0, 40.0}) {
    const auto make_key = [&] {
      const double fraction = std::pow(std::uniform_real_distribution<>()(random), exponent);
      const auto number = __builtin_bswap64(static_cast<std::uint64_t>(fraction * 0x1p63));
      return std::string(reinterpret_cast<const char*>(&number), 7) +
             fmt::format("{}", random() % 10'000);
    };
    for (const std::size_t separator_count : {1, 32, 33, 100, 3000}) {
      std::set<std::string> keys;
      while (keys.size() < separator_count) {
        keys.insert(make_key());
      }
      const std::vector<std::string> separators(keys.begin(), keys.end());
      std::vector<std::uint32_t> offsets(separator_count + 2);
      std::iota(offsets.begin(), offsets.end(), 0);
      const BlockIndex index(separators, offsets, offsets);
      std::generate_n(std::inserter(keys, keys.end()), 3000, make_key);
      for (const std::string& key : keys) {
        ASSERT_EQ(index.find_block(key),
                  std::ranges::upper_bound(separators, key) - separators.begin())
            << "exponent=" << exponent << " separator_count=" << separator_count;
      }
    }
  }
}

}  // namespace
}  // namespace quorate::tables
