#include "storage/row_cache.h"

#include <gtest/gtest.h>

#include "storage/staged_mutations.h"

namespace quorate {
namespace {

class RowCacheTest : public testing::Test {
 protected:
  void flush_row(std::uint64_t number, const StoredRow& row, WallTime timestamp = {}) {
    cache.begin_flush({number}, {.expiry_clock = timestamp});
    cache.write_rows({&row, 1});
  }
  std::string describe_key(std::string_view key, std::uint64_t snapshot) {
    std::string value;
    const std::optional<RowVersion> version = cache.find(key, KeyHash(key), {snapshot}, &value);
    return !version ? "unknown" : version->is_present() ? value : "absent";
  }

  static constexpr std::size_t capacity = std::size_t{64} << 10U;
  RowCache cache{capacity};
};

TEST_F(RowCacheTest, ReaderBeforeTheLastFlushNeitherFindsNorFillsRows) {
  flush_row(5, {"key", "new", {{5}}});
  EXPECT_EQ(describe_key("key", 4), "unknown");
  EXPECT_EQ(describe_key("key", 5), "new");
  flush_row(6, {.key = "key"});
  cache.fill({"key", "new", {{5}}}, {5});
  EXPECT_EQ(describe_key("key", 6), "unknown");
  cache.fill({"other", "read", {{1}}}, {6});
  EXPECT_EQ(describe_key("other", 6), "read");
}

TEST_F(RowCacheTest, KnowsAbsentKeysOnlyOnceItHasSeenEveryRow) {
  EXPECT_EQ(describe_key("key", 1), "unknown");
  cache.mark_loaded();
  EXPECT_EQ(describe_key("key", 1), "absent");
  flush_row(1, {"key", "small", {{1}}});
  flush_row(2, {"key", std::string(5000, 'v'), {{2}}});
  EXPECT_EQ(describe_key("key", 2), "unknown");
}

TEST_F(RowCacheTest, FragmentsAreNeitherCachedNorReportedAsAbsent) {
  cache.mark_loaded();
  const std::string key = fragment_key_prefix + std::string("key");
  flush_row(1, {key, "small", {{1}}});
  cache.fill({key, "small", {{1}}}, {1});
  EXPECT_EQ(describe_key(key, 1), "unknown");
}

TEST_F(RowCacheTest, RowsBeyondTheCapacityAreUnknownAndNeverAbsent) {
  cache.mark_loaded();
  const std::string value(100, 'v');
  for (int index = 0; index < 2000; ++index) {
    flush_row(1, {std::to_string(index), value, {{1}}});
  }
  for (const std::size_t limit : {capacity, capacity / 2}) {
    cache.set_capacity(limit);
    int hit_count = 0;
    for (int index = 0; index < 2000; ++index) {
      const std::string result = describe_key(std::to_string(index), 1);
      ASSERT_NE(result, "absent");
      hit_count += result == value ? 1 : 0;
    }
    EXPECT_GT(hit_count, 100);
    EXPECT_LE(cache.get_memory_usage(), limit);
  }
}

TEST_F(RowCacheTest, FrequentlyReadRowsEnterAFullCacheAndOutlastRowsReadOnce) {
  const std::string value(200, 'v');
  int miss_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    cache.fill({"cold" + std::to_string(index), value, {{1}}}, {1});
    const std::string key = "hot" + std::to_string(index % 100);
    if (index >= 1000 && describe_key(key, 1) != value) {
      cache.fill({key, value, {{1}}}, {1});
      miss_count += index >= 10'000 ? 1 : 0;
    }
  }
  EXPECT_EQ(miss_count, 0);
}

TEST_F(RowCacheTest, ExpiredVersionRemovesTheCachedOne) {
  flush_row(1, {"key", "old", {{1}}});
  const WallTime deadline(Duration(9));
  flush_row(2, {"key", "new", {{2}, deadline}}, deadline);
  EXPECT_EQ(describe_key("key", 2), "unknown");
}

TEST_F(RowCacheTest, SweepRemovesOnlyTheRowsThatARangeHides) {
  flush_row(1, {"a1", "hidden", {{1}}});
  flush_row(1, {"b", "outside", {{1}}});
  flush_row(3, {"a2", "later", {{3}}});
  DiscardedRanges ranges;
  ranges.add_ranges({{"a", "b", {2}}});
  for (std::size_t bucket_index = 0; !cache.remove_discarded_rows(ranges, bucket_index);) {
  }
  EXPECT_EQ(describe_key("a1", 3), "unknown");
  EXPECT_EQ(describe_key("a2", 3), "later");
  EXPECT_EQ(describe_key("b", 3), "outside");
}

TEST_F(RowCacheTest, FlushedRowsLeaveCapacityForTheRowsThatAreRead) {
  const std::string value(200, 'v');
  for (int index = 0; index < 2000; ++index) {
    flush_row(1, {std::to_string(index), value, {{1}}});
  }
  EXPECT_LT(cache.get_memory_usage(), capacity / 8 * 7);
  EXPECT_GT(cache.get_memory_usage(), capacity / 4 * 3);
}

TEST(LargeRowCacheTest, HalvingKeepsAboutHalfOfTheRowsAndReportsNoneAsAbsent) {
  constexpr std::size_t capacity = std::size_t{64} << 20U;
  constexpr int row_count = 50'000;
  RowCache cache(capacity);
  cache.mark_loaded();
  const std::string value(700, 'v');
  for (int index = 0; index < row_count; ++index) {
    cache.write_rows({{{std::to_string(index), value, {{1}}}}});
  }
  const std::size_t limit = (cache.get_memory_usage() + cache.get_bucket_memory_size()) / 2;
  cache.set_capacity(limit);
  int hit_count = 0;
  for (int index = 0; index < row_count; ++index) {
    const std::string key = std::to_string(index);
    const std::optional<RowVersion> version = cache.find(key, KeyHash(key), {1}, nullptr);
    ASSERT_TRUE(!version || version->is_present());
    hit_count += version ? 1 : 0;
  }
  EXPECT_LE(cache.get_memory_usage(), limit);
  EXPECT_GT(hit_count, row_count / 3);
}

}  // namespace
}  // namespace quorate
