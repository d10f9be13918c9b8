#include "replication/applier.h"

#include <spdlog/spdlog.h>

#include "common/status_macros.h"
#include "replication/commit_tracer.h"
#include "replication/ordering/origin.h"

namespace quorate {
namespace {

// With a second task queued, the apply thread does not wait for the protocol thread.
constexpr int max_task_count = 2;

}  // namespace

Applier::Applier(const Dependencies& dependencies, Origin& origin, CommitTracer& tracer,
                 MarkerHandler handle_marker, absl::AnyInvocable<void()> handle_log_gap)
    : parts_(dependencies),
      origin_(origin),
      tracer_(tracer),
      handle_marker_(std::move(handle_marker)),
      handle_log_gap_(std::move(handle_log_gap)),
      state_(parts_.storage.get_applied_state()),
      view_(decode_applied_view(state_)) {
  const LogPosition base_position = parts_.group.get_log().get_base_position();
  if (get_sequence_number() < base_position.sequence_number) {
    spdlog::warn(
        "the storage ends at position {}, before the log's base {}; this node keeps its vote, and "
        "serves again after a snapshot",
        state_.position, base_position);
    replacement_ = StorageReplacement::make_lost(base_position.sequence_number);
  }
}

// A node whose disk has stalled must fall behind and refuse clients, and one that is leaving must
// be able to flush. Readers of the log rely on it being a prefix of what is applied, or longer.
bool Applier::can_apply_unsynced_entries() const {
  const LogOwner& group = parts_.group;
  return group.get_service_status().is_synced && !group.is_disk_stalled() &&
         !group.is_log_suspended() && group.get_disk_queue().is_only_appending();
}

void Applier::release_entries() {
  const LogOwner& group = parts_.group;
  const SequenceNumber stable = group.get_stable_sequence_number();
  const SequenceNumber stable_and_synced = std::min(stable, group.get_durable_sequence_number());
  parts_.storage.set_flush_limit(group.get_durable_sequence_number());
  if (stable_and_synced >
      std::max(recorded_sequence_number_, group.get_log().get_base_position().sequence_number)) {
    recorded_sequence_number_ = stable_and_synced;
    parts_.log.set_stable_position(
        {group.get_log().get_epoch_at(stable_and_synced), stable_and_synced});
  }
  released_sequence_number_ = std::max(released_sequence_number_, stable_and_synced);
  if (stable > released_sequence_number_ && can_apply_unsynced_entries()) {
    parts_.cache.record_queued_batches(group.get_disk_queue().get_queued_batches(), stable);
    released_sequence_number_ = stable;
  }
}

void Applier::apply_stable_batches() {
  if (const ClusterVersion version = parts_.group.get_log().get_stable_view().cluster_version;
      version > cluster_version_) {
    cluster_version_ = version;
  }
  parts_.lag_meter.record_progress(parts_.group.compute_stable_upper_bound(),
                                   parts_.group.get_last_quorum_time(), get_sequence_number());
  release_entries();
  parts_.group.set_applier_stalled(task_start_time_ &&
                                   parts_.thread.current_time - *task_start_time_ >
                                       parts_.options.apply_stall_timeout);
  if (task_count_ == 0 && installation_) {
    start_installation();
  }
  if (replacement_.get_checkpoint_floor()) {
    return;
  }
  if (replacement_.is_in_progress() && get_lag() <= parts_.options.max_lag / 4) {
    replacement_.record_catch_up();
  }
  if (task_count_ == 0) {
    dispatched_sequence_number_ = get_sequence_number();
  }
  const SequenceNumber last_sequence_number = released_sequence_number_;
  if (task_count_ == max_task_count || (task_count_ > 0 && installation_) ||
      !dispatched_sequence_number_ || *dispatched_sequence_number_ >= last_sequence_number) {
    return;
  }
  const SequenceNumber first_sequence_number = *dispatched_sequence_number_ + 1;
  ++task_count_;
  task_start_time_ = task_start_time_.value_or(parts_.thread.current_time);
  ApplyTask task{.boot = parts_.group.get_identity().boot,
                 .batches = parts_.cache.read(first_sequence_number, last_sequence_number,
                                              parts_.options.max_apply_byte_count),
                 .last_sequence_number = last_sequence_number};
  dispatched_sequence_number_ =
      task.batches.empty() ? std::nullopt
                           : std::optional(task.batches.back().get_last_position().sequence_number);
  parts_.apply_executor.post([this, task = std::move(task)]() mutable {
    parts_.thread.post_deferrable_event(
        [this, result = run_task(std::move(task))](MonotonicTime time) mutable {
          apply_time_ = time;
          complete_apply(std::move(result));
        });
  });
}

absl::StatusOr<ReplayResult> Applier::run_task(ApplyTask task) {
  StorageState state = parts_.storage.get_applied_state();
  if (task.batches.empty()) {
    absl::StatusOr<SharedBytes> bytes =
        parts_.log.read(state.position.sequence_number + 1, parts_.options.max_apply_byte_count);
    if (bytes.ok()) {
      task.batches = parse_batches(*std::move(bytes), task.last_sequence_number);
    } else if (!absl::IsAborted(bytes.status())) {
      return bytes.status();
    }
  }
  auto result =
      apply_batches(task.batches, std::move(state), task.boot, parts_.storage, handle_marker_);
  if (result.ok()) {
    result->first_submission_times = origin_.complete_submissions(result->outcomes);
  }
  return result;
}

void Applier::complete_apply(absl::StatusOr<ReplayResult> result) {
  if (!result.ok()) {
    parts_.thread.stop_replica(result.status());
    return;
  }
  task_start_time_ = --task_count_ > 0 ? std::optional(parts_.thread.current_time) : std::nullopt;
  state_ = std::move(result->state);
  parts_.counters.applied_commit_count += result->commit_count;
  parts_.counters.applied_small_commit_count += result->small_commit_count;
  parts_.counters.applied_conflict_count += result->conflict_count;
  for (View& view : result->views) {
    view_ = std::move(view);
    absences_.record_view(view_, parts_.thread.current_time);
    ++parts_.counters.view_change_count;
    spdlog::info("view applied: view_id={} sequence_number={} sequencer={} reason=\"{}\"",
                 view_.view_id, view_.sequence_number, parts_.group.get_node_name(view_.sequencer),
                 view_.reason);
  }
  if (const auto& times = result->first_submission_times) {
    if (const auto stages = tracer_.record_commit(result->outcomes.front().second.sequence_number,
                                                  *times, apply_time_)) {
      parts_.counters.slow_commits.add_sample(*stages);
    }
  }
  origin_.set_applied_epoch(state_.position.epoch);
}

void Applier::install_checkpoint(LogPosition position,
                                 absl::AnyInvocable<void(absl::Status)> callback) {
  installation_ = {position, std::move(callback)};
}

void Applier::start_installation() {
  Installation installation = *std::exchange(installation_, std::nullopt);
  if (installation.position.sequence_number <= get_sequence_number()) {
    installation.callback(absl::OkStatus());
    return;
  }
  ++task_count_;
  dispatched_sequence_number_.reset();
  installed_sequence_number_ = installation.position.sequence_number;
  Storage& storage = parts_.storage;
  parts_.thread.run_async(
      parts_.apply_executor,
      [this, &storage] {
        if (handle_log_gap_) {
          handle_log_gap_();
        }
        return storage.install_staged_checkpoint();
      },
      [this, &storage, callback = std::move(installation.callback)](absl::Status status) mutable {
        --task_count_;
        if (status.ok()) {
          state_ = storage.get_applied_state();
          view_ = decode_applied_view(state_);
          absences_ = {view_, parts_.thread.current_time};
          replacement_.record_installation();
          parts_.group.handle_installed_snapshot(state_.position, view_);
          // The entries that the checkpoint skips may have decided them.
          origin_.abandon_submissions(OutcomeKind::not_synced);
          origin_.set_applied_epoch(state_.position.epoch);
        } else if (!absl::IsDataLoss(status)) {
          parts_.thread.stop_replica(status);
        }
        callback(std::move(status));
      });
}

std::uint64_t Applier::get_lag_entry_count() const {
  return parts_.group.get_cluster_stable_sequence_number() - get_sequence_number();
}

std::optional<OrderedTail> Applier::read_applied_commits(SequenceNumber after,
                                                         SequenceNumber through) const {
  if (after < installed_sequence_number_.load()) {
    return std::nullopt;
  }
  const std::size_t max_byte_count = parts_.options.max_apply_byte_count;
  // Only the cache has the entries that are not synced yet.
  if (const auto batches =
          parts_.cache.read(parts_.cache.find_batch_start(after + 1), through, max_byte_count);
      !batches.empty()) {
    return extract_commits(batches);
  }
  absl::StatusOr<SharedBytes> bytes = parts_.log.read_from_entry(after + 1, max_byte_count);
  if (!bytes.ok()) {
    return std::nullopt;
  }
  return extract_commits(parse_batches(*std::move(bytes), through));
}

std::optional<WallTime> Applier::read_entry_timestamp(SequenceNumber sequence_number) const {
  if (sequence_number <= installed_sequence_number_.load()) {
    return std::nullopt;
  }
  if (const std::optional<WallTime> timestamp = parts_.cache.find_timestamp(sequence_number)) {
    return timestamp;
  }
  const absl::StatusOr<WallTime> timestamp = parts_.log.read_timestamp(sequence_number);
  return timestamp.ok() ? std::optional(*timestamp) : std::nullopt;
}

}  // namespace quorate
