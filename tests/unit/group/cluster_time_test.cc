#include <gtest/gtest.h>

#include "group/node_table.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

// Node 1 is this one. The peers' clocks show true_time, and heartbeats have no transit.
class ClusterTimeTest : public testing::Test {
 protected:
  ClusterTimeTest() {
    for (const NodeId node : {NodeId{1}, NodeId{2}, NodeId{3}}) {
      nodes.add_node(node, fmt::to_string(node.value), {});
      view.nodes.push_back({.id = node});
    }
    exchange_heartbeats({NodeId{2}, NodeId{3}});
  }

  // own_error affects both clocks of this node.
  [[nodiscard]] ClockReading read_clocks() const {
    const MonotonicTime time(true_time + own_error);
    return {WallTime(true_time + own_error + own_step), time, time - 500ms};
  }
  void exchange_heartbeats(std::initializer_list<NodeId> senders) {
    const ClockReading now = read_clocks();
    for (const NodeId sender : senders) {
      nodes.get_peers().at(sender).handle_heartbeat(BootId{sender.value},
                                                    {.counter = ++heartbeat_count,
                                                     .send_time = MonotonicTime(true_time),
                                                     .wall_time = WallTime(true_time),
                                                     .echo = {BootId{1}, now.monotonic_time}},
                                                    BootId{1}, now.monotonic_time);
    }
    for (auto& [node, peer] : nodes.get_peers()) {
      peer.update_reachability(now.min_answered_time, now.monotonic_time);
    }
    nodes.record_reference_time(view, now);
  }
  // Of `earliest` and `latest`, once only node 2 answers.
  std::pair<Duration, Duration> measure_errors_of_two_clocks() {
    true_time += 100s;
    exchange_heartbeats({NodeId{2}});
    const ClusterTime time = nodes.estimate_cluster_time(view, read_clocks());
    return {time.earliest - WallTime(true_time), time.latest - WallTime(true_time)};
  }

  NodeTable nodes{{.node = NodeId{1}, .boot = BootId{1}}};
  View view;
  Duration true_time = 1000s;
  Duration own_error{0};
  Duration own_step{0};
  std::uint64_t heartbeat_count = 0;
};

TEST_F(ClusterTimeTest, TwoClocksEncloseTheTimeIfOneDrifts) {
  for (const Duration error : {Duration(8s), Duration(-8s)}) {
    own_error = error;
    EXPECT_EQ(measure_errors_of_two_clocks(),
              std::pair(std::min(error, Duration(0)), std::max(error, Duration(0))));
  }
}

TEST_F(ClusterTimeTest, ReferenceDecidesBetweenTwoClocksAfterAStep) {
  own_step = -600s;
  EXPECT_EQ(measure_errors_of_two_clocks(), std::pair(Duration(0), Duration(0)));
}

TEST_F(ClusterTimeTest, JumpOfOwnClocksAdvancesNoPeersClock) {
  own_error = 2h;
  EXPECT_LE(nodes.estimate_cluster_time(view, read_clocks()).earliest, WallTime(true_time));
  exchange_heartbeats({NodeId{2}, NodeId{3}});
  EXPECT_EQ(nodes.estimate_cluster_time(view, read_clocks()).earliest, WallTime(true_time));
}

}  // namespace
}  // namespace quorate
