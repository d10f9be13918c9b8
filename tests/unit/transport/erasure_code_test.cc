#include "transport/erasure_code.h"

#include <algorithm>
#include <numeric>

#include <gtest/gtest.h>

#include "test_environment.h"

namespace quorate {
namespace {

TEST(ErasureCodeTest, AnySufficientSubsetOfShardsRestoresTheBlock) {
  std::mt19937_64 generator(1);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const std::size_t data_count = 1 + generator() % max_data_shard_count;
    const std::size_t parity_count = generator() % (max_parity_shard_count + 1);
    const std::size_t byte_count =
        1 + generator() % (iteration % 2 == 0 ? 70 : max_shard_byte_count);
    const std::string block = generate_bytes(data_count * byte_count, generator());
    std::string parity;
    compute_parity(block, data_count, parity_count, parity);
    const std::string shards = block + parity;

    std::vector<std::uint8_t> indexes(data_count + parity_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::ranges::shuffle(indexes, generator);
    BlockAssembler assembler;
    for (std::size_t shard_count = 0; shard_count < indexes.size(); ++shard_count) {
      ASSERT_EQ(assembler.is_complete(), shard_count >= data_count);
      const ShardHeader header{.data_shard_count = static_cast<std::uint8_t>(data_count),
                               .shard_index = indexes[shard_count]};
      const std::string shard = shards.substr(header.shard_index * byte_count, byte_count);
      assembler.add_shard(header, shard);
      assembler.add_shard(header, shard);
    }
    ASSERT_TRUE(assembler.take_block().get_view() == block) << "iteration " << iteration;
  }
}

TEST(ErasureCodeTest, RejectsAShardOfAnotherShape) {
  BlockAssembler assembler;
  assembler.add_shard({.data_shard_count = 3}, "abcd");
  EXPECT_THROW(assembler.add_shard({.data_shard_count = 3, .shard_index = 1}, "abc"), DecodeError);
  EXPECT_THROW(assembler.add_shard({.data_shard_count = 9, .shard_index = 8}, "abcd"), DecodeError);
}

TEST(ErasureCodeTest, ParityGrowsWithBlockSizeAndLoss) {
  EXPECT_EQ(choose_parity_shard_count(40, 0), 0U);
  EXPECT_EQ(choose_parity_shard_count(1, 0.001), 1U);
  EXPECT_EQ(choose_parity_shard_count(20, 0.001), 2U);
  EXPECT_EQ(choose_parity_shard_count(20, 0.01), 4U);
  EXPECT_EQ(choose_parity_shard_count(40, 0.5), max_parity_shard_count);
}

}  // namespace
}  // namespace quorate
