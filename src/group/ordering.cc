// The log: verification against an epoch, appending, acknowledgements and stability.

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "common/assert.h"
#include "common/codec.h"
#include "group/group_member.h"

namespace quorate {

void GroupMember::order_batch(std::uint32_t entry_count, WallTime timestamp,
                              std::string_view payload) {
  append_and_broadcast(Batch({.epoch = state_.promised_epoch,
                              .first_sequence_number = log_.get_last_position().sequence_number + 1,
                              .entry_count = entry_count,
                              .timestamp = timestamp},
                             payload));
}

void GroupMember::append_and_broadcast(const Batch& batch) {
  QUORATE_ASSERT(can_order(), "role={} cannot order in epoch={}", static_cast<int>(role_),
                 state_.promised_epoch);
  append_batch(batch);
  std::vector<NodeId> destinations;
  destinations.reserve(stream_starts_.size());
  for (const auto& [node, stream_start] : stream_starts_) {
    destinations.push_back(node);
  }
  effects_.messages.push_back({std::move(destinations), LiveBatch{batch.get_bytes()}});
}

void GroupMember::append_batch(const Batch& batch) {
  log_.append(batch);
  pending_write_.batches.push_back(batch);
  unwritten_byte_count_ += batch.get_bytes().size();
  last_progress_time_ = current_time_;
}

void GroupMember::handle_live_batch(const LiveBatch& live_batch) {
  const std::optional<Batch> batch = Batch::parse_prefix(live_batch.bytes);
  if (!batch) {
    throw DecodeError("a live batch fails its checksum");
  }
  // A later epoch's batch may overtake the heartbeat that announces that epoch.
  const BatchHeader& header = batch->get_header();
  if (header.epoch < state_.promised_epoch ||
      !buffered_batches_.try_emplace({header.epoch, header.first_sequence_number}, *batch).second) {
    return;
  }
  buffered_byte_count_ += batch->get_bytes().size();
  append_buffered_batches();
  update_stability();
}

void GroupMember::handle_fetched_batch(Epoch epoch, const Batch& batch) {
  const BatchHeader& header = batch.get_header();
  if (role_ == Role::follower && is_verified_ && epoch == state_.promised_epoch &&
      header.first_sequence_number == log_.get_last_position().sequence_number + 1) {
    append_batch(batch);
    append_buffered_batches();
    update_stability();
  }
}

void GroupMember::append_buffered_batches() {
  while (!buffered_batches_.empty()) {
    const auto& [first_position, batch] = *buffered_batches_.begin();
    const LogPosition next_position{state_.promised_epoch,
                                    log_.get_last_position().sequence_number + 1};
    const bool is_obsolete = first_position.epoch < next_position.epoch ||
                             (is_verified_ && first_position < next_position);
    if (is_verified_ && first_position == next_position && has_write_capacity()) {
      append_batch(batch);
    } else if (!is_obsolete && (buffered_byte_count_ <= options_.max_buffered_byte_count ||
                                buffered_batches_.size() == 1)) {
      return;
    }
    // On overflow the oldest batch goes, so that a fetch meets an unbroken run up to the present.
    buffered_byte_count_ -= batch.get_bytes().size();
    buffered_batches_.erase(buffered_batches_.begin());
  }
}

std::optional<EpochEnd> GroupMember::find_epoch_end_for(const Peer& peer) const {
  const MemberStatus& status = peer.get_status();
  const Epoch epoch = status.last_position.epoch;
  // Until this log reaches a later epoch, more entries of `epoch` may follow.
  if (!is_verified_ || log_.get_last_position().epoch <= epoch ||
      (status.is_verified && status.promised_epoch == state_.promised_epoch)) {
    return std::nullopt;
  }
  const std::optional<LogPosition> end = log_.find_epoch_end(epoch);
  return end ? std::optional(EpochEnd{epoch, *end}) : std::nullopt;
}

void GroupMember::verify_log(const std::optional<EpochEnd>& epoch_end) {
  if (is_verified_) {
    return;
  }
  const LogPosition last_position = log_.get_last_position();
  if (last_position.sequence_number && last_position.epoch != state_.promised_epoch) {
    if (!epoch_end || epoch_end->epoch != last_position.epoch) {
      return;
    }
    const std::optional<LogPosition> own_end = log_.find_epoch_end(epoch_end->end.epoch);
    // Ends of different epochs are not comparable: the lower one may lie inside a batch.
    const SequenceNumber common_sequence_number =
        !own_end ? SequenceNumber{}
        : own_end->epoch == epoch_end->end.epoch
            ? std::min(own_end->sequence_number, epoch_end->end.sequence_number)
            : own_end->sequence_number;
    if (common_sequence_number < stable_sequence_number_) {
      // Only a superseded sequencer lacks stable entries, and only a node that lost its promises
      // follows one.
      return;
    }
    truncate_log(common_sequence_number);
    if (log_.get_last_position().sequence_number &&
        log_.get_last_position().epoch != epoch_end->end.epoch) {
      // The logs may differ earlier. The next heartbeats ask about the new last epoch.
      next_heartbeat_time_ = current_time_;
      return;
    }
  }
  is_verified_ = true;
  last_progress_time_ = current_time_;
  // The acknowledgement goes out when a write is confirmed, so there must be one.
  is_state_dirty_ = true;
  append_buffered_batches();
}

void GroupMember::truncate_log(SequenceNumber sequence_number) {
  if (sequence_number == log_.get_last_position().sequence_number) {
    return;
  }
  effects_.notices.push_back(
      fmt::format("truncating entries {} to {}, which epoch {} does not have", sequence_number + 1,
                  log_.get_last_position().sequence_number, state_.promised_epoch));
  log_.truncate_after(sequence_number);
  std::vector<Batch>& batches = pending_write_.batches;
  if (batches.empty() || batches.front().get_header().first_sequence_number > sequence_number + 1) {
    pending_write_.truncation_sequence_number = sequence_number;
  }
  while (!batches.empty() && batches.back().get_header().first_sequence_number > sequence_number) {
    unwritten_byte_count_ -= batches.back().get_bytes().size();
    batches.pop_back();
  }
  durable_sequence_number_ = std::min(durable_sequence_number_, sequence_number);
  if (outstanding_write_) {
    outstanding_write_->last_sequence_number =
        std::min(outstanding_write_->last_sequence_number, sequence_number);
  }
}

void GroupMember::handle_installed_snapshot(LogPosition position, View view) {
  if (position.sequence_number <= stable_sequence_number_) {
    return;
  }
  if (!log_.contains(position)) {
    if (role_ != Role::follower) {
      resign("it installed a snapshot");
    }
    if (position.epoch > state_.promised_epoch) {
      promise_epoch(position.epoch, BootId{});
    }
    log_.reset(position, std::move(view));
    for (const Batch& batch : pending_write_.batches) {
      unwritten_byte_count_ -= batch.get_bytes().size();
    }
    pending_write_ = {.reset_position = position};
    is_verified_ = false;
    // The storage holds the state durably, and recovery resets a log that lacks its position.
    durable_sequence_number_ = position.sequence_number;
    if (outstanding_write_) {
      outstanding_write_->is_verified = false;
      outstanding_write_->last_sequence_number = position.sequence_number;
    }
    next_heartbeat_time_ = current_time_;
  }
  stable_sequence_number_ = position.sequence_number;
  log_.mark_stable(stable_sequence_number_);
}

void GroupMember::send_acknowledgement() {
  const Acknowledgement acknowledgement{state_.incarnation,
                                        {state_.promised_epoch, durable_sequence_number_}};
  if (durable_promised_epoch_ != state_.promised_epoch ||
      durable_incarnation_ != state_.incarnation || acknowledgement == acknowledgement_) {
    return;
  }
  acknowledgement_ = acknowledgement;
  std::vector<NodeId> destinations;
  for (const auto& [node, peer] : peers_) {
    if (peer.is_reachable()) {
      destinations.push_back(node);
    }
  }
  effects_.messages.push_back({std::move(destinations), acknowledgement});
  update_stability();
}

SequenceNumber GroupMember::find_quorum_sequence_number(
    absl::FunctionRef<SequenceNumber(const ViewNode&)> get_sequence_number) const {
  const View& view = log_.get_latest_view();
  absl::InlinedVector<SequenceNumber, max_weighted_node_count + 1> sequence_numbers;
  for (const ViewNode& node : view.nodes) {
    sequence_numbers.push_back(get_sequence_number(node));
  }
  SequenceNumber result;
  for (const SequenceNumber candidate : sequence_numbers) {
    if (candidate > result && view.is_quorum([&](const ViewNode& node) {
          return sequence_numbers[&node - view.nodes.data()] >= candidate;
        })) {
      result = candidate;
    }
  }
  return result;
}

void GroupMember::update_stability() {
  const SequenceNumber last_sequence_number = log_.get_last_position().sequence_number;
  if (!is_verified_ || stable_sequence_number_ == last_sequence_number) {
    return;
  }
  const SequenceNumber acknowledged_sequence_number = std::min(
      last_sequence_number, find_quorum_sequence_number([&](const ViewNode& node) {
        const auto peer = peers_.find(node.id);
        const Acknowledgement& acknowledgement = peer != peers_.end()
                                                     ? peer->second.get_acknowledgement()
                                                 : node.id == identity_.node ? acknowledgement_
                                                                             : Acknowledgement{};
        const bool is_counted = node.is_voter && acknowledgement.incarnation == node.incarnation &&
                                acknowledgement.position.epoch == state_.promised_epoch;
        return is_counted ? acknowledgement.position.sequence_number : SequenceNumber{};
      }));
  // Copies of an older epoch's entry count only together with this epoch's opening entry.
  if (log_.contains({state_.promised_epoch, acknowledged_sequence_number})) {
    stable_sequence_number_ = std::max(stable_sequence_number_, acknowledged_sequence_number);
  }
  stable_sequence_number_ = std::max(
      stable_sequence_number_, std::min(announced_stable_sequence_number_, last_sequence_number));
  log_.mark_stable(stable_sequence_number_);
}

SequenceNumber GroupMember::get_cluster_stable_sequence_number() const {
  return std::max(stable_sequence_number_, announced_stable_sequence_number_);
}

bool GroupMember::is_fetch_needed() const {
  if (role_ != Role::follower || !has_live_sequencer()) {
    return false;
  }
  if (!is_verified_) {
    return true;
  }
  const SequenceNumber next_sequence_number = log_.get_last_position().sequence_number + 1;
  if (!buffered_batches_.empty() &&
      buffered_batches_.begin()->first.epoch == state_.promised_epoch) {
    return buffered_batches_.begin()->first.sequence_number > next_sequence_number;
  }
  return peers_.at(sequencer_).get_status().last_position.sequence_number >= next_sequence_number &&
         (!own_stream_start_ || own_stream_start_ > next_sequence_number ||
          current_time_ - last_progress_time_ > options_.gap_timeout);
}

}  // namespace quorate
