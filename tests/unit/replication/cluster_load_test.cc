#include "replication/cluster_load.h"

#include <gtest/gtest.h>

#include "group/view.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

class ClusterLoadTest : public testing::Test {
 protected:
  ClusterLoadTest() {
    for (const ViewNode& node : view.nodes) {
      members[node.id] = {.is_synced = true};
    }
  }

  MemberLoad& get_member(const char* name) { return members.at(make_node_id(name)); }
  [[nodiscard]] ClusterLoad compute_load() const { return compute_cluster_load(view, members, 2s); }

  View view = make_seed_view(ClusterId{1}, {{.name = "a"}, {.name = "b"}, {.name = "c"}});
  std::map<NodeId, MemberLoad> members;
};

TEST_F(ClusterLoadTest, TheMostLoadedResourceOfAnyMemberSetsThePressure) {
  EXPECT_EQ(compute_load().pressure, 0);
  get_member("a").load.compaction_debt_percent = 50;
  get_member("b").lag = 750ms;
  const ClusterLoad load = compute_load();
  EXPECT_EQ(load.pressure, 0.75);
  EXPECT_EQ(load.limiting_node, "b");
  EXPECT_EQ(load.limiting_resource, "lag");
}

TEST_F(ClusterLoadTest, ANodeThatIsNotSyncedNeverStopsBulkWrites) {
  get_member("a") = {.load = {.compaction_debt_percent = 100}, .lag = 1h};
  EXPECT_EQ(compute_load().limiting_resource, "catch_up");
  EXPECT_LT(compute_load().pressure, 0.5);
  get_member("a").is_disk_stalled = true;
  EXPECT_EQ(compute_load().pressure, 0);
}

TEST_F(ClusterLoadTest, OnlyANodeThatTheQuorumNeedsStopsBulkWrites) {
  get_member("a").load.flush_debt_percent = 100;
  EXPECT_EQ(compute_load().pressure, 0.9);
  EXPECT_EQ(compute_load().limiting_node, "a");
  get_member("b").lag = 1s;
  EXPECT_EQ(compute_load().pressure, 1);
  members.erase(make_node_id("b"));
  EXPECT_EQ(compute_load().pressure, 1);
}

TEST_F(ClusterLoadTest, DiskCapacityIsThatOfTheBestReachableQuorum) {
  get_member("a").load = {.new_data_capacity = 0, .log_capacity = 10};
  get_member("b").load = {.new_data_capacity = 100, .log_capacity = 110};
  EXPECT_EQ(compute_load().new_data_capacity, 100U);
  EXPECT_EQ(compute_load().fullest_node, "b");
  members.erase(make_node_id("c"));
  EXPECT_EQ(compute_load().new_data_capacity, 0U);
  EXPECT_EQ(compute_load().fullest_node, "a");
  members.erase(make_node_id("b"));
  EXPECT_EQ(compute_load().new_data_capacity, ClusterLoad().new_data_capacity);
}

}  // namespace
}  // namespace quorate
