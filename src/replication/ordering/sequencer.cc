#include "replication/ordering/sequencer.h"

#include <algorithm>
#include <ranges>

#include "common/assert.h"
#include "common/status_macros.h"
#include "replication/ordering/batch_pacing.h"

namespace quorate {
namespace {

// One flush admits at most this many batches' worth, which bounds the protocol thread's pause.
constexpr std::size_t max_batches_per_flush = 4;
// If the opening entry took this long to apply, the first batch waits for resubmission_window.
constexpr Duration slow_opening_duration = std::chrono::milliseconds(150);
constexpr Duration resubmission_window = std::chrono::milliseconds(40);
constexpr Duration max_local_round_trip = std::chrono::milliseconds(2);

LogPosition find_opening_position(const GroupMember& group) {
  const Epoch epoch = group.get_promised_epoch();
  return {epoch, group.get_log().find_epoch_end(epoch - 1).value().sequence_number + 1};
}

absl::StatusOr<StoredLocks> read_stored_locks(const Snapshot& snapshot) {
  StoredLocks locks;
  const auto rows = snapshot.scan(stored_lock_range, ScanDirection::forward);
  try {
    while (const StoredRow* row = rows->read_next()) {
      locks.emplace(row->key, decode_stored_lock(row->value));
    }
  } catch (const DecodeError& error) {
    return absl::DataLossError(fmt::format("a stored lock is malformed: {}", error.what()));
  }
  if (!rows->get_status().ok()) {
    return rows->get_status();
  }
  return locks;
}

}  // namespace

Sequencer::Sequencer(const Dependencies& dependencies,
                     ForwardedRequestHandler& handle_forwarded_requests)
    : parts_(dependencies),
      handle_forwarded_requests_(handle_forwarded_requests),
      opening_position_(find_opening_position(parts_.group)) {}

Sequencer::~Sequencer() {
  if (orderer_) {
    orderer_->deactivate();
  }
}

std::optional<SubmissionGap> Sequencer::accept_batch(NodeId sender, BootId boot,
                                                     SubmissionBatch batch) {
  if (batch.epoch != get_epoch()) {
    return std::nullopt;
  }
  std::uint64_t& expected_counter = expected_counters_[{sender, boot}];
  expected_counter = std::max(expected_counter, batch.lowest_pending_counter);
  if (batch.first_counter > expected_counter) {
    return SubmissionGap{batch.epoch, boot, expected_counter};
  }
  for (std::uint64_t index = expected_counter - batch.first_counter;
       index < batch.submissions.size(); ++index) {
    has_new_request_ |= batch.submissions[index].kind == SubmissionKind::forwarded_request;
    has_urgent_request_ = has_urgent_request_ || is_urgent(sender, batch.submissions[index]);
    accepted_byte_count_ += batch.submissions[index].get_size();
    accepted_.push_back({{boot, expected_counter++}, std::move(batch.submissions[index])});
  }
  return std::nullopt;
}

std::optional<SubmissionGap> Sequencer::accept_replica_batch(const RegisteredReplica& replica,
                                                             BootId boot, SubmissionBatch batch) {
  if (replica.is_read_only || accepted_byte_count_ >= parts_.options.max_outstanding_byte_count) {
    return std::nullopt;
  }
  leases_.renew_lease(boot, replica, /*is_lagging=*/false, parts_.thread.current_time);
  return accept_batch(make_node_id(replica.descriptor.name), boot, std::move(batch));
}

LeaseReply Sequencer::renew_lease(const RegisteredReplica& replica, BootId boot,
                                  const LeaseRequest& request) {
  const MonotonicTime current_time = parts_.thread.current_time;
  leases_.renew_lease(boot, replica, request.is_lagging, current_time);
  return {.boot = boot,
          .epoch = get_epoch(),
          .quorum_time = request.send_time - (current_time - parts_.group.get_last_quorum_time()),
          .grants_lease = !replica.is_read_only,
          .connected = leases_.list_connected_replicas()};
}

void Sequencer::inherit_replica_leases(const OpeningLocks& locks) {
  const auto inherit_lease = [this](const LockRequest& request) {
    if (!request.node_name.empty() && parts_.group.get_log().get_latest_view().find_node(
                                          make_node_id(request.node_name)) == nullptr) {
      leases_.inherit_lease(request.boot, request.node_name, parts_.thread.current_time);
    }
  };
  std::ranges::for_each(std::views::values(locks.stored), inherit_lease);
  std::ranges::for_each(locks.logged, inherit_lease, &QueuedLock::request);
}

// In the sequencer's own site, the batch interval is most of the time of an early grant.
bool Sequencer::is_urgent(NodeId sender, const Submission& submission) const {
  return submission.kind == SubmissionKind::marker &&
         (sender == parts_.group.get_identity().node ||
          (parts_.group.get_peers().contains(sender) &&
           parts_.group.estimate_round_trip(sender) < max_local_round_trip)) &&
         accepts_early_grant(submission.body.get_view());
}

std::optional<MonotonicTime> Sequencer::order_submissions(const StorageState& applied_state,
                                                          Duration batch_interval) {
  GroupMember& group = parts_.group;
  const ReplicaOptions& options = parts_.options;
  leases_.expire_leases(parts_.thread.current_time);
  if (!group.can_order()) {
    return std::nullopt;
  }
  QUORATE_ASSERT(group.get_log().get_last_position().epoch == get_epoch(),
                 "the sequencer of epoch={} has last_position={}", get_epoch(),
                 group.get_log().get_last_position());
  if (!orderer_) {
    if (applied_state.position < opening_position_ || !has_read_opening_state()) {
      // The lost sequencer's removal shares the first batch's sync, instead of delaying it by one.
      group.order_view_change(/*keeps_unreachable_members=*/true);
      return std::nullopt;
    }
    inherit_replica_leases(opening_state_->value().locks);
    orderer_ = std::make_shared<EntryOrderer>(
        options, group, opening_position_.sequence_number, applied_state,
        std::move(opening_state_->value().locks), parts_.absences,
        [&thread = parts_.thread] { thread.post_event([] {}); });
    if (opening_state_->value().is_timestamp_frozen) {
      orderer_->freeze_timestamp(options.timestamp_freeze->release_key);
    }
    // Every origin now submits again. Those that miss the first batch wait for one more sync.
    if (parts_.thread.current_time - opening_time_ > slow_opening_duration) {
      first_batch_time_ = parts_.thread.current_time + resubmission_window;
    }
  }
  const MonotonicTime current_time = parts_.thread.current_time;
  if (current_time < first_batch_time_) {
    return first_batch_time_;
  }
  if (accepted_.empty() && current_time - last_batch_time_ >= options.idle_entry_interval) {
    accepted_.push_back({.submission = {.kind = SubmissionKind::barrier}});
  }
  const bool may_admit = !accepted_.empty() && has_capacity();
  if (has_urgent_request_) {
    batch_interval = options.min_batch_interval;
  }
  if (last_batch_entry_count_ <= max_unpaced_entry_count &&
      group.get_stable_sequence_number() == group.get_log().get_last_position().sequence_number) {
    batch_interval = Duration::zero();
  }
  const bool has_work = may_admit || orderer_->has_unflushed_entries();
  if (has_work && current_time - last_batch_time_ < batch_interval) {
    if (may_admit) {
      start_forwarded_requests();
    }
    return last_batch_time_ + batch_interval;
  }
  // Without work, a flush still advances the timestamp and orders view changes.
  if (has_work || current_time - last_flush_time_ >= options.tick_interval) {
    orderer_->discard_applied_commits(applied_state.position.sequence_number);
    flush(may_admit);
  }
  return may_admit && !accepted_.empty() ? std::optional(current_time) : std::nullopt;
}

bool Sequencer::has_read_opening_state() {
  if (!opening_state_) {
    opening_state_ = std::make_shared<std::optional<OpeningState>>();
    parts_.thread.run_async(
        parts_.apply_executor,
        [&storage = parts_.storage, &list_logged_locks = parts_.hooks.list_logged_locks,
         &freeze = parts_.options.timestamp_freeze]() -> absl::StatusOr<OpeningState> {
          const std::shared_ptr<const Snapshot> snapshot = storage.get_snapshot();
          QUORATE_DECLARE_OR_RETURN(stored_locks, read_stored_locks(*snapshot));
          OpeningLocks locks{std::move(stored_locks),
                             list_logged_locks ? list_logged_locks() : std::vector<QueuedLock>()};
          if (!freeze) {
            return OpeningState{std::move(locks)};
          }
          QUORATE_DECLARE_OR_RETURN(trigger, snapshot->get(freeze->trigger_key, nullptr));
          QUORATE_DECLARE_OR_RETURN(release, snapshot->get(freeze->release_key, nullptr));
          return OpeningState{std::move(locks), trigger.is_present() && !release.is_present()};
        },
        [&thread = parts_.thread,
         opening_state = opening_state_](absl::StatusOr<OpeningState> state) {
          if (state.ok()) {
            *opening_state = *std::move(state);
          } else {
            thread.stop_replica(state.status());
          }
        });
  }
  return opening_state_->has_value();
}

bool Sequencer::is_blocked_by_peers() const {
  const GroupMember& group = parts_.group;
  const SequenceNumber applied_sequence_number = group.get_quorum_applied_sequence_number();
  return applied_sequence_number < group.get_service_status().applied_sequence_number &&
         parts_.lag_meter.compute_lag(applied_sequence_number, parts_.thread.current_time) >
             parts_.options.max_lag;
}

bool Sequencer::has_capacity() {
  const GroupMember& group = parts_.group;
  const SequenceNumber stable_sequence_number = group.get_stable_sequence_number();
  while (!unstable_flushes_.empty() &&
         unstable_flushes_.front().last_sequence_number <= stable_sequence_number) {
    unstable_byte_count_ -= unstable_flushes_.front().byte_count;
    unstable_flushes_.pop_front();
  }
  QUORATE_ASSERT(unstable_flushes_.empty() == (unstable_byte_count_ == 0),
                 "unstable_byte_count={} for unstable_flush_count={}", unstable_byte_count_,
                 unstable_flushes_.size());
  return unstable_byte_count_ < parts_.options.max_unstable_byte_count &&
         group.has_write_capacity() &&
         parts_.lag_meter.compute_lag(group.get_quorum_applied_sequence_number(),
                                      parts_.thread.current_time) <= parts_.options.max_lag / 2;
}

// A request that starts only with a flush would wait one more interval for its batch. It passes no
// marker, which may be the lock request that it depends on.
void Sequencer::start_forwarded_requests() {
  if (!std::exchange(has_new_request_, false) || !handle_forwarded_requests_ ||
      !orderer_->try_advance_timestamp(parts_.group)) {
    return;
  }
  const auto is_request = [](const AcceptedSubmission& accepted) {
    return accepted.submission.kind == SubmissionKind::forwarded_request;
  };
  std::vector<ForwardedRequest> requests;
  auto end = accepted_.begin();
  for (; end != accepted_.end(); ++end) {
    if (is_request(*end)) {
      accepted_byte_count_ -= end->submission.get_size();
      requests.push_back({end->id, std::move(end->submission.body)});
    } else if (end->submission.kind != SubmissionKind::write_set) {
      break;
    }
  }
  if (!requests.empty()) {
    accepted_.erase(std::remove_if(accepted_.begin(), end, is_request), end);
    handle_forwarded_requests_(orderer_, std::move(requests));
  }
}

void Sequencer::flush(bool may_admit) {
  std::vector<AcceptedSubmission> submissions;
  std::vector<ForwardedRequest> requests;
  for (std::size_t byte_count = 0;
       may_admit && !accepted_.empty() &&
       byte_count < max_batches_per_flush * parts_.options.target_batch_size;
       accepted_.pop_front()) {
    AcceptedSubmission& accepted = accepted_.front();
    byte_count += accepted.submission.get_size();
    accepted_byte_count_ -= accepted.submission.get_size();
    if (accepted.submission.kind != SubmissionKind::forwarded_request) {
      submissions.push_back(std::move(accepted));
    } else if (handle_forwarded_requests_) {
      requests.push_back({accepted.id, std::move(accepted.submission.body)});
    } else {
      orderer_->decline(accepted.id);
    }
  }
  has_urgent_request_ &= !accepted_.empty();
  last_flush_time_ = parts_.thread.current_time;
  const SequenceNumber previous_end = parts_.group.get_log().get_last_position().sequence_number;
  if (const std::size_t byte_count =
          orderer_->flush(submissions, parts_.group, leases_, parts_.thread.current_time);
      byte_count > 0) {
    last_batch_time_ = parts_.thread.current_time;
    const SequenceNumber end = parts_.group.get_log().get_last_position().sequence_number;
    last_batch_entry_count_ = end - previous_end;
    unstable_flushes_.push_back({end, byte_count});
    unstable_byte_count_ += byte_count;
  }
  if (!requests.empty()) {
    handle_forwarded_requests_(orderer_, std::move(requests));
  }
}

}  // namespace quorate
