#pragma once

// Requests on the administrative connection. The bytes are encode(admin_protocol_version,
// AdminRequest); each request names the type that its response encodes.

#include <optional>
#include <string>
#include <variant>

#include "common/codec.h"
#include "group/view.h"
#include "storage/storage.h"

namespace quorate {

inline constexpr std::uint32_t admin_protocol_version = 1;

struct EmptyMessage {
  void serialize(auto& /*archive*/) {}
};

// The response is the document of GET /status.
struct StatusRequest : EmptyMessage {
  using Response = std::string;
};

// The response is the entry that created the catalog.
struct InitializeRequest {
  using Response = SequenceNumber;
  std::string admin_password;
  void serialize(auto& archive) { archive(admin_password); }
};

// The response is the entry that changed the password.
struct ResetPasswordRequest {
  using Response = SequenceNumber;
  std::string admin_password;
  void serialize(auto& archive) { archive(admin_password); }
};

// The response is an entry after every commit that was acknowledged before the request.
struct BarrierRequest : EmptyMessage {
  using Response = SequenceNumber;
};

// Makes every synced node compute its checksum. The response is the marker's entry.
struct StartVerifyRequest {
  using Response = SequenceNumber;
  std::uint64_t comparison_id = 0;
  void serialize(auto& archive) { archive(comparison_id); }
};

struct ChecksumResult {
  SequenceNumber sequence_number;
  DataChecksum checksum;
  // Not empty if the data cannot be read.
  std::string error;
  // Indexes that differ from their rows. Checksums cover index entries, so only the node that
  // started the comparison looks for these.
  std::vector<std::string> index_problems;

  [[nodiscard]] bool has_same_data(const ChecksumResult& other) const {
    return sequence_number == other.sequence_number && checksum == other.checksum &&
           error == other.error;
  }
  void serialize(auto& archive) { archive(sequence_number, checksum, error, index_problems); }
};

// The response is nullopt while the computation runs. NotFound if it has not begun.
struct ChecksumRequest {
  using Response = std::optional<ChecksumResult>;
  std::uint64_t comparison_id = 0;
  void serialize(auto& archive) { archive(comparison_id); }
};

// Adds or replaces the node, or removes it. Only the sequencer accepts it. Idempotent.
struct ChangeNodeRequest {
  using Response = EmptyMessage;
  NodeDescriptor node;
  bool is_removal = false;
  void serialize(auto& archive) { archive(node, is_removal); }
};

// The response is the new certificate's expiry time.
struct ReloadCertificatesRequest : EmptyMessage {
  using Response = WallTime;
};

struct BackupDescription {
  ClusterId cluster_id;
  CheckpointManifest manifest;
  void serialize(auto& archive) { archive(cluster_id, manifest); }
};

struct BeginBackupRequest : EmptyMessage {
  using Response = BackupDescription;
};

// Also has the files' modification times.
struct IncrementalBackupDescription : BackupDescription {
  void serialize(auto& archive) {
    BackupDescription::serialize(archive);
    for (CheckpointFile& file : manifest.files) {
      archive(file.modification_time);
    }
  }
};

struct BeginIncrementalBackupRequest : EmptyMessage {
  using Response = IncrementalBackupDescription;
};

// The response is the next bytes of the checkpoint. NotFound if they have been released.
struct ReadBackupRequest {
  using Response = SharedBytes;
  std::uint64_t checkpoint_id = 0;
  std::uint64_t offset = 0;
  // See CheckpointRead.
  std::uint64_t size = 0;
  std::uint64_t stored_size = 0;
  void serialize(auto& archive) { archive(checkpoint_id, offset, size, stored_size); }
};

// Keeps the checkpoint from expiring, or with is_complete releases it.
struct UpdateBackupRequest {
  using Response = EmptyMessage;
  std::uint64_t checkpoint_id = 0;
  bool is_complete = false;
  void serialize(auto& archive) { archive(checkpoint_id, is_complete); }
};

// An archive_id has these bits of its backup's checkpoint_id. The others tell its copies apart.
inline constexpr std::uint64_t checkpoint_id_mask = 0xFFFF'FFFF'0000'0000;

// The response is the next applied batches; empty if there is none yet. NotFound if evicted, and
// FailedPrecondition if the node holds another history than the archive.
struct ReadLogRequest {
  using Response = SharedBytes;
  ClusterId cluster_id;
  SequenceNumber first_sequence_number;
  // Of the archive's last entry. Zero omits both fields.
  Epoch last_epoch;
  // A node keeps one log pin for each.
  std::uint64_t archive_id = 0;
  void serialize(auto& archive) {
    archive(cluster_id, first_sequence_number);
    if (archive.has_trailing_fields(static_cast<bool>(last_epoch))) {
      archive(last_epoch, archive_id);
    }
  }
};

// The response is whether row expiry was paused.
struct ResumeExpiryRequest {
  using Response = bool;
  // The expiry clock skips ahead to it. Needs release 0.6 or later.
  std::optional<WallTime> target_time;
  void serialize(auto& archive) {
    if (archive.has_trailing_fields(target_time.has_value())) {
      archive(target_time);
    }
  }
};

// The operator attests that the node's disk was not restored. The response is whether the node was
// already confirmed.
struct ConfirmNodeRequest : EmptyMessage {
  using Response = bool;
};

// The response names the changed keys.
struct ReloadConfigurationRequest : EmptyMessage {
  using Response = std::string;
};

// Stops serving clients, and responds once their sessions have ended; or serves them again.
struct DrainNodeRequest {
  using Response = EmptyMessage;
  bool is_drained = false;
  void serialize(auto& archive) { archive(is_drained); }
};

// Only the sequencer accepts it. See GroupMember::move_sequencer().
struct MoveSequencerRequest {
  using Response = EmptyMessage;
  std::string node_name;
  void serialize(auto& archive) { archive(node_name); }
};

// Removes some of the audit events before `time`. The response is their number.
struct PruneAuditEventsRequest {
  using Response = std::uint64_t;
  WallTime time;
  void serialize(auto& archive) { archive(time); }
};

// Adds or replaces the node of kind "replica", or removes it. Idempotent. The response is an entry
// at which the registry has the change.
struct ChangeReplicaRequest {
  using Response = SequenceNumber;
  NodeDescriptor node;
  bool is_removal = false;
  bool is_read_only = false;

  void serialize(auto& archive) { archive(node, is_removal, is_read_only); }
};

using AdminRequest =
    std::variant<StatusRequest, InitializeRequest, StartVerifyRequest, ChecksumRequest,
                 ChangeNodeRequest, ReloadCertificatesRequest, BeginBackupRequest,
                 ReadBackupRequest, ReadLogRequest, BarrierRequest, ResetPasswordRequest,
                 ResumeExpiryRequest, ConfirmNodeRequest, UpdateBackupRequest,
                 ReloadConfigurationRequest, DrainNodeRequest, MoveSequencerRequest,
                 PruneAuditEventsRequest, BeginIncrementalBackupRequest, ChangeReplicaRequest>;

}  // namespace quorate
