#include "replication/joiner.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"

namespace quorate {
namespace {

constexpr unsigned max_timeout_factor = 8;
// After this many timeouts, or half as many with a stalled disk, a donor's range no longer prevents
// a snapshot from another donor.
constexpr unsigned max_timeout_count = 4;
// Round trips within one such step count as equal, so that a donor is not changed for noise.
constexpr Duration round_trip_step = std::chrono::milliseconds(4);
constexpr Duration max_replacement_delay = std::chrono::minutes(10);

}  // namespace

void Joiner::send_due_requests() {
  if (!snapshot_) {
    replace_storage_if_needed();
  }
  // While the storage is replaced, the quorum may need this node's acknowledgements.
  if (!snapshot_ || applier_.get_checkpoint_floor()) {
    send_due_fetches();
  }
  if (snapshot_) {
    advance_snapshot();
  }
}

void Joiner::replace_storage_if_needed() {
  const MonotonicTime current_time = parts_.thread.current_time;
  const bool is_damaged = applier_.is_storage_damaged() && !applier_.is_storage_lost();
  if (current_time < next_replacement_time_ || !(is_damaged || applier_.is_storage_lost())) {
    return;
  }
  const std::optional<SequenceNumber> floor = applier_.get_checkpoint_floor();
  const std::optional<NodeId> donor = select_donor([&](NodeId, const MemberStatus& status) {
    const ServiceStatus& service = status.service;
    return service.applied_sequence_number > floor.value_or(SequenceNumber{}) &&
           (!is_damaged || (service.is_synced && !service.is_storage_damaged));
  });
  if (donor && floor) {
    spdlog::info("replacing the {} storage; taking a snapshot: donor={}",
                 is_damaged ? "damaged" : "lost", parts_.group.get_node_name(*donor));
    start_snapshot(*donor, *floor);
  } else if (donor && can_suspend_storage() && check_disk_space()) {
    // The next entry puts the donor ahead of the storage.
    applier_.suspend_applying();
    replacement_start_time_ = current_time;
  } else if (is_damaged && floor &&
             current_time - replacement_start_time_ >
                 parts_.options.transfer_timeout + parts_.options.idle_entry_interval) {
    defer_replacement(Duration::zero());
  }
}

// While the attempts fail, a damaged storage is in service for most of the time.
void Joiner::defer_replacement(Duration min_delay) {
  applier_.resume_applying();
  const Duration timeout = parts_.options.transfer_timeout;
  replacement_delay_ =
      applier_.is_storage_lost()
          ? timeout
          : std::max(min_delay, std::clamp(2 * replacement_delay_, timeout, max_replacement_delay));
  next_replacement_time_ = parts_.thread.current_time + replacement_delay_;
}

// These conditions protect only availability: the old data stays until the new data is verified.
bool Joiner::can_suspend_storage() const {
  const GroupMember& group = parts_.group;
  return group.has_quorum() && (group.get_role() != Role::sequencer || group.find_successor()) &&
         std::ranges::none_of(group.get_peers(), [](const auto& entry) {
           return entry.second.is_reachable() &&
                  entry.second.get_status().service.is_replacing_storage;
         });
}

bool Joiner::check_disk_space() {
  const std::uint64_t free_size = parts_.group.get_service_status().load.new_data_capacity;
  if (free_size == NodeLoad().new_data_capacity) {
    return false;  // It has not been measured yet.
  }
  const std::uint64_t storage_size = parts_.storage.get_statistics().disk_byte_count;
  if (free_size >= storage_size) {
    return true;
  }
  spdlog::error(
      "no disk space to replace the damaged storage; free some, or stop the node and delete its "
      "storage directory: available_bytes={} storage_bytes={}",
      free_size, storage_size);
  defer_replacement(Duration::zero());
  return false;
}

void Joiner::start_snapshot(NodeId donor, SequenceNumber after_sequence_number) {
  QUORATE_ASSERT(!snapshot_, "a snapshot from donor={} is in progress",
                 parts_.group.get_node_name(snapshot_->get_donor()));
  no_donor_time_.reset();
  snapshot_ =
      std::make_shared<SnapshotReceiver>(parts_, applier_, progress_, donor, after_sequence_number);
}

void Joiner::send_due_fetches() {
  const GroupMember& group = parts_.group;
  const ReplicaOptions& options = parts_.options;
  expire_fetches();
  if (!group.is_fetch_needed()) {
    no_donor_time_.reset();
    if (group.has_live_sequencer()) {
      reset_donor_histories();
    }
    return;
  }
  if (!fetches_.empty()) {
    extend_fetches();
    return;
  }
  if (parts_.thread.current_time < next_fetch_time_) {
    return;
  }
  const std::optional<NodeId> donor = select_donor(
      [&](NodeId node, const MemberStatus& status) { return has_range(node, status); });
  if (donor) {
    no_donor_time_.reset();
    if (can_fetch()) {
      reset_fetch_deadline();
      send_fetch(*donor, group.get_log().get_last_position().sequence_number + 1);
    }
    return;
  }
  if (snapshot_) {
    return;
  }
  // After a start or an epoch change, a peer with the range may be about to report.
  no_donor_time_ = no_donor_time_.value_or(parts_.thread.current_time);
  if (parts_.thread.current_time - *no_donor_time_ < options.transfer_timeout) {
    return;
  }
  const std::optional<NodeId> snapshot_donor =
      select_donor([&](NodeId, const MemberStatus& status) {
        return status.service.applied_sequence_number > group.get_stable_sequence_number();
      });
  if (snapshot_donor) {
    spdlog::info("no reachable node has the log after position {}; taking a snapshot: donor={}",
                 group.get_log().get_last_position(), parts_.group.get_node_name(*snapshot_donor));
    start_snapshot(*snapshot_donor, group.get_stable_sequence_number());
  } else {
    reset_donor_histories();
  }
}

void Joiner::reset_donor_histories() {
  const bool is_donor_needed = parts_.group.is_fetch_needed() || applier_.is_storage_damaged() ||
                               applier_.get_checkpoint_floor();
  for (auto& [node, history] : histories_) {
    history = {.failure_time = is_donor_needed ? history.failure_time : MonotonicTime()};
  }
}

void Joiner::advance_snapshot() {
  snapshot_->send_due_requests();
  const std::optional<absl::Status>& result = snapshot_->get_result();
  if (!result) {
    return;
  }
  if (result->ok()) {
    spdlog::info("snapshot installed: position={}", applier_.get_state().position);
  } else {
    spdlog::warn("snapshot transfer failed: donor={} error=\"{}\"",
                 parts_.group.get_node_name(snapshot_->get_donor()), result->ToString());
    histories_[snapshot_->get_donor()].failure_time = parts_.thread.current_time;
    // A damaged storage that is current serves most reads, so it is worth more than the space.
    const bool is_suspended = applier_.get_checkpoint_floor() && !applier_.is_storage_lost();
    if (snapshot_->is_blocked_by_current_data() && !is_suspended &&
        !progress_.is_needed_for_quorum() && request_data_discard_) {
      request_data_discard_();
    }
  }
  if (applier_.get_checkpoint_floor()) {
    // A donor with a damaged block fails only at the end, and will do so again.
    defer_replacement(absl::IsDataLoss(*result)
                          ? 2 * (parts_.thread.current_time - replacement_start_time_)
                          : Duration::zero());
  }
  snapshot_.reset();
}

bool Joiner::can_fetch() const {
  const GroupMember& group = parts_.group;
  // An unverified log waits for the donor's heartbeat. A restart reads the log that the storage
  // lacks, so the fetch stays close to the storage unless commits wait for it.
  const bool is_storage_behind =
      group.get_stable_sequence_number() - applier_.get_sequence_number() >
      parts_.options.max_unapplied_entry_count;
  return group.is_verified() && group.has_write_capacity() && !progress_.is_rate_limited() &&
         (!is_storage_behind || progress_.is_needed_for_quorum());
}

void Joiner::send_fetch(NodeId donor, SequenceNumber first_sequence_number) {
  QUORATE_ASSERT(parts_.group.is_verified() && fetches_.size() < max_outstanding_fetch_count,
                 "cannot fetch from sequence_number={}: is_verified={} outstanding_fetch_count={}",
                 first_sequence_number, parts_.group.is_verified(), fetches_.size());
  fetches_.push_back({donor, {parts_.group.get_promised_epoch(), first_sequence_number}});
  parts_.sender.send_message(donor, fetches_.back().request);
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
  if (last_fetch.last_sequence_number && fetches_.size() < max_outstanding_fetch_count &&
      next_sequence_number <= durable_sequence_number &&
      !group.has_buffered_batch_at_or_before(next_sequence_number) && can_fetch()) {
    send_fetch(last_fetch.donor, next_sequence_number);
  }
}

void Joiner::expire_fetches() {
  const GroupMember& group = parts_.group;
  const SequenceNumber next_sequence_number =
      group.get_log().get_last_position().sequence_number + 1;
  // The replies to abandoned fetches also extend the log. Requesting the outstanding ranges again
  // each time would abandon further ones.
  while (!fetches_.empty() && fetches_.front().last_sequence_number &&
         fetches_.front().last_sequence_number < next_sequence_number) {
    fetches_.pop_front();
    reset_fetch_deadline();
  }
  if (fetches_.empty()) {
    return;
  }
  const OutstandingFetch& fetch = fetches_.front();
  const bool continues_log = fetch.last_sequence_number
                                 ? fetch.request.first_sequence_number <= next_sequence_number
                                 : fetch.request.first_sequence_number == next_sequence_number;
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
                             select_donor([&](NodeId node, const MemberStatus& status) {
                               return has_range(node, status);
                             }).value_or(fetch.donor) != fetch.donor;
  // After its notice, the reply is on its way, and may only be slow.
  if (current_time >= fetch_deadline_ && fetch.last_sequence_number && !is_donor_lost &&
      current_time - fetch_start_time_ < options.pin_timeout) {
    fetch_deadline_ = current_time + options.transfer_timeout;
    probe_ = {fetch.request.epoch, {UINT64_MAX - ++probe_count_}};
    parts_.sender.send_message(fetch.donor, *probe_);
  } else if (current_time >= fetch_deadline_) {
    histories_[fetch.donor].failure_time = parts_.thread.current_time;
    ++histories_[fetch.donor].timeout_count;
    timeout_factor_ = std::min(2 * timeout_factor_, max_timeout_factor);
    fetches_.clear();
  } else if (fetch.request.epoch != group.get_promised_epoch() || !continues_log || is_donor_lost ||
             is_donor_slow) {
    fetches_.clear();
  }
}

bool Joiner::has_range(NodeId node, const MemberStatus& status) {
  const GroupMember& group = parts_.group;
  const LogPosition last_position = group.get_log().get_last_position();
  if (!group.is_verified()) {
    return status.base_position.epoch <= last_position.epoch &&
           status.last_position.epoch > last_position.epoch;
  }
  if (histories_[node].timeout_count >= max_timeout_count / (status.is_disk_stalled ? 2 : 1)) {
    return false;
  }
  // The sequencer has every later entry, even if its last heartbeat does not show it.
  return status.base_position.sequence_number <= last_position.sequence_number &&
         (status.durable_sequence_number > last_position.sequence_number ||
          node == group.get_sequencer()) &&
         histories_[node].refused_sequence_number != last_position.sequence_number + 1;
}

std::optional<NodeId> Joiner::select_donor(
    absl::FunctionRef<bool(NodeId, const MemberStatus&)> is_eligible) {
  const GroupMember& group = parts_.group;
  std::optional<std::tuple<MonotonicTime, bool, bool, bool, std::int64_t, bool, NodeId>> best_rank;
  for (const auto& [node, peer] : group.get_peers()) {
    const MemberStatus& status = peer.get_status();
    if (peer.is_reachable() && status.is_verified &&
        status.promised_epoch == group.get_promised_epoch() && is_eligible(node, status)) {
      // Failures do not expire during a catch-up, so that every donor gets its turn.
      const std::tuple rank(histories_[node].failure_time, status.service.is_storage_damaged,
                            !status.service.is_synced, status.is_disk_stalled,
                            group.estimate_round_trip(node) / round_trip_step,
                            node == group.get_sequencer(), node);
      best_rank = std::min(best_rank.value_or(rank), rank);
    }
  }
  return best_rank ? std::optional(std::get<NodeId>(*best_rank)) : std::nullopt;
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
    } else {
      // It has overtaken an earlier reply, so it does not continue the log.
      fetches_.erase(fetch, fetches_.end());
    }
  }
  histories_[donor].timeout_count = 0;
  if (reply.is_refused) {
    histories_[donor].refused_sequence_number = reply.request.first_sequence_number;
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
  progress_.charge_rate_limit(reply.batches.size());
  progress_.record_received(TransferKind::incremental, donor, entry_count, reply.batches.size(),
                            applier_.get_lag_entry_count());
}

}  // namespace quorate
