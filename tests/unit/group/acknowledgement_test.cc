#include <gmock/gmock.h>

#include "test_cluster.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Node 2 orders a batch every millisecond.
TestCluster start_loaded_cluster() {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  cluster.set_entry_interval(1ms);
  cluster.advance_time(200ms);
  return cluster;
}

// Returns what `destination` receives from each node in 100 ms.
std::vector<int> count_acknowledgements(TestCluster& cluster, std::size_t destination) {
  std::vector<int> counts(5);
  for (const Duration duration : {0ms, 100ms}) {
    cluster.advance_time(duration);
    for (std::size_t source = 0; source < counts.size(); ++source) {
      counts[source] = cluster.take_acknowledgement_count(source, destination);
    }
  }
  return counts;
}

TEST(AcknowledgementTest, NodesBeyondTheNearestQuorumAcknowledgeLessOften) {
  TestCluster cluster = start_loaded_cluster();
  EXPECT_THAT(count_acknowledgements(cluster, 0), ElementsAre(0, 100, 100, 100, 20));
  EXPECT_THAT(count_acknowledgements(cluster, 3), ElementsAre(100, 100, 100, 0, 20));
  EXPECT_THAT(count_acknowledgements(cluster, 4), ElementsAre(20, 20, 100, 100, 0));
}

TEST(AcknowledgementTest, DistantNodesReplaceAFailedNeighborAtOnceAndThenAtTheFullRate) {
  TestCluster cluster = start_loaded_cluster();
  cluster.pause_node(3, 1h);
  EXPECT_EQ(count_acknowledgements(cluster, 4)[0], 20);
  // East's acknowledgement arrives 11 ms after the batch, plus a write and at most one interval.
  const GroupMember& west = cluster.get_member(4);
  EXPECT_LE(west.get_log().get_last_position().sequence_number - west.get_stable_sequence_number(),
            17U);
  cluster.advance_time(1s);
  EXPECT_THAT(count_acknowledgements(cluster, 4), ElementsAre(100, 100, 100, 0, 0));
}

TEST(AcknowledgementTest, EarlierReleaseReceivesEveryAcknowledgement) {
  TestCluster cluster = make_three_site_cluster();
  cluster.set_earlier_release(4, true);
  cluster.initialize_cluster(2);
  cluster.set_entry_interval(1ms);
  cluster.advance_time(200ms);
  EXPECT_THAT(count_acknowledgements(cluster, 4), ElementsAre(100, 100, 100, 100, 0));
}

TEST(AcknowledgementTest, UpperBoundCoversALostAcknowledgementOfANodeThatLeftTheEpoch) {
  TestCluster cluster({{0ms, 2ms, 2ms}, {2ms, 0ms, 2ms}, {2ms, 2ms, 0ms}});
  cluster.initialize_cluster(0);
  const GroupMember& sequencer = cluster.get_member(0);
  const GroupMember& follower = cluster.get_member(2);
  // Entries become stable on node 2 alone, whose messages are lost.
  cluster.get_link_delay(0, 1) = 1h;
  cluster.get_link_delay(2, 0) = cluster.get_link_delay(2, 1) = 1h;
  cluster.advance_time(60ms);
  // Node 2 becomes a candidate, with a log too short for the sequencer's promise.
  cluster.get_link_delay(0, 2) = 1h;
  cluster.set_silence_timeout(1, 30ms);
  cluster.set_silence_timeout(2, 30ms);
  cluster.advance_time(100ms);
  cluster.get_link_delay(0, 2) = cluster.get_link_delay(2, 0) = 1ms;
  cluster.advance_time(60ms);
  ASSERT_EQ(sequencer.get_role(), Role::sequencer);
  ASSERT_GT(follower.get_promised_epoch(), sequencer.get_promised_epoch());
  ASSERT_GT(follower.get_stable_sequence_number(), sequencer.get_stable_sequence_number());
  EXPECT_GE(sequencer.compute_stable_upper_bound(), follower.get_stable_sequence_number());
}

}  // namespace
}  // namespace quorate
