#include <gmock/gmock.h>

#include "test_cluster.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

void expect_version_on_all_nodes(TestCluster& cluster, ClusterVersion expected) {
  for (std::size_t index = 0; index < 5; ++index) {
    EXPECT_EQ(cluster.get_member(index).get_log().get_stable_view().cluster_version, expected);
    EXPECT_EQ(cluster.get_durable_state(index).format_version, expected);
  }
}

TEST(ClusterVersionTest, NewClusterStartsAtTheLatestVersion) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  expect_version_on_all_nodes(cluster, latest_cluster_version);
}

TEST(ClusterVersionTest, RisesOnlyOnceEveryConfiguredNodeSupportsIt) {
  TestCluster cluster = make_three_site_cluster();
  cluster.set_earlier_release(4, true);
  cluster.initialize_cluster(2);
  expect_version_on_all_nodes(cluster, min_member_cluster_version);

  const Duration delay = std::exchange(cluster.get_link_delay(4, 2), 1h);
  cluster.advance_time(2s);
  expect_version_on_all_nodes(cluster, min_member_cluster_version);

  cluster.set_earlier_release(4, false);
  cluster.get_link_delay(4, 2) = delay;
  cluster.advance_time(2s);
  expect_version_on_all_nodes(cluster, latest_cluster_version);
}

TEST(ClusterVersionTest, EarlierReleaseIsExcludedAfterTheRise) {
  TestCluster cluster = make_three_site_cluster();
  cluster.initialize_cluster(2);
  cluster.set_earlier_release(4, true);
  cluster.advance_time(2s);
  const GroupIdentity& identity = cluster.get_member(4).get_identity();
  EXPECT_FALSE(
      cluster.get_member(0).get_log().get_stable_view().has_member(identity.node, identity.boot));
  expect_version_on_all_nodes(cluster, latest_cluster_version);
}

// Node 4 runs the earlier release.
class MixedClusterTest : public testing::Test {
 protected:
  MixedClusterTest() {
    cluster.set_earlier_release(4, true);
    cluster.initialize_cluster(2);
    for (const ViewNode& node : get_view().nodes) {
      nodes.push_back(node.descriptor);
    }
  }

  const View& get_view() { return sequencer.get_log().get_latest_view(); }

  TestCluster cluster = make_three_site_cluster();
  GroupMember& sequencer = cluster.get_member(2);
  std::vector<NodeDescriptor> nodes;
};

TEST_F(MixedClusterTest, ChangeThatKeepsTheWeightsKeepsTheVersion) {
  nodes[0].site = "north";
  nodes.push_back({.name = "learner", .weight = 0});
  ASSERT_EQ(sequencer.propose_configuration(nodes), absl::OkStatus());
  cluster.advance_time(1s);
  EXPECT_EQ(get_view().nodes.size(), 6U);
  expect_version_on_all_nodes(cluster, min_member_cluster_version);
}

TEST_F(MixedClusterTest, WeightsChangeInTwoStepsWhileTheEarlierReleaseIsAbsent) {
  cluster.pause_node(4, 1h);
  cluster.advance_time(2s);
  nodes.erase(nodes.begin());
  ASSERT_EQ(sequencer.propose_configuration(nodes), absl::OkStatus());
  sequencer.order_view_change();
  EXPECT_EQ(get_view().previous_nodes.size(), 5U);
  EXPECT_EQ(get_view().cluster_version, min_member_cluster_version);
  cluster.advance_time(1s);
  EXPECT_THAT(sequencer.get_log().get_stable_view().previous_nodes, testing::IsEmpty());
  EXPECT_EQ(sequencer.get_log().get_stable_view().nodes.size(), 4U);
}

TEST(ClusterVersionTest, ViewOfALaterVersionIsRejected) {
  std::string bytes = encode(View{.cluster_version = latest_cluster_version});
  EXPECT_EQ(decode<View>(bytes).cluster_version, latest_cluster_version);
  ++bytes.back();
  EXPECT_THROW(std::ignore = decode<View>(bytes), DecodeError);
  bytes.pop_back();
  EXPECT_EQ(bytes, encode(View{}));
}

}  // namespace
}  // namespace quorate
