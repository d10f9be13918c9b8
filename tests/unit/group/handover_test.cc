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

constexpr HostTail pausing_host_tail{.recent = 40ms, .recurring = 40ms};

// The first choice of the sequencer, which is quick, has ended.
TestCluster make_settled_cluster() {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  cluster.advance_time(30s);
  return cluster;
}

TEST(HandoverTest, PausingHostLosesTheRoleToItsNeighborOnce) {
  TestCluster cluster = make_settled_cluster();
  cluster.set_host_tail(2, pausing_host_tail);
  cluster.advance_time(5s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(3));
  cluster.set_host_tail(2, {});
  cluster.advance_time(90s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{2});
}

TEST(HandoverTest, RareLongPausesDoNotMoveTheRole) {
  TestCluster cluster = make_settled_cluster();
  for (int pause_index = 0; pause_index < 6; ++pause_index) {
    cluster.set_host_tail(2, {.recent = 400ms});
    cluster.advance_time(1s);
    cluster.set_host_tail(2, {});
    cluster.advance_time(15s);
  }
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{1});
}

TEST(HandoverTest, PausesThatMostHostsHaveAtTimesDoNotMoveTheRole) {
  TestCluster cluster = make_settled_cluster();
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.set_host_tail(index, {.recent = index == 2 ? 40ms : 0ms, .recurring = 30ms});
  }
  cluster.advance_time(40s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{1});
}

TEST(HandoverTest, RoleReturnsToTheBestSiteOnceItsHostsHaveRecovered) {
  TestCluster cluster = make_settled_cluster();
  cluster.set_host_tail(2, pausing_host_tail);
  cluster.set_host_tail(3, pausing_host_tail);
  cluster.advance_time(60s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(0, 1)));
  cluster.set_host_tail(2, {});
  cluster.set_host_tail(3, {});
  cluster.advance_time(35s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(2, 3)));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{3});
}

TEST(HandoverTest, SlownessThatFollowsTheRoleMovesItAtGrowingIntervals) {
  TestCluster cluster = make_settled_cluster();
  for (Duration elapsed{}; elapsed < 80s; elapsed += delay_interval) {
    for (std::size_t index = 0; index < 5; ++index) {
      const bool is_sequencer = cluster.get_member(index).get_role() == Role::sequencer;
      cluster.set_host_tail(index, is_sequencer ? pausing_host_tail : HostTail());
    }
    cluster.advance_time(delay_interval);
  }
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(2, 3)));
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{3});
}

TEST(HandoverTest, HostThatBecomesSlowAfterItsPredecessorIsReplacedAsQuickly) {
  TestCluster cluster = make_settled_cluster();
  cluster.set_host_tail(2, pausing_host_tail);
  cluster.advance_time(5s);
  cluster.set_host_tail(2, {});
  cluster.advance_time(10s);
  cluster.set_host_tail(3, pausing_host_tail);
  cluster.advance_time(5s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(2));
}

TEST(HandoverTest, NodeOfAnEarlierReleaseDoesNotAppearToBeFreeOfPauses) {
  TestCluster cluster = make_three_site_cluster();
  for (const std::size_t index : {0, 1, 3, 4}) {
    cluster.set_earlier_release(index, true);
  }
  cluster.initialize_cluster(2);
  cluster.set_host_tail(2, pausing_host_tail);
  cluster.advance_time(40s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{1});
}

TEST(HandoverTest, OperatorsChoiceYieldsOnlyToASlowQuorum) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(4);
  ASSERT_TRUE(cluster.get_member(4).move_sequencer(cluster.get_member(4).get_identity().node).ok());
  cluster.advance_time(60s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(4));
  cluster.set_host_tail(4, pausing_host_tail);
  cluster.advance_time(5s);
  EXPECT_THAT(cluster.list_sequencers(), ElementsAre(AnyOf(2, 3)));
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
