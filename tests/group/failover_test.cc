#include <random>

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

TestCluster start_cluster() {
  TestCluster cluster = make_three_site_cluster();
  for (std::size_t index = 0; index < 5; ++index) {
    cluster.set_silence_timeout(index, 65ms);
  }
  cluster.initialize_cluster(2);
  return cluster;
}

// The simulated time until an entry of a later epoch is stable on node 0.
Duration measure_failover(TestCluster& cluster) {
  const GroupMember& member = cluster.get_member(0);
  Duration elapsed{};
  for (; elapsed < 5s && member.get_log().contains({Epoch{1}, member.get_stable_sequence_number()});
       elapsed += 1ms) {
    cluster.advance_time(1ms);
  }
  return elapsed;
}

// Unequal timeouts make several nodes stand at once, and split the vote.
TEST(FailoverTest, SilentSequencerIsReplacedWithoutAnElectionTimeout) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    TestCluster cluster = start_cluster();
    for (std::size_t index = 0; index < 5; ++index) {
      cluster.set_silence_timeout(index, 65ms + random() % 40 * 1ms);
    }
    cluster.advance_time(random() % 50 * 1ms);
    cluster.pause_node(2, 1h);
    EXPECT_LT(measure_failover(cluster) / 1ms, 250) << "round=" << round;
  }
}

TEST(FailoverTest, SilenceThatOnlyAMinorityObservesElectsNobody) {
  TestCluster cluster = start_cluster();
  cluster.set_silence_timeout(0, 0ms);
  cluster.set_silence_timeout(1, 0ms);
  cluster.advance_time(5s);
  EXPECT_EQ(cluster.get_member(0).get_promised_epoch(), Epoch{1});
  EXPECT_TRUE(cluster.get_member(0).is_primary());
}

TEST(FailoverTest, SequencerThatWasOnlyPausedStaysAMember) {
  TestCluster cluster = start_cluster();
  const std::uint64_t view_id = cluster.get_member(2).get_log().get_stable_view().view_id;
  cluster.pause_node(2, 200ms);
  cluster.advance_time(1s);
  const GroupMember& member = cluster.get_member(2);
  const View& view = member.get_log().get_stable_view();
  EXPECT_THAT(cluster.list_sequencers(), testing::ElementsAre(3));
  EXPECT_EQ(view.view_id, view_id + 1);
  EXPECT_TRUE(view.has_member(member.get_identity().node, member.get_identity().boot));
}

}  // namespace
}  // namespace quorate
