#include "storage/layer_stack.h"

#include <gtest/gtest.h>

#include "storage/row_cache.h"
#include "support/memory_storage.h"

namespace quorate {
namespace {

TEST(LayerStackTest, CachedRowsOfADiscardedRangeAreAbsentBeforeDuringAndAfterTheSweep) {
  const auto database = make_memory_storage();
  const auto cache = std::make_shared<RowCache>(std::size_t{96} << 20U);
  WritePacer pacer;
  const DiskStorageOptions options{.memory_budget = std::size_t{8} << 20U};
  RetiredTables retired({}, MemoryPlan(options).recent_table_size, pacer);
  LayerStack layers(options, retired, pacer);
  StorageState state;
  layers.reset(database->get_snapshot(), cache, state, std::make_shared<ExpiryHistory>());
  const auto apply_and_flush = [&](const Mutation& mutation) {
    std::string mutations;
    append_mutation(mutations, mutation);
    state.position.sequence_number = state.position.sequence_number + 1;
    const CommittedMutations commit{state.position.sequence_number, mutations};
    ASSERT_TRUE(layers.apply({&commit, 1}, state).ok() &&
                database->apply({&commit, 1}, state).ok());
    layers.request_flush();
    layers.wait_for_sealed_table({});
    layers.finish_flush(database->get_snapshot());
  };
  std::string value;
  const auto is_visible = [&] { return layers.get_snapshot()->get("a1", &value)->is_present(); };
  const auto is_cached = [&] { return cache->find("a1", KeyHash("a1"), {2}, &value).has_value(); };

  apply_and_flush({MutationKind::put, "a1", "value"});
  EXPECT_TRUE(is_visible());
  apply_and_flush({MutationKind::discard_range, "a", "b"});
  EXPECT_TRUE(is_cached());
  EXPECT_FALSE(is_visible());
  ASSERT_FALSE(layers.continue_cache_sweep());

  // Some of these rows are in buckets that the sweep has passed.
  constexpr int later_row_count = 30;
  for (int index = 0; index < later_row_count; ++index) {
    apply_and_flush({MutationKind::put, "c" + std::to_string(index), "value"});
    EXPECT_TRUE(layers.get_snapshot()->get("c" + std::to_string(index), &value)->is_present());
  }
  apply_and_flush({MutationKind::discard_range, "c", "d"});
  EXPECT_FALSE(is_visible());
  ASSERT_FALSE(layers.continue_cache_sweep());
  ASSERT_TRUE(layers.continue_cache_sweep());

  apply_and_flush({MutationKind::put, "b", "value"});
  EXPECT_FALSE(is_cached());
  EXPECT_FALSE(is_visible());
  for (int index = 0; index < later_row_count; ++index) {
    const std::string key = "c" + std::to_string(index);
    EXPECT_TRUE(cache->find(key, KeyHash(key), state.position.sequence_number, &value));
    EXPECT_FALSE(layers.get_snapshot()->get(key, &value)->is_present());
  }
  while (!layers.continue_cache_sweep()) {
  }

  // Discarded fragments need no sweep.
  const std::string fragment_key = fragment_key_prefix + std::string("key");
  apply_and_flush({MutationKind::put, fragment_key, "value"});
  EXPECT_TRUE(layers.get_snapshot()->get(fragment_key, &value)->is_present());
  apply_and_flush({MutationKind::discard_range, fragment_key, key_space_end});
  EXPECT_FALSE(layers.get_snapshot()->get(fragment_key, &value)->is_present());
  EXPECT_TRUE(layers.continue_cache_sweep());
}

// Nothing flushes, so an apply() that waited would never return.
TEST(LayerStackTest, StagedCommitsAreAppliedBeyondTheFullFlushDebt) {
  const auto database = make_memory_storage();
  WritePacer pacer;
  const DiskStorageOptions options{.memory_budget = std::size_t{48} << 20U};
  RetiredTables retired({}, MemoryPlan(options).recent_table_size, pacer);
  LayerStack layers(options, retired, pacer);
  StorageState state;
  layers.reset(database->get_snapshot(), std::make_shared<RowCache>(std::size_t{1} << 20U), state,
               std::make_shared<ExpiryHistory>());
  for (std::uint64_t stage_id = 1; stage_id <= 30; ++stage_id) {
    state.position.sequence_number = {stage_id};
    const StagedMutations staged{stage_id, {{std::uint64_t{16} << 20U, "a", "b"}}};
    ASSERT_TRUE(layers.apply_staged_mutations(staged, state).ok());
  }
  StorageStatistics statistics;
  layers.add_statistics(statistics);
  EXPECT_EQ(statistics.flush_debt, 1);
}

}  // namespace
}  // namespace quorate
