#include "group/quorum.h"

#include <gmock/gmock.h>

namespace quorate {
namespace {

using testing::ElementsAre;

// Node i has the identifier i.
std::vector<ViewNode> make_nodes(const std::vector<std::uint32_t>& weights) {
  std::vector<ViewNode> nodes;
  nodes.reserve(weights.size());
  for (const std::uint32_t weight : weights) {
    nodes.push_back({.id = {nodes.size()}, .descriptor = {.weight = weight}});
  }
  return nodes;
}

// kinds[i] is node i's vote: c for confirmed, u for unconfirmed, a for abstention, - for absent.
Quorum make_quorum(const View& view, std::string_view kinds,
                   const std::vector<std::uint64_t>& values = {}) {
  return {view, [&](const ViewNode& node) {
            return Vote{static_cast<VoteKind>(std::string_view("-auc").find(kinds[node.id.value])),
                        values.empty() ? 0 : values[node.id.value]};
          }};
}

bool is_complete_with_equal_weights(std::string_view kinds) {
  const View view{.nodes = make_nodes(std::vector<std::uint32_t>(kinds.size(), 1))};
  return make_quorum(view, kinds).is_complete();
}

TEST(QuorumTest, UnconfirmedVoterDoesNotCompleteBareQuorum) {
  for (const std::string_view kinds :
       {"c", "uu", "cc-", "uuu", "uuu-", "ccc--", "uuuu-", "uuuu--", "uuuuu--"}) {
    EXPECT_TRUE(is_complete_with_equal_weights(kinds)) << kinds;
  }
  for (const std::string_view kinds : {"u", "c-", "cu-", "cc---", "ccu--", "cccu---"}) {
    EXPECT_FALSE(is_complete_with_equal_weights(kinds)) << kinds;
  }
}

TEST(QuorumTest, AbstentionIsNeitherAbsenceNorVote) {
  EXPECT_TRUE(is_complete_with_equal_weights("uua"));
  EXPECT_TRUE(is_complete_with_equal_weights("uuua-"));
  EXPECT_FALSE(is_complete_with_equal_weights("caa"));
}

TEST(QuorumTest, OnlyVotersThatCouldDecideWithAbsentNodesBlock) {
  const View view{.nodes = make_nodes({5, 1, 1, 1, 1, 0})};
  EXPECT_TRUE(make_quorum(view, "cuu---").is_complete());
  const Quorum quorum = make_quorum(view, "uuu---");
  EXPECT_TRUE(quorum.has_majority());
  EXPECT_THAT(quorum.list_blocking_voters(), ElementsAre(NodeId{0}));
  EXPECT_THAT(quorum.list_absent_nodes(), ElementsAre(NodeId{3}, NodeId{4}));
}

TEST(QuorumTest, VoterIsAbsentAboveItsValue) {
  const View view{.nodes = make_nodes({1, 1, 1, 1, 1})};
  EXPECT_EQ(make_quorum(view, "cccuu", {9, 8, 7, 6, 5}).find_highest_value(), 7);
  EXPECT_EQ(make_quorum(view, "ucccc", {9, 8, 7, 6, 5}).find_highest_value(), 6);
  EXPECT_EQ(make_quorum(view, "ucc--", {9, 8, 7, 6, 5}).find_highest_value(), 0);
}

TEST(QuorumTest, ChangeNeedsQuorumsOfBothConfigurations) {
  const View view{.nodes = make_nodes({1, 1, 1}), .previous_nodes = make_nodes({1, 1, 1, 1})};
  EXPECT_TRUE(make_quorum(view, "cc-c").is_complete());
  EXPECT_FALSE(make_quorum(view, "cc--").is_complete());
  EXPECT_FALSE(make_quorum(view, "cu-c").is_complete());
}

TEST(QuorumTest, CountsToleratedFailuresForTheWorstNodes) {
  const View equal_view{.nodes = make_nodes({1, 1, 1, 1, 1})};
  EXPECT_EQ(make_quorum(equal_view, "ccccc").count_tolerated_failures(), 2);
  EXPECT_EQ(make_quorum(equal_view, "cc---").count_tolerated_failures(), -1);
  EXPECT_EQ(make_quorum(equal_view, "-----").count_tolerated_failures(), -1);
  EXPECT_EQ(make_quorum({.nodes = make_nodes({5, 1, 1})}, "ccc").count_tolerated_failures(), 0);
}

}  // namespace
}  // namespace quorate
