#include "replication/offline_recovery.h"

#include "common/codec.h"
#include "log/log.h"
#include "replication/batch_replay.h"
#include "replication/entry.h"
#include "replication/recovery.h"

namespace quorate {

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

LogPosition find_recoverable_position(const Log& log, const Storage& storage) {
  const LogState state = log.get_state();
  const LogPosition applied = storage.get_applied_state().position;
  // A snapshot installed just before a crash supersedes the log. A storage that ends before the
  // log's base makes replay_log() fail.
  const bool is_superseded = applied.sequence_number >= state.base_position.sequence_number &&
                             !contains_position(state, applied);
  return is_superseded ? applied : state.last_position;
}

absl::Status replay_log(const Log& log, Storage& storage) {
  const SequenceNumber last_sequence_number =
      find_recoverable_position(log, storage).sequence_number;
  for (SequenceNumber applied;
       (applied = storage.get_applied_state().position.sequence_number) < last_sequence_number;) {
    absl::StatusOr<SharedBytes> bytes =
        log.read(applied + 1, ReplicaOptions{}.max_apply_byte_count);
    if (absl::Status status =
            bytes.ok() ? replay_batches(parse_batches(*std::move(bytes)), storage) : bytes.status();
        !status.ok()) {
      return status;
    }
  }
  return absl::OkStatus();
}

absl::Status seed_cluster(const std::vector<NodeDescriptor>& nodes, ClusterId cluster_id, Log& log,
                          Storage& storage, std::string_view mutations) {
  View view = make_seed_view(cluster_id, nodes);
  absl::Status status = validate_configuration_change(view, view);
  StorageState state = storage.get_applied_state();
  state.position = {state.position.epoch + 1, state.position.sequence_number + 1};
  view.sequence_number = state.position.sequence_number;
  if (!mutations.empty()) {
    // An earlier release might apply them differently.
    view.cluster_version = latest_cluster_version;
  }
  state.metadata = encode(view);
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
