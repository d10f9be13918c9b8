#include "storage/tables/migration.h"

#include <fstream>
#include <set>

#include <rocksdb/db.h>
#include <unistd.h>

#include "storage/disk_storage.h"
#include "store_fixture.h"

namespace quorate::tables {
namespace {

namespace fs = std::filesystem;

class MigrationTest : public StoreFixture {
 protected:
  // Writes three files of storage format 1, with overwritten, removed and discarded rows.
  // Their first keys differ, and the budgets are small, so the conversion has three key ranges.
  MigrationTest() {
    options.max_file_size = 16 << 10U;
    fs::create_directories(directory);
    rocksdb::Options rocksdb_options;
    // RocksDB is not instrumented, so TSan misses the guard of a static that this timer shares.
    rocksdb_options.stats_dump_period_sec = 0;
    rocksdb_options.create_if_missing = true;
    rocksdb_options.compression = rocksdb::kNoCompression;
    rocksdb::DB* opened = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(rocksdb_options, directory, &opened).ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    for (int flush_count = 0; flush_count < 3; ++flush_count) {
      rocksdb::WriteBatch batch;
      batch.DeleteRange("a3", "a31");
      model.rows.erase(model.rows.lower_bound("a3"), model.rows.lower_bound("a31"));
      for (int count = 0; count < 1000; ++count) {
        add_random_change(batch,
                          fmt::format("a{:04}", random.draw_between(500 * flush_count, 4000)));
      }
      model.state = {{Epoch{1}, make_version().sequence_number}, WallTime(Duration(5)), "view"};
      batch.Put("\xFFstate", encode(1U, model.state));
      EXPECT_TRUE(database->Write({}, &batch).ok() && database->Flush({}).ok());
    }
  }
  ~MigrationTest() override { fs::remove_all(root); }

  void add_random_change(rocksdb::WriteBatch& batch, const std::string& key) {
    if (random.draw_percent(10)) {
      batch.Delete(key);
      model.rows.erase(key);
      return;
    }
    const bool has_expiry = random.draw_percent(50);
    const ModelRow& row = model.rows[key] = {
        std::string(random.draw_below(200), 'v'),
        make_version(has_expiry ? WallTime(Duration(random.draw_below(50))) : no_expiry)};
    std::string stored = encode(row.version.sequence_number.value * 2 + (has_expiry ? 1 : 0));
    if (has_expiry) {
      Encoder(stored).write_fixed(row.version.expiry.time_since_epoch().count());
    }
    batch.Put(key, stored + row.value);
  }
  [[nodiscard]] absl::StatusOr<std::unique_ptr<Storage>> open_storage() const {
    return open_disk_storage({.directory = root,
                              .memory_budget = std::size_t{128} << 10U,
                              .retained_entries = {model.state.position.sequence_number}});
  }
  void expect_converted_storage() const {
    const std::unique_ptr<Storage> storage = open_storage().value();
    EXPECT_EQ(storage->get_applied_state(), model.state);
    EXPECT_TRUE(scan_rows(*storage->get_snapshot()).value() == model.list_live_rows());
    for (const fs::path& path : list_paths()) {
      EXPECT_TRUE(path.extension() == ".table" ||
                  std::ranges::count(manifest_file_names, path.filename().native()) == 1)
          << path;
    }
  }
  [[nodiscard]] std::set<fs::path> list_paths() const {
    return {fs::directory_iterator(directory), fs::directory_iterator()};
  }
  [[nodiscard]] fs::path find_path(std::string_view name_part) const {
    const std::set<fs::path> paths = list_paths();
    return *std::ranges::find_if(paths, [&](const fs::path& path) {
      return path.filename().native().find(name_part) != std::string::npos;
    });
  }
  void expect_refusal_without_changes() const {
    const std::set<fs::path> paths = list_paths();
    EXPECT_TRUE(absl::IsDataLoss(open_storage().status()));
    EXPECT_EQ(list_paths(), paths);
  }

  const fs::path root = fs::path(testing::TempDir()) / fmt::format("migration-test-{}", getpid());
  const fs::path directory = root / "database-1";
};

TEST_F(MigrationTest, OpeningConvertsEveryRowAndRemovesTheOldFiles) {
  std::ofstream(directory / format_table_name(1)) << "left by an interrupted conversion";
  expect_converted_storage();
  std::ofstream(directory / "000009.sst") << "left by an interrupted removal";
  expect_converted_storage();
}

TEST_F(MigrationTest, PowerLossAtAnyPointLeavesTheOldOrTheCompleteNewFormat) {
  bool is_complete = false;
  for (std::uint64_t operation_count = 0; !is_complete; ++operation_count) {
    SCOPED_TRACE(operation_count);
    store.reset();
    disk = std::make_unique<simulation::SimulatedFileSystem>(operation_count);
    disk->overwrite_file("CURRENT", "");
    disk->fail_after(operation_count);
    is_complete = convert_rocksdb_directory(directory, *disk, options, 1).ok();
    disk->clear_failure();
    disk->lose_power();
    if (disk->copy_contents().contains("CURRENT")) {
      ASSERT_FALSE(is_complete);
      ASSERT_OK(convert_rocksdb_directory(directory, *disk, options, 1));
    }
    ASSERT_OK(open_store());
    EXPECT_EQ(store->get_state(), model.state);
    expect_model_rows();
  }
}

TEST_F(MigrationTest, SmallDiskIsRefusedBeforeAnythingIsWritten) {
  simulation::SimulatedFileSystem small_disk(1);
  small_disk.set_capacity(100'000);
  EXPECT_TRUE(
      absl::IsFailedPrecondition(convert_rocksdb_directory(directory, small_disk, options, 1)));
  EXPECT_EQ(small_disk.get_used_bytes(), 0U);
}

TEST_F(MigrationTest, DamagedBlockIsRefused) {
  std::fstream(find_path(".sst")).seekp(10).write("damage", 6);
  expect_refusal_without_changes();
}

TEST_F(MigrationTest, TruncatedManifestIsRefused) {
  const fs::path path = find_path("MANIFEST");
  fs::resize_file(path, fs::file_size(path) / 2);
  expect_refusal_without_changes();
}

TEST_F(MigrationTest, MissingFileCurrentIsRefused) {
  fs::remove(directory / "CURRENT");
  expect_refusal_without_changes();
}

}  // namespace
}  // namespace quorate::tables
