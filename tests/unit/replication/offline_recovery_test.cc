#include "replication/offline_recovery.h"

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
