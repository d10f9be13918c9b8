#include "replication/transfer/transfer_progress.h"

#include <algorithm>

#include <spdlog/spdlog.h>

namespace quorate {

void TransferProgress::set_synced(bool is_synced) {
  is_synced_ = is_synced;
  if (is_synced && status_ && !status_->is_complete) {
    status_->is_complete = true;
    status_->duration = parts_.thread.current_time - start_time_;
    status_->completed_fraction = 1;
    status_->remaining_duration.reset();
    spdlog::info(
        "transfer complete: kind={} donor={} write_set_count={} byte_count={} seconds={:.3f}",
        get_transfer_kind_name(status_->kind), status_->donor, status_->write_set_count,
        status_->byte_count, to_seconds(status_->duration));
  }
}

void TransferProgress::record_received(TransferKind kind, NodeId donor,
                                       std::uint64_t write_set_count, std::uint64_t byte_count,
                                       std::uint64_t remaining_unit_count) {
  if (is_synced_) {
    return;
  }
  const MonotonicTime current_time = parts_.thread.current_time;
  const bool is_new = !status_ || status_->is_complete;
  if (is_new) {
    status_ = TransferStatus{};
    start_time_ = current_time;
  }
  if (is_new || phase_ != kind || remaining_unit_count > phase_unit_count_) {
    phase_ = kind;
    phase_start_time_ = current_time;
    phase_unit_count_ = remaining_unit_count;
  }
  status_->kind = std::max(status_->kind, kind);
  if (kind == status_->kind) {
    status_->donor = parts_.group.get_node_name(donor);
  }
  status_->write_set_count += write_set_count;
  status_->byte_count += byte_count;
  status_->duration = current_time - start_time_;
  status_->completed_fraction = 0;
  status_->remaining_duration.reset();
  if (remaining_unit_count < phase_unit_count_) {
    const double fraction =
        1 - static_cast<double>(remaining_unit_count) / static_cast<double>(phase_unit_count_);
    status_->completed_fraction = fraction;
    status_->remaining_duration = std::chrono::duration_cast<Duration>(
        (current_time - phase_start_time_) * ((1 - fraction) / fraction));
  }
}

void TransferProgress::charge_rate_limit(std::uint64_t byte_count) {
  if (!is_synced_ && !is_needed_for_quorum()) {
    limiter_.charge_bytes(byte_count, static_cast<double>(parts_.options.transfer_bytes_per_second),
                          parts_.thread.current_time);
  }
}

bool TransferProgress::is_rate_limited() const {
  return limiter_.is_exhausted(parts_.thread.current_time) && !is_needed_for_quorum();
}

bool TransferProgress::is_needed_for_quorum() const {
  return parts_.group.is_needed_for_quorum(parts_.group.get_identity().node);
}

}  // namespace quorate
