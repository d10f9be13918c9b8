#include "replication/recovery/offline_recovery.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/status_macros.h"
#include "log/log.h"
#include "replication/entry.h"
#include "replication/ordering/batch_replay.h"
#include "replication/recovery/recovery.h"

namespace quorate {
namespace {

// Passes on the batches that continue `position`. Returns the damage that ended them, if any.
absl::StatusOr<std::string> read_until_damage(
    const Log& log, LogPosition position,
    absl::FunctionRef<absl::Status(std::span<const Batch>)> handle_batches,
    SequenceNumber last_sequence_number = {~std::uint64_t{0}}) {
  const LogState state = log.get_state();
  // A snapshot installed just before a crash supersedes the log.
  if (position.sequence_number >= state.base_position.sequence_number &&
      !contains_position(state, position)) {
    return "";
  }
  while (position.sequence_number <
         std::min(last_sequence_number, state.last_position.sequence_number)) {
    absl::StatusOr<SharedBytes> bytes =
        log.read(position.sequence_number + 1, ReplicaOptions{}.max_apply_byte_count);
    if (absl::IsDataLoss(bytes.status())) {
      return std::string(bytes.status().message());
    }
    QUORATE_RETURN_IF_ERROR(bytes.status());
    const std::vector<Batch> batches = parse_batches(*std::move(bytes), last_sequence_number);
    QUORATE_RETURN_IF_ERROR(handle_batches(batches));
    position = batches.back().get_last_position();
  }
  return "";
}

// Advances the position and the view of `state`. Returns the damage that ended that, if any.
absl::StatusOr<std::string> advance_state(const Log& log, RecoverableState& state) {
  return read_until_damage(log, state.position, [&](std::span<const Batch> batches) {
    for (const Batch& batch : batches) {
      state.position = batch.get_last_position();
      if (batch.get_header().kind == BatchKind::view) {
        state.view = decode_view_batch(batch);
      }
    }
    return absl::OkStatus();
  });
}

// Another cluster can reach the same positions, but not with the same timestamps. `start` is where
// later_log takes over.
bool has_same_history(const Log& log, const Log& later_log, const RecoverableState& state,
                      SequenceNumber start) {
  if (const auto timestamp = later_log.read_timestamp(start);
      timestamp.ok() && *timestamp == state.applied_timestamp) {
    return true;
  }
  const SequenceNumber first_shared = std::max(log.get_base_position().sequence_number,
                                               later_log.get_base_position().sequence_number) +
                                      1;
  const absl::StatusOr<SharedBytes> batch = log.read(first_shared, 1);
  const absl::StatusOr<SharedBytes> later_batch = later_log.read(first_shared, 1);
  return batch.ok() && later_batch.ok() && batch->get_view() == later_batch->get_view();
}

}  // namespace

absl::Status replay_batches(std::span<const Batch> batches, Storage& storage) {
  MarkerHandler handle_marker;
  return apply_batches(batches, storage.get_applied_state(), BootId{}, storage, handle_marker)
      .status();
}

Batch remove_later_entries(const Batch& batch, SequenceNumber last_sequence_number) {
  if (batch.get_last_position().sequence_number <= last_sequence_number) {
    return batch;
  }
  BatchHeader header = batch.get_header();
  header.entry_count =
      static_cast<std::uint32_t>(last_sequence_number - header.first_sequence_number + 1);
  std::string payload;
  Decoder decoder(batch.get_payload());
  for (std::uint32_t index = 0; index < header.entry_count; ++index) {
    append_entry(payload, read_entry(decoder));
  }
  return {header, payload};
}

absl::StatusOr<RecoverableState> find_recoverable_state(const Log& log,
                                                        const StorageState& applied) {
  RecoverableState state{applied.position, applied.timestamp, applied.position,
                         decode_applied_view(applied)};
  QUORATE_DECLARE_OR_RETURN(damage, advance_state(log, state));
  const LogRecovery& recovery = log.get_recovery();
  state.damage =
      damage.empty() && recovery.condition == LogCondition::damaged ? recovery.description : damage;
  return state;
}

absl::StatusOr<RecoverableState> extend_recoverable_state(const Log& log, const Log& later_log,
                                                          const RecoverableState& state) {
  const LogState later = later_log.get_state();
  // The end of `log` may be the tail of a deposed epoch, so later_log takes over at its first
  // entry.
  RecoverableState extended = state;
  const bool needs_log =
      state.applied_position.sequence_number < later.base_position.sequence_number;
  extended.position = needs_log ? later.base_position : state.applied_position;
  if (extended.position > state.position ||
      !contains_position(needs_log ? log.get_state() : later, extended.position)) {
    return absl::FailedPreconditionError(fmt::format(
        "it holds the positions after {} through {}, which do not continue this node's position {}",
        later.base_position, later.last_position, state.position));
  }
  if (state.position.sequence_number &&
      !has_same_history(log, later_log, state, extended.position.sequence_number)) {
    return absl::FailedPreconditionError(
        "it shares no entry with this node, so it may belong to another cluster");
  }
  QUORATE_DECLARE_OR_RETURN(damage, advance_state(later_log, extended));
  if (extended.position < state.position) {
    return absl::FailedPreconditionError(
        fmt::format("it is readable through position {}, and this node already has position {}",
                    extended.position, state.position));
  }
  if (!damage.empty()) {
    spdlog::warn("the additional log is unreadable after position {}: {}", extended.position,
                 damage);
  }
  return extended;
}

absl::Status replay_logs(const Log& log, const Log& later_log, Storage& storage) {
  QUORATE_RETURN_IF_ERROR(
      read_until_damage(
          log, storage.get_applied_state().position,
          [&](std::span<const Batch> batches) { return replay_batches(batches, storage); },
          later_log.get_base_position().sequence_number)
          .status());
  return replay_log(later_log, storage);
}

absl::Status replay_log(const Log& log, Storage& storage) {
  return read_until_damage(
             log, storage.get_applied_state().position,
             [&](std::span<const Batch> batches) { return replay_batches(batches, storage); })
      .status();
}

absl::Status seed_cluster(const std::vector<NodeDescriptor>& nodes, ClusterId cluster_id, Log& log,
                          Storage& storage, std::string_view mutations, bool has_lost_rows) {
  View view = make_seed_view(cluster_id, nodes);
  absl::Status status = validate_configuration_change(view, view);
  StorageState state = storage.get_applied_state();
  state.position = {state.position.epoch + 1, state.position.sequence_number + 1};
  view.sequence_number = state.position.sequence_number;
  const View applied_view = decode_applied_view(state);
  if (applied_view.cluster_version >= ClusterVersion::v6) {
    PositionHistory& history = view.position_history = applied_view.position_history;
    // The first election chooses the new history's first position.
    if (!applied_view.is_seed()) {
      history.start_history(view.sequence_number - 1, view.sequence_number, WallTime(), 0);
    }
    history.first_sequence_number = view.sequence_number;
    if (has_lost_rows) {
      history.inherited_ranges.clear();
    }
  }
  // An earlier release might apply `mutations` differently, or misread the data.
  view.cluster_version = mutations.empty() ? applied_view.cluster_version : latest_cluster_version;
  state.metadata = encode(view);
  // A flush of the seed entry that is interrupted must leave no rows that the log cannot restore.
  if (status.ok()) {
    status = storage.flush();
  }
  // Without metadata the node takes a new incarnation, and forgets its promises and peers.
  if (status.ok()) {
    status = log.write_metadata({});
  }
  if (status.ok()) {
    status = storage.apply({{{view.sequence_number, mutations, state.get_expiry_clock()}}}, state);
  }
  if (status.ok()) {
    status = storage.flush();
  }
  return status.ok() ? log.reset(state.position) : status;
}

}  // namespace quorate
