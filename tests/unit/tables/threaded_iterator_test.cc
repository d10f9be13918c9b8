#include "storage/threaded_iterator.h"

#include "store_fixture.h"

namespace quorate::tables {
namespace {

class ThreadedIteratorTest : public StoreFixture {
 protected:
  void SetUp() override {
    options.allows_format_v2 = [](const StorageState&) { return true; };
    create_store();
    Rows rows;
    for (int index = 0; index < 50'000; ++index) {
      const std::size_t size = random.draw_below(index % 5000 < 3 ? 300'000 : 20);
      rows[fmt::format("a{:05}", index)] = {std::string(size, static_cast<char>(index)),
                                            make_version()};
    }
    ASSERT_OK(flush_rows(rows));
    snapshot = take_snapshot();
  }
  [[nodiscard]] std::unique_ptr<RowIterator> open_iterator() const {
    return make_threaded_iterator(snapshot->scan({}, ScanDirection::forward), "test");
  }

  std::shared_ptr<const Snapshot> snapshot;
};

TEST_F(ThreadedIteratorTest, ReturnsNarrowAndWideRowsAndMayBeDestroyedAtAnyPoint) {
  for (const std::size_t row_count : {0, 1, 2, 4, 5001, 50'000}) {
    const auto rows = open_iterator();
    auto expected = model.rows.begin();
    for (std::size_t index = 0; index < row_count; ++index, ++expected) {
      const StoredRow* row = rows->read_next();
      ASSERT_TRUE(row != nullptr && row->key == expected->first &&
                  row->value == expected->second.value && row->version == expected->second.version);
    }
    EXPECT_EQ(rows->read_next() == nullptr, expected == model.rows.end());
    ASSERT_OK(rows->get_status());
  }
}

TEST_F(ThreadedIteratorTest, ReportsTheErrorOfItsSource) {
  disk->overwrite_file(format_table_name(10), "damaged");
  const auto rows = open_iterator();
  while (rows->read_next() != nullptr) {
  }
  EXPECT_TRUE(absl::IsDataLoss(rows->get_status()));
}

}  // namespace
}  // namespace quorate::tables
