#include "server/backup_source.h"

#include <algorithm>

#include "replication/recovery/recovery.h"

namespace quorate {
namespace {

constexpr std::size_t chunk_size = std::size_t{4} << 20U;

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

void BackupSource::record_complete_backup(std::uint64_t checkpoint_id, const StorageState& state) {
  log_pins_.set_pin(checkpoint_id & checkpoint_id_mask, state.position.sequence_number + 1,
                    /*has_archiver=*/false);
  update_log_pin();
  log_pins_.wait_until_stored();
  backup_time_ = latest_start_.first == checkpoint_id ? latest_start_.second : state.timestamp;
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
    log_pins_.remove_pin(request.archive_id);
  } else {
    if (const std::uint64_t backup_id = request.archive_id & checkpoint_id_mask;
        backup_id != request.archive_id) {
      log_pins_.remove_pin(backup_id);
    }
    log_pins_.set_pin(request.archive_id, request.first_sequence_number, /*has_archiver=*/true);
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
  log_pins_.expire_pins();
  update_log_pin();
}

void BackupSource::update_log_pin() {
  const auto pins = log_pins_.find_oldest_pins(log_.get_base_position().sequence_number);
  replica_.pin_log(pins.of_archivers, pins.of_backups);
}

}  // namespace quorate
