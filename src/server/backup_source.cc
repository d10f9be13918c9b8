#include "server/backup_source.h"

#include <algorithm>

#include "replication/recovery.h"

namespace quorate {
namespace {

constexpr std::size_t chunk_size = std::size_t{4} << 20U;
constexpr std::size_t max_checkpoint_count = 4;
constexpr Duration checkpoint_timeout = std::chrono::minutes(2);
constexpr Duration log_pin_timeout = std::chrono::hours(1);
constexpr std::uint64_t pending_checkpoint_id = checkpoint_id_mask;

}  // namespace

LogPosition limit_to_synced_log(const LogState& log, LogPosition applied) {
  // A log that ends in the epoch of a stable entry, and before it, is a prefix of the stable log.
  return log.last_position.epoch == applied.epoch ? std::min(log.last_position, applied) : applied;
}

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

absl::Status check_same_history(const LogState& log, LogPosition applied, LogPosition archived) {
  const bool is_other_history =
      archived.sequence_number > applied.sequence_number
          ? archived.epoch < applied.epoch
          : archived.sequence_number >= log.base_position.sequence_number &&
                contains_position(log, applied) && !contains_position(log, archived);
  return is_other_history
             ? absl::FailedPreconditionError(fmt::format(
                   "the archive ends at position {}, which is not in the node's history: the data "
                   "directories were rolled back",
                   archived))
             : absl::OkStatus();
}

absl::StatusOr<BackupDescription> BackupSource::begin_backup(
    const AdminConnectionToken& connection) {
  release_abandoned_resources();
  if (checkpoints_.size() >= max_checkpoint_count) {
    return absl::ResourceExhaustedError(
        fmt::format("{} backups are already running", checkpoints_.size()));
  }
  // The checkpoint's flush would let the log be evicted before its position is known.
  pin_log_for_backup(
      {.checkpoint_id = pending_checkpoint_id, .state = storage_.get_applied_state()},
      checkpoint_timeout);
  const auto checkpoint = storage_.create_checkpoint();
  log_pins_.erase(pending_checkpoint_id);
  if (!checkpoint.ok()) {
    return checkpoint.status();
  }
  const CheckpointManifest& manifest = (*checkpoint)->get_manifest();
  pin_log_for_backup(manifest, checkpoint_timeout);
  checkpoints_.emplace(
      manifest.checkpoint_id,
      OpenCheckpoint{*checkpoint, clock_.get_monotonic_time(), clock_.get_wall_time(), connection});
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
  const bool is_complete = chunk.ok() && request.offset + chunk->size() == total_size;
  pin_log_for_backup(open.checkpoint->get_manifest(),
                     is_complete ? log_pin_timeout : checkpoint_timeout);
  if (is_complete) {
    backup_time_ = open.creation_time;
  }
  if (is_complete || !chunk.ok()) {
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
  const LogPosition applied = storage_.get_applied_state().position;
  // The state is taken first: an entry that is evicted meanwhile cannot be read either.
  const LogState log_state = log_.get_state();
  const LogPosition committed = limit_to_synced_log(log_state, applied);
  const absl::Status history_status =
      request.last_epoch
          ? check_same_history(log_state, committed,
                               {request.last_epoch, request.first_sequence_number - 1})
          : absl::OkStatus();
  absl::StatusOr<SharedBytes> bytes = SharedBytes();
  if (!history_status.ok()) {
    bytes = history_status;
  } else if (contains_position(log_state, committed)) {
    bytes = read_committed_batches(log_, committed, request.first_sequence_number);
  }
  // A log that cannot continue the archive is of no use to it.
  if (absl::IsNotFound(bytes.status()) || !history_status.ok()) {
    log_pins_.erase(request.archive_id);
  } else {
    log_pins_.erase(request.archive_id & checkpoint_id_mask);
    log_pins_[request.archive_id] = {request.first_sequence_number,
                                     clock_.get_monotonic_time() + log_pin_timeout,
                                     /*has_archiver=*/true};
  }
  update_log_pin();
  // The archiver has synced every entry before the one that it requests.
  if (const auto batch = bytes.ok() ? Batch::parse_prefix(*bytes) : std::nullopt) {
    archive_time_ = batch->get_header().timestamp;
  } else if (bytes.ok() && request.first_sequence_number == applied.sequence_number + 1 &&
             replica_.get_state() == NodeState::synced) {
    archive_time_ = clock_.get_wall_time();
  }
  return bytes;
}

void BackupSource::release_abandoned_resources() {
  const MonotonicTime current_time = clock_.get_monotonic_time();
  std::erase_if(checkpoints_, [&](const auto& entry) {
    return entry.second.connection.expired() ||
           current_time - entry.second.last_use_time > checkpoint_timeout;
  });
  std::erase_if(log_pins_,
                [&](const auto& entry) { return current_time > entry.second.expiry_time; });
  update_log_pin();
}

void BackupSource::pin_log_for_backup(const CheckpointManifest& manifest, Duration timeout) {
  log_pins_[manifest.checkpoint_id & checkpoint_id_mask] = {
      manifest.state.position.sequence_number + 1, clock_.get_monotonic_time() + timeout};
  update_log_pin();
}

void BackupSource::update_log_pin() {
  const SequenceNumber base = log_.get_base_position().sequence_number;
  SequenceNumber archive_pin;
  SequenceNumber backup_pin;
  for (const auto& [id, pin] : log_pins_) {
    SequenceNumber& oldest = pin.has_archiver ? archive_pin : backup_pin;
    if (pin.first_sequence_number > base && (!oldest || pin.first_sequence_number < oldest)) {
      oldest = pin.first_sequence_number;
    }
  }
  replica_.pin_log(archive_pin, backup_pin);
}

}  // namespace quorate
