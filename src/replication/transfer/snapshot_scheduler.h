#pragma once

#include <memory>
#include <optional>

#include "replication/transfer/donor_selector.h"
#include "replication/transfer/snapshot_receiver.h"

namespace quorate {

// Decides when this node takes a snapshot, and from whom: because no peer has the log that it
// lacks, or to drive a StorageReplacement. It prefers to resume the transfer of an earlier process.
class SnapshotScheduler {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    const MessageSender& sender;
    Storage& storage;
    Executor& background_executor;
  };

  SnapshotScheduler(const Dependencies& dependencies, Applier& applier, TransferProgress& progress,
                    DonorSelector& donors, absl::AnyInvocable<void()> request_data_discard);

  void replace_storage_if_needed();
  // Returns false if there is no donor yet. Precondition: !is_receiving().
  bool start_snapshot_for_missing_log();
  void advance_snapshot();
  void handle_reply(NodeId donor, const auto& reply) {
    if (receiver_ && receiver_->get_donor() == donor) {
      receiver_->handle_reply(reply);
    }
  }

  [[nodiscard]] bool is_receiving() const { return receiver_ != nullptr; }

 private:
  [[nodiscard]] StorageCondition get_condition() const {
    return applier_.get_replacement().get_condition();
  }
  // Nullopt also while the donor of the staged checkpoint is worth waiting for.
  [[nodiscard]] std::optional<NodeId> select_donor(SequenceNumber after_sequence_number,
                                                   bool requires_intact_donor);
  // True if the damaged storage, which still serves most reads, can be taken out of service.
  [[nodiscard]] bool can_suspend_storage() const;
  // Defers the replacement, and returns false, unless a second copy of the storage fits the disk.
  bool check_disk_space();
  void defer_replacement(Duration min_delay);
  void start_snapshot(NodeId donor, SequenceNumber after_sequence_number);
  // Begins again with another donor if that will finish sooner.
  void change_slow_donor();
  // True if this node can serve again without waiting for a silent donor.
  [[nodiscard]] bool has_alternative();
  // Lets a lost storage's log be evicted, as far as the donor's checkpoint supersedes it.
  void release_superseded_log();
  // Applies the log to a discarded storage after all, if no node can supply a checkpoint.
  void await_donor_for_discarded_storage();
  void handle_failure(const absl::Status& status);

  Dependencies parts_;
  Applier& applier_;
  TransferProgress& progress_;
  DonorSelector& donors_;
  absl::AnyInvocable<void()> request_data_discard_;
  std::shared_ptr<SnapshotReceiver> receiver_;
  DonorChangePolicy change_policy_{parts_.options};
  // An incremental snapshot has failed on this node, and no snapshot has been installed since.
  bool needs_full_snapshot_ = false;
  // What an earlier process staged, until this one starts a transfer.
  std::optional<StagedCheckpoint> staged_ = parts_.storage.read_staged_checkpoint();
  // When another donor than that of staged_ was first available.
  std::optional<MonotonicTime> other_donor_time_;
  MonotonicTime suspension_time_ = parts_.thread.current_time;
  // When a discarded storage last had a possible donor, or no sequencer that could show one.
  MonotonicTime donor_time_ = parts_.thread.current_time;
  Duration retry_delay_{0};
  MonotonicTime retry_time_;
};

}  // namespace quorate
