#include "replication/transfer/snapshot_scheduler.h"

#include <algorithm>

#include <spdlog/spdlog.h>

#include "common/assert.h"
#include "group/quorum.h"

namespace quorate {
namespace {

constexpr Duration max_retry_delay = std::chrono::minutes(10);

// The last entry of this node's log that cannot be another node's only source of a commit: a quorum
// holds it without this node, or every node that could continue from this log does.
SequenceNumber find_last_redundant_entry(const GroupMember& group) {
  const auto get_held_value = [&](const ViewNode& node) -> std::uint64_t {
    const auto peer = group.get_peers().find(node.id);
    return peer != group.get_peers().end() &&
                   peer->second.get_record().incarnation == node.incarnation
               ? peer->second.get_record().held_sequence_number.value
               : 0;
  };
  // An absent peer may have lost its disk since, and one without storage evicts too.
  const auto get_retained_value = [&](const ViewNode& node) -> std::uint64_t {
    const auto peer = group.get_peers().find(node.id);
    return peer != group.get_peers().end() && peer->second.is_reachable() &&
                   peer->second.get_status().incarnation == node.incarnation &&
                   !peer->second.get_status().service.is_replacing_storage
               ? get_held_value(node)
               : 0;
  };
  const View& view = group.get_log().get_latest_view();
  std::optional<std::uint64_t> lowest_value;
  for (const ViewNode& node : view.nodes) {
    if (const std::uint64_t value = get_held_value(node);
        value >= group.get_log().get_base_position().sequence_number.value) {
      lowest_value = std::min(lowest_value.value_or(value), value);
    }
  }
  return {std::max(lowest_value.value_or(0),
                   Quorum::from_values(view, get_retained_value).find_highest_value())};
}

}  // namespace

SnapshotScheduler::SnapshotScheduler(const Dependencies& dependencies, Applier& applier,
                                     TransferProgress& progress, DonorSelector& donors,
                                     absl::AnyInvocable<void()> request_data_discard)
    : parts_(dependencies),
      applier_(applier),
      progress_(progress),
      donors_(donors),
      request_data_discard_(std::move(request_data_discard)) {
  // The log would otherwise carry the storage past the staged checkpoint.
  if (get_condition() == StorageCondition::damaged && staged_ &&
      staged_->sequence_number > applier_.get_sequence_number()) {
    applier_.get_replacement().suspend_storage(applier_.get_sequence_number());
  }
  // Applying the log would take the space again that a discard has freed for that checkpoint.
  if (const SequenceNumber stable = parts_.group.get_stable_sequence_number();
      get_condition() == StorageCondition::intact && !applier_.get_sequence_number() && stable &&
      staged_ && staged_->sequence_number > stable) {
    applier_.get_replacement() = StorageReplacement::make_discarded(stable);
  }
}

void SnapshotScheduler::replace_storage_if_needed() {
  const MonotonicTime current_time = parts_.thread.current_time;
  if (receiver_ || current_time < retry_time_) {
    return;
  }
  StorageReplacement& replacement = applier_.get_replacement();
  const SequenceNumber floor = replacement.get_checkpoint_floor().value_or(SequenceNumber{});
  switch (get_condition()) {
    case StorageCondition::intact:
    case StorageCondition::replaced:
      break;
    case StorageCondition::damaged:
    case StorageCondition::resumed:
      if (select_donor(floor, /*requires_intact_donor=*/true) && can_suspend_storage() &&
          check_disk_space()) {
        // The next entry puts the donor ahead of the storage.
        replacement.suspend_storage(parts_.group.get_stable_sequence_number());
        suspension_time_ = current_time;
      }
      break;
    case StorageCondition::suspended:
    case StorageCondition::lost:
    case StorageCondition::discarded:
      if (const std::optional<NodeId> donor = select_donor(floor, replacement.is_damaged())) {
        spdlog::info("replacing the {} storage; taking a snapshot: donor={}",
                     replacement.is_damaged() ? "damaged" : "lost",
                     parts_.group.get_node_name(*donor));
        start_snapshot(*donor, floor);
      } else if (get_condition() == StorageCondition::discarded) {
        await_donor_for_discarded_storage();
      } else if (replacement.is_damaged() &&
                 current_time - suspension_time_ >
                     parts_.options.transfer_timeout + parts_.options.idle_entry_interval) {
        defer_replacement(Duration::zero());
      }
      break;
  }
}

void SnapshotScheduler::await_donor_for_discarded_storage() {
  const SequenceNumber floor = applier_.get_replacement().get_checkpoint_floor().value();
  const auto can_donate = [&](NodeId /*node*/, const MemberStatus& status) {
    return status.service.applied_sequence_number > floor;
  };
  if (!parts_.group.has_live_sequencer() || donors_.select_donor(can_donate)) {
    donor_time_ = parts_.thread.current_time;
  } else if (parts_.thread.current_time - donor_time_ > parts_.options.transfer_timeout) {
    applier_.get_replacement().resume_storage();
  }
}

void SnapshotScheduler::release_superseded_log() {
  const SequenceNumber checkpoint_sequence_number = receiver_->get_checkpoint_sequence_number();
  if (get_condition() == StorageCondition::lost && checkpoint_sequence_number &&
      parts_.group.get_peers().at(receiver_->get_donor()).is_reachable()) {
    applier_.get_replacement().raise_checkpoint_floor(
        std::min({checkpoint_sequence_number - 1, parts_.group.get_stable_sequence_number(),
                  find_last_redundant_entry(parts_.group)}));
  }
}

bool SnapshotScheduler::start_snapshot_for_missing_log() {
  const GroupMember& group = parts_.group;
  const std::optional<NodeId> donor =
      select_donor(group.get_stable_sequence_number(), /*requires_intact_donor=*/false);
  if (donor) {
    spdlog::info("no reachable node has the log after position {}; taking a snapshot: donor={}",
                 group.get_log().get_last_position(), group.get_node_name(*donor));
    start_snapshot(*donor, group.get_stable_sequence_number());
  }
  return donor.has_value();
}

std::optional<NodeId> SnapshotScheduler::select_donor(SequenceNumber after_sequence_number,
                                                      bool requires_intact_donor) {
  const auto select_among = [&](NodeId required_node) {
    return donors_.select_donor([&](NodeId node, const MemberStatus& status) {
      const ServiceStatus& service = status.service;
      return (!required_node || node == required_node) &&
             service.applied_sequence_number > after_sequence_number &&
             (!requires_intact_donor || (service.is_synced && !service.is_storage_damaged));
    });
  };
  const std::optional<NodeId> best_donor = select_among({});
  if (!best_donor || !staged_ ||
      staged_->sequence_number <= std::max(after_sequence_number, applier_.get_sequence_number()) ||
      !parts_.group.get_peers().contains(staged_->donor)) {
    return best_donor;
  }
  if (select_among(staged_->donor)) {
    return staged_->donor;
  }
  other_donor_time_ = other_donor_time_.value_or(parts_.thread.current_time);
  return parts_.thread.current_time - *other_donor_time_ >
                 compute_donor_timeout(parts_.options, {.staged_size = staged_->size})
             ? best_donor
             : std::nullopt;
}

// While the attempts fail, a damaged storage is in service for most of the time.
void SnapshotScheduler::defer_replacement(Duration min_delay) {
  if (get_condition() == StorageCondition::suspended ||
      (get_condition() == StorageCondition::discarded && parts_.group.has_live_sequencer() &&
       (!parts_.group.is_fetch_needed() || donors_.select_log_donor()))) {
    applier_.get_replacement().resume_storage();
  }
  const Duration timeout = parts_.options.transfer_timeout;
  retry_delay_ = !applier_.get_replacement().is_damaged()
                     ? timeout
                     : std::max(min_delay, std::clamp(2 * retry_delay_, timeout, max_retry_delay));
  retry_time_ = parts_.thread.current_time + retry_delay_;
}

// These conditions protect only availability: the old data stays until the new data is verified.
bool SnapshotScheduler::can_suspend_storage() const {
  const GroupMember& group = parts_.group;
  return group.has_quorum() && (group.get_role() != Role::sequencer || group.find_successor()) &&
         std::ranges::none_of(group.get_peers(), [](const auto& entry) {
           return entry.second.is_reachable() &&
                  entry.second.get_status().service.is_replacing_storage;
         });
}

bool SnapshotScheduler::check_disk_space() {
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

void SnapshotScheduler::start_snapshot(NodeId donor, SequenceNumber after_sequence_number) {
  QUORATE_ASSERT(!receiver_ || receiver_->get_result(), "a snapshot from donor={} is in progress",
                 parts_.group.get_node_name(receiver_->get_donor()));
  const std::uint64_t staged_size = staged_ && staged_->donor == donor ? staged_->size : 0;
  staged_.reset();
  const SnapshotBase base =
      needs_full_snapshot_ ? SnapshotBase{} : find_snapshot_base(parts_.storage, applier_);
  receiver_ = std::make_shared<SnapshotReceiver>(
      SnapshotReceiver::Dependencies{parts_.options, parts_.thread, parts_.group, parts_.sender,
                                     parts_.storage, parts_.background_executor},
      applier_, progress_, donor, ManifestRequest{after_sequence_number, base}, staged_size);
}

void SnapshotScheduler::change_slow_donor() {
  change_policy_.record_received(receiver_->take_received_size());
  const std::optional<TransferSample> sample = receiver_->get_sample();
  if (!sample || !change_policy_.record_sample(*sample, parts_.thread.current_time)) {
    return;
  }
  const SequenceNumber after_sequence_number =
      applier_.get_replacement().get_checkpoint_floor().value_or(
          parts_.group.get_stable_sequence_number());
  const auto can_donate = [&](NodeId /*node*/, const MemberStatus& status) {
    return status.service.applied_sequence_number > after_sequence_number;
  };
  if (const std::optional<NodeId> donor =
          change_policy_.choose_faster_donor(*sample, donors_.list_healthy_donors(can_donate))) {
    spdlog::info(
        "changing the donor of a slow snapshot: donor={} previous_donor={} discarded_bytes={}",
        parts_.group.get_node_name(*donor), parts_.group.get_node_name(sample->donor),
        sample->staged_size);
    receiver_->release_checkpoint();
    start_snapshot(*donor, after_sequence_number);
  }
}

void SnapshotScheduler::advance_snapshot() {
  if (!receiver_) {
    return;
  }
  change_slow_donor();
  receiver_->send_due_requests();
  release_superseded_log();
  if (receiver_->is_donor_silent() && has_alternative()) {
    receiver_->abandon_donor();
  }
  const std::optional<absl::Status>& result = receiver_->get_result();
  if (!result) {
    return;
  }
  if (result->ok()) {
    spdlog::info("snapshot installed: position={}", applier_.get_state().position);
    change_policy_.end_transfer();
    needs_full_snapshot_ = false;
  } else {
    handle_failure(*result);
  }
  if (applier_.get_replacement().get_checkpoint_floor()) {
    // A donor with a damaged block fails only at the end, and will do so again.
    defer_replacement(absl::IsDataLoss(*result)
                          ? 2 * (parts_.thread.current_time - suspension_time_)
                          : Duration::zero());
  }
  receiver_.reset();
}

bool SnapshotScheduler::has_alternative() {
  if (get_condition() == StorageCondition::suspended) {
    return parts_.group.has_live_sequencer() && progress_.is_needed_for_quorum();
  }
  return get_condition() != StorageCondition::lost && donors_.select_log_donor();
}

void SnapshotScheduler::handle_failure(const absl::Status& status) {
  spdlog::warn("snapshot transfer failed: donor={} error=\"{}\"",
               parts_.group.get_node_name(receiver_->get_donor()), status.ToString());
  donors_.record_failure(receiver_->get_donor(), parts_.thread.current_time);
  needs_full_snapshot_ |= receiver_->needs_full_checkpoint();
  // A damaged storage that is current serves most reads, so it is worth more than the space.
  if (receiver_->is_blocked_by_current_data() && get_condition() != StorageCondition::suspended &&
      !progress_.is_needed_for_quorum() && request_data_discard_) {
    request_data_discard_();
  }
}

}  // namespace quorate
