#include "group/log_index.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr LogPosition make_position(std::uint64_t epoch, std::uint64_t sequence_number) {
  return {Epoch{epoch}, SequenceNumber{sequence_number}};
}

// Base (2, 10); epoch 2 ends at 19, epoch 5 at 29, and epoch 6 at 35.
LogIndex make_index() {
  return {make_position(2, 10),
          {make_position(5, 20), make_position(6, 30)},
          make_position(6, 35),
          {View{.view_id = 1}},
          WallTime{}};
}

TEST(LogIndex, FindsTheEndOfPresentSkippedAndEvictedEpochs) {
  const LogIndex index = make_index();
  EXPECT_EQ(index.find_epoch_end(Epoch{1}), std::nullopt);
  EXPECT_EQ(index.find_epoch_end(Epoch{2}), make_position(2, 19));
  EXPECT_EQ(index.find_epoch_end(Epoch{4}), make_position(2, 19));
  EXPECT_EQ(index.find_epoch_end(Epoch{5}), make_position(5, 29));
  EXPECT_EQ(index.find_epoch_end(Epoch{7}), make_position(6, 35));
}

TEST(LogIndex, ContainsOnlyPositionsWithTheSameEpoch) {
  const LogIndex index = make_index();
  EXPECT_TRUE(index.contains(make_position(2, 10)));
  EXPECT_TRUE(index.contains(make_position(5, 20)));
  EXPECT_FALSE(index.contains(make_position(2, 20)));
  EXPECT_FALSE(index.contains(make_position(2, 9)));
  EXPECT_FALSE(index.contains(make_position(6, 36)));
}

TEST(LogIndex, TruncationRevertsUnstableViews) {
  LogIndex index = make_index();
  index.append(encode_view_batch({.view_id = 2, .sequence_number = {36}}, Epoch{6}, {}));
  index.append(encode_view_batch({.view_id = 3, .sequence_number = {37}}, Epoch{7}, {}));
  index.mark_stable(SequenceNumber{36});
  EXPECT_EQ(index.get_latest_view().view_id, 3U);
  index.truncate_after(SequenceNumber{36});
  EXPECT_EQ(index.get_latest_view().view_id, 2U);
  EXPECT_EQ(index.get_last_position(), make_position(6, 36));
}

}  // namespace
}  // namespace quorate
