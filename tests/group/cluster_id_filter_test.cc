#include "group/cluster_id_filter.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr ClusterId cluster_id{7};
constexpr Incarnation own_incarnation{1};
constexpr Incarnation peer_incarnation{2};
constexpr Incarnation other_incarnation{3};
constexpr LogPosition base_position{{1}, {10}};

PeerRecord make_record(Incarnation incarnation, std::uint64_t held_sequence_number = 5) {
  return {.incarnation = incarnation, .held_sequence_number = {held_sequence_number}};
}

// A node whose log requires a confirmation, and its only peer.
struct UnconfirmedNode {
  explicit UnconfirmedNode(const PeerRecord& peer_record, ClusterId logged_cluster_id = {})
      : context{.disk = DiskQueue(
                    {.incarnation = own_incarnation, .promised_epoch = base_position.epoch},
                    LogIndex(base_position, {}, base_position,
                             {View{.cluster_id = logged_cluster_id}}, {}))} {
    context.nodes.add_node(peer, "peer", peer_record);
    filter.require_confirmation();
  }

  bool accept_heartbeat(const PeerRecord& destination_record, ClusterId sender_cluster_id,
                        bool has_quorum = false) {
    return filter.accept_heartbeat(peer, {.status = {.cluster_id = sender_cluster_id,
                                                     .incarnation = peer_incarnation,
                                                     .has_quorum = has_quorum},
                                          .destination_record = destination_record});
  }

  NodeId peer = make_node_id("peer");
  GroupContext context;
  ClusterIdFilter filter{context};
};

TEST(ClusterIdFilterTest, MutualRecordsConfirmTheClusterId) {
  UnconfirmedNode node(make_record(peer_incarnation));
  EXPECT_FALSE(node.accept_heartbeat(make_record(own_incarnation), {}));
  EXPECT_TRUE(node.accept_heartbeat(make_record(own_incarnation), cluster_id));
  EXPECT_EQ(node.filter.get_cluster_id(), cluster_id);
  EXPECT_TRUE(node.accept_heartbeat({}, cluster_id));
  EXPECT_TRUE(node.accept_heartbeat({}, {}));
  EXPECT_FALSE(node.accept_heartbeat(make_record(own_incarnation), ClusterId{8}));
}

TEST(ClusterIdFilterTest, OneRecordConfirmsNothing) {
  for (const PeerRecord& record :
       {make_record(other_incarnation), make_record(peer_incarnation, 0)}) {
    EXPECT_FALSE(UnconfirmedNode(record).accept_heartbeat(make_record(own_incarnation), cluster_id));
  }
  for (const PeerRecord& record :
       {make_record(other_incarnation), make_record(own_incarnation, 0)}) {
    EXPECT_FALSE(UnconfirmedNode(make_record(peer_incarnation)).accept_heartbeat(record, cluster_id));
  }
}

TEST(ClusterIdFilterTest, LoggedClusterIdAndRecordsMustBothMatch) {
  UnconfirmedNode node(make_record(peer_incarnation), cluster_id);
  EXPECT_FALSE(node.accept_heartbeat(make_record(own_incarnation), ClusterId{8}));
  EXPECT_FALSE(node.accept_heartbeat({}, cluster_id));
  EXPECT_TRUE(node.accept_heartbeat(make_record(own_incarnation), cluster_id));
}

TEST(ClusterIdFilterTest, ConfirmationFailsOnlyIfThePeersHaveAQuorum) {
  UnconfirmedNode node(make_record(peer_incarnation));
  for (const bool has_quorum : {false, true}) {
    EXPECT_FALSE(node.accept_heartbeat({}, cluster_id, has_quorum));
    EXPECT_FALSE(node.filter.has_confirmation_failed());
    node.context.current_time += 2 * node.context.options.quorum_loss_timeout;
    EXPECT_EQ(node.filter.has_confirmation_failed(), has_quorum);
  }
  EXPECT_TRUE(node.accept_heartbeat(make_record(own_incarnation), cluster_id));
  EXPECT_FALSE(node.filter.has_confirmation_failed());
}

}  // namespace
}  // namespace quorate
