#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "group/log_owner.h"
#include "replication/applier.h"
#include "replication/message_sender.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/transfer/donor_change_policy.h"
#include "replication/transfer/transfer_progress.h"
#include "storage/storage.h"

namespace quorate {

// What a snapshot has staged, and how fast this process has received its part of that.
struct SnapshotEffort {
  std::uint64_t staged_size = 0;
  std::uint64_t received_size = 0;
  Duration receiving_duration{0};
};

// How long to wait for an absent donor before starting again with another: as long as it would take
// to receive the staged bytes again, which at most doubles the cost of the better choice.
[[nodiscard]] Duration compute_donor_timeout(const ReplicaOptions& options,
                                             const SnapshotEffort& effort);

// The base for an incremental checkpoint; zero if the storage cannot be one.
[[nodiscard]] SnapshotBase find_snapshot_base(const Storage& storage, const Applier& applier);

// Receives one checkpoint from one donor, stages it beside the current data, and installs it.
// Held by shared_ptr, because its disk tasks may outlive an abandoned transfer.
class SnapshotReceiver : public std::enable_shared_from_this<SnapshotReceiver> {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    const TransferContext& group;
    const MessageSender& sender;
    Storage& storage;
    Executor& background_executor;
  };

  // staged_size is what an earlier process received from `donor`.
  SnapshotReceiver(const Dependencies& dependencies, Applier& applier, TransferProgress& progress,
                   NodeId donor, const ManifestRequest& request, std::uint64_t staged_size);

  void send_due_requests();
  void handle_reply(const ManifestReply& reply);
  void handle_reply(const ChunkReply& reply);
  void handle_reply(const CheckpointChecksumReply& reply);

  // True if the donor has not answered for a few seconds.
  [[nodiscard]] bool is_donor_silent() const;
  void abandon_donor() { finish_transfer(absl::UnavailableError("the donor stopped answering")); }
  // Ends the transfer, and lets the donor delete its checkpoint.
  void release_checkpoint();
  // Nullopt unless chunks are being received, from a donor that is reachable or has just answered.
  [[nodiscard]] std::optional<TransferSample> get_sample() const;
  // Returns the bytes that have arrived since the previous call.
  [[nodiscard]] std::uint64_t take_received_size() {
    return effort_.received_size - std::exchange(taken_size_, effort_.received_size);
  }

  [[nodiscard]] NodeId get_donor() const { return donor_; }
  // Of the donor's checkpoint; zero until its manifest has arrived.
  [[nodiscard]] SequenceNumber get_checkpoint_sequence_number() const {
    return manifest_.state.position.sequence_number;
  }
  // Set once the transfer has ended.
  [[nodiscard]] const std::optional<absl::Status>& get_result() const { return result_; }
  // Whether it ended because the checkpoint fits the disk only without the current data.
  [[nodiscard]] bool is_blocked_by_current_data() const {
    return phase_ == Phase::receiving && !is_incremental_ && result_ &&
           absl::IsResourceExhausted(*result_);
  }
  // Whether it ended because this node cannot store or use an incremental checkpoint.
  [[nodiscard]] bool needs_full_checkpoint() const {
    return is_incremental_ && result_ && !result_->ok() && !absl::IsUnavailable(*result_);
  }

 private:
  enum class Phase : std::uint8_t {
    awaiting_manifest,
    preparing,
    receiving,
    // An incremental checkpoint is combined with the storage's files, and both nodes read all rows.
    comparing,
    installing
  };

  void record_reply();
  [[nodiscard]] bool is_donor_reachable() const;
  void check_donor();
  void request_chunks();
  void stage_received_chunks();
  [[nodiscard]] bool awaits_donor() const;
  void compare_checksums();
  void install_checkpoint();
  void finish_transfer(absl::Status status);

  Dependencies parts_;
  Applier& applier_;
  TransferProgress& progress_;
  NodeId donor_;
  ManifestRequest manifest_request_;
  std::uint64_t request_size_;
  std::uint64_t window_size_;
  Phase phase_ = Phase::awaiting_manifest;
  CheckpointManifest manifest_;
  bool is_incremental_ = false;
  std::optional<DataChecksum> donor_checksum_;
  // When to poll the donor and the storage for their checksums. Nullopt during a poll.
  std::optional<MonotonicTime> comparison_time_ = MonotonicTime();
  std::uint64_t total_size_ = 0;
  // staged_offset_ <= received_offset_ <= requested_offset_
  std::uint64_t staged_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t requested_offset_ = 0;
  std::map<std::uint64_t, SharedBytes> early_chunks_;
  // Of the latest probe, until it is answered. No chunk is requested meanwhile.
  std::optional<std::uint64_t> probe_offset_;
  SnapshotEffort effort_;
  std::uint64_t taken_size_ = 0;
  // The part of the time since the last reply in which another donor could have served.
  Duration waited_duration_{0};
  MonotonicTime last_check_time_ = parts_.thread.current_time;
  MonotonicTime last_chunk_time_ = parts_.thread.current_time;
  MonotonicTime last_reply_time_;
  MonotonicTime resend_time_;
  std::optional<absl::Status> result_;
};

}  // namespace quorate
