#include "common/framed_record.h"
#include "store_fixture.h"

namespace quorate::tables {
namespace {

class ManifestTest : public StoreFixture {
 protected:
  ManifestTest() {
    options.max_file_size = 4096;
    options.allows_format_v2 = [](const StorageState&) { return true; };
    create_store();
  }
  // Each row fills a file.
  void flush_files(int begin, int end) {
    Rows rows;
    for (int index = begin; index < end; ++index) {
      rows[fmt::format("a{:017}", index)] = {std::string(4096, 'v'), make_version()};
    }
    ASSERT_OK(flush_rows(rows));
  }
  [[nodiscard]] std::string read_manifest() const {
    return disk->open_file("MANIFEST-a", OpenMode::existing).value()->read(0, 1 << 24U).value();
  }
  [[nodiscard]] std::uint64_t get_written_size() const {
    return store->get_statistics().manifest_byte_count;
  }
};

TEST_F(ManifestTest, MovingManyFilesTakesFewSteps) {
  flush_files(0, 1);
  flush_files(1, 3000);
  int step_count = 0;
  for (; MergeStep* step = store->begin_merge_step(); ++step_count) {
    ASSERT_OK(store->complete_merge_step(*step));
  }
  EXPECT_LE(step_count, 4);
  EXPECT_LT(get_written_size(), 10 * read_manifest().size());
  ASSERT_OK(open_store());
  EXPECT_EQ(store->get_layout()->find_partition("a").runs.size(), 1U);
  expect_model_rows();
}

TEST_F(ManifestTest, BytesPerFlushDoNotDependOnTheFileCount) {
  flush_files(0, 2000);
  const std::uint64_t initial_size = get_written_size();
  for (int index = 2000; index < 2020; ++index) {
    flush_files(index, index + 1);
  }
  EXPECT_LT(get_written_size() - initial_size, 20 * 400U);
  ASSERT_OK(open_store());
  expect_model_rows();
}

TEST_F(ManifestTest, EditsDoNotAccumulate) {
  flush_files(0, 100);
  const std::size_t initial_size = read_manifest().size();
  for (int count = 0; count < 1000; ++count) {
    flush_files(count % 100, count % 100 + 1);
    merge_until_idle();
  }
  EXPECT_LT(read_manifest().size(), 4 * initial_size);
}

TEST_F(ManifestTest, CopiesThatLackTheirLastEditAreRefused) {
  flush_files(0, 100);
  const std::size_t size = read_manifest().size();
  ASSERT_OK(flush_rows({}));
  const std::string manifest = read_manifest();
  ASSERT_GT(manifest.size(), size);
  for (const std::string_view name : manifest_file_names) {
    disk->overwrite_file(std::string(name), manifest.substr(0, size));
  }
  EXPECT_TRUE(absl::IsDataLoss(open_store()));
}

TEST_F(ManifestTest, EditRestoresDeletedAndOutdatedCopies) {
  flush_files(0, 100);
  const std::string outdated = read_manifest() + std::string(1000, '\0');
  flush_files(100, 101);
  ASSERT_OK(disk->remove_file("MANIFEST-a"));
  disk->overwrite_file("MANIFEST-b", outdated);
  flush_files(101, 102);
  const auto contents = disk->copy_contents();
  for (const std::string_view name : manifest_file_names) {
    disk->restore_contents(contents);
    ASSERT_OK(disk->remove_file(name));
    ASSERT_OK(open_store());
    expect_model_rows();
  }
}

TEST_F(ManifestTest, DiscardOnAFullDiskNeedsNoSpaceForAnEdit) {
  flush_files(0, 1000);
  disk->set_capacity(disk->get_used_bytes());
  ASSERT_OK(flush_rows({}, KeyRange{"a", fmt::format("a{:017}", 500)}));
  ASSERT_OK(open_store());
  expect_model_rows();
}

TEST_F(ManifestTest, EverythingHasVersionOneUntilTheStateAllowsMore) {
  options.allows_format_v2 = [](const StorageState& state) {
    return state.position.sequence_number.value > 40;
  };
  create_store();
  for (int count = 0; count < 30; ++count) {
    flush_files(0, 20);
    merge_until_idle();
    const std::string manifest = read_manifest();
    Decoder decoder(std::string_view(manifest).substr(record_prefix_size));
    EXPECT_EQ(read_format_version(decoder, ""), count < 20 ? FormatVersion::v1 : FormatVersion::v2);
  }
}

}  // namespace
}  // namespace quorate::tables
