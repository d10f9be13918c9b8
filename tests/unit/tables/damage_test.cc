#include "store_fixture.h"

namespace quorate::tables {
namespace {

class DamageTest : public StoreFixture {
 protected:
  DamageTest() {
    create_store();
    flush_table('a');
  }
  void flush_table(char table) {
    Rows rows;
    for (int index = 0; index < 200; ++index) {
      rows[fmt::format("{}{:03}", table, index)] = {std::string(20, 'v'), make_version()};
    }
    ASSERT_OK(flush_rows(rows));
  }
  void flip_bit(const std::string& name, std::size_t offset) const {
    std::string bytes = disk->copy_contents()[name];
    bytes[offset] = static_cast<char>(bytes[offset] ^ 1 << offset % 8);
    disk->overwrite_file(name, bytes);
  }
  void expect_refusal_without_changes() {
    const auto contents = disk->copy_contents();
    EXPECT_TRUE(absl::IsDataLoss(open_store()));
    EXPECT_TRUE(disk->copy_contents() == contents);
  }

  const std::string table_name = format_table_name(1);
};

TEST_F(DamageTest, EveryByteOfATableFileIsVerifiedAndNoneGivesAWrongRow) {
  const std::size_t file_size = disk->copy_contents()[table_name].size();
  std::size_t report_count = 0;
  options.handle_damage = [&](const absl::Status&) { ++report_count; };
  for (std::size_t offset = 0; offset < file_size; ++offset) {
    SCOPED_TRACE(offset);
    flip_bit(table_name, offset);
    TableContext context(*disk);
    ASSERT_TRUE(absl::IsDataLoss(
        catch_error([&] { TableFile::open_unlisted(context, 1)->verify_sections(); })));

    ASSERT_OK(open_store());
    store->run_maintenance();
    report_count = 0;
    const absl::StatusOr<RowList> rows = scan_rows(*take_snapshot());
    ASSERT_TRUE(rows.ok() ? *rows == model.list_live_rows() : absl::IsDataLoss(rows.status()));
    ASSERT_EQ(report_count, rows.ok() ? 0U : 1U);
    const absl::StatusOr<RowVersion> version = take_snapshot()->get("a100", nullptr);
    ASSERT_TRUE(version.ok() ? version->is_present() : absl::IsDataLoss(version.status()));
    flip_bit(table_name, offset);
  }
}

TEST_F(DamageTest, OneDamagedManifestIsRepairedAndTwoAreRefused) {
  const auto contents = disk->copy_contents();
  for (std::size_t offset = 0; offset < contents.at("MANIFEST-a").size(); ++offset) {
    for (const std::string name : {"MANIFEST-a", "MANIFEST-b"}) {
      flip_bit(name, offset);
      ASSERT_OK(open_store());
      expect_model_rows();
    }
    for (const bool truncates : {false, true}) {
      for (const std::string name : {"MANIFEST-a", "MANIFEST-b"}) {
        truncates ? disk->overwrite_file(name, contents.at(name).substr(0, offset))
                  : flip_bit(name, offset);
      }
      expect_refusal_without_changes();
      disk->restore_contents(contents);
    }
  }
}

TEST_F(DamageTest, MissingOrTruncatedTableFileIsRefused) {
  flush_table('b');
  disk->overwrite_file(table_name, disk->copy_contents()[table_name].substr(0, page_size));
  expect_refusal_without_changes();
  ASSERT_OK(disk->remove_file(table_name));
  expect_refusal_without_changes();
}

TEST_F(DamageTest, SwappedTableFilesFailTheirChecksums) {
  flush_table('b');
  disk->overwrite_file(table_name, disk->copy_contents()[format_table_name(2)]);
  ASSERT_OK(open_store());
  EXPECT_TRUE(absl::IsDataLoss(take_snapshot()->get("a100", nullptr).status()));
}

TEST_F(DamageTest, OutdatedManifestsAreRefusedUnlessTheLogRestoresTheRows) {
  const auto contents = disk->copy_contents();
  flush_table('b');
  for (const std::string name : {"MANIFEST-a", "MANIFEST-b"}) {
    disk->overwrite_file(name, contents.at(name));
  }
  options.retained_entries.after = model.state.position.sequence_number;
  expect_refusal_without_changes();
  options.retained_entries = {};
  ASSERT_OK(open_store());
  EXPECT_EQ(disk->copy_contents().size(), contents.size());
}

TEST_F(DamageTest, DamagedMergeInputIsKeptAndFlushesContinue) {
  flip_bit(table_name, 100);
  int failure_count = 0;
  for (int count = 0; count < 100; ++count) {
    flush_table('a');
    while (MergeStep* step = store->begin_merge_step()) {
      failure_count += absl::IsDataLoss(store->complete_merge_step(*step)) ? 1 : 0;
    }
  }
  EXPECT_EQ(failure_count, 1);
  EXPECT_TRUE(disk->copy_contents().contains(table_name));
  EXPECT_EQ(take_snapshot()->get("a001", nullptr).value(), model.rows["a001"].version);
}

}  // namespace
}  // namespace quorate::tables
