#pragma once

#include <map>
#include <optional>
#include <vector>

#include "group/group_member.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "transport/network.h"

namespace quorate {

// Keeps the peers of the group and of the network in line with the configuration. The configuration
// file supplies addresses at start, so that a node that was away finds peers that moved. After
// that, an address changes when a view entry changes it. A node that has long had no quorum may
// have missed such an entry, so it also accepts the nodes and addresses that peers announce.
class PeerDirectory {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    Network& network;
  };

  explicit PeerDirectory(const Dependencies& dependencies) : parts_(dependencies) {}

  // `is_current` says whether the node is synced.
  void update_peers(const View& applied_view, bool is_current);
  // Shows the stable view to the nodes that this one dials, and passes theirs to the group.
  void exchange_committed_views();

 private:
  // Returns true if it has added a peer.
  bool discover_peers();
  void add_peer(const PeerAddress& address);
  // Keeps the number of peers within the network's limit.
  void forget_removed_peers(const View& applied_view);

  Dependencies parts_;
  const MonotonicTime start_time_ = parts_.thread.current_time;
  std::map<NodeId, PeerAddress> peer_addresses_;
  // Its keys, by the time at which they were last in a view; the least recent first.
  std::vector<NodeId> peer_order_;
  SequenceNumber shown_view_sequence_number_;
  // The view whose addresses peer_addresses_ reflects.
  View addressed_view_;
  // The applied configuration to which the network's peers are restricted, if they are.
  std::optional<SequenceNumber> enforced_configuration_;
};

}  // namespace quorate
