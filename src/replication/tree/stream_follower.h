#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <random>

#include "replication/transfer/snapshot_receiver.h"
#include "replication/tree/barrier_rounds.h"
#include "replication/tree/follower_log.h"
#include "replication/tree/gateway_link.h"
#include "replication/tree/outbound_links.h"
#include "replication/tree/parent_selector.h"
#include "replication/tree/tree_context.h"

namespace quorate {

// Keeps a replica subscribed to a parent, and passes on what that sends: entries and proofs to the
// log, results to the barriers, and checkpoints to a SnapshotReceiver. Belongs to the protocol
// thread.
class StreamFollower {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const ReplicaEnvironment& environment;
    FollowerLog& log;
    const TreeContext& context;
    Applier& applier;
    TransferProgress& progress;
    BarrierRounds& barriers;
    OutboundLinks& links;
    const GatewayLink& gateway;
  };

  StreamFollower(const Dependencies& dependencies, absl::AnyInvocable<void()> request_data_discard)
      : parts_(dependencies), request_data_discard_(std::move(request_data_discard)) {}

  // Throws DecodeError.
  void handle_message(NodeId sender, const Envelope& envelope);
  // See FollowRequest::awaits_outcomes.
  void send_due_requests(bool awaits_outcomes);

  [[nodiscard]] bool is_receiving_snapshot() const { return receiver_ != nullptr; }
  // True if a parent has accepted this node, or offers it a snapshot.
  [[nodiscard]] bool has_parent() const { return !status_.parent_name.empty(); }
  // True if a voter has refused this node for its history or as unregistered, and none accepts it.
  [[nodiscard]] bool is_rejected() const { return !status_.refusal.empty(); }
  // Without the children and the registry.
  [[nodiscard]] const TreeStatus& get_status() const { return status_; }

  // Thread-safe. See Replica.
  [[nodiscard]] WallTime estimate_earliest_time(MonotonicTime current_time) const {
    return WallTime(current_time.time_since_epoch() + earliest_time_offset_.load());
  }
  [[nodiscard]] WallTime estimate_lifetime_start(MonotonicTime current_time) const {
    return WallTime(current_time.time_since_epoch() + lifetime_start_offset_.load());
  }

 private:
  struct Subscription {
    PeerAddress parent;
    std::uint64_t id = 0;
    // Of the first reply. Another process of the parent has not checked this node's history.
    BootId parent_boot;
    std::optional<FollowVerdict> verdict;
    // Of the last useful reply, or else of the start.
    MonotonicTime reply_time;
    MonotonicTime next_request_time;
    std::uint64_t request_count = 0;
    std::size_t unacknowledged_byte_count = 0;
    bool has_accepted_entries = true;
    bool has_awaited_outcomes = false;
  };

  void handle_update(BootId sender_boot, const StreamUpdate& update);
  void handle_refusal(FollowVerdict verdict);
  // Returns false if an earlier update was lost.
  [[nodiscard]] bool append_entries(const StreamUpdate& update);
  void handle_manifest(const ManifestReply& reply);
  [[nodiscard]] Subscription make_subscription(PeerAddress parent);
  void subscribe_to(PeerAddress parent);
  void abandon_parent(std::string_view reason);
  void update_network_peers() const;
  void update_selector();
  void send_request_if_due(Subscription& subscription, bool is_probe);
  void probe_better_parent();
  void finish_probe(bool is_accepted);
  void advance_snapshot();

  Dependencies parts_;
  absl::AnyInvocable<void()> request_data_discard_;
  Network& network_ = *parts_.environment.tree_network;
  MessageSender sender_{network_, parts_.log.get_identity().boot};
  std::mt19937_64 random_{parts_.log.get_identity().random_seed};
  ParentSelector selector_{parts_.options};
  std::optional<Subscription> subscription_;
  std::optional<Subscription> probe_;
  MonotonicTime next_subscription_time_;
  MonotonicTime next_probe_time_;
  std::shared_ptr<SnapshotReceiver> receiver_;
  bool needs_full_snapshot_ = false;
  bool awaits_outcomes_ = false;
  MonotonicTime next_snapshot_time_;
  TreeStatus status_{.is_replica = true};
  // The parent's estimates minus the monotonic time.
  std::atomic<Duration> earliest_time_offset_{Duration::zero()};
  std::atomic<Duration> lifetime_start_offset_{Duration::zero()};
};

}  // namespace quorate
