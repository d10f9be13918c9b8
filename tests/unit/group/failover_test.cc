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

// It goes on ordering, so it has the longest log when it learns of the election.
TEST(FailoverTest, BrieflySilentSequencerDoesNotDeposeItsSuccessor) {
  for (Duration duration = 100ms; duration < 300ms; duration += 7ms) {
    TestCluster cluster = start_cluster();
    cluster.set_entry_interval(5ms);
    const auto add_delay = [&](Duration delay) {
      for (std::size_t peer_index = 0; peer_index < 5; ++peer_index) {
        cluster.get_link_delay(2, peer_index) += delay;
      }
    };
    add_delay(1h);
    cluster.advance_time(duration);
    add_delay(-1h);
    cluster.advance_time(3s);
    EXPECT_EQ(cluster.get_member(2).get_promised_epoch(), Epoch{2}) << duration.count();
  }
}

TEST(FailoverTest, UpperBoundCoversALostAcknowledgementOfANodeThatLeftTheEpoch) {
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
