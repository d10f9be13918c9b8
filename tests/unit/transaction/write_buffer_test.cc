#include "transaction/workspace/write_buffer.h"

#include <map>
#include <random>
#include <set>

#include <gtest/gtest.h>

namespace quorate {
namespace {

using Rows = std::map<std::string, std::string>;

// The writes that have not been rolled back, by position.
class WriteHistory {
 public:
  void add_write(WritePosition position, const std::string& key, const std::string& value) {
    writes_[position.write_count] = {key, value};
    written_keys.insert(key);
  }
  void roll_back_to(WritePosition position) {
    writes_.erase(writes_.lower_bound(position.write_count), writes_.end());
  }
  [[nodiscard]] Rows get_rows(KeyRange range, WritePosition position) const {
    Rows rows;
    for (const auto& [write_position, write] : writes_) {
      if (write_position < position.write_count && range.contains(write.first)) {
        rows[write.first] = write.second;
      }
    }
    return rows;
  }
  [[nodiscard]] std::string encode_rows(WritePosition position) const {
    std::string mutations;
    for (const auto& [key, value] : get_rows({}, position)) {
      append_mutation(mutations, {.key = key, .value = value});
    }
    return mutations;
  }

  std::set<std::string> written_keys;

 private:
  std::map<std::uint32_t, std::pair<std::string, std::string>> writes_;
};

struct OpenScan {
  // Reads one row, and narrows the range to what follows it.
  void check_next_row(const WriteHistory& history) {
    const Rows expected = history.get_rows({begin, end}, position);
    const StoredRow* row = rows ? rows->read_next() : nullptr;
    ASSERT_EQ(row == nullptr, expected.empty());
    if (row == nullptr) {
      rows.reset();
      return;
    }
    const bool is_forward = direction == ScanDirection::forward;
    const auto& [key, value] = is_forward ? *expected.begin() : *expected.rbegin();
    ASSERT_EQ(row->key, key);
    ASSERT_EQ(row->value, value);
    (is_forward ? begin : end) = is_forward ? key + '\0' : key;
  }

  std::string begin;
  std::string end;
  ScanDirection direction = ScanDirection::forward;
  WritePosition position;
  std::unique_ptr<RowIterator> rows;
};

class WriteBufferModelTest : public testing::TestWithParam<int> {};

TEST_P(WriteBufferModelTest, SpillsChangeNoReadAcrossRollbacksAndOpenScans) {
  std::mt19937 random(GetParam());
  const auto draw_key = [&] { return fmt::format("key{:03}", random() % 150); };
  WriteBuffer writes;
  WriteHistory history;
  std::vector<WritePosition> savepoints = {{}};
  OpenScan scan;
  for (int step = 0; step < 1500 && !HasFatalFailure(); ++step) {
    const auto choice = random() % 100;
    const WritePosition savepoint = savepoints[random() % savepoints.size()];
    const std::string key = draw_key();
    if (choice < 45) {
      // A run copies only the short ones.
      const std::string value = std::to_string(step) + std::string(random() % 128, 'v');
      history.add_write(writes.get_position(), key, value);
      writes.add({.key = key, .value = value});
    } else if (choice < 48) {
      writes.spill_to_files(testing::TempDir(), 0);
    } else if (choice < 54) {
      savepoints.push_back(writes.get_position());
    } else if (choice < 56) {
      savepoints.resize(savepoints.size() - random() % std::min<std::size_t>(savepoints.size(), 4));
      writes.roll_back_to(savepoints.back());
      history.roll_back_to(savepoints.back());
      EXPECT_EQ(writes.encode_mutations(), history.encode_rows(writes.get_position()));
    } else if (choice < 70) {
      const BufferedWrite* write = writes.find(key, savepoint);
      EXPECT_EQ(write != nullptr ? Rows({{key, std::string(write->mutation.value)}}) : Rows(),
                history.get_rows({key, key + '\0'}, savepoint));
      EXPECT_EQ(writes.contains_key(key), history.written_keys.contains(key));
    } else {
      if (!scan.rows) {
        scan = {key, draw_key(), step % 2 == 0 ? ScanDirection::forward : ScanDirection::reverse,
                step % 3 == 0 ? savepoint : writes.get_position()};
        scan.rows = writes.scan({scan.begin, scan.end}, scan.direction, scan.position);
      }
      scan.check_next_row(history);
    }
  }
  EXPECT_EQ(writes.encode_mutations(), history.encode_rows(writes.get_position()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriteBufferModelTest, testing::Range(0, 4));

TEST(WriteBufferTest, FindsEveryKeyOfRunsOfSeveralSegmentsWithABoundedTree) {
  constexpr int key_count = 150'000;
  constexpr std::size_t max_tree_size = std::size_t{2} << 20U;
  const auto format_key = [](int index) { return fmt::format("key{:07}", index); };
  WriteBuffer writes;
  for (int index = 0; index < key_count; ++index) {
    writes.add({.key = format_key(2 * (index * 7919 % key_count))});
    if (writes.is_spill_due(max_tree_size)) {
      writes.spill_to_files(testing::TempDir(), max_tree_size);
    }
    ASSERT_LE(writes.get_index().get_tree_memory_size(), max_tree_size);
  }
  const auto rows = writes.scan({}, ScanDirection::reverse, writes.get_position());
  for (int index = 2 * key_count - 1; index >= 0; --index) {
    const std::string key = format_key(index);
    ASSERT_EQ(writes.contains_key(key), index % 2 == 0) << key;
    if (index % 2 == 0) {
      ASSERT_EQ(rows->read_next()->key, key);
    } else if (index % 16 == 15 && index < 2 * key_count - 1) {
      ASSERT_EQ(writes.get_index().read_entries(key).read_next()->key, format_key(index + 1));
    }
  }
  EXPECT_EQ(rows->read_next(), nullptr);
}

}  // namespace
}  // namespace quorate
