#include "server/stall_exit_policy.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

using std::chrono::seconds;

class StallExitPolicyTest : public testing::Test {
 public:
  StallExitPolicyTest() {
    for (const char* name : {"local", "east", "west"}) {
      status.view.nodes.push_back({.descriptor = {.name = name, .weight = 1}});
    }
    for (const char* name : {"east", "west"}) {
      status.peers.push_back({.name = name,
                              .is_reachable = true,
                              .state = NodeState::synced,
                              .applied_sequence_number = {10}});
    }
    EXPECT_FALSE(should_exit_after(seconds(1)));
  }

  bool should_exit_after(Duration delay) { return policy.should_exit(status, time += delay); }
  void apply_on_peers() {
    for (PeerSummary& peer : status.peers) {
      peer.applied_sequence_number = {20};
    }
  }

  ReplicaStatus status;
  StallExitPolicy policy;
  MonotonicTime time;
};

TEST_F(StallExitPolicyTest, ExitsOnlyWhileTheProgressOfAQuorumIsRecent) {
  status.peers[0].applied_sequence_number = {20};
  EXPECT_FALSE(should_exit_after(seconds(1)));
  apply_on_peers();
  EXPECT_TRUE(should_exit_after(seconds(1)));
  EXPECT_FALSE(should_exit_after(seconds(5)));
}

TEST_F(StallExitPolicyTest, ReplicaExitsOnlyWhileItHasAParent) {
  status.peers.clear();
  status.tree.is_replica = true;
  EXPECT_FALSE(should_exit_after(seconds(1)));
  status.tree.parent_name = "east";
  EXPECT_TRUE(should_exit_after(seconds(1)));
}

TEST_F(StallExitPolicyTest, StaysIfAPeerIsNotSynced) {
  apply_on_peers();
  status.peers[0].state = NodeState::catching_up;
  EXPECT_FALSE(should_exit_after(seconds(1)));
}

TEST_F(StallExitPolicyTest, StaysUntilThePeersHavePassedItsPosition) {
  apply_on_peers();
  status.applied_sequence_number = {20};
  EXPECT_FALSE(should_exit_after(seconds(1)));
}

TEST_F(StallExitPolicyTest, StaysIfItsDiskIsFull) {
  apply_on_peers();
  status.load.new_data_capacity = 0;
  EXPECT_FALSE(should_exit_after(seconds(1)));
}

}  // namespace
}  // namespace quorate
