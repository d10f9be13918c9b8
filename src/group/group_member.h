#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include <absl/status/status.h>

#include "group/confirmation.h"
#include "group/election.h"
#include "group/expiry_limit.h"
#include "group/expiry_wait.h"
#include "group/failure_detector.h"
#include "group/group_context.h"
#include "group/handover_policy.h"
#include "group/log_owner.h"
#include "group/membership.h"
#include "group/replicated_log.h"

namespace quorate {

// One node's part in virtual synchrony: failure detection, epochs, views, total order and
// stability. Payloads are opaque. Performs no I/O and reads no clock, so identical inputs produce
// identical effects. Not thread-safe. docs/architecture.md explains the protocol.
//
// This class exchanges heartbeats and changes the node's role; its members make the decisions.
class GroupMember final : public LogOwner {
 public:
  // `state` and all of `log` are durable; the log is stable through stable_sequence_number.
  GroupMember(GroupIdentity identity, GroupOptions options, DurableState state, LogIndex log,
              SequenceNumber stable_sequence_number, MonotonicTime current_time);
  GroupMember(const GroupMember&) = delete;
  GroupMember& operator=(const GroupMember&) = delete;

  // Peers are never removed: a node outside the configuration may still hold the latest log.
  void add_peer(const std::string& node_name);
  void set_file_nodes(const std::vector<NodeDescriptor>& nodes);
  // Something outside the disk shows that it holds all of this incarnation's promises and
  // acknowledgements. Until then, the restart rule of Quorum limits this node's vote.
  void confirm_process(std::string_view reason);
  // See HandoverPolicy::choose_sequencer(). Unavailable unless this node is ordering.
  absl::Status move_sequencer(NodeId node);
  // Precondition: current_time never decreases. Every other call happens at this time.
  void advance_clock(MonotonicTime current_time, WallTime wall_time);
  // Acts on timeouts. Call it several times per heartbeat interval.
  void handle_tick();
  // Throws DecodeError for a malformed batch.
  void handle_message(NodeId sender, BootId sender_boot, const GroupMessage& message);
  // The latest that `sender`, which need not be a peer, has shown.
  void handle_committed_view(NodeId sender, const CommittedView& view);
  void record_log_write_progress() override {
    context_.disk.record_write_progress(context_.current_time);
  }
  void confirm_log_write() override;
  // Whether the links currently report get_sequencer() as silent. If a quorum's do, they elect
  // another one without waiting for suspicion_timeout.
  void set_sequencer_silent(bool is_silent) {
    silent_sequencer_ = is_silent ? sequencer_ : NodeId{};
  }
  // Call it once per delay_interval, with what the network has measured.
  void set_network_delays(NodeDelays delays);
  void set_service_status(const ServiceStatus& status);
  void record_applied_clock(const AppliedExpiryClock& applied) {
    expiry_limit_.record_applied_clock(applied, context_.current_time);
  }
  // For the peers. See ExpiryLagMonitor::get_stopped_clock_offset().
  void set_stopped_clock_offset(std::optional<Duration> offset) { stopped_clock_offset_ = offset; }
  // Whether the sequencer has long been unable to order, because every quorum has a peer that does
  // not apply its entries. The primary component then does not count as working.
  void set_ordering_blocked(bool is_blocked) { is_ordering_blocked_ = is_blocked; }
  [[nodiscard]] GroupEffects take_effects();

  // Catch-up. `batch` is from the log of a peer that was verified in `epoch`.
  void handle_fetched_batch(Epoch epoch, const Batch& batch);
  // The storage now holds the stable state through `position`, where `view` is the latest view.
  void handle_installed_snapshot(LogPosition position, View view) override;
  void handle_log_eviction(LogPosition base_position) override {
    context_.disk.advance_base(base_position);
  }
  // Log writes wait for disk space, so they are not merely slow.
  void set_log_suspended(bool is_suspended) override { is_log_suspended_ = is_suspended; }
  // The storage has long applied nothing, so the peers elect a sequencer as if the disk had
  // stalled.
  void set_applier_stalled(bool is_stalled) override { is_applier_stalled_ = is_stalled; }
  // True if the log lacks entries that the live stream will not bring.
  [[nodiscard]] bool is_fetch_needed() const;
  [[nodiscard]] bool has_buffered_batch() const { return log_.has_buffered_batch(); }
  // The live stream has brought or will bring the entries from this one on; zero without a stream.
  [[nodiscard]] SequenceNumber get_first_live_sequence_number() const {
    return log_.get_first_live_sequence_number();
  }
  // False while too much awaits the disk.
  [[nodiscard]] bool has_write_capacity() const { return log_.has_write_capacity(); }

  // Starts the first election of a new cluster.
  absl::Status initialize_cluster(const View& seed_view);

  // The sequencer's calls. Precondition for the first two: can_order().
  void order_batch(std::uint32_t entry_count, WallTime timestamp, std::string_view payload,
                   Duration expiry_lag = {});
  // Orders a view entry if members, incarnations or the configuration have changed.
  void order_view_change(bool keeps_unreachable_members = false);
  // Accepts a change for the next order_view_change(). See View::mutations.
  absl::Status propose_configuration(const std::vector<NodeDescriptor>& nodes,
                                     std::string mutations = {});
  [[nodiscard]] bool can_order() const {
    return role_ == Role::sequencer && !handover_.get_successor();
  }
  [[nodiscard]] std::optional<NodeId> find_successor() const { return handover_.find_successor(); }
  [[nodiscard]] ClusterTime estimate_cluster_time() const;
  // See ExpiryLimit::compute_limit(). Nullopt if the node is unreachable.
  [[nodiscard]] std::optional<WallTime> find_expiry_limit(NodeId node) const;
  [[nodiscard]] WallTime get_wall_time() const { return context_.wall_time; }
  // The highest sequence number that a quorum has applied. A peer that is replacing its storage
  // counts with its log.
  [[nodiscard]] SequenceNumber get_quorum_applied_sequence_number() const;

  [[nodiscard]] const GroupIdentity& get_identity() const override { return context_.identity; }
  [[nodiscard]] Incarnation get_incarnation() const {
    return context_.disk.get_state().incarnation;
  }
  [[nodiscard]] bool is_incarnation_synced() const { return context_.disk.is_incarnation_synced(); }
  [[nodiscard]] const ServiceStatus& get_service_status() const override { return service_status_; }
  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] Epoch get_promised_epoch() const { return context_.get_promised_epoch(); }
  // The sequencer of the promised epoch, or zero if none is known.
  [[nodiscard]] NodeId get_sequencer() const { return sequencer_; }
  [[nodiscard]] bool has_live_sequencer() const override;
  // True while this node is in a working primary component.
  [[nodiscard]] bool has_quorum() const;
  // True if the nodes that this one reaches itself are a quorum.
  [[nodiscard]] bool has_reachable_quorum() const { return election_.has_reachable_quorum(); }
  // True if has_quorum() was true within quorum_loss_timeout.
  [[nodiscard]] bool is_primary() const { return context_.is_primary(); }
  // When it last was; zero if never.
  [[nodiscard]] MonotonicTime get_last_quorum_time() const override {
    return context_.last_quorum_time.value_or(MonotonicTime());
  }
  [[nodiscard]] bool is_confirmed() const { return confirmation_.is_confirmed(); }
  // Nullopt unless the process is confirmed. Store it in the runtime record before acting on the
  // stable sequence number or on take_effects().
  [[nodiscard]] std::optional<DurableProgress> get_confirmed_progress() const;
  [[nodiscard]] const std::optional<QuorumWait>& get_quorum_wait() const {
    return confirmation_.get_quorum_wait();
  }
  [[nodiscard]] bool is_verified() const { return log_.is_verified(); }
  [[nodiscard]] bool is_disk_stalled() const override {
    const GroupOptions& options = context_.options;
    const bool is_single_node = context_.get_latest_view().nodes.size() == 1;
    return context_.disk.is_stalled(is_single_node && !is_log_suspended_
                                        ? options.single_node_stall_timeout
                                        : options.stall_timeout,
                                    context_.current_time);
  }
  [[nodiscard]] const LogIndex& get_log() const override { return context_.disk.get_log(); }
  [[nodiscard]] const DiskQueue& get_disk_queue() const override { return context_.disk; }
  [[nodiscard]] bool is_log_suspended() const override { return is_log_suspended_; }
  // This node's log is stable through this entry.
  [[nodiscard]] SequenceNumber get_stable_sequence_number() const override {
    return log_.get_stable_sequence_number();
  }
  // The highest stable entry that this node has heard of, in its log or not.
  [[nodiscard]] SequenceNumber get_cluster_stable_sequence_number() const override {
    return log_.get_cluster_stable_sequence_number();
  }
  // The highest entry that may be stable, if unreachable nodes have acknowledged everything.
  [[nodiscard]] SequenceNumber compute_stable_upper_bound() const override;
  [[nodiscard]] const std::map<NodeId, Peer>& get_peers() const {
    return context_.nodes.get_peers();
  }
  [[nodiscard]] Duration estimate_round_trip(NodeId peer) const {
    return context_.nodes.estimate_round_trip(peer);
  }
  [[nodiscard]] std::string get_node_name(NodeId node) const override {
    return context_.nodes.get_node_name(node);
  }
  [[nodiscard]] std::optional<TransferPeer> find_transfer_peer(NodeId node) const override;
  [[nodiscard]] RecipientKind classify_recipient(NodeId node) const override;
  [[nodiscard]] bool is_in_local_site(NodeId node) const override;
  [[nodiscard]] bool is_needed_for_quorum(NodeId node) const override;

 private:
  void handle_heartbeat(NodeId sender, BootId sender_boot, const Heartbeat& heartbeat);
  void detect_rollback(const PeerRecord& own_record, NodeId sender);
  // True if the sender has committed other entries than this node. No node may then follow the
  // other, or its log would lose what may be the last copy of a commit.
  [[nodiscard]] bool detect_divergence(NodeId sender, const Heartbeat& heartbeat);
  [[nodiscard]] EpochHistory select_epoch_history_for(const Peer& peer) const;
  void handle_peer_role(NodeId sender, const Peer& peer);
  [[nodiscard]] ClockReading get_clock_reading() const {
    return {context_.wall_time, context_.current_time,
            context_.current_time - context_.options.suspicion_timeout};
  }
  void update_own_status();
  [[nodiscard]] MemberStatus make_status_for(const Peer& peer) const;
  void send_heartbeats();

  // See MemberStatus::requests_election.
  [[nodiscard]] bool is_election_requested() const;
  [[nodiscard]] bool is_election_needed() const {
    return !has_live_sequencer() || sequencer_ == silent_sequencer_ || is_election_requested();
  }
  void evaluate_role();
  void evaluate_follower();
  void evaluate_candidate();
  void evaluate_sequencer();
  void promise_epoch(Epoch epoch, BootId candidate_boot);
  void start_candidacy(std::string reason);
  void open_epoch(View view);
  // Does nothing for a follower.
  void resign_role(std::string_view reason);
  void append_and_broadcast(const Batch& batch);

  GroupContext context_;
  FailureDetector failure_detector_{context_};
  ReplicatedLog log_;
  Confirmation confirmation_{context_};
  Election election_{context_, confirmation_};
  Membership membership_{context_};
  HandoverPolicy handover_{context_};

  Role role_ = Role::follower;
  NodeId sequencer_;
  NodeId silent_sequencer_;
  std::string candidacy_reason_;
  bool is_view_check_due_ = false;
  bool is_ordering_blocked_ = false;
  bool is_log_suspended_ = false;
  bool is_applier_stalled_ = false;

  std::vector<NodeId> file_nodes_;
  ServiceStatus service_status_;
  ExpiryLimit expiry_limit_;
  ExpiryWait expiry_wait_;
  std::optional<Duration> stopped_clock_offset_;
  std::uint64_t heartbeat_counter_ = 0;
  // What this boot found on its disk, to compare with peers' records.
  const PeerRecord recovered_record_;
  MonotonicTime next_record_time_;
};

}  // namespace quorate
