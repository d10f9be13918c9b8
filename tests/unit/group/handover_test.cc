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
