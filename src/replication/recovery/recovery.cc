#include "replication/recovery/recovery.h"

#include <ranges>

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/status_macros.h"
#include "log/log.h"
#include "replication/ordering/batch_replay.h"

namespace quorate {
namespace {

constexpr std::size_t scan_byte_count = std::size_t{8} << 20U;

// Appends to `index` the entries that `log` holds after it. DataLoss leaves it at the damage.
absl::Status scan_log(const Log& log, SequenceNumber last_sequence_number, LogIndex& index) {
  while (index.get_last_position().sequence_number < last_sequence_number) {
    absl::StatusOr<SharedBytes> bytes =
        log.read(index.get_last_position().sequence_number + 1, scan_byte_count);
    if (!bytes.ok()) {
      return bytes.status();
    }
    for (const Batch& batch : parse_batches(*std::move(bytes))) {
      index.append(batch);
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<DurableState> decode_durable_state(const std::string& metadata) {
  if (metadata.empty()) {
    return DurableState{};
  }
  const std::uint64_t format_version = Decoder(metadata).read_varint();
  if (format_version == 0 || format_version > fmt::underlying(latest_cluster_version)) {
    return absl::FailedPreconditionError(
        fmt::format("the log's metadata has format version {}; this release reads versions 1 to {}",
                    format_version, fmt::underlying(latest_cluster_version)));
  }
  return decode<DurableState>(metadata);
}

// Releases before 0.3.0 recorded no view. But a sequencer orders data only once the view that opens
// its epoch is stable. Sets `state` to the latest such view that the log holds, if there is one.
absl::Status find_stable_view(const Log& log, const LogState& log_state, DurableState& state) {
  for (const LogPosition opening : std::views::reverse(log_state.epoch_starts)) {
    std::optional<View> view;
    for (SequenceNumber next = opening.sequence_number;
         next <= log_state.last_position.sequence_number;) {
      absl::StatusOr<SharedBytes> bytes = log.read(next, 1);
      if (!bytes.ok()) {
        return absl::IsDataLoss(bytes.status()) ? absl::OkStatus() : bytes.status();
      }
      const Batch batch = parse_batches(*std::move(bytes)).front();
      const bool is_view = batch.get_header().kind == BatchKind::view;
      if (batch.get_header().epoch != opening.epoch || (!view && !is_view)) {
        break;
      }
      if (!is_view) {
        state.stable_position = opening;
        state.stable_view = *std::move(view);
        return absl::OkStatus();
      }
      if (!view) {
        view = decode_view_batch(batch);
      }
      next = batch.get_last_position().sequence_number + 1;
    }
  }
  return absl::OkStatus();
}

// The log's base is stable too. The first view after it has the same nodes, weights and
// incarnations as the view at the base, unless it says that it changed them. Sets `state` to that.
absl::Status derive_base_view(const Log& log, const LogState& log_state, DurableState& state) {
  const SequenceNumber base = log_state.base_position.sequence_number;
  for (SequenceNumber next = base + 1; next <= log_state.last_position.sequence_number;) {
    absl::StatusOr<SharedBytes> bytes = log.read(next, scan_byte_count);
    if (!bytes.ok()) {
      return absl::IsDataLoss(bytes.status()) ? absl::OkStatus() : bytes.status();
    }
    for (const Batch& batch : parse_batches(*std::move(bytes))) {
      next = batch.get_last_position().sequence_number + 1;
      if (batch.get_header().kind != BatchKind::view) {
        continue;
      }
      // An epoch history could name an opening that is later truncated.
      if (View view = decode_view_batch(batch);
          view.epoch_history.empty() && view.configuration_sequence_number <= base &&
          std::ranges::all_of(view.nodes, [&](const ViewNode& node) {
            return node.incarnation_sequence_number <= base;
          })) {
        --view.view_id;
        view.sequence_number = base;
        state.stable_position = log_state.base_position;
        state.stable_view = std::move(view);
      }
      return absl::OkStatus();
    }
  }
  return absl::OkStatus();
}

enum class DiskAge : std::uint8_t { unknown, current, rolled_back };

DiskAge compare_with_record(const DurableProgress& found,
                            const std::optional<DurableProgress>& recorded) {
  // An empty log has no cluster_id.
  if (!recorded || recorded->incarnation != found.incarnation ||
      (recorded->cluster_id && found.cluster_id && recorded->cluster_id != found.cluster_id)) {
    return DiskAge::unknown;
  }
  if (found.promised_epoch >= recorded->promised_epoch &&
      found.last_position >= recorded->last_position) {
    return DiskAge::current;
  }
  spdlog::warn(
      "the data directory was rolled back: the runtime record has promised_epoch={} "
      "last_position={}, but it holds promised_epoch={} last_position={}; taking a new incarnation",
      recorded->promised_epoch, recorded->last_position, found.promised_epoch, found.last_position);
  return DiskAge::rolled_back;
}

}  // namespace

bool contains_position(const LogState& state, LogPosition position) {
  return LogIndex(state.base_position, state.epoch_starts, state.last_position, {View{}}, {})
      .contains(position);
}

Incarnation find_intact_incarnation(const Log& log) {
  const LogRecovery& recovery = log.get_recovery();
  return recovery.condition == LogCondition::intact
             ? decode_durable_state(recovery.metadata).value_or(DurableState{}).incarnation
             : Incarnation{};
}

absl::StatusOr<RecoveredNode> recover_node(Log& log, const Storage& storage,
                                           RuntimeRecord runtime_record,
                                           Incarnation new_incarnation) {
  const LogRecovery& recovery = log.get_recovery();
  absl::StatusOr<DurableState> state = decode_durable_state(recovery.metadata);
  if (!state.ok()) {
    return state.status();
  }
  const LogState log_state = log.get_state();
  const StorageState applied = storage.get_applied_state();
  const DurableState stored_state = *state;
  if (applied.position.sequence_number < log_state.base_position.sequence_number &&
      state->stable_view.nodes.empty()) {
    QUORATE_RETURN_IF_ERROR(find_stable_view(log, log_state, *state));
    if (state->stable_view.nodes.empty()) {
      QUORATE_RETURN_IF_ERROR(derive_base_view(log, log_state, *state));
    }
  }
  // The log is read from a stable entry whose view is known. That is the storage's position,
  // unless the storage is lost and another node can replace it.
  const LogPosition recorded_position = std::max(state->stable_position, log_state.base_position);
  const bool is_storage_lost =
      applied.position.sequence_number < log_state.base_position.sequence_number &&
      recovery.condition != LogCondition::damaged && state->stable_view.nodes.size() > 1 &&
      contains_position(log_state, recorded_position);
  const LogPosition start_position = is_storage_lost ? recorded_position : applied.position;
  LogIndex index(log_state.base_position, log_state.epoch_starts, log_state.last_position,
                 {is_storage_lost ? state->stable_view : decode_applied_view(applied)},
                 applied.timestamp);

  std::string damage = recovery.condition == LogCondition::damaged ? recovery.description : "";
  bool is_log_usable = index.contains(start_position);
  if (is_log_usable) {
    index.truncate_after(start_position.sequence_number);
    absl::Status status = scan_log(log, log_state.last_position.sequence_number, index);
    if (absl::IsDataLoss(status)) {
      damage = std::string(status.message());
      // If nothing was readable, the damage may lie before the storage's position.
      if (index.get_last_position() == start_position) {
        is_log_usable = false;
        index.reset(applied.position, decode_applied_view(applied));
      }
    } else if (!status.ok()) {
      return status;
    }
  } else {
    // A storage that is ahead is a snapshot installed just before a crash, which loses nothing.
    if (applied.position.sequence_number < log_state.base_position.sequence_number) {
      damage = fmt::format("the storage ends at position {}, before the log's base {}",
                           applied.position, log_state.base_position);
    }
    index.reset(applied.position, decode_applied_view(applied));
  }

  // Entries that a snapshot supersedes are dropped freely. Any others may be the last copy.
  if (!is_log_usable && (!damage.empty() || log_state.last_position > applied.position)) {
    QUORATE_RETURN_IF_ERROR(log.prepare_repair(
        damage.empty() ? fmt::format("the log lacks the storage's position {}", applied.position)
                       : damage,
        std::nullopt));
  } else if (is_log_usable && index.get_last_position() != log_state.last_position) {
    QUORATE_RETURN_IF_ERROR(log.prepare_repair(damage, index.get_last_position().sequence_number));
  }

  state->promised_epoch = std::max(state->promised_epoch, index.get_last_position().epoch);
  LogPosition recorded_stable_position;
  std::string_view confirmation_reason = "its incarnation is new";
  if (recovery.condition != LogCondition::intact || !damage.empty() || !state->incarnation) {
    state->incarnation = new_incarnation;
    state->is_restored = recovery.condition == LogCondition::copied && damage.empty();
    if (!damage.empty() || !recovery.description.empty()) {
      spdlog::warn("taking a new incarnation; this node votes again once it has caught up: {}",
                   damage.empty() ? recovery.description : damage);
    }
  } else {
    // A snapshot may have superseded a log that ends in a later, deposed epoch.
    const DurableProgress found{index.get_latest_view().cluster_id, state->incarnation,
                                state->promised_epoch,
                                std::max(index.get_last_position(), log_state.last_position)};
    const std::optional<DurableProgress> recorded = runtime_record.read_progress();
    switch (compare_with_record(found, recorded)) {
      case DiskAge::unknown:
        confirmation_reason = {};
        break;
      case DiskAge::current:
        confirmation_reason = "its disk has reached the runtime record";
        recorded_stable_position = recorded.value().stable_position;
        break;
      case DiskAge::rolled_back:
        state->is_restored = true;
        state->incarnation = new_incarnation;
        break;
    }
  }
  SequenceNumber stable_sequence_number = applied.position.sequence_number;
  if (is_log_usable) {
    state->stable_position = start_position;
    for (const LogPosition position :
         {stored_state.stable_position, recovery.stable_position, recorded_stable_position}) {
      if (index.contains(position)) {
        state->stable_position = std::max(state->stable_position, position);
      }
    }
    stable_sequence_number = state->stable_position.sequence_number;
    index.mark_stable(stable_sequence_number);
    state->stable_view = index.get_stable_view();
  } else {
    // The metadata is written before the reset, and must not describe the discarded log.
    state->stable_position = {};
    state->stable_view = {};
  }
  absl::Status status;
  if (*state != stored_state) {
    status = log.write_metadata(encode(*state));
  }
  if (status.ok()) {
    const DurableProgress progress{index.get_latest_view().cluster_id, state->incarnation,
                                   state->promised_epoch, index.get_last_position(),
                                   state->stable_position};
    status = runtime_record.store_progress(confirmation_reason.empty() ? std::nullopt
                                                                       : std::optional(progress));
  }
  if (status.ok() && !is_log_usable) {
    status = log.reset(applied.position);
  } else if (status.ok() && index.get_last_position() != log_state.last_position) {
    status = log.truncate_after(index.get_last_position().sequence_number);
  }
  if (!status.ok()) {
    return status;
  }
  spdlog::info("recovered: applied_position={} last_position={} promised_epoch={}",
               applied.position, index.get_last_position(), state->promised_epoch);
  return RecoveredNode{*std::move(state), std::move(index), stable_sequence_number,
                       confirmation_reason, std::move(runtime_record)};
}

}  // namespace quorate
