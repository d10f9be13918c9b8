#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "group/durable_state.h"
#include "group/log_index.h"
#include "group/messages.h"
#include "group/options.h"
#include "group/peer.h"

namespace quorate {

struct OutboundGroupMessage {
  std::vector<NodeId> destinations;
  GroupMessage message;
};

struct GroupEffects {
  // Safe to send immediately: what depends on a write is withheld until it is confirmed.
  std::vector<OutboundGroupMessage> messages;
  // Perform it, then call confirm_log_write(). At most one is outstanding.
  std::optional<LogWrite> log_write;
  // Decisions, for the operator's log.
  std::vector<std::string> notices;
};

struct GroupIdentity {
  NodeId node;
  BootId boot;
  std::uint64_t random_seed = 0;
};

// One node's part in virtual synchrony: failure detection, epochs, views, total order and
// stability. Payloads are opaque. Performs no I/O and reads no clock, so identical inputs produce
// identical effects. Not thread-safe. docs/architecture.md explains the protocol.
//
// Defined in group_member.cc (heartbeats and the disk), ordering.cc (the log and stability),
// election.cc (epoch change) and membership.cc (the sequencer's views and handover).
class GroupMember {
 public:
  // `state` and all of `log` are durable; the log is stable through stable_sequence_number.
  GroupMember(GroupIdentity identity, GroupOptions options, DurableState state, LogIndex log,
              SequenceNumber stable_sequence_number, MonotonicTime current_time);

  // Peers are never removed: a node outside the configuration may still hold the latest log.
  void add_peer(const std::string& node_name);
  // Precondition: current_time never decreases. Every other call happens at this time.
  void advance_clock(MonotonicTime current_time, WallTime wall_time);
  // Acts on timeouts. Call it several times per heartbeat interval.
  void handle_tick();
  // Throws DecodeError for a malformed batch.
  void handle_message(NodeId sender, BootId sender_boot, const GroupMessage& message);
  void confirm_log_write();
  void set_service_status(const ServiceStatus& status);
  [[nodiscard]] GroupEffects take_effects();

  // Catch-up. `batch` is from the log of a peer that was verified in `epoch`.
  void handle_fetched_batch(Epoch epoch, const Batch& batch);
  // The storage now holds the stable state through `position`, where `view` is the latest view.
  void handle_installed_snapshot(LogPosition position, View view);
  void handle_log_eviction(LogPosition base_position) { log_.advance_base(base_position); }
  // True if the log lacks entries that the live stream will not bring.
  [[nodiscard]] bool is_fetch_needed() const;
  // False while too much awaits the disk.
  [[nodiscard]] bool has_write_capacity() const {
    return unwritten_byte_count_ < options_.max_buffered_byte_count;
  }

  // Starts the first election of a new cluster.
  absl::Status initialize_cluster(const View& seed_view);

  // The sequencer's calls. Precondition for the first two: can_order().
  void order_batch(std::uint32_t entry_count, WallTime timestamp, std::string_view payload);
  // Orders a view entry if members, incarnations or the configuration have changed.
  void order_view_change();
  // Accepts a change for the next order_view_change().
  absl::Status propose_configuration(const std::vector<NodeDescriptor>& nodes);
  [[nodiscard]] bool can_order() const { return role_ == Role::sequencer && !successor_; }
  [[nodiscard]] std::optional<NodeId> find_successor() const;
  // The median of a majority's clocks, so that one wrong clock cannot advance it; else zero.
  [[nodiscard]] WallTime estimate_cluster_time() const;
  // The highest sequence number that a quorum has applied.
  [[nodiscard]] SequenceNumber get_quorum_applied_sequence_number() const;

  [[nodiscard]] const GroupIdentity& get_identity() const { return identity_; }
  [[nodiscard]] Incarnation get_incarnation() const { return state_.incarnation; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] Epoch get_promised_epoch() const { return state_.promised_epoch; }
  // The sequencer of the promised epoch, or zero if none is known.
  [[nodiscard]] NodeId get_sequencer() const { return sequencer_; }
  [[nodiscard]] bool has_live_sequencer() const;
  // True while this node is in a working primary component.
  [[nodiscard]] bool has_quorum() const;
  // True if it was within quorum_loss_timeout.
  [[nodiscard]] bool is_primary() const;
  [[nodiscard]] bool is_verified() const { return is_verified_; }
  [[nodiscard]] bool is_disk_stalled() const;
  [[nodiscard]] const LogIndex& get_log() const { return log_; }
  [[nodiscard]] SequenceNumber get_durable_sequence_number() const {
    return durable_sequence_number_;
  }
  // This node's log is stable through this entry.
  [[nodiscard]] SequenceNumber get_stable_sequence_number() const {
    return stable_sequence_number_;
  }
  // The highest stable entry that this node has heard of, in its log or not.
  [[nodiscard]] SequenceNumber get_cluster_stable_sequence_number() const;
  [[nodiscard]] const std::map<NodeId, Peer>& get_peers() const { return peers_; }
  [[nodiscard]] std::string get_node_name(NodeId node) const;

 private:
  // What becomes true when the outstanding LogWrite is confirmed.
  struct OutstandingWrite {
    MonotonicTime start_time;
    Incarnation incarnation;
    Epoch promised_epoch;
    BootId promised_boot;
    bool is_verified = false;
    SequenceNumber last_sequence_number;
    std::size_t byte_count = 0;
  };

  // One node's state, this node's own included, for counting quorums.
  struct Observation {
    BootId boot;
    const MemberStatus* status = nullptr;
    Acknowledgement acknowledgement;
  };

  // group_member.cc
  void handle_heartbeat(NodeId sender, BootId sender_boot, const Heartbeat& heartbeat);
  void check_own_record(const PeerRecord& record, NodeId sender);
  void update_reachability();
  void update_own_status();
  void evaluate_role();
  void send_heartbeats();
  void start_log_write();
  [[nodiscard]] bool is_starting() const;
  [[nodiscard]] Duration compute_distance() const;
  // Empty if the node is unreachable. Precondition: update_own_status() ran after the last change.
  [[nodiscard]] std::optional<Observation> observe_node(NodeId node) const;
  // True if a quorum of `view` is reachable, has its voting incarnation and satisfies `predicate`.
  [[nodiscard]] bool has_voter_quorum(const View& view,
                                      absl::FunctionRef<bool(const MemberStatus&)> predicate) const;

  // ordering.cc
  void handle_live_batch(const LiveBatch& live_batch);
  void verify_log(const std::optional<EpochEnd>& epoch_end);
  void truncate_log(SequenceNumber sequence_number);
  void append_batch(const Batch& batch);
  void append_and_broadcast(const Batch& batch);
  void append_buffered_batches();
  void update_stability();
  void send_acknowledgement();
  [[nodiscard]] std::optional<EpochEnd> find_epoch_end_for(const Peer& peer) const;
  // The highest value that a quorum of the latest view has reached.
  [[nodiscard]] SequenceNumber find_quorum_sequence_number(
      absl::FunctionRef<SequenceNumber(const ViewNode&)> get_sequence_number) const;

  // election.cc
  void promise_epoch(Epoch epoch, BootId candidate_boot);
  void handle_peer_role(NodeId sender, const Peer& peer);
  void evaluate_follower();
  void evaluate_candidate();
  void start_election(std::string reason);
  void open_epoch(bool is_unanimous);
  void resign(std::string_view reason);
  [[nodiscard]] bool has_better_candidate() const;
  [[nodiscard]] const View& get_election_view() const;
  [[nodiscard]] bool is_electorate_complete(
      bool is_unanimous, absl::FunctionRef<bool(const MemberStatus&)> predicate) const;
  [[nodiscard]] bool requires_unanimous_election() const;

  // membership.cc
  void evaluate_sequencer();
  void update_streams();
  void consider_handover();
  void start_handover(NodeId successor, std::string_view reason);
  void update_view_nodes(View& view) const;
  void append_view(View view);

  GroupIdentity identity_;
  GroupOptions options_;
  std::mt19937_64 random_;
  MonotonicTime start_time_;
  MonotonicTime current_time_;
  WallTime wall_time_;
  MonotonicTime last_tick_time_;
  // After this process itself was paused, silence says nothing about peers until this time.
  MonotonicTime suspicion_start_time_;
  std::optional<MonotonicTime> last_quorum_time_;
  std::map<NodeId, Peer> peers_;
  std::map<NodeId, std::string> node_names_;
  ServiceStatus service_status_;
  MemberStatus own_status_;
  GroupEffects effects_;
  std::uint64_t heartbeat_counter_ = 0;
  MonotonicTime next_heartbeat_time_;

  // The disk. state_ and log_ run ahead of it.
  DurableState state_;
  LogIndex log_;
  // What this boot found, to compare with peers' records.
  PeerRecord recovered_record_;
  LogWrite pending_write_;
  bool is_state_dirty_ = false;
  MonotonicTime next_record_time_;
  std::optional<OutstandingWrite> outstanding_write_;
  std::size_t unwritten_byte_count_ = 0;
  Incarnation durable_incarnation_;
  Epoch durable_promised_epoch_;
  BootId durable_promised_boot_;
  SequenceNumber durable_sequence_number_;
  Acknowledgement acknowledgement_;

  // The promised epoch.
  Role role_ = Role::follower;
  BootId promised_boot_;
  NodeId sequencer_;
  bool is_verified_ = false;
  SequenceNumber stable_sequence_number_;
  // Survives an epoch change, because every later epoch has those entries too.
  SequenceNumber announced_stable_sequence_number_;
  SequenceNumber own_stream_start_;
  MonotonicTime last_progress_time_;
  // Live batches that do not continue the log yet, by first entry.
  std::map<LogPosition, Batch> buffered_batches_;
  std::size_t buffered_byte_count_ = 0;

  // Elections.
  std::optional<View> seed_view_;
  // A restarted node supports only candidates that hold what it found the cluster had committed.
  std::optional<SequenceNumber> vote_floor_;
  MonotonicTime election_deadline_;
  unsigned election_attempt_count_ = 0;
  std::optional<MonotonicTime> eligible_time_;
  std::string election_reason_;

  // The sequencer.
  std::map<NodeId, SequenceNumber> stream_starts_;
  std::optional<std::vector<NodeDescriptor>> proposed_nodes_;
  bool is_view_check_due_ = false;
  NodeId successor_;
  MonotonicTime handover_deadline_;
  std::optional<MonotonicTime> closer_node_time_;
  std::optional<MonotonicTime> higher_promise_time_;
  std::optional<MonotonicTime> stall_time_;
};

}  // namespace quorate
