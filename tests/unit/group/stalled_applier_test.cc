#include <gtest/gtest.h>

#include "test_cluster.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Node 4 is the sequencer, and reaches only nodes 0 and 2. Node 0 reaches all.
TEST(StalledApplier, ASequencerWhoseQuorumNeedsItYieldsToAWorkingQuorum) {
  TestCluster cluster(std::vector(5, std::vector<Duration>(5, 2ms)));
  cluster.initialize_cluster(4);
  for (const std::size_t first : {1, 3}) {
    for (const std::size_t second : {2, 4}) {
      cluster.get_link_delay(first, second) = cluster.get_link_delay(second, first) = 1h;
    }
  }
  cluster.advance_time(2s);
  ASSERT_EQ(cluster.list_sequencers(), std::vector<std::size_t>{4});

  cluster.get_member(2).set_applier_stalled(true);
  cluster.advance_time(5s);

  EXPECT_EQ(cluster.list_sequencers(), std::vector<std::size_t>{0});
  EXPECT_TRUE(cluster.get_member(1).has_quorum());
}

TEST(StalledApplier, TwoNodesKeepTheirSequencer) {
  TestCluster cluster({{0ms, 2ms}, {2ms, 0ms}});
  cluster.initialize_cluster(0);

  cluster.get_member(1).set_applier_stalled(true);
  cluster.advance_time(5s);

  EXPECT_EQ(cluster.list_sequencers(), std::vector<std::size_t>{0});
}

}  // namespace
}  // namespace quorate
