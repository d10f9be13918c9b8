#include "group/disk_queue.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"

namespace quorate {
namespace {

constexpr std::size_t bytes_per_stall_timeout = std::size_t{16} << 20U;

bool removes_entries(const LogWrite& write) {
  return write.reset_position || write.truncation_sequence_number;
}

}  // namespace

DiskQueue::DiskQueue(DurableState state, LogIndex log)
    : state_(std::move(state)),
      log_(std::move(log)),
      synced_{.incarnation = state_.incarnation,
              .promised_epoch = state_.promised_epoch,
              .last_sequence_number = log_.get_last_position().sequence_number,
              .view_sequence_number = state_.stable_view.sequence_number} {
  QUORATE_ASSERT(state_.promised_epoch >= log_.get_last_position().epoch,
                 "promised_epoch={} is before last_position={}", state_.promised_epoch,
                 log_.get_last_position());
  if (log_.get_stable_view().sequence_number > synced_.view_sequence_number) {
    unrecorded_views_.push_back(synced_.view_sequence_number + 1);
  }
}

void DiskQueue::promise_epoch(Epoch epoch, BootId candidate_boot) {
  QUORATE_ASSERT(epoch > state_.promised_epoch, "epoch={} is not after promised_epoch={}", epoch,
                 state_.promised_epoch);
  state_.promised_epoch = epoch;
  promised_boot_ = candidate_boot;
  is_state_dirty_ = true;
}

void DiskQueue::replace_incarnation(Incarnation incarnation) {
  QUORATE_ASSERT(incarnation && incarnation != state_.incarnation, "incarnation={} is not new",
                 incarnation);
  state_.incarnation = incarnation;
  state_.is_restored = true;
  is_state_dirty_ = true;
}

void DiskQueue::clear_restored_flag() {
  is_state_dirty_ |= std::exchange(state_.is_restored, false);
}

void DiskQueue::store_peer_record(NodeId node, const PeerRecord& record) {
  has_deferrable_changes_ |= std::exchange(state_.peer_records[node], record) != record;
}

void DiskQueue::append_batch(const Batch& batch) {
  QUORATE_ASSERT(batch.get_header().epoch <= state_.promised_epoch,
                 "batch {} is after promised_epoch={}", batch.get_last_position(),
                 state_.promised_epoch);
  log_.append(batch);
  pending_write_.batches.push_back(batch);
  unwritten_byte_count_ += batch.get_bytes().size();
}

void DiskQueue::truncate_after(SequenceNumber sequence_number) {
  QUORATE_ASSERT(sequence_number >= stable_sequence_number_,
                 "truncating after sequence_number={} removes stable_sequence_number={}",
                 sequence_number, stable_sequence_number_);
  log_.truncate_after(sequence_number);
  std::vector<Batch>& batches = pending_write_.batches;
  if (batches.empty() || batches.front().get_header().first_sequence_number > sequence_number + 1) {
    pending_write_.truncation_sequence_number = sequence_number;
  }
  while (!batches.empty() && batches.back().get_header().first_sequence_number > sequence_number) {
    unwritten_byte_count_ -= batches.back().get_bytes().size();
    batches.pop_back();
  }
  synced_.last_sequence_number = std::min(synced_.last_sequence_number, sequence_number);
  if (outstanding_write_) {
    SequenceNumber& last_sequence_number = outstanding_write_->synced.last_sequence_number;
    last_sequence_number = std::min(last_sequence_number, sequence_number);
  }
}

void DiskQueue::reset_log(LogPosition position, View view) {
  QUORATE_ASSERT(
      position.sequence_number > stable_sequence_number_ && position.epoch <= state_.promised_epoch,
      "cannot reset to position={} with stable_sequence_number={} and promised_epoch={}", position,
      stable_sequence_number_, state_.promised_epoch);
  if (view.sequence_number > stable_sequence_number_) {
    unrecorded_views_.push_back(stable_sequence_number_ + 1);
  }
  state_.stable_position = position;
  state_.stable_view = view;
  is_state_dirty_ = true;
  log_.reset(position, std::move(view));
  for (const Batch& batch : pending_write_.batches) {
    unwritten_byte_count_ -= batch.get_bytes().size();
  }
  // After an earlier reset in the same write, the disk still holds the log that preceded it.
  pending_write_ = {.stable_sequence_number = pending_write_.reset_position
                                                  ? pending_write_.stable_sequence_number
                                                  : stable_sequence_number_,
                    .reset_position = position};
  // Recovery resets a log that lacks the storage's position, so this holds before the write.
  synced_.last_sequence_number = position.sequence_number;
  if (outstanding_write_) {
    outstanding_write_->is_verified = false;
    outstanding_write_->synced.last_sequence_number = position.sequence_number;
  }
}

void DiskQueue::mark_stable(SequenceNumber sequence_number) {
  QUORATE_ASSERT(sequence_number >= stable_sequence_number_ &&
                     sequence_number <= log_.get_last_position().sequence_number,
                 "sequence_number={} is outside stable_sequence_number={} and last_position={}",
                 sequence_number, stable_sequence_number_, log_.get_last_position());
  stable_sequence_number_ = sequence_number;
  for (auto view = log_.find_first_unstable_view(); view && *view <= sequence_number;
       view = log_.find_first_unstable_view()) {
    unrecorded_views_.push_back(*view);
    log_.mark_stable(*view);
  }
}

// The position alone is worth no write, so it advances with the peer records.
void DiskQueue::record_stable_prefix() {
  const View& view = log_.get_stable_view();
  const SequenceNumber sequence_number =
      std::min(stable_sequence_number_, synced_.last_sequence_number);
  if (sequence_number < std::max(view.sequence_number, log_.get_base_position().sequence_number)) {
    return;
  }
  has_deferrable_changes_ |= view.sequence_number != state_.stable_view.sequence_number;
  if (has_deferrable_changes_ || is_state_dirty_) {
    state_.stable_position = {log_.get_epoch_at(sequence_number), sequence_number};
    state_.stable_view = view;
  }
}

bool DiskQueue::is_only_appending() const {
  return !removes_entries(pending_write_) &&
         !(outstanding_write_ && outstanding_write_->removes_entries);
}

SequenceNumber DiskQueue::get_last_evictable_sequence_number() const {
  return std::min(synced_.last_sequence_number, unrecorded_views_.empty()
                                                    ? stable_sequence_number_
                                                    : unrecorded_views_.front() - 1);
}

std::optional<LogWrite> DiskQueue::start_write(bool is_verified, MonotonicTime current_time) {
  if (const ClusterVersion version = log_.get_latest_view().cluster_version;
      version > state_.format_version) {
    state_.format_version = version;
    is_state_dirty_ = true;
  }
  record_stable_prefix();
  const bool is_sync_needed = is_state_dirty_ || !pending_write_.is_empty();
  if (outstanding_write_ ||
      (!is_sync_needed && !has_deferrable_changes_ && !is_confirmation_requested_)) {
    return std::nullopt;
  }
  is_confirmation_requested_ = false;
  if (is_sync_needed) {
    last_sync_time_ = current_time;
  }
  if (std::exchange(has_deferrable_changes_, false) || is_state_dirty_) {
    pending_write_.state = state_;
    pending_write_.is_state_deferrable = !std::exchange(is_state_dirty_, false);
  }
  outstanding_write_ = {
      .start_time = current_time,
      .sync_start_time = is_sync_needed ? std::optional(current_time) : std::nullopt,
      .synced = {.incarnation = state_.incarnation,
                 .promised_epoch = state_.promised_epoch,
                 .promised_boot = promised_boot_,
                 .last_sequence_number = log_.get_last_position().sequence_number,
                 .view_sequence_number = state_.stable_view.sequence_number},
      .is_verified = is_verified,
      .removes_entries = removes_entries(pending_write_),
      .byte_count = unwritten_byte_count_};
  return std::exchange(pending_write_, {});
}

bool DiskQueue::confirm_write(MonotonicTime current_time) {
  QUORATE_ASSERT(outstanding_write_.has_value(), "no log write is outstanding");
  const OutstandingWrite write = *std::exchange(outstanding_write_, std::nullopt);
  QUORATE_ASSERT(write.synced.promised_epoch >= synced_.promised_epoch &&
                     write.synced.promised_epoch <= state_.promised_epoch,
                 "written epoch={} is outside the synced epoch={} and promised_epoch={}",
                 write.synced.promised_epoch, synced_.promised_epoch, state_.promised_epoch);
  QUORATE_ASSERT(write.synced.last_sequence_number <= log_.get_last_position().sequence_number,
                 "written sequence_number={} is after last_position={}",
                 write.synced.last_sequence_number, log_.get_last_position());
  QUORATE_ASSERT(write.byte_count <= unwritten_byte_count_,
                 "written byte_count={} exceeds unwritten_byte_count={}", write.byte_count,
                 unwritten_byte_count_);
  unwritten_byte_count_ -= write.byte_count;
  synced_ = write.synced;
  while (!unrecorded_views_.empty() && unrecorded_views_.front() <= synced_.view_sequence_number) {
    unrecorded_views_.pop_front();
  }
  if (write.sync_start_time) {
    sync_filter_.record_sample(current_time - *write.sync_start_time);
  }
  return write.is_verified;
}

Duration DiskQueue::measure_sync_duration() {
  sync_filter_.finish_interval();
  return sync_filter_.get_delay().value_or(Duration::zero());
}

bool DiskQueue::is_stalled(Duration timeout, MonotonicTime current_time) const {
  return outstanding_write_ &&
         current_time - outstanding_write_->start_time >
             scale_timeout(timeout, outstanding_write_->byte_count, bytes_per_stall_timeout);
}

}  // namespace quorate
