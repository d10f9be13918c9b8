#include "replication/log_writer.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "common/status_macros.h"

namespace quorate {
namespace {

// The node cannot tell whether these entries were acknowledged before a rollback of another disk.
void save_unstable_entries(Log& log, SequenceNumber last_kept_sequence_number) {
  const LogState state = log.get_state();
  last_kept_sequence_number =
      std::max(last_kept_sequence_number, state.base_position.sequence_number);
  if (last_kept_sequence_number >= state.last_position.sequence_number) {
    return;
  }
  const absl::StatusOr<std::string> path = log.save_entries_after(last_kept_sequence_number);
  spdlog::warn(
      "removing entries {} to {} from the log; this loses no commit unless another node's data "
      "directory was rolled back: {}",
      last_kept_sequence_number + 1, state.last_position.sequence_number,
      path.ok() ? fmt::format("copy={}", *path)
                : fmt::format("copy_error={:?}", path.status().ToString()));
}

absl::Status perform_write(const LogWrite& write, Log& log) {
  if (write.reset_position) {
    save_unstable_entries(log, write.stable_sequence_number);
  } else if (write.truncation_sequence_number) {
    save_unstable_entries(log, *write.truncation_sequence_number);
  }
  LogChange change{.truncation_sequence_number = write.truncation_sequence_number,
                   .batches = write.batches};
  if (write.state && (write.is_state_deferrable || write.reset_position)) {
    log.write_metadata_later(encode(*write.state));
  } else if (write.state) {
    change.metadata = encode(*write.state);
  }
  if (write.reset_position) {
    QUORATE_RETURN_IF_ERROR(log.reset(*write.reset_position));
  }
  return log.write(std::move(change));
}

}  // namespace

void LogWriter::start_write(LogWrite write) {
  parts_.cache.record_write(write);
  for (const Batch& batch : write.batches) {
    ++parts_.counters.appended_batch_count;
    parts_.counters.appended_byte_count += batch.get_bytes().size();
  }
  sync_count_ = parts_.log.get_sync_count();
  truncation_sequence_number_ = write.truncation_sequence_number;
  waiting_write_ = std::move(write);
  dispatch_write();
}

void LogWriter::dispatch_write() {
  if (!waiting_write_ ||
      (is_suspended_ && parts_.group.get_durable_sequence_number() >= required_sequence_number_)) {
    return;
  }
  parts_.thread.run_async(
      parts_.log_executor,
      [&log = parts_.log, write = *std::exchange(waiting_write_, std::nullopt)] {
        return perform_write(write, log);
      },
      [this, start_time = parts_.thread.current_time](absl::Status status) {
        if (!status.ok()) {
          parts_.thread.stop_replica(std::move(status));
          return;
        }
        truncation_sequence_number_.reset();
        ++parts_.counters.log_sync_count;
        parts_.counters.log_sync_duration += parts_.thread.current_time - start_time;
        parts_.group.confirm_log_write();
      });
}

void LogWriter::report_write_progress() {
  const std::uint64_t sync_count = parts_.log.get_sync_count();
  if (std::exchange(sync_count_, sync_count) != sync_count && !waiting_write_) {
    parts_.group.record_log_write_progress();
  }
}

void LogWriter::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  parts_.group.set_log_suspended(is_suspended);
  dispatch_write();
}

}  // namespace quorate
