#include "replication/transfer/checkpoint_leases.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/status_macros.h"
#include "replication/ordering/batch_replay.h"

namespace quorate {
namespace {

constexpr std::uint64_t max_chunk_size = std::uint64_t{16} << 20U;
constexpr std::ptrdiff_t max_backup_count = 4;

absl::StatusOr<std::string> read_whole_chunk(Checkpoint& checkpoint, const CheckpointRead& read,
                                             std::uint64_t total_size) {
  if (read.size > max_chunk_size || read.offset >= total_size) {
    return absl::OutOfRangeError(
        fmt::format("offset={} size={}: expected an offset below {} and a size of at most {}",
                    read.offset, read.size, total_size, max_chunk_size));
  }
  const std::uint64_t size = std::min(read.size, total_size - read.offset);
  std::string bytes;
  while (bytes.size() < size) {
    QUORATE_DECLARE_OR_RETURN(
        part, checkpoint.read_chunk(read.offset + bytes.size(), size - bytes.size()));
    if (bytes.empty()) {
      bytes = std::move(part);
    } else {
      bytes += part;
    }
  }
  checkpoint.release_prefix(read.stored_size);
  return bytes;
}

absl::Status make_released_error(std::uint64_t checkpoint_id) {
  return absl::NotFoundError(fmt::format("checkpoint {} was released", checkpoint_id));
}

}  // namespace

void CheckpointLeases::LogPins::add_pins(SequenceNumber of_node, SequenceNumber of_backup) {
  if (of_node) {
    lower_pin(of_nodes, of_node);
  }
  if (of_backup) {
    lower_pin(of_backups, of_backup);
  }
}

CheckpointLeases::CheckpointLeases(const Dependencies& dependencies) : parts_(dependencies) {
  const LogIndex& log = parts_.group.get_log();
  for (auto& [node, checkpoint] : parts_.storage.take_leased_checkpoints()) {
    const CheckpointManifest& manifest = checkpoint->get_manifest();
    const bool is_installed = node && checkpoint->get_released_size() == manifest.get_total_size();
    // A recovery or a repair of the log may have begun another history.
    if (decode_applied_view(manifest.state).cluster_id != log.get_latest_view().cluster_id ||
        !(is_installed || log.contains(manifest.state.position) ||
          (!node && manifest.state.position < log.get_base_position()))) {
      continue;
    }
    Lease& lease = leases_.emplace_back(Lease{.recipient = {node}});
    start_sending(lease, std::move(checkpoint));
    if (is_installed) {
      lease.phase = Phase::installed;
      lease.first_needed_sequence_number =
          std::max(lease.first_needed_sequence_number, log.get_base_position().sequence_number + 1);
    }
  }
}

CheckpointLeases::~CheckpointLeases() {
  for (const Lease& lease : leases_) {
    if (lease.checkpoint) {
      lease.checkpoint->keep_for_restart();
    }
  }
}

void CheckpointLeases::start_sending(Lease& lease, std::shared_ptr<Checkpoint> checkpoint) const {
  const CheckpointManifest& manifest = checkpoint->get_manifest();
  lease.phase = Phase::sending;
  lease.total_size = manifest.get_total_size();
  lease.first_needed_sequence_number = manifest.state.position.sequence_number + 1;
  lease.checkpoint = std::move(checkpoint);
  renew_lease(lease);
}

void CheckpointLeases::renew_lease(Lease& lease) const {
  lease.expiry_time = parts_.thread.current_time + parts_.options.lease_timeout;
}

void CheckpointLeases::open_lease(const CheckpointRecipient& recipient, Requirements requirements,
                                  ManifestHandler handle_manifest) {
  const NodeId node = recipient.node;
  const auto previous = std::ranges::find_if(
      leases_, [&](const Lease& lease) { return node && lease.recipient.node == node; });
  if (previous != leases_.end()) {
    if (previous->phase == Phase::creating) {
      return;
    }
    const CheckpointManifest& manifest = previous->checkpoint->get_manifest();
    if (previous->phase == Phase::sending &&
        manifest.state.position.sequence_number > requirements.after_sequence_number &&
        manifest.get_base_sequence_number() <= requirements.base_sequence_number &&
        parts_.group.get_log().contains(manifest.state.position)) {
      renew_lease(*previous);
      handle_manifest(&manifest);
      return;
    }
    end_lease(previous);
  }
  if (!node && !make_room_for_backup()) {
    handle_manifest(absl::ResourceExhaustedError(
        fmt::format("{} backups are already running", max_backup_count)));
    return;
  }
  const auto lease = leases_.insert(
      leases_.end(),
      {.recipient = recipient,
       .first_needed_sequence_number = parts_.storage.get_flushed_position().sequence_number + 1});
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage, node,
       base = requirements.base_sequence_number]() -> absl::StatusOr<std::shared_ptr<Checkpoint>> {
        QUORATE_DECLARE_OR_RETURN(checkpoint, storage.create_incremental_checkpoint(base));
        QUORATE_RETURN_IF_ERROR(checkpoint->store_lease(node));
        return checkpoint;
      },
      [this, lease, handle_manifest = std::move(handle_manifest)](
          absl::StatusOr<std::shared_ptr<Checkpoint>> checkpoint) mutable {
        if (checkpoint.ok()) {
          start_sending(*lease, *std::move(checkpoint));
          handle_manifest(&lease->checkpoint->get_manifest());
          return;
        }
        spdlog::warn("cannot create a checkpoint: recipient={} error=\"{}\"",
                     get_recipient_name(lease->recipient.node), checkpoint.status().ToString());
        end_lease(lease);
        handle_manifest(checkpoint.status());
      });
}

bool CheckpointLeases::make_room_for_backup() {
  const auto is_backup = [](const Lease& lease) {
    return !lease.recipient.node && lease.phase != Phase::installed;
  };
  if (std::ranges::count_if(leases_, is_backup) < max_backup_count) {
    return true;
  }
  const auto interrupted = std::ranges::find_if(leases_, [&](const Lease& lease) {
    return is_backup(lease) && lease.checkpoint && lease.recipient.connection.expired();
  });
  if (interrupted == leases_.end()) {
    return false;
  }
  end_lease(interrupted);
  return true;
}

CheckpointLeases::Lease* CheckpointLeases::find_lease(NodeId node, std::uint64_t checkpoint_id) {
  const auto lease = std::ranges::find_if(leases_, [&](const Lease& each) {
    return each.recipient.node == node && each.checkpoint &&
           each.checkpoint->get_manifest().checkpoint_id == checkpoint_id;
  });
  return lease == leases_.end() ? nullptr : &*lease;
}

void CheckpointLeases::read_chunk(const CheckpointRecipient& recipient, const CheckpointRead& read,
                                  ChunkHandler handle_chunk) {
  if (Lease* lease = find_lease(recipient.node, read.checkpoint_id)) {
    lease->recipient = recipient;
    renew_lease(*lease);
  }
  if (read.size == 0) {
    return;
  }
  parts_.budget.add_donation(
      recipient.node,
      [this, recipient, read, handle_chunk = std::move(handle_chunk)]() mutable -> std::size_t {
        const bool has_client_gone = !recipient.node && recipient.connection.expired();
        return has_client_gone ? 0 : start_read(recipient.node, read, std::move(handle_chunk));
      });
}

std::size_t CheckpointLeases::start_read(NodeId node, const CheckpointRead& read,
                                         ChunkHandler handle_chunk) {
  const Lease* lease = find_lease(node, read.checkpoint_id);
  if (lease == nullptr) {
    handle_chunk(make_released_error(read.checkpoint_id));
    return 0;
  }
  const std::uint64_t total_size = lease->total_size;
  parts_.thread.run_async(
      parts_.background_executor,
      [read, total_size, checkpoint = lease->checkpoint,
       handle_chunk = std::move(handle_chunk)]() mutable {
        absl::StatusOr<std::string> chunk = read_whole_chunk(*checkpoint, read, total_size);
        absl::Status status = chunk.status();
        handle_chunk(std::move(chunk));
        return status;
      },
      [this, node, checkpoint_id = read.checkpoint_id](const absl::Status& status) {
        if (Lease* failed_lease = status.ok() ? nullptr : find_lease(node, checkpoint_id)) {
          record_failure(*failed_lease, status);
        }
      });
  return std::min({read.size, max_chunk_size, total_size - std::min(read.offset, total_size)});
}

void CheckpointLeases::record_failure(Lease& lease, const absl::Status& status) const {
  if (lease.phase == Phase::sending) {
    lease.phase = Phase::sending_after_failure;
    spdlog::warn("cannot donate a checkpoint: recipient={} error=\"{}\"",
                 get_recipient_name(lease.recipient.node), status.ToString());
  }
}

absl::StatusOr<std::optional<DataChecksum>> CheckpointLeases::read_checksum(
    NodeId node, std::uint64_t checkpoint_id) {
  Lease* lease = find_lease(node, checkpoint_id);
  if (lease == nullptr) {
    return make_released_error(checkpoint_id);
  }
  renew_lease(*lease);
  absl::StatusOr<std::optional<DataChecksum>> checksum = lease->checkpoint->get_checksum();
  if (!checksum.ok()) {
    record_failure(*lease, checksum.status());
  }
  return checksum;
}

void CheckpointLeases::cancel_lease(NodeId node, std::uint64_t checkpoint_id) {
  if (const Lease* lease = find_lease(node, checkpoint_id)) {
    end_lease(std::ranges::find(leases_, lease, [](const Lease& each) { return &each; }));
  }
}

void CheckpointLeases::update_backup(std::uint64_t checkpoint_id, bool is_complete,
                                     ManifestHandler handle_manifest) {
  Lease* lease = find_lease({}, checkpoint_id);
  if (lease == nullptr) {
    handle_manifest(make_released_error(checkpoint_id));
    return;
  }
  handle_manifest(&lease->checkpoint->get_manifest());
  if (!is_complete) {
    renew_lease(*lease);
    return;
  }
  lease->phase = Phase::installed;
  lease->expiry_time = parts_.thread.current_time + parts_.options.transfer_timeout;
  parts_.background_executor.post([checkpoint = std::move(lease->checkpoint)] {});
}

CheckpointLeases::LogPins CheckpointLeases::update_leases() {
  LogPins pins;
  for (auto lease = leases_.begin(); lease != leases_.end();) {
    const NodeId node = lease->recipient.node;
    if (lease->phase != Phase::creating &&
        (parts_.thread.current_time > lease->expiry_time ||
         (node ? !track_node(*lease) : lease->phase == Phase::sending_after_failure))) {
      lease = end_lease(lease);
    } else {
      const bool is_view_node =
          node && parts_.group.classify_recipient(node) == RecipientKind::view_node;
      lower_pin(is_view_node ? pins.of_nodes : pins.of_backups,
                lease->first_needed_sequence_number);
      ++lease;
    }
  }
  return pins;
}

bool CheckpointLeases::track_node(Lease& lease) {
  const TransferContext& group = parts_.group;
  const NodeId node = lease.recipient.node;
  if (group.classify_recipient(node) == RecipientKind::removed) {
    return false;
  }
  const TransferPeer peer = group.find_transfer_peer(node).value_or(TransferPeer{});
  const SequenceNumber next_sequence_number = peer.applied_sequence_number + 1;
  if (next_sequence_number >= lease.first_needed_sequence_number) {
    if (peer.is_synced) {
      return false;
    }
    if (std::exchange(lease.phase, Phase::installed) != Phase::installed) {
      parts_.background_executor.post([checkpoint = lease.checkpoint, size = lease.total_size] {
        checkpoint->release_prefix(size);
      });
    }
    if (std::exchange(lease.first_needed_sequence_number, next_sequence_number) !=
        next_sequence_number) {
      renew_lease(lease);
    }
  }
  // Only a nearly full disk evicts a pinned range, and the checkpoint is what fills it.
  const bool has_lost_range =
      lease.first_needed_sequence_number <= group.get_log().get_base_position().sequence_number;
  if (has_lost_range && lease.phase != Phase::installed) {
    spdlog::warn("ending a snapshot transfer, because the log after it is evicted: joiner={}",
                 group.get_node_name(node));
  }
  return !has_lost_range;
}

std::list<CheckpointLeases::Lease>::iterator CheckpointLeases::end_lease(
    std::list<Lease>::iterator lease) {
  // Destroying a checkpoint deletes files.
  parts_.background_executor.post([checkpoint = std::move(lease->checkpoint)] {});
  return leases_.erase(lease);
}

std::string CheckpointLeases::get_recipient_name(NodeId node) const {
  return node ? parts_.group.get_node_name(node) : "backup";
}

}  // namespace quorate
