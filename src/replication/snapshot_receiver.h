#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "group/group_member.h"
#include "replication/applier.h"
#include "replication/message_sender.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/transfer_progress.h"
#include "storage/storage.h"

namespace quorate {

// Receives one checkpoint from one donor, stages it beside the current data, and installs it.
// Held by shared_ptr, because its disk tasks may outlive an abandoned transfer.
class SnapshotReceiver : public std::enable_shared_from_this<SnapshotReceiver> {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    GroupMember& group;
    const MessageSender& sender;
    Storage& storage;
    Executor& background_executor;
  };

  // The checkpoint must be later than after_sequence_number.
  SnapshotReceiver(const Dependencies& dependencies, Applier& applier, TransferProgress& progress,
                   NodeId donor, SequenceNumber after_sequence_number);

  void send_due_requests();
  void handle_reply(const ManifestReply& reply);
  void handle_reply(const ChunkReply& reply);

  [[nodiscard]] NodeId get_donor() const { return donor_; }
  // Set once the transfer has ended.
  [[nodiscard]] const std::optional<absl::Status>& get_result() const { return result_; }
  // Whether it ended because the checkpoint fits the disk only without the current data.
  [[nodiscard]] bool is_blocked_by_current_data() const {
    return phase_ == Phase::receiving && result_ && absl::IsResourceExhausted(*result_);
  }

 private:
  enum class Phase : std::uint8_t { awaiting_manifest, preparing, receiving, installing };

  void request_chunks();
  void stage_received_chunks();
  void finish_transfer(absl::Status status);

  Dependencies parts_;
  Applier& applier_;
  TransferProgress& progress_;
  NodeId donor_;
  SequenceNumber after_sequence_number_;
  std::uint64_t request_size_;
  std::uint64_t window_size_;
  Phase phase_ = Phase::awaiting_manifest;
  CheckpointManifest manifest_;
  std::uint64_t total_size_ = 0;
  // staged_offset_ <= received_offset_ <= requested_offset_
  std::uint64_t staged_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t requested_offset_ = 0;
  std::map<std::uint64_t, SharedBytes> early_chunks_;
  // Of the latest probe, until it is answered. No chunk is requested meanwhile.
  std::optional<std::uint64_t> probe_offset_;
  MonotonicTime donor_loss_time_;
  MonotonicTime last_reply_time_;
  MonotonicTime resend_time_;
  std::optional<absl::Status> result_;
};

}  // namespace quorate
