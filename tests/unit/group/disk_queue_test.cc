#include "group/disk_queue.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr Epoch epoch{1};

View make_view(std::uint64_t sequence_number) {
  View view = make_seed_view({1}, {{.name = "a"}});
  view.sequence_number = {sequence_number};
  return view;
}

// The log has entries 1 to 20, and the recorded view is entry 1.
class DiskQueueTest : public testing::Test {
 protected:
  void append_view(std::uint64_t sequence_number) {
    queue.append_batch(encode_view_batch(make_view(sequence_number), epoch, {}));
  }
  void complete_write() {
    ASSERT_TRUE(queue.start_write(true, {}).has_value());
    std::ignore = queue.confirm_write({});
  }
  [[nodiscard]] std::uint64_t get_last_evictable_value() const {
    return queue.get_last_evictable_sequence_number().value;
  }

  DiskQueue queue{{.promised_epoch = epoch, .stable_view = make_view(1)},
                  LogIndex({}, {{epoch, {1}}}, {epoch, {20}}, {make_view(1)}, {})};
};

TEST_F(DiskQueueTest, EvictionEndsBeforeTheFirstUnrecordedView) {
  append_view(21);
  append_view(22);
  queue.mark_stable({15});
  EXPECT_EQ(get_last_evictable_value(), 15U);
  queue.mark_stable({22});
  EXPECT_EQ(get_last_evictable_value(), 20U);
  // The state names a view only once an earlier write has synced it.
  complete_write();
  EXPECT_EQ(get_last_evictable_value(), 20U);
  complete_write();
  EXPECT_EQ(get_last_evictable_value(), 22U);
}

TEST_F(DiskQueueTest, EvictionEndsAtTheLastConfirmedWrite) {
  queue.append_batch(Batch({.epoch = epoch, .first_sequence_number = {21}}, "entry"));
  queue.mark_stable({21});
  EXPECT_EQ(get_last_evictable_value(), 20U);
  complete_write();
  EXPECT_EQ(get_last_evictable_value(), 21U);
}

TEST_F(DiskQueueTest, EvictionKeepsUnstableEntriesUntilASnapshotsViewIsRecorded) {
  queue.mark_stable({15});
  queue.reset_log({epoch, {40}}, make_view(18));
  queue.mark_stable({40});
  EXPECT_EQ(get_last_evictable_value(), 15U);
  complete_write();
  EXPECT_EQ(get_last_evictable_value(), 40U);
}

}  // namespace
}  // namespace quorate
