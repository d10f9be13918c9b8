#include <future>

#include <gtest/gtest.h>

#include "storage/disk_storage.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// A checkpoint of entry 2 waits, because the limit is entry 1.
class FlushLimitTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(directory.data()), nullptr);
    storage = open_disk_storage({.directory = directory, .memory_budget = 2U << 20U}).value();
    storage->set_flush_limit({1});
    std::string mutations;
    append_mutation(mutations, {MutationKind::put, "key", "value"});
    ASSERT_TRUE(storage->apply({{{SequenceNumber{2}, mutations}}}, {.position = position}).ok());
    checkpoint_status =
        std::async(std::launch::async, [this] { return storage->create_checkpoint().status(); });
    EXPECT_EQ(checkpoint_status.wait_for(500ms), std::future_status::timeout);
    EXPECT_EQ(storage->get_flushed_position(), LogPosition{});
  }
  void TearDown() override {
    storage.reset();
    std::filesystem::remove_all(directory);
  }

  static constexpr LogPosition position{{1}, {2}};
  std::string directory = testing::TempDir() + "flush-limit-XXXXXX";
  std::unique_ptr<Storage> storage;
  std::future<absl::Status> checkpoint_status;
};

TEST_F(FlushLimitTest, CheckpointCompletesOnceTheLimitReachesIt) {
  storage->set_flush_limit({2});
  EXPECT_EQ(checkpoint_status.get(), absl::OkStatus());
  EXPECT_EQ(storage->get_flushed_position(), position);
}

TEST_F(FlushLimitTest, StoppingFailsTheCheckpointAndFlushesNothing) {
  storage->stop_waiting_for_disk_space();
  EXPECT_TRUE(absl::IsFailedPrecondition(checkpoint_status.get()));
  EXPECT_EQ(storage->get_flushed_position(), LogPosition{});
}

}  // namespace
}  // namespace quorate
