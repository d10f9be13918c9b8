#include <gmock/gmock.h>

#include "test_cluster.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;
using testing::ElementsAre;

TEST(HandoverTest, RoleMovesOnceToTheClosestSite) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(4);
  cluster.advance_time(60s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(2, 3)));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
}

TEST(HandoverTest, QueueAtTheSequencerDoesNotMoveTheRole) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  cluster.set_sequencer_queue_delay(20ms);
  cluster.advance_time(120s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(2));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{1});
}

TEST(HandoverTest, RoleDoesNotReturnToASiteWhoseRoundTripsHaveGrown) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  for (const std::size_t central : {2, 3}) {
    for (const std::size_t other : {0, 1, 4}) {
      cluster.get_link_delay(central, other) = cluster.get_link_delay(other, central) = 100ms;
    }
  }
  cluster.advance_time(3s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(0, 1, 4)));
  cluster.advance_time(180s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
}

TEST(HandoverTest, OnlyAHostThatIsSlowerThanTheOthersLosesTheRole) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.set_host_delay(index, index == 2 ? 20ms : 10ms);
  }
  cluster.advance_time(20s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(2));
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.set_host_delay(index, index == 2 ? 8ms : 0ms);
  }
  cluster.advance_time(20s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(3));
}

TEST(HandoverTest, CongestedNodeIsRetriedAtGrowingIntervals) {
  TestCluster cluster({{0ms, 12ms, 20ms}, {12ms, 0ms, 30ms}, {20ms, 30ms, 0ms}});
  cluster.initialize_cluster(0);
  cluster.set_stream_queue_delay(0, 250ms);
  cluster.advance_time(110s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
  cluster.advance_time(40s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{4});
  cluster.set_stream_queue_delay(0, 0ms);
  cluster.advance_time(200s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(1, 2)));
  cluster.advance_time(60s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(0));
}

TEST(HandoverTest, NodeWithoutWeightNeitherKeepsNorWinsTheRole) {
  TestCluster cluster = make_three_site_cluster();
  cluster.set_weight(2, 0);
  cluster.set_weight(3, 0);
  cluster.initialize_cluster(2);
  cluster.advance_time(40s);
  ASSERT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(0, 1)));
  // Every node then holds the same log.
  cluster.set_entry_interval(7h);
  cluster.advance_time(1s);
  cluster.pause_node(cluster.list_sequencers().front(), 1h);
  for (Duration elapsed{}; elapsed < 3s; elapsed += 1ms) {
    cluster.advance_time(1ms);
    ASSERT_THAT(cluster.list_sequencers(), testing::Each(AnyOf(0, 1, 4)));
  }
  EXPECT_TRUE(cluster.get_member(4).has_quorum());
}

// The other nodes' promises reach the old sequencer before the successor's request does.
TEST(HandoverTest, SequencerDoesNotDeposeASuccessorThatItHearsLate) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  cluster.advance_time(2s);
  cluster.get_link_delay(3, 2) = 100ms;
  // Leaving would rank the old sequencer below every other candidate; lagging does not.
  cluster.get_member(2).set_service_status({.is_synced = true, .is_lagging = true});
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(3));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
}

// Node 2 is the best candidate, and sees the sequencer resign before it sees the successor's
// request.
TEST(HandoverTest, FollowerDoesNotDeposeASuccessorThatItHearsLate) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(0);
  cluster.get_member(2).set_service_status({.is_synced = false});
  cluster.advance_time(100ms);
  cluster.get_link_delay(3, 2) = 100ms;
  cluster.get_member(0).set_service_status({.is_synced = true, .is_lagging = true});
  cluster.advance_time(1s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(3));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
}

}  // namespace
}  // namespace quorate
