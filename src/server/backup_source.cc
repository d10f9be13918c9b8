#include "server/backup_source.h"

#include "replication/recovery.h"

namespace quorate {
namespace {

constexpr std::size_t chunk_size = std::size_t{4} << 20U;
constexpr std::size_t max_checkpoint_count = 4;
constexpr Duration checkpoint_timeout = std::chrono::minutes(2);
constexpr Duration log_pin_timeout = std::chrono::hours(1);

}  // namespace

// Applied entries are stable, so no later epoch can replace them. A log that lacks the last one
// awaits its reset after a snapshot, and may hold a deposed sequencer's entries.
absl::StatusOr<SharedBytes> read_committed_batches(const Log& log, LogPosition applied,
                                                   SequenceNumber first_sequence_number) {
  if (first_sequence_number > applied.sequence_number ||
      !contains_position(log.get_state(), applied)) {
    return SharedBytes();
  }
  const absl::StatusOr<SharedBytes> bytes = log.read(first_sequence_number, chunk_size);
  return bytes.ok() ? truncate_batches(*bytes, applied.sequence_number) : bytes;
}

absl::StatusOr<BackupDescription> BackupSource::begin_backup() {
  if (checkpoints_.size() >= max_checkpoint_count) {
    return absl::ResourceExhaustedError(
        fmt::format("{} backups are already running", checkpoints_.size()));
  }
  const auto checkpoint = storage_.create_checkpoint();
  if (!checkpoint.ok()) {
    return checkpoint.status();
  }
  const CheckpointManifest& manifest = (*checkpoint)->get_manifest();
  checkpoints_.emplace(
      manifest.checkpoint_id,
      OpenCheckpoint{*checkpoint, clock_.get_monotonic_time(), clock_.get_wall_time()});
  return BackupDescription{replica_.get_status().view.cluster_id, manifest};
}

absl::StatusOr<std::string> BackupSource::read_backup(const ReadBackupRequest& request) {
  const auto iterator = checkpoints_.find(request.checkpoint_id);
  if (iterator == checkpoints_.end()) {
    return absl::NotFoundError(fmt::format("checkpoint {} was released", request.checkpoint_id));
  }
  OpenCheckpoint& open = iterator->second;
  const std::uint64_t total_size = open.checkpoint->get_manifest().get_total_size();
  if (request.offset >= total_size) {
    return absl::OutOfRangeError(
        fmt::format("offset={} is not below total_size={}", request.offset, total_size));
  }
  open.last_use_time = clock_.get_monotonic_time();
  open.checkpoint->release_prefix(request.offset);
  absl::StatusOr<std::string> chunk = open.checkpoint->read_chunk(request.offset, chunk_size);
  if (!chunk.ok() || request.offset + chunk->size() == total_size) {
    if (chunk.ok()) {
      backup_time_ = open.creation_time;
    }
    checkpoints_.erase(iterator);
  }
  return chunk;
}

absl::StatusOr<SharedBytes> BackupSource::read_log(const ReadLogRequest& request) {
  const ClusterId cluster_id = replica_.get_status().view.cluster_id;
  if (request.cluster_id != cluster_id) {
    return absl::FailedPreconditionError(fmt::format(
        "the backup has cluster_id={}, the node cluster_id={}", request.cluster_id, cluster_id));
  }
  replica_.pin_log(request.first_sequence_number);
  last_log_read_time_ = clock_.get_monotonic_time();
  const LogPosition applied = storage_.get_applied_state().position;
  absl::StatusOr<SharedBytes> bytes =
      read_committed_batches(log_, applied, request.first_sequence_number);
  // The archiver has synced every entry before the one that it requests.
  if (const auto batch = bytes.ok() ? Batch::parse_prefix(*bytes) : std::nullopt) {
    archive_time_ = batch->get_header().timestamp;
  } else if (request.first_sequence_number > applied.sequence_number &&
             replica_.get_state() == NodeState::synced) {
    archive_time_ = clock_.get_wall_time();
  }
  return bytes;
}

void BackupSource::release_abandoned_resources() {
  const MonotonicTime current_time = clock_.get_monotonic_time();
  std::erase_if(checkpoints_, [&](const auto& entry) {
    return current_time - entry.second.last_use_time > checkpoint_timeout;
  });
  if (last_log_read_time_ && current_time - *last_log_read_time_ > log_pin_timeout) {
    last_log_read_time_.reset();
    replica_.pin_log({});
  }
}

}  // namespace quorate
