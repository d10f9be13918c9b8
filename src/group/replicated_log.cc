#include "group/replicated_log.h"

#include <algorithm>
#include <utility>

#include "common/assert.h"
#include "common/codec.h"

namespace quorate {
namespace {

constexpr Duration divergence_report_interval = std::chrono::minutes(1);

}  // namespace

void ReplicatedLog::handle_promise() {
  is_verified_ = false;
  acknowledgement_ = {};
  stream_start_ = {};
  is_stream_contiguous_ = false;
}

void ReplicatedLog::handle_election_victory() {
  QUORATE_ASSERT(context_.get_last_position().epoch < context_.get_promised_epoch(),
                 "promised_epoch={} opens after last_position={}", context_.get_promised_epoch(),
                 context_.get_last_position());
  is_verified_ = true;
  buffered_batches_.clear();
  buffered_byte_count_ = 0;
}

void ReplicatedLog::handle_verified_heartbeat(NodeId sender, const Heartbeat& heartbeat,
                                              bool is_from_sequencer) {
  if (is_from_sequencer) {
    stream_start_ = heartbeat.stream_start;
  }
  announced_stable_sequence_number_ =
      std::max(announced_stable_sequence_number_, heartbeat.status.stable_sequence_number);
  verify_log(sender, heartbeat.epoch_end);
}

void ReplicatedLog::handle_confirmed_write(bool is_verified_write) {
  append_buffered_batches();
  if (is_verified_write) {
    send_acknowledgement();
  }
}

void ReplicatedLog::report_divergence(NodeId peer, SequenceNumber first_sequence_number) {
  MonotonicTime& report_time = next_divergence_report_times_[peer];
  if (context_.current_time < report_time) {
    return;
  }
  report_time = context_.current_time + divergence_report_interval;
  context_.effects.errors.push_back(fmt::format(
      "the logs have diverged, because a data directory was rolled back: node {} lacks entries {} "
      "to {}, which this node keeps. Choose the history to keep, and move the data directories of "
      "the other one away. If the remaining nodes form no quorum, run `quorate recover` on one",
      context_.nodes.get_node_name(peer), first_sequence_number,
      context_.get_last_position().sequence_number));
}

void ReplicatedLog::append_batch(const Batch& batch) {
  QUORATE_ASSERT(is_verified_, "batch {} continues an unverified log", batch.get_last_position());
  context_.disk.append_batch(batch);
  last_progress_time_ = context_.current_time;
}

void ReplicatedLog::handle_live_batch(const LiveBatch& live_batch) {
  const std::optional<Batch> batch = Batch::parse_prefix(live_batch.bytes);
  if (!batch) {
    throw DecodeError("a live batch fails its checksum");
  }
  // A later epoch's batch may overtake the heartbeat that announces that epoch.
  const BatchHeader& header = batch->get_header();
  if (header.epoch < context_.get_promised_epoch() ||
      !buffered_batches_.try_emplace({header.epoch, header.first_sequence_number}, *batch).second) {
    return;
  }
  buffered_byte_count_ += batch->get_bytes().size();
  const LogPosition previous_position = context_.get_last_position();
  append_buffered_batches();
  is_stream_contiguous_ |= context_.get_last_position() != previous_position;
  update_stability();
}

void ReplicatedLog::handle_fetched_batch(Epoch epoch, const Batch& batch) {
  if (is_verified_ && epoch == context_.get_promised_epoch() &&
      batch.get_header().first_sequence_number ==
          context_.get_last_position().sequence_number + 1) {
    is_stream_contiguous_ = false;
    append_batch(batch);
    append_buffered_batches();
    update_stability();
  }
}

void ReplicatedLog::append_buffered_batches() {
  while (!buffered_batches_.empty()) {
    const auto& [first_position, batch] = *buffered_batches_.begin();
    const LogPosition next_position{context_.get_promised_epoch(),
                                    context_.get_last_position().sequence_number + 1};
    const bool is_obsolete = first_position.epoch < next_position.epoch ||
                             (is_verified_ && first_position < next_position);
    if (is_verified_ && first_position == next_position && has_write_capacity()) {
      append_batch(batch);
    } else if (!is_obsolete && (buffered_byte_count_ <= context_.options.max_buffered_byte_count ||
                                buffered_batches_.size() == 1)) {
      return;
    }
    // On overflow the oldest batch is dropped, so that the rest is contiguous with the live stream.
    QUORATE_ASSERT(batch.get_bytes().size() <= buffered_byte_count_,
                   "batch size={} exceeds buffered_byte_count={}", batch.get_bytes().size(),
                   buffered_byte_count_);
    buffered_byte_count_ -= batch.get_bytes().size();
    buffered_batches_.erase(buffered_batches_.begin());
  }
}

std::optional<EpochEnd> ReplicatedLog::find_epoch_end_for(const Peer& peer) const {
  const MemberStatus& status = peer.get_status();
  const Epoch epoch = status.last_position.epoch;
  // Until this log reaches a later epoch, more entries of `epoch` may follow.
  if (!is_verified_ || context_.get_last_position().epoch <= epoch ||
      (status.is_verified && status.promised_epoch == context_.get_promised_epoch())) {
    return std::nullopt;
  }
  const std::optional<LogPosition> end = context_.disk.get_log().find_epoch_end(epoch);
  return end ? std::optional(EpochEnd{epoch, *end}) : std::nullopt;
}

void ReplicatedLog::verify_log(NodeId sender, const std::optional<EpochEnd>& epoch_end) {
  if (is_verified_) {
    return;
  }
  const LogIndex& log = context_.disk.get_log();
  const LogPosition last_position = log.get_last_position();
  if (last_position.sequence_number && last_position.epoch != context_.get_promised_epoch()) {
    if (!epoch_end || epoch_end->epoch != last_position.epoch) {
      return;
    }
    const std::optional<LogPosition> own_end = log.find_epoch_end(epoch_end->end.epoch);
    // Ends of different epochs are not comparable: the lower one may lie inside a batch.
    const SequenceNumber common_sequence_number =
        !own_end ? SequenceNumber{}
        : own_end->epoch == epoch_end->end.epoch
            ? std::min(own_end->sequence_number, epoch_end->end.sequence_number)
            : own_end->sequence_number;
    if (common_sequence_number < stable_sequence_number_) {
      // A voter of that epoch was rolled back. Or the epoch is superseded, and this node follows it
      // because it has lost its promises.
      report_divergence(sender, common_sequence_number + 1);
      return;
    }
    truncate_log(common_sequence_number);
    if (log.get_last_position().sequence_number &&
        log.get_last_position().epoch != epoch_end->end.epoch) {
      // The logs may differ earlier. The next heartbeats ask about the new last epoch.
      context_.request_heartbeat();
      return;
    }
  }
  is_verified_ = true;
  last_progress_time_ = context_.current_time;
  // The acknowledgement goes out when a write is confirmed, so there must be one.
  context_.disk.request_confirmation();
  append_buffered_batches();
}

void ReplicatedLog::truncate_log(SequenceNumber sequence_number) {
  QUORATE_ASSERT(!is_verified_, "truncating a verified log after sequence_number={}",
                 sequence_number);
  const SequenceNumber last_sequence_number = context_.get_last_position().sequence_number;
  if (sequence_number != last_sequence_number) {
    context_.add_notice("truncating entries {} to {}, which epoch {} does not have",
                        sequence_number + 1, last_sequence_number, context_.get_promised_epoch());
    context_.disk.truncate_after(sequence_number);
  }
}

void ReplicatedLog::reset_to_snapshot(LogPosition position, View view) {
  context_.disk.reset_log(position, std::move(view));
  is_verified_ = false;
  context_.request_heartbeat();
}

void ReplicatedLog::send_acknowledgement() {
  const SyncedState& synced = context_.disk.get_synced_state();
  const Acknowledgement acknowledgement{synced.incarnation,
                                        {synced.promised_epoch, synced.last_sequence_number}};
  if (synced.promised_epoch != context_.get_promised_epoch() ||
      !context_.disk.is_incarnation_synced() || acknowledgement == acknowledgement_) {
    return;
  }
  QUORATE_ASSERT(acknowledgement.position >= acknowledgement_.position,
                 "acknowledging position={} after position={}", acknowledgement.position,
                 acknowledgement_.position);
  acknowledgement_ = acknowledgement;
  std::vector<NodeId> destinations;
  for (auto& [node, peer] : context_.nodes.get_peers()) {
    if (peer.is_reachable() && peer.try_begin_acknowledgement(context_.current_time)) {
      destinations.push_back(node);
    }
  }
  context_.effects.messages.push_back({std::move(destinations), acknowledgement});
  update_stability();
}

void ReplicatedLog::update_stability() {
  const SequenceNumber last_sequence_number = context_.get_last_position().sequence_number;
  if (!is_verified_ || stable_sequence_number_ == last_sequence_number) {
    return;
  }
  const Epoch epoch = context_.get_promised_epoch();
  const Quorum quorum =
      context_.nodes.collect_acknowledgements(context_.get_latest_view(), epoch, acknowledgement_);
  const SequenceNumber acknowledged_sequence_number =
      std::min(last_sequence_number, SequenceNumber{quorum.find_highest_value()});
  // Copies of an older epoch's entry count only together with this epoch's opening entry.
  if (context_.disk.get_log().contains({epoch, acknowledged_sequence_number})) {
    advance_stable_sequence_number(acknowledged_sequence_number);
  }
  advance_stable_sequence_number(std::min(announced_stable_sequence_number_, last_sequence_number));
}

void ReplicatedLog::advance_stable_sequence_number(SequenceNumber sequence_number) {
  if (sequence_number > stable_sequence_number_) {
    stable_sequence_number_ = sequence_number;
    stable_time_ = context_.current_time;
  }
  context_.disk.mark_stable(stable_sequence_number_);
}

SequenceNumber ReplicatedLog::get_cluster_stable_sequence_number() const {
  return std::max(stable_sequence_number_, announced_stable_sequence_number_);
}

bool ReplicatedLog::is_fetch_needed(const MemberStatus& sequencer_status) const {
  if (!is_verified_) {
    return true;
  }
  const SequenceNumber next_sequence_number = context_.get_last_position().sequence_number + 1;
  if (has_buffered_batch()) {
    return buffered_batches_.begin()->first.sequence_number > next_sequence_number;
  }
  const bool is_sent_live =
      is_stream_contiguous_ || (stream_start_ && stream_start_ <= next_sequence_number);
  return sequencer_status.last_position.sequence_number >= next_sequence_number &&
         (!is_sent_live ||
          context_.current_time - last_progress_time_ > context_.options.gap_timeout);
}

}  // namespace quorate
