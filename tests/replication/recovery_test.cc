#include "replication/recovery.h"

#include <gtest/gtest.h>

#include "common/codec.h"
#include "log/log.h"
#include "simulated_file_system.h"
#include "support/memory_storage.h"

namespace quorate::simulation {
namespace {

constexpr Incarnation stored_incarnation{1};
constexpr Incarnation new_incarnation{2};
constexpr LogPosition base_position{{2}, {10}};

// The storage is empty, the log starts after base_position, and its metadata has no view.
class RecoveryWithoutViewTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::unique_ptr<Log> log = Log::open(file_system_).value();
    ASSERT_EQ(log->write_metadata(encode(DurableState{.incarnation = stored_incarnation})),
              absl::OkStatus());
    ASSERT_EQ(log->reset(base_position), absl::OkStatus());
  }

  void write_metadata(std::string_view metadata) {
    EXPECT_EQ(Log::open(file_system_).value()->write_metadata(metadata), absl::OkStatus());
  }

  RecoveredNode run_recovery(std::size_t file_node_count = 3) {
    return recover_node(*Log::open(file_system_).value(), *make_memory_storage(), new_incarnation,
                        file_node_count)
        .value();
  }

 private:
  SimulatedFileSystem file_system_{1};
};

void expect_kept_log(const RecoveredNode& node) {
  EXPECT_EQ(node.state.incarnation, stored_incarnation);
  EXPECT_EQ(node.log.get_last_position(), base_position);
  EXPECT_TRUE(node.is_cluster_confirmation_required);
}

void expect_discarded_log(const RecoveredNode& node) {
  EXPECT_EQ(node.state.incarnation, new_incarnation);
  EXPECT_EQ(node.log.get_last_position(), LogPosition{});
  EXPECT_FALSE(node.is_cluster_confirmation_required);
}

TEST_F(RecoveryWithoutViewTest, EveryStartRequiresAConfirmation) {
  expect_kept_log(run_recovery());
  expect_kept_log(run_recovery());
}

TEST_F(RecoveryWithoutViewTest, KeepsTheLogIfVersion3WasStoredBeforeTheView) {
  DurableState state = run_recovery().state;
  state.format_version = ClusterVersion::v3;
  write_metadata(encode(state));
  expect_kept_log(run_recovery());
}

TEST_F(RecoveryWithoutViewTest, DiscardsALogWhoseEpochHistoryMayBeEvicted) {
  write_metadata(encode(
      DurableState{.format_version = ClusterVersion::v3, .incarnation = stored_incarnation}));
  expect_discarded_log(run_recovery());
}

TEST_F(RecoveryWithoutViewTest, DiscardsALogWithErasedMetadata) {
  write_metadata({});
  expect_discarded_log(run_recovery());
}

TEST_F(RecoveryWithoutViewTest, DiscardsTheLogOfANodeWithoutPeers) {
  expect_discarded_log(run_recovery(/*file_node_count=*/1));
}

}  // namespace
}  // namespace quorate::simulation
