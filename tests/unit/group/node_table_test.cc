#include "group/node_table.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

// Node 1 is local and confirmed, node 2 is its peer, and node 3 is absent.
class NodeTableTest : public testing::Test {
 protected:
  static constexpr LogPosition position{Epoch{7}, SequenceNumber{100}};
  static constexpr Incarnation incarnation{1};

  NodeTableTest() {
    for (const NodeId node : {NodeId{1}, NodeId{2}, NodeId{3}}) {
      nodes.add_node(node, fmt::to_string(node.value), {});
      view.nodes.push_back({.id = node, .incarnation = incarnation, .is_voter = true});
    }
    nodes.get_own_status() = peer_status;
    nodes.get_own_status().is_confirmed = true;
  }

  // Delivers peer_status. Returns the sequence number that is stable in position.epoch.
  std::uint64_t deliver_heartbeat() {
    const MonotonicTime time{std::chrono::seconds(++heartbeat_count)};
    Peer& peer = nodes.get_peers().at(NodeId{2});
    peer.handle_heartbeat(
        BootId{2}, {.counter = heartbeat_count, .echo = {BootId{1}, time}, .status = peer_status},
        BootId{1}, time);
    peer.update_reachability({}, time);
    return nodes.collect_acknowledgements(view, position.epoch, {incarnation, position})
        .find_highest_value();
  }

  NodeTable nodes{{.node = NodeId{1}, .boot = BootId{1}}};
  View view;
  MemberStatus peer_status{.incarnation = incarnation,
                           .promised_epoch = position.epoch,
                           .acknowledged_position = position};
  std::uint64_t heartbeat_count = 0;
};

TEST_F(NodeTableTest, AcknowledgementCountsOnceItsSenderIsConfirmed) {
  EXPECT_EQ(deliver_heartbeat(), 0);
  peer_status.is_confirmed = true;
  EXPECT_EQ(deliver_heartbeat(), 100);
}

TEST_F(NodeTableTest, ConfirmationInLaterEpochDoesNotCoverAcknowledgement) {
  EXPECT_EQ(deliver_heartbeat(), 0);
  peer_status.is_confirmed = true;
  peer_status.promised_epoch = position.epoch + 2;
  peer_status.acknowledged_position = {};
  EXPECT_EQ(deliver_heartbeat(), 0);
}

TEST_F(NodeTableTest, SoleVoterNeedsAnswersFromTheNodesOfItsOwnFile) {
  view.nodes.pop_back();
  view.nodes.front().descriptor.weight = 0;
  peer_status.file_nodes = {NodeId{1}, NodeId{2}, NodeId{3}};
  EXPECT_EQ(deliver_heartbeat(), 0);
  peer_status.file_nodes.pop_back();
  EXPECT_EQ(deliver_heartbeat(), 100);
}

}  // namespace
}  // namespace quorate
