#include "server/backup_source.h"

#include <gmock/gmock.h>

#include "log_test_support.h"
#include "simulated_file_system.h"

namespace quorate {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The log holds the entries 1 to 4 of epoch 1, each in a batch of its own.
class CommittedBatchesTest : public testing::Test {
 protected:
  void SetUp() override {
    for (std::uint64_t number = 1; number <= 4; ++number) {
      ASSERT_TRUE(log->append({{simulation::make_batch(1, number, 1, "entry")}}).ok());
    }
  }

  [[nodiscard]] std::vector<std::uint64_t> read_sequence_numbers(LogPosition applied,
                                                                 std::uint64_t first) const {
    std::vector<std::uint64_t> numbers;
    for (const Batch& batch :
         parse_batches(read_committed_batches(*log, applied, {first}).value())) {
      numbers.push_back(batch.get_header().first_sequence_number.value);
    }
    return numbers;
  }

  simulation::SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log = Log::open(file_system).value();
};

TEST_F(CommittedBatchesTest, EntriesAfterTheAppliedPositionAreWithheld) {
  EXPECT_THAT(read_sequence_numbers({{1}, {2}}, 1), ElementsAre(1, 2));
  EXPECT_THAT(read_sequence_numbers({{1}, {2}}, 3), IsEmpty());
  EXPECT_THAT(read_sequence_numbers({{1}, {4}}, 3), ElementsAre(3, 4));
}

TEST_F(CommittedBatchesTest, LogBehindTheStorageIsReadToItsEndOnlyInTheSameEpoch) {
  EXPECT_THAT(read_sequence_numbers(limit_to_synced_log(log->get_state(), {{1}, {9}}), 3),
              ElementsAre(3, 4));
  EXPECT_THAT(read_sequence_numbers(limit_to_synced_log(log->get_state(), {{1}, {3}}), 3),
              ElementsAre(3));
  EXPECT_THAT(read_sequence_numbers(limit_to_synced_log(log->get_state(), {{2}, {9}}), 3),
              IsEmpty());
}

// Epoch 2 may have replaced the entries 3 and 4, whether the snapshot ends before or after them.
TEST_F(CommittedBatchesTest, LogOfADeposedSequencerIsWithheldBehindAnInstalledSnapshot) {
  EXPECT_THAT(read_sequence_numbers({{2}, {3}}, 3), IsEmpty());
  EXPECT_THAT(read_sequence_numbers({{2}, {9}}, 3), IsEmpty());

  ASSERT_TRUE(log->reset({{2}, {9}}).ok());
  ASSERT_TRUE(log->append({{simulation::make_batch(2, 10, 1, "entry")}}).ok());
  EXPECT_THAT(read_sequence_numbers({{2}, {10}}, 10), ElementsAre(10));
}

// Epoch 3 opened after entry 4 and never became stable. A later epoch kept epoch 2's entries.
TEST_F(CommittedBatchesTest, TailOfADeposedEpochLaterThanTheSnapshotIsWithheld) {
  ASSERT_TRUE(log->append({{simulation::make_batch(3, 5, 1, "entry")}}).ok());
  EXPECT_THAT(read_sequence_numbers({{2}, {4}}, 3), IsEmpty());
  EXPECT_THAT(read_sequence_numbers({{2}, {9}}, 3), IsEmpty());
}

TEST_F(CommittedBatchesTest, ArchiveOfAnotherHistoryIsRefused) {
  ASSERT_TRUE(log->append({{simulation::make_batch(70, 5, 1, "entry")}}).ok());
  const auto is_accepted = [&](LogPosition archived) {
    return check_same_history(log->get_state(), {{70}, {5}}, archived).ok();
  };
  EXPECT_TRUE(is_accepted({{1}, {4}}));
  EXPECT_TRUE(is_accepted({{70}, {5}}));
  // The node may lag behind the archive.
  EXPECT_TRUE(is_accepted({{70}, {9}}));
  EXPECT_FALSE(is_accepted({{1}, {5}}));
  EXPECT_FALSE(is_accepted({{2}, {4}}));
  EXPECT_FALSE(is_accepted({{2}, {9}}));
}

}  // namespace
}  // namespace quorate
