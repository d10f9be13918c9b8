#include "group/view.h"

#include <gtest/gtest.h>

#include "group/quorum.h"

namespace quorate {
namespace {

// Nodes are named a, b, c and so on; a negative weight omits the node.
View make_view(const std::vector<int>& weights) {
  std::vector<NodeDescriptor> nodes;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    if (weights[index] >= 0) {
      nodes.push_back({.name = std::string(1, static_cast<char>('a' + index)),
                       .weight = static_cast<std::uint32_t>(weights[index])});
    }
  }
  return make_seed_view(ClusterId{1}, nodes);
}

bool is_quorum(const View& view, std::string_view names) {
  const auto is_named = [&](const ViewNode& node) {
    return names.find(node.descriptor.name) != std::string_view::npos;
  };
  return Quorum::from_selection(view, is_named).is_complete();
}

bool is_valid_change(const std::vector<int>& current, const std::vector<int>& proposed) {
  return validate_configuration_change(make_view(current), make_view(proposed)).ok();
}

TEST(View, QuorumNeedsMajoritiesOfWeightAndOfNodes) {
  const View view = make_view({5, 1, 1, 1, 1});
  EXPECT_TRUE(is_quorum(view, "abc"));
  EXPECT_FALSE(is_quorum(view, "ab"));
  EXPECT_FALSE(is_quorum(view, "bcde"));
}

TEST(View, HalfIsNotAQuorum) {
  EXPECT_FALSE(is_quorum(make_view({1, 1, 1, 1}), "ab"));
  EXPECT_FALSE(is_quorum(make_view({2, 1, 1}), "bc"));
}

TEST(View, LearnersCountOnNeitherSide) {
  const View view = make_view({1, 1, 1, 0});
  EXPECT_TRUE(is_quorum(view, "ab"));
  EXPECT_FALSE(is_quorum(view, "ad"));
}

TEST(View, AcceptsChangesWhoseQuorumsIntersect) {
  EXPECT_TRUE(is_valid_change({1}, {1, 1}));
  EXPECT_TRUE(is_valid_change({1, 1, 1}, {1, 1, 1, 1}));
  EXPECT_TRUE(is_valid_change({1, 1, 1, 1, 1}, {1, 1, 1, 1}));
  EXPECT_TRUE(is_valid_change({1, 1, 1}, {9, 1, 1}));
}

TEST(View, RefusesChangesWithDisjointQuorums) {
  EXPECT_FALSE(is_valid_change({1, 1, 1}, {1, 1, 1, 1, 1}));
  EXPECT_FALSE(is_valid_change({1, 1, 1}, {1, 1, -1, 1}));
}

TEST(View, RefusesInvalidNodeCounts) {
  EXPECT_FALSE(is_valid_change({1}, {0}));
  EXPECT_FALSE(is_valid_change(std::vector(9, 1), std::vector(10, 1)));
}

}  // namespace
}  // namespace quorate
