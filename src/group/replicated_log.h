#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <optional>

#include "group/group_context.h"

namespace quorate {

// This node's copy of the promised epoch's log: verification against that epoch, appending in
// order, acknowledgements and stability.
class ReplicatedLog {
 public:
  ReplicatedLog(GroupContext& context, SequenceNumber stable_sequence_number) : context_(context) {
    advance_stable_sequence_number(stable_sequence_number);
  }

  // The node has promised a later epoch, whose log may differ.
  void handle_promise();
  // The node is the epoch's sequencer, so its log is the epoch's log.
  void handle_election_victory();
  // The acknowledgement belonged to the previous incarnation.
  void discard_acknowledgement() { acknowledgement_ = {}; }
  // Precondition: the sender is verified in the promised epoch.
  void handle_verified_heartbeat(NodeId sender, const Heartbeat& heartbeat, bool is_from_sequencer);
  void handle_confirmed_write(bool is_verified_write);
  // Logs, at intervals, that the log of `peer` lacks the entries from first_sequence_number on.
  void report_divergence(NodeId peer, SequenceNumber first_sequence_number);

  // Precondition: `batch` continues the verified log.
  void append_batch(const Batch& batch);
  // Throws DecodeError.
  void handle_live_batch(const LiveBatch& live_batch);
  void handle_fetched_batch(Epoch epoch, const Batch& batch);
  // Discards the log, which does not contain `position`.
  void reset_to_snapshot(LogPosition position, View view);
  // Precondition: the log holds the stable entry `sequence_number`.
  void advance_stable_sequence_number(SequenceNumber sequence_number);
  // Call it after a peer's acknowledgement has changed.
  void update_stability();

  [[nodiscard]] bool is_verified() const { return is_verified_; }
  [[nodiscard]] bool has_write_capacity() const {
    return context_.disk.get_unwritten_byte_count() < context_.options.max_buffered_byte_count;
  }
  // True if the log lacks entries that the live stream of the given sequencer will not bring.
  [[nodiscard]] bool is_fetch_needed(const MemberStatus& sequencer_status) const;
  // Of the promised epoch.
  [[nodiscard]] bool has_buffered_batch() const {
    return !buffered_batches_.empty() &&
           buffered_batches_.begin()->first.epoch == context_.get_promised_epoch();
  }
  // The first buffered entry, or else the first that was sent live; zero without a stream.
  [[nodiscard]] SequenceNumber get_first_live_sequence_number() const {
    return has_buffered_batch() ? buffered_batches_.begin()->first.sequence_number : stream_start_;
  }
  // What `peer` needs to verify its log, if this log can tell.
  [[nodiscard]] std::optional<EpochEnd> find_epoch_end_for(const Peer& peer) const;
  [[nodiscard]] LogPosition get_acknowledged_position() const { return acknowledgement_.position; }
  [[nodiscard]] SequenceNumber get_stable_sequence_number() const {
    return stable_sequence_number_;
  }
  // When that number last rose.
  [[nodiscard]] MonotonicTime get_stable_time() const { return stable_time_; }
  [[nodiscard]] SequenceNumber get_cluster_stable_sequence_number() const;

 private:
  void verify_log(NodeId sender, const std::optional<EpochEnd>& epoch_end);
  void truncate_log(SequenceNumber sequence_number);
  void append_buffered_batches();
  void send_acknowledgement();

  GroupContext& context_;
  // The log is a prefix of the promised epoch's log.
  bool is_verified_ = false;
  Acknowledgement acknowledgement_;
  SequenceNumber stable_sequence_number_;
  MonotonicTime stable_time_;
  // Survives an epoch change, because every later epoch has those entries too.
  SequenceNumber announced_stable_sequence_number_;
  // The first entry that the sequencer sent live to this node; zero if it sends none.
  SequenceNumber stream_start_;
  MonotonicTime last_progress_time_;
  // The log's last batch was appended as it arrived live. A stream that the sequencer has stopped
  // or restarted still delivers what it had queued.
  bool is_stream_contiguous_ = false;
  std::map<NodeId, MonotonicTime> next_divergence_report_times_;
  // Live batches that do not continue the log yet, by first entry.
  std::map<LogPosition, Batch> buffered_batches_;
  std::size_t buffered_byte_count_ = 0;
};

}  // namespace quorate
