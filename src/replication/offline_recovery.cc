#include "replication/offline_recovery.h"

#include "common/codec.h"
#include "common/status_macros.h"
#include "log/log.h"
#include "replication/batch_replay.h"
#include "replication/entry.h"
#include "replication/recovery.h"

namespace quorate {
namespace {

// Passes on the batches that continue `position`. Returns the damage that ended them, if any.
absl::StatusOr<std::string> read_until_damage(
    const Log& log, LogPosition position,
    absl::FunctionRef<absl::Status(std::span<const Batch>)> handle_batches) {
  const LogState state = log.get_state();
  // A snapshot installed just before a crash supersedes the log.
  if (position.sequence_number >= state.base_position.sequence_number &&
      !contains_position(state, position)) {
    return "";
  }
  while (position.sequence_number < state.last_position.sequence_number) {
    absl::StatusOr<SharedBytes> bytes =
        log.read(position.sequence_number + 1, ReplicaOptions{}.max_apply_byte_count);
    if (absl::IsDataLoss(bytes.status())) {
      return std::string(bytes.status().message());
    }
    QUORATE_RETURN_IF_ERROR(bytes.status());
    const std::vector<Batch> batches = parse_batches(*std::move(bytes));
    QUORATE_RETURN_IF_ERROR(handle_batches(batches));
    position = batches.back().get_last_position();
  }
  return "";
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
  RecoverableState state{applied.position, decode_applied_view(applied)};
  QUORATE_DECLARE_OR_RETURN(
      damage, read_until_damage(log, applied.position, [&](std::span<const Batch> batches) {
        for (const Batch& batch : batches) {
          state.position = batch.get_last_position();
          if (batch.get_header().kind == BatchKind::view) {
            state.view = decode_view_batch(batch);
          }
        }
        return absl::OkStatus();
      }));
  const LogRecovery& recovery = log.get_recovery();
  state.damage =
      damage.empty() && recovery.condition == LogCondition::damaged ? recovery.description : damage;
  return state;
}

absl::Status replay_log(const Log& log, Storage& storage) {
  return read_until_damage(
             log, storage.get_applied_state().position,
             [&](std::span<const Batch> batches) { return replay_batches(batches, storage); })
      .status();
}

absl::Status seed_cluster(const std::vector<NodeDescriptor>& nodes, ClusterId cluster_id, Log& log,
                          Storage& storage, std::string_view mutations) {
  View view = make_seed_view(cluster_id, nodes);
  absl::Status status = validate_configuration_change(view, view);
  StorageState state = storage.get_applied_state();
  state.position = {state.position.epoch + 1, state.position.sequence_number + 1};
  view.sequence_number = state.position.sequence_number;
  // An earlier release might apply `mutations` differently, or misread the data.
  view.cluster_version =
      mutations.empty() ? decode_applied_view(state).cluster_version : latest_cluster_version;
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
    status = storage.apply({{{view.sequence_number, mutations, state.timestamp}}}, state);
  }
  if (status.ok()) {
    status = storage.flush();
  }
  return status.ok() ? log.reset(state.position) : status;
}

}  // namespace quorate
