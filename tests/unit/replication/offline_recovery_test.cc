#include "replication/recovery/offline_recovery.h"

#include <gtest/gtest.h>

#include "log/log.h"
#include "replication/entry.h"
#include "simulated_file_system.h"
#include "support/memory_storage.h"

namespace quorate::simulation {
namespace {

// Replays a log of entries 1 to 10 in epoch 2, and returns the storage's new position.
LogPosition replay_log_onto(LogPosition storage_position) {
  SimulatedFileSystem file_system(1);
  const std::unique_ptr<Log> log = Log::open(file_system).value();
  std::string payload;
  append_entry(payload, {.kind = EntryKind::barrier});
  for (std::uint64_t number = 1; number <= 10; ++number) {
    const Batch batch({.epoch = {2}, .first_sequence_number = {number}}, payload);
    EXPECT_TRUE(log->append({&batch, 1}).ok());
  }
  const std::unique_ptr<Storage> storage = make_memory_storage();
  EXPECT_TRUE(storage->apply({}, {.position = storage_position}).ok());
  EXPECT_EQ(replay_log(*log, *storage), absl::OkStatus());
  return storage->get_applied_state().position;
}

TEST(ReplayBatchesTest, RestoreTargetInsideABatchIncludesExactlyTheEntriesThroughIt) {
  std::string payload;
  for (const char* key : {"a", "b", "c"}) {
    std::string mutations;
    append_mutation(mutations, {.key = key});
    append_entry(payload, {.kind = EntryKind::commit, .mutations = mutations});
  }
  const Batch batch =
      remove_later_entries(Batch({.first_sequence_number = {1}, .entry_count = 3}, payload), {2});
  const std::unique_ptr<Storage> storage = make_memory_storage();
  ASSERT_EQ(replay_batches({&batch, 1}, *storage), absl::OkStatus());
  EXPECT_EQ(storage->get_applied_state().position.sequence_number, SequenceNumber{2});
  EXPECT_TRUE(storage->get_snapshot()->get("b", nullptr)->is_present());
  EXPECT_FALSE(storage->get_snapshot()->get("c", nullptr)->is_present());
}

// Entries in epoch 1 through `last`, and then one in last_epoch.
struct BarrierLog {
  BarrierLog(std::uint64_t base, std::uint64_t last, std::uint64_t last_epoch,
             Duration clock_offset = {}) {
    EXPECT_TRUE(log->reset({{1}, {base}}).ok());
    std::string payload;
    append_entry(payload, {.kind = EntryKind::barrier});
    for (std::uint64_t number = base + 1; number <= last + 1; ++number) {
      const Batch batch({.epoch = {number > last ? last_epoch : 1},
                         .first_sequence_number = {number},
                         .timestamp = WallTime(Duration(number) + clock_offset)},
                        payload);
      EXPECT_TRUE(log->append({&batch, 1}).ok());
    }
  }

  SimulatedFileSystem file_system{1};
  std::unique_ptr<Log> log = Log::open(file_system).value();
};

// The storage ends at entry 2, and its own log at entry 6, in epoch 2.
absl::StatusOr<LogPosition> recover_with_later_log(const BarrierLog& later) {
  const BarrierLog own(1, 5, 2);
  const std::unique_ptr<Storage> storage = make_memory_storage();
  EXPECT_TRUE(
      storage->apply({}, {.position = {{1}, {2}}, .timestamp = WallTime(Duration(2))}).ok());
  const auto state = extend_recoverable_state(
      *own.log, *later.log, find_recoverable_state(*own.log, storage->get_applied_state()).value());
  if (!state.ok()) {
    return state.status();
  }
  EXPECT_EQ(replay_logs(*own.log, *later.log, *storage), absl::OkStatus());
  EXPECT_EQ(storage->get_applied_state().position, state->position);
  return state->position;
}

TEST(LaterLogTest, ReplacesTheTailOfADeposedEpoch) {
  for (const std::uint64_t base : {1U, 2U, 4U}) {
    EXPECT_EQ(recover_with_later_log({base, 8, 3}).value(), (LogPosition{{3}, {9}}));
  }
}

TEST(LaterLogTest, IsRefusedAfterAGap) {
  EXPECT_TRUE(absl::IsFailedPrecondition(recover_with_later_log({7, 8, 3}).status()));
}

TEST(LaterLogTest, IsRefusedWithAnEarlierEpoch) {
  EXPECT_TRUE(absl::IsFailedPrecondition(recover_with_later_log({1, 8, 1}).status()));
}

TEST(LaterLogTest, IsRefusedWithTheSamePositionsOfAnotherCluster) {
  for (const std::uint64_t base : {1U, 2U, 4U}) {
    EXPECT_TRUE(
        absl::IsFailedPrecondition(recover_with_later_log({base, 8, 3, Duration(100)}).status()));
  }
}

TEST(ReplayLogTest, AppliesTheEntriesThatTheStorageLacks) {
  EXPECT_EQ(replay_log_onto({{2}, {4}}), (LogPosition{{2}, {10}}));
}

TEST(ReplayLogTest, IgnoresALongerTailFromAnEpochBeforeTheSnapshot) {
  EXPECT_EQ(replay_log_onto({{3}, {4}}), (LogPosition{{3}, {4}}));
}

TEST(ReplayLogTest, IgnoresTheTailOfADeposedEpochLaterThanTheSnapshot) {
  EXPECT_EQ(replay_log_onto({{1}, {4}}), (LogPosition{{1}, {4}}));
}

}  // namespace
}  // namespace quorate::simulation
