#include <map>

#include <gtest/gtest.h>

#include "replication/tree/barrier_rounds.h"
#include "replication/tree/history_check.h"
#include "replication/tree/replica_registry.h"
#include "replication/tree/tree_plan.h"

namespace quorate {
namespace {

PeerAddress make_address(const std::string& name, const std::string& site) {
  return {make_node_id(name), name, site};
}

// Five voters in three sites, and 100 replicas in site_count other ones.
TreeNodes make_nodes(int site_count) {
  TreeNodes nodes{.sequencer = make_node_id("voter-0")};
  for (int index = 0; index < 5; ++index) {
    nodes.voters.push_back(
        make_address(fmt::format("voter-{}", index), fmt::format("site-{}", index % 3)));
  }
  for (int index = 0; index < 100; ++index) {
    nodes.replicas.push_back(
        make_address(fmt::format("replica-{}", index), fmt::format("hub-{}", index % site_count)));
  }
  return nodes;
}

TEST(TreePlanTest, SendsOneCopyToEachSiteAndSparesTheSequencer) {
  for (const int site_count : {1, 3, 20, 100}) {
    const TreeNodes nodes = make_nodes(site_count);
    std::map<std::string, std::size_t> child_counts;
    std::map<std::string, int> depths;
    int remote_parent_count = 0;
    for (const PeerAddress& replica : nodes.replicas) {
      const PeerAddress* parent = plan_parent(nodes, replica.id, {});
      ASSERT_NE(parent, nullptr);
      const bool is_voter = parent->name.starts_with("voter");
      EXPECT_TRUE(is_voter || depths.contains(parent->name));
      EXPECT_LE(++child_counts[parent->name],
                is_voter ? planned_voter_child_count : planned_replica_child_count + 1);
      EXPECT_LE(depths[replica.name] = depths[parent->name] + 1, 4);
      remote_parent_count += parent->site != replica.site ? 1 : 0;
    }
    EXPECT_EQ(remote_parent_count, site_count);
    EXPECT_FALSE(child_counts.contains("voter-0"));
  }
}

TEST(TreePlanTest, ChildrenOfAnExcludedNodeAgreeOnItsSuccessor) {
  const TreeNodes nodes = make_nodes(1);
  const std::array excluded_nodes{nodes.replicas[0].id};
  EXPECT_TRUE(plan_parent(nodes, nodes.replicas[1].id, excluded_nodes)->name.starts_with("voter"));
  for (std::size_t index = 2; index <= planned_replica_child_count; ++index) {
    EXPECT_EQ(plan_parent(nodes, nodes.replicas[index].id, excluded_nodes)->name, "replica-1");
  }
}

TEST(ReplicaRegistryTest, ReusesTheLowestFreeIndexUpToTheLimit) {
  ReplicaRegistry registry;
  for (std::size_t index = 0; index < max_replica_count; ++index) {
    ASSERT_TRUE(register_replica(registry, {fmt::to_string(index)}, false).ok());
  }
  EXPECT_EQ(registry.back().index, 213);
  EXPECT_TRUE(absl::IsResourceExhausted(register_replica(registry, {"new"}, false)));
  EXPECT_TRUE(register_replica(registry, {"7", "other-site"}, true).ok());
  registry.erase(registry.begin() + 3);
  ASSERT_TRUE(register_replica(registry, {"new"}, false).ok());
  EXPECT_EQ(find_replica(registry, make_node_id("new"))->index, first_replica_index + 3);
  EXPECT_EQ(find_replica(registry, make_node_id("7"))->index, first_replica_index + 7);
  EXPECT_TRUE(find_replica(registry, make_node_id("7"))->is_read_only);
}

TEST(BarrierRoundsTest, LaterBarrierNeedsALaterRequest) {
  BarrierRounds rounds;
  int completed_count = 0;
  const auto count_completion = [&](const Outcome&) { ++completed_count; };
  FollowRequest first;
  FollowRequest second;
  rounds.add_barrier(BarrierScope::commits_and_time, count_completion);
  rounds.add_to_request(first);
  rounds.add_barrier(BarrierScope::commits, count_completion);
  rounds.add_to_request(second);
  EXPECT_TRUE(second.needs_barrier_time);
  rounds.record_result(first.barrier_round, {10});
  rounds.complete_barriers({9});
  EXPECT_EQ(completed_count, 0);
  rounds.complete_barriers({100});
  EXPECT_EQ(completed_count, 1);
  rounds.record_result(second.barrier_round, {20});
  rounds.complete_barriers({100});
  EXPECT_EQ(completed_count, 2);
}

TEST(BarrierRoundsTest, BarrierAfterAPendingMarkerNeedsTheLog) {
  BarrierRounds rounds;
  OutcomeCallback complete_marker = rounds.track_marker([](const Outcome&) {});
  EXPECT_FALSE(rounds.can_complete(BarrierScope::commits, {}));
  complete_marker({});
  EXPECT_TRUE(rounds.can_complete(BarrierScope::commits, {}));
}

class HistoryCheckTest : public testing::Test {
 protected:
  static constexpr ClusterId cluster_id{1};
  static constexpr EpochOpening epoch_5{{{5}, {100}}, BootId{55}};
  static constexpr EpochOpening epoch_7{{{7}, {200}}, BootId{77}};

  // The parent has evicted its log through entry 150, and is stable through entry 300.
  [[nodiscard]] HistoryRelation compare_with(const EpochOpening& opening, std::uint64_t last_entry,
                                             ClusterId child_cluster_id = cluster_id) const {
    const LogIndex log({{5}, {150}}, {epoch_7.position}, {{7}, {310}}, {view}, {});
    return compare_histories({child_cluster_id, {opening.position.epoch, {last_entry}}, opening},
                             log, {300});
  }

  View view{.cluster_id = cluster_id, .epoch_history = {epoch_5, epoch_7}};
};

TEST_F(HistoryCheckTest, PrefixIsContained) {
  EXPECT_EQ(compare_with({}, 0, {}), HistoryRelation::contained);
  EXPECT_EQ(compare_with(epoch_5, 120), HistoryRelation::contained);
  EXPECT_EQ(compare_with(epoch_7, 300), HistoryRelation::contained);
}

TEST_F(HistoryCheckTest, LongerLogIsAhead) {
  EXPECT_EQ(compare_with(epoch_7, 301), HistoryRelation::ahead);
  EXPECT_EQ(compare_with({{{8}, {305}}, BootId{88}}, 400), HistoryRelation::ahead);
}

TEST_F(HistoryCheckTest, OtherEntriesDiverge) {
  EXPECT_EQ(compare_with(epoch_7, 250, ClusterId{2}), HistoryRelation::diverged);
  EXPECT_EQ(compare_with(epoch_5, 200), HistoryRelation::diverged);
  EXPECT_EQ(compare_with(epoch_5, 400), HistoryRelation::diverged);
  EXPECT_EQ(compare_with({epoch_7.position, BootId{1}}, 250), HistoryRelation::diverged);
  EXPECT_EQ(compare_with({{{8}, {290}}, BootId{88}}, 400), HistoryRelation::diverged);
  EXPECT_EQ(compare_with({{{6}, {350}}, BootId{66}}, 400), HistoryRelation::diverged);
}

TEST_F(HistoryCheckTest, ForgottenEpochIsContainedUnlessTheHistoryHasForkedSince) {
  const EpochOpening epoch_3{{{3}, {10}}, BootId{33}};
  EXPECT_EQ(compare_with(epoch_3, 50), HistoryRelation::contained);
  view.history_epoch = {4};
  EXPECT_EQ(compare_with(epoch_3, 50), HistoryRelation::diverged);
}

}  // namespace
}  // namespace quorate
