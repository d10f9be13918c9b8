#include "storage/empty_ranges.h"

#include <random>
#include <set>

#include <gtest/gtest.h>

#include "storage/layered_snapshot.h"
#include "storage/nonblocking_scope.h"
#include "support/memory_storage.h"

namespace quorate {
namespace {

class EmptyRangesTest : public testing::Test {
 protected:
  struct ScanResult {
    std::vector<std::string> keys;
    // Each one means that a thousand removed rows were read.
    int pause_count = 0;
  };

  static std::string make_key(std::size_t index) { return fmt::format("k{:06}", index); }

  void commit(MutationKind kind, std::size_t begin, std::size_t end) {
    std::string mutations;
    for (std::size_t index = begin; index < end; ++index) {
      append_mutation(mutations, {kind, make_key(index)});
      if (kind == MutationKind::put) {
        keys.insert(make_key(index));
      } else {
        keys.erase(make_key(index));
      }
    }
    sequence_number = sequence_number + 1;
    const CommittedMutations committed{sequence_number, mutations};
    table->insert({&committed, 1});
    layers->empty_ranges->exclude_written_keys({&committed, 1});
  }
  [[nodiscard]] ScanResult scan(SequenceNumber through, KeyRange range,
                                ScanDirection direction) const {
    const LayeredSnapshot snapshot(layers, through, {}, std::nullopt);
    const auto rows = snapshot.scan(range, direction);
    const NonblockingScope scope;
    for (ScanResult result;;) {
      if (const StoredRow* row = rows->read_next()) {
        result.keys.emplace_back(row->key);
      } else if (rows->get_status().ok()) {
        return result;
      } else {
        ++result.pause_count;
      }
    }
  }

  std::shared_ptr<RecentTable> table = std::make_shared<RecentTable>(std::size_t{64} << 20U);
  std::shared_ptr<Layers> layers = std::make_shared<Layers>(
      Layers{.base = make_memory_storage()->get_snapshot(),
             .tables = {{table}},
             .empty_ranges = std::make_shared<EmptyRanges>(SequenceNumber{})});
  SequenceNumber sequence_number;
  std::set<std::string> keys;
  std::mt19937 random{1};
};

TEST_F(EmptyRangesTest, ScansOfAQueueDoNotReadItsRemovedRowsAgain) {
  for (std::size_t head = 0; head < 60'000; head += 200) {
    commit(MutationKind::put, head + 200, head + 400);
    commit(MutationKind::remove, head, head + 200);
    // Under load, a snapshot is never the latest one.
    commit(MutationKind::put, 999'999, 1'000'000);
    for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
      const ScanResult result = scan({sequence_number.value - 1}, {"k", "k9"}, direction);
      ASSERT_EQ(result.keys.size(), 200);
      ASSERT_EQ(result.pause_count, 0);
    }
  }
}

TEST_F(EmptyRangesTest, OldAndNewSnapshotsSeeEveryRowPutIntoARemovedRange) {
  std::vector<std::set<std::string>> history = {keys};
  for (int round = 0; round < 1500; ++round) {
    const std::size_t begin = random() % 3000;
    const bool is_removal = random() % 3 == 0;
    commit(is_removal ? MutationKind::remove : MutationKind::put, begin,
           begin + (is_removal ? random() % 600 : 1));
    history.push_back(keys);
    for (const ScanDirection direction : {ScanDirection::forward, ScanDirection::reverse}) {
      const std::size_t age = std::min<std::size_t>(random() % 4 * (random() % 6), round);
      const SequenceNumber through{sequence_number.value - age};
      const std::string first_key = make_key(random() % 1500);
      const std::string end_key = make_key(1500 + random() % 2500);
      const std::set<std::string>& live_keys = history[through.value];
      std::vector expected(live_keys.lower_bound(first_key), live_keys.lower_bound(end_key));
      if (direction == ScanDirection::reverse) {
        std::ranges::reverse(expected);
      }
      ASSERT_EQ(scan(through, {first_key, end_key}, direction).keys, expected);
    }
  }
}

}  // namespace
}  // namespace quorate
