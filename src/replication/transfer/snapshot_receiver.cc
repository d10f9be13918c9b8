#include "replication/transfer/snapshot_receiver.h"

#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "common/status_macros.h"

namespace quorate {
namespace {

// A reply leaves the donor as one burst of packets and reaches the joiner's disk as one write, so
// the rate limit spreads many small ones. See journal/snapshot-transfer.md.
constexpr std::uint64_t min_request_size = std::uint64_t{128} << 10U;
constexpr std::uint64_t max_request_size = std::uint64_t{512} << 10U;
constexpr std::uint64_t max_requests_per_second = 1600;
// The rate that is assumed until one has been measured, as a share of the limit.
constexpr double assumed_rate_share = 0.125;
// Replies arrive in order, so that to a probe tells lost chunks from delayed ones. Requesting the
// delayed ones again would congest a slow link for good.
constexpr std::uint64_t probe_size = 1;
// In units of transfer_timeout. It covers the restart of a donor's process.
constexpr int min_donor_timeout_factor = 5;

}  // namespace

Duration compute_donor_timeout(const ReplicaOptions& options, const SnapshotEffort& effort) {
  const double bytes_per_second =
      effort.receiving_duration > Duration::zero() && effort.received_size > 0
          ? static_cast<double>(effort.received_size) / to_seconds(effort.receiving_duration)
          : assumed_rate_share * static_cast<double>(options.transfer_bytes_per_second);
  const std::chrono::duration<double> duration(
      std::min(static_cast<double>(effort.staged_size) / bytes_per_second,
               to_seconds(options.lease_timeout)));
  return std::max(std::chrono::duration_cast<Duration>(duration),
                  min_donor_timeout_factor * options.transfer_timeout);
}

SnapshotBase find_snapshot_base(const Storage& storage, const Applier& applier) {
  const SequenceNumber sequence_number =
      std::min(storage.get_flushed_position().sequence_number, applier.get_sequence_number());
  const std::optional<EpochOpening> opening =
      find_epoch_opening(applier.get_view().epoch_history, sequence_number);
  const bool is_allowed = applier.get_replacement().get_condition() == StorageCondition::intact &&
                          applier.get_cluster_version() >= ClusterVersion::v6;
  return is_allowed && opening ? SnapshotBase{sequence_number, *opening} : SnapshotBase{};
}

SnapshotReceiver::SnapshotReceiver(const Dependencies& dependencies, Applier& applier,
                                   TransferProgress& progress, NodeId donor,
                                   const ManifestRequest& request, std::uint64_t staged_size)
    : parts_(dependencies),
      applier_(applier),
      progress_(progress),
      donor_(donor),
      manifest_request_(request),
      request_size_(std::min<std::uint64_t>(
          parts_.options.transfer_chunk_size,
          std::clamp(parts_.options.transfer_bytes_per_second / max_requests_per_second,
                     min_request_size, max_request_size))),
      window_size_(ChunkRequest::window_chunk_count * parts_.options.transfer_chunk_size),
      effort_{.staged_size = staged_size},
      last_reply_time_(parts_.thread.current_time) {}

void SnapshotReceiver::send_due_requests() {
  if (result_) {
    return;
  }
  const ReplicaOptions& options = parts_.options;
  if (phase_ == Phase::comparing) {
    compare_checksums();
  }
  if (!awaits_donor()) {
    // Installing a large checkpoint may outlast the donor's lease, and the log after it is needed
    // next.
    if (parts_.thread.current_time >= resend_time_) {
      resend_time_ = parts_.thread.current_time + options.transfer_timeout;
      parts_.sender.send_message(donor_, ChunkRequest{manifest_.checkpoint_id, staged_offset_, 0});
    }
    return;
  }
  const MonotonicTime current_time = parts_.thread.current_time;
  check_donor();
  if (result_) {
    return;
  }
  if (current_time >= resend_time_) {
    resend_time_ = current_time + options.transfer_timeout;
    if (phase_ == Phase::awaiting_manifest) {
      parts_.sender.send_message(donor_, manifest_request_);
    } else if (requested_offset_ > received_offset_) {
      probe_offset_ = received_offset_;
      parts_.sender.send_message(donor_,
                                 ChunkRequest{manifest_.checkpoint_id, *probe_offset_, probe_size});
    }
  }
  if (phase_ != Phase::receiving) {
    return;
  }
  request_chunks();
  if (staged_offset_ == total_size_) {
    QUORATE_ASSERT(
        manifest_.state.position.sequence_number > manifest_request_.after_sequence_number,
        "the checkpoint at position={} is not after sequence_number={}", manifest_.state.position,
        manifest_request_.after_sequence_number);
    if (is_incremental_) {
      phase_ = Phase::comparing;
    } else {
      install_checkpoint();
    }
  }
}

bool SnapshotReceiver::awaits_donor() const {
  return phase_ == Phase::awaiting_manifest || phase_ == Phase::receiving ||
         (phase_ == Phase::comparing && !donor_checksum_);
}

void SnapshotReceiver::compare_checksums() {
  if (!comparison_time_ || parts_.thread.current_time < *comparison_time_) {
    return;
  }
  comparison_time_.reset();
  if (!donor_checksum_) {
    parts_.sender.send_message(donor_, CheckpointChecksumRequest{manifest_.checkpoint_id});
  }
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage, checksum = donor_checksum_] {
        return storage.combine_staged_checkpoint(checksum);
      },
      [this, self = shared_from_this()](const absl::StatusOr<bool>& is_equal) {
        comparison_time_ = parts_.thread.current_time + parts_.options.resend_timeout;
        if (!is_equal.ok()) {
          finish_transfer(is_equal.status());
        } else if (*is_equal && !result_) {
          install_checkpoint();
        }
      });
}

void SnapshotReceiver::handle_reply(const CheckpointChecksumReply& reply) {
  if (phase_ != Phase::comparing || donor_checksum_ ||
      reply.checkpoint_id != manifest_.checkpoint_id) {
    return;
  }
  record_reply();
  donor_checksum_ = reply.checksum;
  if (reply.is_refused) {
    finish_transfer(absl::UnavailableError("the donor has no checksum of the checkpoint"));
  }
}

// Beginning a complete stream again verifies its files. On the apply thread, that would count as a
// stall.
void SnapshotReceiver::install_checkpoint() {
  phase_ = Phase::installing;
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage, manifest = manifest_] { return storage.begin_staging(manifest); },
      [this, self = shared_from_this()](const absl::StatusOr<std::uint64_t>& offset) {
        if (!offset.ok()) {
          finish_transfer(offset.status());
        } else if (!result_) {
          applier_.install_checkpoint(manifest_.state.position, [self](absl::Status status) {
            self->finish_transfer(std::move(status));
          });
        }
      });
}

void SnapshotReceiver::record_reply() {
  last_reply_time_ = last_check_time_ = parts_.thread.current_time;
  waited_duration_ = Duration::zero();
}

bool SnapshotReceiver::is_donor_reachable() const {
  return parts_.group.find_transfer_peer(donor_).value_or(TransferPeer{}).is_reachable;
}

bool SnapshotReceiver::is_donor_silent() const {
  return awaits_donor() &&
         parts_.thread.current_time - last_reply_time_ > 2 * parts_.options.transfer_timeout;
}

void SnapshotReceiver::release_checkpoint() {
  parts_.sender.send_message(
      donor_, ChunkRequest{manifest_.checkpoint_id, ChunkRequest::release_offset, 0});
  finish_transfer(absl::CancelledError("another donor is faster"));
}

std::optional<TransferSample> SnapshotReceiver::get_sample() const {
  const bool is_donor_absent =
      !is_donor_reachable() &&
      parts_.thread.current_time - last_reply_time_ > parts_.options.transfer_timeout;
  if (result_ || phase_ != Phase::receiving || is_donor_absent ||
      !parts_.group.has_live_sequencer()) {
    return std::nullopt;
  }
  // A slow local disk fills the window with chunks that have arrived.
  return TransferSample{
      .donor = donor_,
      .staged_size = staged_offset_,
      .remaining_size = total_size_ - staged_offset_,
      .is_waiting = requested_offset_ - received_offset_ > received_offset_ - staged_offset_};
}

void SnapshotReceiver::check_donor() {
  const MonotonicTime current_time = parts_.thread.current_time;
  const Duration elapsed = current_time - std::exchange(last_check_time_, current_time);
  // Without a sequencer this node is probably the one that is cut off, and after a long gap between
  // two steps it is the one that was paused.
  if (parts_.group.has_live_sequencer() && elapsed < parts_.options.transfer_timeout) {
    waited_duration_ += elapsed;
  }
  // A reachable donor may be flushing its storage, or behind a congested link.
  const bool is_reachable = is_donor_reachable();
  if (waited_duration_ > std::max(compute_donor_timeout(parts_.options, effort_),
                                  is_reachable ? parts_.options.pin_timeout : Duration::zero()) ||
      current_time - last_reply_time_ > parts_.options.lease_timeout) {
    abandon_donor();
  }
}

void SnapshotReceiver::request_chunks() {
  QUORATE_ASSERT(staged_offset_ <= received_offset_ && received_offset_ <= requested_offset_,
                 "staged_offset={}, received_offset={} and requested_offset={} do not ascend",
                 staged_offset_, received_offset_, requested_offset_);
  const std::uint64_t end_offset = std::min(total_size_, staged_offset_ + window_size_);
  while (!probe_offset_ && requested_offset_ < total_size_ && !progress_.is_rate_limited()) {
    const std::uint64_t size = std::min(request_size_, total_size_ - requested_offset_);
    if (requested_offset_ + size > end_offset) {
      break;
    }
    if (!early_chunks_.contains(requested_offset_)) {
      parts_.sender.send_message(donor_,
                                 ChunkRequest{manifest_.checkpoint_id, requested_offset_, size});
      progress_.charge_rate_limit(size);
    }
    requested_offset_ += size;
  }
}

void SnapshotReceiver::handle_reply(const ManifestReply& reply) {
  if (phase_ != Phase::awaiting_manifest) {
    return;
  }
  if (!reply.manifest) {
    finish_transfer(absl::UnavailableError("the donor has no checkpoint to offer"));
    return;
  }
  // A delayed reply to an earlier transfer's request.
  if (reply.manifest->state.position.sequence_number <= manifest_request_.after_sequence_number ||
      reply.manifest->get_base_sequence_number() > manifest_request_.base.sequence_number) {
    return;
  }
  phase_ = Phase::preparing;
  manifest_ = *reply.manifest;
  total_size_ = manifest_.get_total_size();
  if (const SequenceNumber base = manifest_.get_base_sequence_number()) {
    is_incremental_ = true;
    spdlog::info("the snapshot is incremental: base_sequence_number={} total_bytes={}", base,
                 total_size_);
  }
  parts_.thread.run_async(
      parts_.background_executor,
      [&storage = parts_.storage, manifest = manifest_,
       donor = donor_]() -> absl::StatusOr<std::uint64_t> {
        QUORATE_DECLARE_OR_RETURN(offset, storage.begin_staging(manifest));
        QUORATE_RETURN_IF_ERROR(storage.record_staging_donor(donor));
        return offset;
      },
      [this, self = shared_from_this()](const absl::StatusOr<std::uint64_t>& offset) {
        if (!offset.ok()) {
          finish_transfer(offset.status());
          return;
        }
        phase_ = Phase::receiving;
        record_reply();
        if (*offset > 0) {
          spdlog::info("resuming a snapshot: donor={} staged_bytes={} total_bytes={}",
                       parts_.group.get_node_name(donor_), *offset, total_size_);
        }
        effort_.staged_size = staged_offset_ = received_offset_ = requested_offset_ = *offset;
        progress_.record_received(TransferKind::snapshot, donor_, 0, 0, total_size_ - *offset);
      });
}

void SnapshotReceiver::handle_reply(const ChunkReply& reply) {
  const ChunkRequest& request = reply.request;
  if (result_ || phase_ != Phase::receiving || request.checkpoint_id != manifest_.checkpoint_id) {
    return;
  }
  resend_time_ = parts_.thread.current_time + parts_.options.transfer_timeout;
  if (request.size == probe_size && request.offset == probe_offset_) {
    probe_offset_.reset();
    requested_offset_ = received_offset_;
  }
  if (reply.bytes.empty()) {
    // The donor may have released the bytes of a request that was sent twice.
    if (request.size == 0 || request.offset < received_offset_) {
      return;
    }
    finish_transfer(absl::UnavailableError("the donor no longer has the checkpoint"));
    return;
  }
  effort_.received_size += reply.bytes.size();
  effort_.receiving_duration += std::min(
      parts_.thread.current_time - std::exchange(last_chunk_time_, parts_.thread.current_time),
      parts_.options.transfer_timeout);
  record_reply();
  const bool is_chunk = request.size != probe_size || request.offset + probe_size == total_size_;
  if (is_chunk && request.offset >= received_offset_ &&
      early_chunks_.size() <= window_size_ / request_size_) {
    early_chunks_.try_emplace(request.offset, reply.bytes);
  }
  stage_received_chunks();
}

void SnapshotReceiver::stage_received_chunks() {
  while (!early_chunks_.empty() && early_chunks_.begin()->first <= received_offset_) {
    auto chunk = early_chunks_.extract(early_chunks_.begin());
    if (chunk.key() < received_offset_) {
      continue;
    }
    const std::uint64_t size = chunk.mapped().size();
    received_offset_ += size;
    requested_offset_ = std::max(requested_offset_, received_offset_);
    progress_.record_received(TransferKind::snapshot, donor_, 0, size,
                              total_size_ - received_offset_);
    parts_.thread.run_async(
        parts_.background_executor,
        [&storage = parts_.storage, offset = chunk.key(), bytes = chunk.mapped()] {
          return storage.stage_chunk(offset, bytes.get_view());
        },
        [this, self = shared_from_this(), size](absl::Status status) {
          if (status.ok()) {
            effort_.staged_size = staged_offset_ += size;
            record_reply();
          } else if (absl::IsInternal(status)) {
            parts_.thread.stop_replica(std::move(status));
          } else {
            finish_transfer(std::move(status));
          }
        });
  }
}

void SnapshotReceiver::finish_transfer(absl::Status status) {
  if (!result_) {
    result_ = std::move(status);
  }
}

}  // namespace quorate
