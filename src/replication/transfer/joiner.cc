#include "replication/transfer/joiner.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "replication/message_codec.h"

namespace quorate {
namespace {

constexpr unsigned max_timeout_factor = 8;

}  // namespace

void Joiner::send_due_requests() {
  snapshots_.replace_storage_if_needed();
  // While the storage is replaced, the quorum may need this node's acknowledgements.
  if (!snapshots_.is_receiving() || applier_.get_replacement().get_checkpoint_floor()) {
    send_due_fetches();
  }
  snapshots_.advance_snapshot();
}

void Joiner::send_due_fetches() {
  const GroupMember& group = parts_.group;
  const ReplicaOptions& options = parts_.options;
  expire_fetches();
  const std::optional<NodeId> site_node = site_donor_.find_node(parts_.thread.current_time);
  if (!group.is_fetch_needed()) {
    no_donor_time_.reset();
    if (group.has_live_sequencer()) {
      reset_donor_histories();
      change_policy_.end_transfer();
      faster_donor_ = last_donor_ = {};
    }
    return;
  }
  const bool uses_site_donor = site_node && !progress_.is_needed_for_quorum();
  if (!uses_site_donor) {
    change_slow_donor();
  }
  const NodeId required_donor = uses_site_donor ? *site_node : faster_donor_;
  if (!fetches_.empty()) {
    if (!required_donor || fetches_.back().donor == required_donor) {
      extend_fetches();
    }
    return;
  }
  const SequenceNumber next_sequence_number =
      group.get_log().get_last_position().sequence_number + 1;
  if (parts_.thread.current_time < next_fetch_time_ ||
      (is_sent_live(next_sequence_number) && parts_.thread.current_time < next_live_fetch_time_)) {
    return;
  }
  const std::optional<NodeId> donor = donors_.select_log_donor(required_donor);
  if (donor) {
    no_donor_time_.reset();
    if (can_fetch()) {
      reset_fetch_deadline();
      send_fetch(*donor, next_sequence_number);
    }
    return;
  }
  if (uses_site_donor || snapshots_.is_receiving()) {
    no_donor_time_.reset();
    return;
  }
  // After a start or an epoch change, a peer with the range may be about to report.
  no_donor_time_ = no_donor_time_.value_or(parts_.thread.current_time);
  if (parts_.thread.current_time - *no_donor_time_ < options.transfer_timeout) {
    return;
  }
  if (snapshots_.start_snapshot_for_missing_log()) {
    no_donor_time_.reset();
  } else {
    reset_donor_histories();
  }
}

void Joiner::reset_donor_histories() {
  const StorageReplacement& replacement = applier_.get_replacement();
  donors_.reset_histories(parts_.group.is_fetch_needed() || replacement.is_damaged() ||
                          replacement.get_checkpoint_floor());
}

void Joiner::change_slow_donor() {
  const GroupMember& group = parts_.group;
  if (faster_donor_ && !donors_.select_log_donor(faster_donor_)) {
    faster_donor_ = {};
  }
  const SequenceNumber last_sequence_number = group.get_log().get_last_position().sequence_number;
  const std::uint64_t missing_entry_count =
      std::max(group.get_cluster_stable_sequence_number(), last_sequence_number) -
      last_sequence_number;
  const TransferSample sample{.donor = last_donor_,
                              .remaining_size = missing_entry_count * mean_entry_size_,
                              .is_waiting = !fetches_.empty() && can_fetch()};
  if (!last_donor_ || !group.has_live_sequencer() ||
      !change_policy_.record_sample(sample, parts_.thread.current_time)) {
    return;
  }
  if (const std::optional<NodeId> donor =
          change_policy_.choose_faster_donor(sample, donors_.list_healthy_log_donors())) {
    spdlog::info("changing the donor of a slow catch-up: donor={} previous_donor={}",
                 group.get_node_name(*donor), group.get_node_name(last_donor_));
    faster_donor_ = *donor;
  }
}

bool Joiner::can_fetch() const {
  const GroupMember& group = parts_.group;
  // An unverified log waits for the donor's heartbeat. A restart reads the log that the storage
  // lacks, so the fetch stays close to the storage unless commits wait for it.
  const bool is_storage_behind =
      group.get_stable_sequence_number() - applier_.get_sequence_number() >
      parts_.options.max_unapplied_entry_count;
  // Entries that the snapshot will supersede must not take its space.
  const bool is_space_needed =
      snapshots_.is_receiving() && group.get_service_status().load.disk_pressure_percent > 0;
  return group.is_verified() && group.has_write_capacity() && !progress_.is_rate_limited() &&
         ((!is_storage_behind && !is_space_needed) || progress_.is_needed_for_quorum());
}

bool Joiner::is_sent_live(SequenceNumber sequence_number) const {
  const SequenceNumber first_live_sequence_number = parts_.group.get_first_live_sequence_number();
  return first_live_sequence_number && first_live_sequence_number <= sequence_number;
}

void Joiner::send_fetch(NodeId donor, SequenceNumber first_sequence_number) {
  QUORATE_ASSERT(parts_.group.is_verified() && fetches_.size() < max_outstanding_fetch_count,
                 "cannot fetch from sequence_number={}: is_verified={} outstanding_fetch_count={}",
                 first_sequence_number, parts_.group.is_verified(), fetches_.size());
  fetches_.push_back({donor, {parts_.group.get_promised_epoch(), first_sequence_number}});
  const FetchRequest& request = fetches_.back().request;
  if (const SequenceNumber end = parts_.group.get_first_live_sequence_number();
      end > first_sequence_number) {
    parts_.sender.send_message(donor, BoundedFetchRequest{request, end - 1});
  } else {
    parts_.sender.send_message(donor, request);
  }
}

void Joiner::reset_fetch_deadline() {
  probe_.reset();
  fetch_start_time_ = parts_.thread.current_time;
  fetch_deadline_ = parts_.thread.current_time + timeout_factor_ * parts_.options.transfer_timeout;
}

void Joiner::extend_fetches() {
  const GroupMember& group = parts_.group;
  const OutstandingFetch& last_fetch = fetches_.back();
  const SequenceNumber next_sequence_number = last_fetch.last_sequence_number + 1;
  const SequenceNumber durable_sequence_number =
      group.get_peers().at(last_fetch.donor).get_status().durable_sequence_number;
  // A stream that has brought nothing may have failed.
  const bool has_reached_stream = group.has_buffered_batch() && is_sent_live(next_sequence_number);
  if (last_fetch.last_sequence_number && fetches_.size() < max_outstanding_fetch_count &&
      next_sequence_number <= durable_sequence_number && !has_reached_stream && can_fetch()) {
    send_fetch(last_fetch.donor, next_sequence_number);
  }
}

void Joiner::complete_fetches() {
  for (; !fetches_.empty(); fetches_.pop_front()) {
    const OutstandingFetch& fetch = fetches_.front();
    for (const Batch& batch : fetch.early_batches) {
      parts_.group.handle_fetched_batch(fetch.request.epoch, batch);
    }
    // The replies to abandoned fetches also extend the log. Requesting the outstanding ranges again
    // each time would abandon further ones.
    if (fetch.early_batches.empty() &&
        (!fetch.last_sequence_number ||
         fetch.last_sequence_number > parts_.group.get_log().get_last_position().sequence_number)) {
      break;
    }
    if (fetch.early_batches.empty()) {
      next_live_fetch_time_ = parts_.thread.current_time + parts_.options.transfer_timeout;
    }
    reset_fetch_deadline();
  }
}

void Joiner::expire_fetches() {
  complete_fetches();
  const GroupMember& group = parts_.group;
  const SequenceNumber next_sequence_number =
      group.get_log().get_last_position().sequence_number + 1;
  if (fetches_.empty()) {
    return;
  }
  const OutstandingFetch& fetch = fetches_.front();
  // The donor answers every request in full, so a fetch is kept if live batches pass its start.
  const bool continues_log = fetch.request.first_sequence_number <= next_sequence_number;
  const MonotonicTime current_time = parts_.thread.current_time;
  const ReplicaOptions& options = parts_.options;
  // A congested link also loses heartbeats. Only a synced node cannot afford to wait for the reply.
  if (group.get_peers().at(fetch.donor).is_reachable()) {
    donor_contact_time_ = current_time;
  }
  const bool is_donor_lost =
      current_time - std::max(donor_contact_time_, fetch_start_time_) >
      (group.get_service_status().is_synced ? Duration::zero() : options.transfer_timeout);
  const bool is_donor_slow = group.get_service_status().is_synced &&
                             current_time - fetch_start_time_ > options.group.suspicion_timeout &&
                             donors_.select_log_donor().value_or(fetch.donor) != fetch.donor;
  // After its notice, the reply is on its way, and may only be slow.
  if (current_time >= fetch_deadline_ && fetch.last_sequence_number && !is_donor_lost &&
      current_time - fetch_start_time_ < options.pin_timeout) {
    fetch_deadline_ = current_time + options.transfer_timeout;
    probe_ = {fetch.request.epoch, {UINT64_MAX - ++probe_count_}};
    parts_.sender.send_message(fetch.donor, *probe_);
  } else if (current_time >= fetch_deadline_) {
    donors_.record_timeout(fetch.donor, current_time);
    site_donor_.record_failure();
    faster_donor_ = {};
    timeout_factor_ = std::min(2 * timeout_factor_, max_timeout_factor);
    fetches_.clear();
  } else if (fetch.request.epoch != group.get_promised_epoch() || !continues_log || is_donor_lost ||
             is_donor_slow) {
    fetches_.clear();
  }
}

void Joiner::handle_reply(NodeId donor, const FetchNotice& notice) {
  const auto fetch = std::ranges::find(fetches_, notice.request, &OutstandingFetch::request);
  if (fetch != fetches_.end() && fetch->donor == donor) {
    fetch->last_sequence_number = notice.last_sequence_number;
  }
}

void Joiner::handle_reply(NodeId donor, const FetchReply& reply) {
  if (reply.request == probe_) {
    // It was sent after the first outstanding reply, which is therefore lost.
    fetches_.clear();
    return;
  }
  GroupMember& group = parts_.group;
  const auto fetch = std::ranges::find(fetches_, reply.request, &OutstandingFetch::request);
  const std::vector<Batch> batches = parse_batches(reply.batches);
  // A shorter reply than the notice announced answers an abandoned fetch of the same entry.
  if (fetch != fetches_.end() && fetch->donor == donor &&
      (batches.empty() ||
       batches.back().get_last_position().sequence_number >= fetch->last_sequence_number)) {
    if (fetch == fetches_.begin()) {
      fetches_.pop_front();
      timeout_factor_ = 1;
      reset_fetch_deadline();
    } else if (batches.empty()) {
      fetches_.erase(fetch, fetches_.end());
    } else {
      fetch->early_batches = batches;
    }
  }
  donors_.record_reply(donor);
  if (reply.is_refused) {
    donors_.record_refusal(donor, reply.request.first_sequence_number);
    site_donor_.record_failure();
  }
  if (reply.batches.empty()) {
    next_fetch_time_ = parts_.thread.current_time + parts_.options.tick_interval;
    return;
  }
  std::uint64_t entry_count = 0;
  for (const Batch& batch : batches) {
    group.handle_fetched_batch(reply.request.epoch, batch);
    entry_count += batch.get_header().entry_count;
  }
  complete_fetches();
  last_donor_ = donor;
  mean_entry_size_ = reply.batches.size() / std::max<std::uint64_t>(entry_count, 1);
  change_policy_.record_received(reply.batches.size());
  progress_.charge_rate_limit(reply.batches.size());
  progress_.record_received(TransferKind::incremental, donor, entry_count, reply.batches.size(),
                            applier_.get_lag_entry_count());
}

}  // namespace quorate
