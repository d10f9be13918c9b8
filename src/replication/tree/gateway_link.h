#pragma once

#include <optional>

#include "replication/message_sender.h"
#include "replication/tree/follower_log.h"
#include "replication/tree/outbound_links.h"

namespace quorate {

// A replica's link to the voter that passes on its RoutedMessages, and its lease from the
// sequencer. The gateway is the sequencer itself, unless only another voter can be reached. It
// changes once a candidate has carried a reply. Belongs to the protocol thread.
class GatewayLink {
 public:
  struct Dependencies {
    const ProtocolThread& thread;
    const FollowerLog& log;
    Network& network;
    OutboundLinks& links;
  };

  explicit GatewayLink(const Dependencies& dependencies) : parts_(dependencies) {}

  void send_due_requests(Duration interval, bool is_lagging);
  // Returns false if the reply is for an earlier process.
  bool handle_reply(NodeId sender, const LeaseReply& reply);
  // The message may be lost. A zero `destination` is the sequencer.
  void send_message(NodeId destination, RoutedMessage::Body body) const;

  // Whether messages of `node` are expected.
  [[nodiscard]] bool is_linked_to(NodeId node) const;
  // The epoch of the sequencer, unless its replies are overdue.
  [[nodiscard]] std::optional<Epoch> find_live_epoch() const;
  [[nodiscard]] std::string get_gateway_name() const;
  // When a sequencer last had a quorum, as far as its replies show.
  [[nodiscard]] MonotonicTime get_quorum_time() const { return quorum_time_; }
  // Until then, the sequencers keep this process's advisory locks. See ReplicaLeases.
  [[nodiscard]] MonotonicTime get_lease_end() const { return lease_end_; }

 private:
  void update_candidate();
  void set_candidate(std::optional<PeerAddress> candidate);

  Dependencies parts_;
  MessageSender sender_{parts_.network, parts_.log.get_identity().boot};
  std::optional<PeerAddress> gateway_;
  // Receives the requests too.
  std::optional<PeerAddress> candidate_;
  MonotonicTime candidate_time_;
  // The sequencer of the latest view, as of the last candidate.
  NodeId known_sequencer_;
  std::size_t next_candidate_index_ = parts_.log.get_identity().random_seed;
  Epoch epoch_;
  MonotonicTime request_time_;
  // Of the first request since the gateway's last reply.
  std::optional<MonotonicTime> unanswered_time_;
  MonotonicTime quorum_time_;
  MonotonicTime lease_end_;
};

}  // namespace quorate
