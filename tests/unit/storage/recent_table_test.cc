#include "storage/recent_table.h"

#include <map>
#include <random>

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

namespace quorate {
namespace {

std::string describe_row(const StoredRow& row) {
  return encode(row.key, row.value, row.version.sequence_number, row.version.expiry);
}

InsertSummary insert_mutation(RecentTable& table, std::uint64_t number, const Mutation& mutation) {
  std::string mutations;
  append_mutation(mutations, mutation);
  return table.insert({{{SequenceNumber{number}, mutations}}});
}

TEST(RecentTableTest, EveryIntervalHasTheLastVersionOfEachKeyInIt) {
  constexpr std::uint64_t commit_count = 6000;
  std::mt19937 random(1);
  RecentTable table(std::size_t{8} << 20U, std::size_t{1} << 20U);
  std::map<std::string, std::map<std::uint64_t, std::string>> versions_by_key;
  for (std::uint64_t number = 1; number <= commit_count; ++number) {
    // Keys differ before, at and after the 15 bytes that a node holds, and end in zero bytes.
    std::string key(1 + random() % 3 * 6, 'k');
    std::generate_n(std::back_inserter(key), random() % 6,
                    [&] { return static_cast<char>(random() % 3 * 127); });
    const bool is_removal = random() % 4 == 0;
    const std::string value = is_removal ? "" : std::to_string(number);
    const RowVersion version =
        is_removal ? RowVersion{} : RowVersion{{number}, WallTime(Duration(number))};
    insert_mutation(
        table, number,
        {is_removal ? MutationKind::remove : MutationKind::put, key, value, version.expiry});
    versions_by_key[key][number] = describe_row({key, value, version});
  }
  for (int round = 0; round < 50; ++round) {
    const RecentTable::Interval interval{{random() % commit_count / 2}, {random() % commit_count}};
    std::vector<std::string> expected;
    std::vector<std::string> found;
    for (const auto& [key, versions] : versions_by_key) {
      const auto next = versions.upper_bound(interval.through.value);
      if (next != versions.begin() && std::prev(next)->first > interval.after.value) {
        expected.push_back(std::prev(next)->second);
      }
      if (const std::optional<StoredRow> row = table.find(key, KeyHash(key), interval)) {
        found.push_back(describe_row(*row));
      }
    }
    ASSERT_EQ(found, expected);
    for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
      std::vector<std::string> scanned;
      for (const auto rows = table.scan({}, direction, interval);
           const StoredRow* row = rows->read_next();) {
        scanned.push_back(describe_row(*row));
      }
      ASSERT_EQ(scanned, expected);
      std::ranges::reverse(expected);
    }
  }
}

TEST(RecentTableTest, InsertReportsCatalogChangesAndDiscardedRanges) {
  RecentTable table(std::size_t{1} << 20U);
  EXPECT_EQ(insert_mutation(table, 1, {.key = {&catalog_key_prefix, 1}}).last_catalog_change,
            SequenceNumber{1});
  const InsertSummary summary = insert_mutation(table, 2, {MutationKind::discard_range, "a", "b"});
  EXPECT_FALSE(summary.last_catalog_change);
  ASSERT_EQ(summary.discarded_ranges.size(), 1);
  EXPECT_EQ(summary.discarded_ranges[0].end, "b");
  EXPECT_FALSE(table.find("a", KeyHash("a"), {.through = {2}}));
}

TEST(RecentTableTest, ShortestMutationsStayWithinTheGrowthBoundAndClearRemovesThem) {
  std::string mutations;
  for (int index = 0; index < 0xF000; ++index) {
    append_mutation(mutations,
                    {.key = std::string{static_cast<char>(index / 256), static_cast<char>(index)}});
  }
  const std::size_t max_growth = RecentTable::get_max_growth(mutations.size());
  RecentTable table(2 * max_growth);
  const std::size_t empty_size = table.get_used_size();
  table.insert({{{SequenceNumber{1}, mutations}}});
  EXPECT_LE(table.get_used_size() - empty_size, max_growth);
  table.clear();
  EXPECT_EQ(table.get_used_size(), empty_size);
  EXPECT_EQ(table.scan({}, ScanDirection::forward, {.through = {1}})->read_next(), nullptr);
}

TEST(RecentTableDeathTest, DamagedSpillFileReturnsNoRow) {
  RecentTable table(std::size_t{8} << 20U);
  const std::string value(20'000, 'v');
  insert_mutation(table, 1, {MutationKind::put, "key", value});
  WritePacer pacer;
  ASSERT_TRUE(table.spill_to_file(std::filesystem::temp_directory_path(), pacer).ok());
  const RecentTable::Interval interval{{0}, {1}};
  const StoredRow row = table.find("key", KeyHash("key"), interval).value();
  ASSERT_EQ(row.value, value);

  auto* last_byte = const_cast<char*>(&row.value.back());
  char* page = last_byte - reinterpret_cast<std::uintptr_t>(last_byte) % getpagesize();
  ASSERT_EQ(mprotect(page, 1, PROT_READ | PROT_WRITE), 0);
  *last_byte = 'w';

  EXPECT_DEATH(std::ignore = table.find("key", KeyHash("key"), interval), "is damaged");
  EXPECT_DEATH(table.scan({"a", "z"}, ScanDirection::forward, interval)->read_next(), "is damaged");
}

}  // namespace
}  // namespace quorate
