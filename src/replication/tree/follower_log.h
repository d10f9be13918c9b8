#pragma once

#include <string>
#include <utility>

#include "group/log_owner.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/recovery/recovery.h"

namespace quorate {

// The log of a node outside the view, and what its parent has told it. It only ever appends stable
// entries, and acknowledges none, so nothing waits for its syncs but the storage's flushes.
class FollowerLog final : public LogOwner {
 public:
  FollowerLog(const ReplicaOptions& options, const ProtocolThread& thread, GroupIdentity identity,
              RecoveredNode recovered);

  // A parent has the last entry among its stable ones. Until then, only the entries that recovery
  // knew to be stable are applied, because the directory may have been a voter's.
  void mark_all_stable();
  // Precondition: the batch is stable and continues the log. Throws DecodeError.
  void append_batch(const Batch& batch);
  // See StreamUpdate. Ignores a proof that is older than the present one.
  void record_proof(MonotonicTime quorum_time, SequenceNumber stable_upper_bound);
  void record_parent(NodeId node, std::string name, MonotonicTime reply_time);
  void set_service_status(const ServiceStatus& status) { service_status_ = status; }
  // A synced node collects entries for a while, unless is_urgent.
  [[nodiscard]] std::optional<LogWrite> take_write(bool is_urgent);

  [[nodiscard]] const GroupIdentity& get_identity() const override { return identity_; }
  [[nodiscard]] const LogIndex& get_log() const override { return disk_.get_log(); }
  [[nodiscard]] const ServiceStatus& get_service_status() const override { return service_status_; }
  [[nodiscard]] std::string get_node_name(NodeId node) const override;
  [[nodiscard]] bool has_live_sequencer() const override;
  [[nodiscard]] std::optional<TransferPeer> find_transfer_peer(NodeId node) const override;
  [[nodiscard]] RecipientKind classify_recipient(NodeId /*node*/) const override {
    return RecipientKind::removed;
  }
  [[nodiscard]] bool is_in_local_site(NodeId /*node*/) const override { return false; }
  [[nodiscard]] bool is_needed_for_quorum(NodeId /*node*/) const override { return false; }

  [[nodiscard]] const DiskQueue& get_disk_queue() const override { return disk_; }
  [[nodiscard]] SequenceNumber get_stable_sequence_number() const override { return stable_; }
  [[nodiscard]] SequenceNumber get_cluster_stable_sequence_number() const override {
    return compute_stable_upper_bound();
  }
  [[nodiscard]] SequenceNumber compute_stable_upper_bound() const override {
    return std::max(stable_upper_bound_, stable_);
  }
  [[nodiscard]] MonotonicTime get_last_quorum_time() const override { return quorum_time_; }
  [[nodiscard]] bool is_disk_stalled() const override {
    return disk_.is_stalled(options_.group.stall_timeout, thread_.current_time);
  }
  [[nodiscard]] bool is_log_suspended() const override { return is_log_suspended_; }

  void record_log_write_progress() override { disk_.record_write_progress(thread_.current_time); }
  void confirm_log_write() override { std::ignore = disk_.confirm_write(thread_.current_time); }
  void set_log_suspended(bool is_suspended) override { is_log_suspended_ = is_suspended; }
  // The lag alone takes such a node out of service.
  void set_applier_stalled(bool /*is_stalled*/) override {}
  void handle_log_eviction(LogPosition base_position) override {
    disk_.advance_base(base_position);
  }
  void handle_installed_snapshot(LogPosition position, View view) override;

 private:
  void raise_epoch(Epoch epoch);

  const ReplicaOptions& options_;
  const ProtocolThread& thread_;
  GroupIdentity identity_;
  DiskQueue disk_;
  SequenceNumber stable_;
  SequenceNumber stable_upper_bound_;
  // A new process has no proof, so this starts too old for it to serve.
  MonotonicTime quorum_time_ = thread_.current_time - 2 * options_.max_lag;
  ServiceStatus service_status_;
  NodeId parent_;
  std::string parent_name_;
  MonotonicTime parent_reply_time_;
  MonotonicTime write_time_;
  bool is_log_suspended_ = false;
};

}  // namespace quorate
