// Counts the bytes written, the disk space and the reads of typical workloads.

#include "sample_tables.h"
#include "storage/nonblocking_scope.h"
#include "store_fixture.h"

namespace quorate::tables {
namespace {

class CostTest : public StoreFixture {
 protected:
  static constexpr std::size_t row_size = 108;

  CostTest() { create_store(); }
  static std::string make_key(std::uint64_t index, char table = 'a') {
    return fmt::format("{}{:07}", table, index);
  }
  [[nodiscard]] ModelRow make_row(WallTime expiry = no_expiry) const {
    return {std::string(100, 'v'), make_version(expiry)};
  }
  void write_rows(std::uint64_t begin, std::uint64_t end, const ModelRow& row, char table = 'a') {
    Rows rows;
    for (std::uint64_t index = begin; index < end; ++index) {
      rows[make_key(index, table)] = row;
    }
    ASSERT_OK(flush_rows(rows));
    merge_until_idle();
  }
  void flush_random_updates(std::uint64_t row_count, std::size_t update_count = 400) {
    Rows rows;
    while (rows.size() < update_count) {
      rows[make_key(random.draw_below(row_count))] = make_row();
    }
    ASSERT_OK(flush_rows(rows));
  }
  [[nodiscard]] std::size_t count_runs() const {
    return store->get_layout()->find_partition("a").runs.size();
  }
  [[nodiscard]] std::uint64_t count_written_table_bytes() const {
    const TableStoreStatistics statistics = store->get_statistics();
    return statistics.written_byte_count - statistics.manifest_byte_count;
  }
  std::uint64_t count_reads(const auto& operation) {
    const std::uint64_t initial_count = store->get_statistics().read_count;
    operation();
    return store->get_statistics().read_count - initial_count;
  }
};

TEST_F(CostTest, RandomUpdatesBoundTheWrittenBytesTheSpaceAndTheRuns) {
  constexpr std::uint64_t row_count = 100'000;
  options.max_file_size = 256 << 10U;
  ASSERT_OK(open_store());
  write_rows(0, row_count, make_row());
  ASSERT_OK(open_store());
  for (int flush_count = 0; flush_count < 450; ++flush_count) {
    flush_random_updates(row_count);
    // A merge proceeds by key range, so it needs no room for a second copy.
    disk->set_capacity(row_count * row_size * 8 / 5);
    merge_until_idle();
    ASSERT_LT(disk->get_used_bytes(), row_count * row_size * 3 / 2);
    ASSERT_LE(store->get_layout()->find_partition("a").runs.size(), 18U);
  }
  EXPECT_LT(count_written_table_bytes(), 6 * store->get_statistics().flushed_byte_count);
  expect_model_rows();
}

TEST_F(CostTest, BusyTableUsesTheSpaceThatAnIdleOneLeavesAndWritesLess) {
  const auto measure_written_size = [&](std::uint64_t idle_row_count) {
    create_store();
    write_rows(0, 10'000, make_row());
    write_rows(0, idle_row_count, make_row(), 'b');
    const std::uint64_t initial_size = count_written_table_bytes();
    for (int flush_count = 0; flush_count < 100; ++flush_count) {
      flush_random_updates(10'000, 800);
      merge_until_idle();
      EXPECT_LT(disk->get_used_bytes(), (10'000 + idle_row_count) * row_size * 8 / 5);
    }
    return count_written_table_bytes() - initial_size;
  };
  EXPECT_LT(measure_written_size(30'000), measure_written_size(0) * 3 / 4);
}

TEST_F(CostTest, RunsAreMergedOnceScansHaveReadThemTogetherOftenEnough) {
  write_rows(0, 20'000, make_row());
  store->resize_caches(0);
  for (int count = 0; count < 3; ++count) {
    flush_random_updates(20'000);
  }
  merge_until_idle();
  ASSERT_EQ(count_runs(), 4U);
  for (int count = 0; count < 4000; ++count) {
    const std::uint64_t index = random.draw_below(19'000);
    ASSERT_EQ(scan_rows(*take_snapshot(), {make_key(index), make_key(index + 200)})->size(), 200U);
  }
  merge_until_idle();
  EXPECT_EQ(count_runs(), 1U);
  expect_model_rows();
}

TEST_F(CostTest, AscendingLoadIsWrittenOnce) {
  for (std::uint64_t begin = 0; begin < 50'000; begin += 500) {
    write_rows(begin, begin + 500, make_row());
  }
  EXPECT_EQ(count_written_table_bytes(), store->get_statistics().disk_byte_count);
  EXPECT_EQ(count_runs(), 1U);
  expect_model_rows();
}

TEST_F(CostTest, BusySmallTableDoesNotRewriteALargeOne) {
  write_rows(0, 10'000, make_row(), 'b');
  const std::shared_ptr<const Layout> original = store->get_layout();
  for (int count = 0; count < 200; ++count) {
    write_rows(0, 100, make_row());
  }
  EXPECT_EQ(store->get_layout()->find_partition("b").runs.back().front().file,
            original->find_partition("b").runs.back().front().file);
}

TEST_F(CostTest, DiscardFreesFilesWithoutWriting) {
  write_rows(0, 10'000, make_row());
  disk->set_capacity(disk->get_used_bytes());
  ASSERT_OK(flush_rows({}, KeyRange{"a", "b"}));
  EXPECT_EQ(store->get_statistics().disk_byte_count, 0U);
}

TEST_F(CostTest, RemovedRowsFreeTheirSpaceWithoutFurtherWrites) {
  write_rows(0, 10'000, make_row());
  write_rows(0, 9000, {});
  EXPECT_LT(store->get_statistics().disk_byte_count, 1000 * row_size * 3 / 2);
  expect_model_rows();
}

TEST_F(CostTest, ExpiredRowsFreeTheirSpaceInEveryRun) {
  write_rows(0, 1000, make_row(WallTime(Duration(4))));
  write_rows(1000, 20'000, make_row());
  write_rows(20'000, 22'000, make_row(WallTime(Duration(4))));
  const std::uint64_t initial_size = store->get_statistics().disk_byte_count;
  write_rows(0, 0, {});
  EXPECT_LT(store->get_statistics().disk_byte_count, initial_size - 2900 * row_size);
  expect_model_rows();
}

TEST_F(CostTest, ScanOverRemovedRowsMakesTheNextOneCheap) {
  write_rows(0, 50'000, make_row());
  write_rows(0, 5000, {});
  store->resize_caches(0);
  const auto read_first_row = [&] {
    EXPECT_EQ(scan_rows(*take_snapshot(), {"a", make_key(5001)})->size(), 1U);
  };
  EXPECT_GT(count_reads(read_first_row), 10U);
  merge_until_idle();
  read_first_row();
  EXPECT_LE(count_reads(read_first_row), 5U);
  expect_model_rows();
}

TEST_F(CostTest, OpeningReadsOnlyTheManifests) {
  write_rows(0, 20'000, make_row());
  const std::uint64_t initial_size = disk->get_read_bytes();
  ASSERT_OK(open_store());
  EXPECT_EQ(disk->get_read_bytes() - initial_size, 2 * disk->copy_contents()["MANIFEST-a"].size());
}

TEST_F(CostTest, WideRowsWasteLittleSpace) {
  write_rows(0, 1000, {std::string(2100, 'v'), make_version()});
  EXPECT_LT(store->get_statistics().disk_byte_count, 1000 * 2100 * 11 / 10U);
  expect_model_rows();
}

TEST_F(CostTest, PrefixScanReadsOnlyTheRunsWithThatPrefix) {
  for (const char* key : {"abb1", "acc1", "add1", "aee1"}) {
    ASSERT_OK(flush_rows({{"aaa1", make_row()}, {key, make_row()}, {"azz1", make_row()}}));
  }
  for (const KeyRange range : {KeyRange{"acc", "acc9"}, KeyRange{"add", "ade"}}) {
    EXPECT_EQ(count_reads([&] { EXPECT_EQ(scan_rows(*take_snapshot(), range)->size(), 1U); }), 1U);
  }
  EXPECT_EQ(scan_rows(*take_snapshot(), {"adc", "add2"})->size(), 1U);
}

TEST_F(CostTest, ScarceFilterMemoryGoesToTheTableWhoseReadsFindNothing) {
  options.max_file_size = 4 << 20U;
  cache_size = 100'000;  // Both filters would take 280,000 bytes.
  ASSERT_OK(open_store());
  write_rows(0, 100'000, {"", make_version()}, 'a');
  write_rows(0, 100'000, {"", make_version()}, 'b');
  const auto read_keys = [&](char table, std::string_view suffix) {
    const auto snapshot = take_snapshot();
    for (int count = 0; count < 5000; ++count) {
      const std::string key = make_key(random.draw_below(100'000), table).append(suffix);
      ASSERT_EQ(snapshot->get(key, nullptr)->is_present(), suffix.empty());
    }
  };
  read_keys('a', "");
  const std::uint64_t initial_count = count_reads([&] { read_keys('b', "absent"); });
  store->run_maintenance();
  EXPECT_LT(count_reads([&] { read_keys('b', "absent"); }), initial_count / 4);
  EXPECT_LT(initial_count, 1500U);
}

TEST_F(CostTest, FiltersYieldTheirMemoryWhileReadsFindTheirRows) {
  options.max_file_size = 4 << 20U;
  cache_size = 200'000;  // The filter takes 140,000 bytes.
  ASSERT_OK(open_store());
  write_rows(0, 100'000, {"", make_version()});
  const auto measure_remaining_size = [&](std::string_view suffix) {
    const auto snapshot = take_snapshot();
    for (int count = 0; count < 20'000; ++count) {
      const std::string key = make_key(random.draw_below(100'000)).append(suffix);
      EXPECT_EQ(snapshot->get(key, nullptr)->is_present(), suffix.empty());
    }
    store->run_maintenance();
    return store->resize_caches(cache_size);
  };
  EXPECT_GT(measure_remaining_size(""), cache_size / 2);
  EXPECT_LT(measure_remaining_size("absent"), cache_size / 2);
}

TEST_F(CostTest, PrefetchCachesItsBlockWhereOtherPointReadsDoNot) {
  cache_size = 1 << 20U;
  ASSERT_OK(open_store());
  write_rows(0, 100'000, make_row());
  const auto snapshot = take_snapshot();
  const auto read_row = [&](std::uint64_t index) {
    ASSERT_TRUE(snapshot->get(make_key(index), nullptr)->is_present());
  };
  for (int count = 0; count < 20'000; ++count) {
    read_row(random.draw_below(100'000));
  }
  store->run_maintenance();
  const auto count_second_reads = [&](bool is_prefetch) {
    std::uint64_t read_count = 0;
    for (int count = 0; count < 100; ++count) {
      const std::uint64_t index = random.draw_below(100'000);
      const NonblockingScope scope(nullptr, is_prefetch);
      read_row(index);
      read_count += count_reads([&] { read_row(index); });
    }
    return read_count;
  };
  EXPECT_GT(count_second_reads(false), 50);
  EXPECT_EQ(count_second_reads(true), 0);
}

// The caches get about a third of a node's budget. Each of five nodes reads a fifth of the updated
// rows.
TEST_F(CostTest, PointReadTakesAtMostTwoDiskReadsWithSeventyTimesMoreDataThanMemory) {
  constexpr std::size_t data_size = 8 << 20U;
  cache_size = data_size / 70 / 3;
  options = {.key_prefix_rule = sample_prefix_rule,
             .max_file_size = 512 << 10U,
             .allows_format_v2 = [](const StorageState&) { return true; }};
  for (const auto& [name, rows] : make_sample_tables(data_size)) {
    create_store();
    const auto draw_row = [&]() -> const OwnedRow& { return rows[random.draw_below(rows.size())]; };
    store->set_direct_io(true);
    std::size_t point_read_count = 0;
    std::size_t disk_read_count = 0;
    for (int flush_count = 0; flush_count < 45; ++flush_count) {
      Rows changes;
      for (std::size_t index = 0; index < rows.size() / (flush_count == 0 ? 1 : 100); ++index) {
        const OwnedRow& row = flush_count == 0 ? rows[index] : draw_row();
        changes[row.key] = {row.value, make_version()};
      }
      ASSERT_OK(flush_rows(changes));
      store->resize_caches(cache_size);
      merge_until_idle();
      const auto snapshot = take_snapshot();
      disk_read_count += count_reads([&] {
        for (std::size_t count = 0; count < rows.size() / 500; ++count, ++point_read_count) {
          ASSERT_TRUE(snapshot->get(draw_row().key, nullptr)->is_present());
        }
      });
    }
    EXPECT_LE(disk_read_count, 2 * point_read_count) << name;
  }
}

TEST_F(CostTest, FewRemovedWideRowsAmongNarrowOnesAreReclaimed) {
  Rows rows;
  Rows removals;
  for (std::uint64_t index = 0; index < 20'000; ++index) {
    rows[make_key(index)] = {std::string(index % 100 == 0 ? 20'000 : 1, 'v'), make_version()};
    if (index % 100 == 0) {
      removals[make_key(index)] = {};
    }
  }
  ASSERT_OK(flush_rows(rows));
  ASSERT_OK(flush_rows(removals));
  for (int pass_count = 0; pass_count < 4; ++pass_count) {
    store->find_hidden_rows();
    merge_until_idle();
  }
  EXPECT_LT(store->get_statistics().disk_byte_count, 1'500'000U);
  expect_model_rows();
}

TEST_F(CostTest, MergeOfRunsWithWideRowsKeepsTheNewestVersions) {
  for (std::uint64_t run = 0; run < 12; ++run) {
    Rows rows;
    for (std::uint64_t index = 0; index < 8; ++index) {
      const std::size_t size = random.draw_percent(25) ? 1'200'000 : 10;
      rows[make_key(random.draw_below(20))] = {std::string(size, static_cast<char>('a' + run)),
                                               make_version()};
    }
    ASSERT_OK(flush_rows(rows));
  }
  expect_model_rows();
  RowList reversed_rows = scan_rows(*take_snapshot(), {}, ScanDirection::reverse).value();
  std::ranges::reverse(reversed_rows);
  EXPECT_TRUE(reversed_rows == model.list_live_rows());
  merge_until_idle();
  EXPECT_EQ(store->get_layout()->find_partition("a").runs.size(), 1U);
  expect_model_rows();
}

TEST_F(CostTest, OpenScansShareABlockThatIsTooLargeForTheCache) {
  write_rows(0, 1, {std::string(2'000'000, 'v'), make_version()});
  const auto snapshot = take_snapshot();
  const auto first_scan = snapshot->scan({}, ScanDirection::forward);
  const auto second_scan = snapshot->scan({}, ScanDirection::forward);
  EXPECT_TRUE(first_scan->read_next()->value.data() == second_scan->read_next()->value.data());
  EXPECT_LT(store->get_statistics().memory_byte_count, cache_size);
}

TEST_F(CostTest, MergeKeepsTheExpiredRowsOfAnEarlierSnapshotOfTheSameFlush) {
  const WallTime expiry = model.state.timestamp + std::chrono::seconds(1);
  write_rows(0, 1000, make_row(expiry));
  const auto earlier_snapshot = take_snapshot();
  std::ignore = store->take_snapshot({.expiry_clock = expiry});
  merge_until_idle();
  EXPECT_TRUE(store->get_layout()->list_extents().empty());
  EXPECT_EQ(scan_rows(*earlier_snapshot).value().size(), 1000U);
}

TEST(RibbonFilterTest, EachPlaneHalvesTheFalsePositives) {
  constexpr int key_count = 200'000;
  std::vector<KeyHash> hashes;
  std::vector<KeyHash> absent_hashes;
  for (int index = 0; index < key_count; ++index) {
    hashes.emplace_back(std::to_string(index));
    absent_hashes.emplace_back(std::to_string(-index - 1));
  }
  RibbonFilter filter(hashes);
  const auto may_contain = [&](KeyHash hash) { return filter.may_contain(hash); };
  for (; filter.get_plane_count() > 0; filter.pop_plane()) {
    EXPECT_TRUE(std::ranges::all_of(hashes, may_contain));
    EXPECT_LT(std::ranges::count_if(absent_hashes, may_contain),
              (key_count >> filter.get_plane_count()) * 11 / 10 + 100);
  }
}

}  // namespace
}  // namespace quorate::tables
