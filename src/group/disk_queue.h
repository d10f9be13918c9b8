#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>

#include "common/delays.h"
#include "group/durable_state.h"
#include "group/log_index.h"

namespace quorate {

// What is known to be on a node's disk.
struct SyncedState {
  Incarnation incarnation;
  Epoch promised_epoch;
  // The candidate that promised_epoch was promised to; zero after a restart.
  BootId promised_boot;
  SequenceNumber last_sequence_number;
  // Of DurableState::stable_view.
  SequenceNumber view_sequence_number;
};

// A node's DurableState and log, which run ahead of the disk, and the writes that bring the disk up
// to date. Changes accumulate while one write is outstanding.
class DiskQueue {
 public:
  // `state` and all of `log` are durable.
  DiskQueue(DurableState state, LogIndex log);

  void promise_epoch(Epoch epoch, BootId candidate_boot);
  // The old incarnation's directory was rolled back.
  void replace_incarnation(Incarnation incarnation);
  void clear_restored_flag();
  void store_peer_record(NodeId node, const PeerRecord& record);
  // The next start_write() returns a write even without changes. An empty one needs no sync.
  void request_confirmation() { is_confirmation_requested_ = true; }
  // Writes the state again, unless a write that waits for the disk has started since `time`.
  void request_write_if_idle_since(MonotonicTime time) {
    is_state_dirty_ |= last_sync_time_ < time;
  }

  void append_batch(const Batch& batch);
  void truncate_after(SequenceNumber sequence_number);
  // Discards the log. The storage durably holds the state through `position`.
  void reset_log(LogPosition position, View view);
  void advance_base(LogPosition base_position) { log_.advance_base(base_position); }
  void mark_stable(SequenceNumber sequence_number);

  // Returns the accumulated changes, unless there are none or a write is outstanding.
  // `is_verified` says whether the log is a prefix of the promised epoch's log.
  [[nodiscard]] std::optional<LogWrite> start_write(bool is_verified, MonotonicTime current_time);
  // One of the outstanding write's syncs has completed, so the next one gets the whole timeout.
  void record_write_progress(MonotonicTime current_time) {
    if (outstanding_write_) {
      outstanding_write_->start_time = last_sync_time_ = current_time;
    }
  }
  // Returns true if the log that the outstanding write made durable was verified.
  [[nodiscard]] bool confirm_write(MonotonicTime current_time);
  // Call it once per delay_interval. Returns the recent duration of the writes that need a sync.
  [[nodiscard]] Duration measure_sync_duration();

  [[nodiscard]] const DurableState& get_state() const { return state_; }
  [[nodiscard]] const LogIndex& get_log() const { return log_; }
  [[nodiscard]] const SyncedState& get_synced_state() const { return synced_; }
  [[nodiscard]] bool is_incarnation_synced() const {
    return synced_.incarnation == state_.incarnation;
  }
  [[nodiscard]] std::size_t get_unwritten_byte_count() const { return unwritten_byte_count_; }
  // True unless a truncation or a reset awaits the disk, whose log is then no prefix of get_log().
  [[nodiscard]] bool is_only_appending() const;
  // The batches that await the end of the outstanding write.
  [[nodiscard]] std::span<const Batch> get_queued_batches() const { return pending_write_.batches; }
  // No later entry may be evicted: its write is unconfirmed, or it may be a view that the
  // DurableState lacks.
  [[nodiscard]] SequenceNumber get_last_evictable_sequence_number() const;
  // True if the outstanding write has exceeded `timeout`, scaled by its size.
  [[nodiscard]] bool is_stalled(Duration timeout, MonotonicTime current_time) const;

 private:
  struct OutstandingWrite {
    MonotonicTime start_time;
    // Of the whole write. Empty if it needs no sync.
    std::optional<MonotonicTime> sync_start_time;
    // What becomes true when the write is confirmed.
    SyncedState synced;
    bool is_verified = false;
    bool removes_entries = false;
    std::size_t byte_count = 0;
  };

  void record_stable_prefix();

  DurableState state_;
  BootId promised_boot_;
  LogIndex log_;
  SequenceNumber stable_sequence_number_;
  bool is_state_dirty_ = false;
  bool has_deferrable_changes_ = false;
  bool is_confirmation_requested_ = false;
  DelayFilter sync_filter_;
  MonotonicTime last_sync_time_;
  LogWrite pending_write_;
  std::optional<OutstandingWrite> outstanding_write_;
  std::size_t unwritten_byte_count_ = 0;
  SyncedState synced_;
  // Where each stable view begins that is later than the synced state's, or else an earlier entry.
  std::deque<SequenceNumber> unrecorded_views_;
};

}  // namespace quorate
