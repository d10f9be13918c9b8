#include "replication/log_writer.h"

#include <spdlog/spdlog.h>

#include "common/codec.h"
#include "log/log.h"

namespace quorate {
namespace {

absl::Status perform_write(const LogWrite& write, Log& log) {
  absl::Status status;
  if (write.state && write.is_state_deferrable) {
    log.write_metadata_later(encode(*write.state));
  } else if (write.state) {
    status = log.write_metadata(encode(*write.state));
  }
  if (status.ok() && write.reset_position) {
    status = log.reset(*write.reset_position);
  }
  if (status.ok() && write.truncation_sequence_number) {
    status = log.truncate_after(*write.truncation_sequence_number);
  }
  if (status.ok() && !write.batches.empty()) {
    status = log.append(write.batches);
    if (status.ok()) {
      status = log.sync();
    }
  }
  return status;
}

}  // namespace

absl::StatusOr<std::uint64_t> evict_log(const ReplicaOptions& options,
                                        SequenceNumber first_unflushed_sequence_number,
                                        SequenceNumber pinned_sequence_number, Log& log,
                                        Storage& storage) {
  const absl::StatusOr<DiskSpace> space = log.get_disk_space();
  if (!space.ok()) {
    return space.status();
  }
  const auto min_free_byte_count = static_cast<std::uint64_t>(
      options.min_free_disk_fraction * static_cast<double>(space->total_bytes));
  std::uint64_t retention_byte_count = options.log_retention_byte_count;
  SequenceNumber first_required_sequence_number = first_unflushed_sequence_number;
  if (space->free_bytes < min_free_byte_count) {
    const std::uint64_t log_size = log.get_size();
    const std::uint64_t deficit = std::min(log_size, min_free_byte_count - space->free_bytes);
    retention_byte_count = std::min(retention_byte_count, log_size - deficit);
  }
  // A joiner that loses its pinned range needs another snapshot, so pins yield last.
  constexpr std::uint64_t min_free_byte_count_for_pins = std::uint64_t{1} << 30U;
  if (space->free_bytes >= std::min(min_free_byte_count, min_free_byte_count_for_pins)) {
    first_required_sequence_number =
        std::min(first_required_sequence_number, pinned_sequence_number);
  }
  absl::Status status = log.evict(retention_byte_count, first_required_sequence_number);
  if (!status.ok() && !absl::IsResourceExhausted(status)) {
    return status;
  }
  // Frequent small flushes hurt the storage, so the log may exceed a small retention for a while.
  if (log.get_size() > 2 * options.log_retention_byte_count + options.max_unstable_byte_count * 8 &&
      first_required_sequence_number == first_unflushed_sequence_number) {
    storage.request_flush();
  }
  return space->free_bytes;
}

void LogWriter::start_write(LogWrite write) {
  context_.cache.record_write(write);
  if (context_.group.get_log().get_stable_view().cluster_version >= ClusterVersion::v2) {
    context_.environment.log.enable_recycling(context_.options.random_seed | 1U);
  }
  for (const Batch& batch : write.batches) {
    ++context_.counters.appended_batch_count;
    context_.counters.appended_byte_count += batch.get_bytes().size();
  }
  truncation_sequence_number_ = write.truncation_sequence_number;
  waiting_write_ = std::move(write);
  dispatch_write();
}

void LogWriter::dispatch_write() {
  if (!waiting_write_ || is_disk_full_) {
    return;
  }
  context_.run_async(
      context_.environment.log_executor,
      [&log = context_.environment.log, write = *std::exchange(waiting_write_, std::nullopt)] {
        return perform_write(write, log);
      },
      [this, start_time = context_.current_time](absl::Status status) {
        if (!status.ok()) {
          context_.fail(std::move(status));
          return;
        }
        truncation_sequence_number_.reset();
        ++context_.counters.log_sync_count;
        context_.counters.log_sync_duration += context_.current_time - start_time;
        context_.group.confirm_log_write();
      });
}

void LogWriter::maintain_log(std::optional<SequenceNumber> pinned_sequence_number) {
  if (is_maintaining_ || context_.current_time < next_maintenance_time_) {
    return;
  }
  is_maintaining_ = true;
  next_maintenance_time_ = context_.current_time + context_.options.maintenance_interval;
  const ReplicaEnvironment& environment = context_.environment;
  // Read here, so that a checkpoint that is requested later is at or after it.
  // A snapshot can move the flushed position past a truncation that the disk has yet to perform.
  const SequenceNumber first_unflushed_sequence_number =
      std::min(environment.storage.get_flushed_position().sequence_number,
               truncation_sequence_number_.value_or(SequenceNumber{~std::uint64_t{0}})) +
      1;
  context_.run_async(
      environment.background_executor,
      [=, &environment, &options = context_.options] {
        absl::StatusOr<std::uint64_t> free_byte_count =
            evict_log(options, first_unflushed_sequence_number,
                      pinned_sequence_number.value_or(first_unflushed_sequence_number),
                      environment.log, environment.storage);
        return std::pair(std::move(free_byte_count), environment.log.get_base_position());
      },
      [this](const std::pair<absl::StatusOr<std::uint64_t>, LogPosition>& result) {
        const auto& [free_byte_count, base_position] = result;
        if (!free_byte_count.ok()) {
          context_.fail(free_byte_count.status());
          return;
        }
        is_maintaining_ = false;
        context_.group.handle_log_eviction(base_position);
        const bool is_disk_full = *free_byte_count < context_.options.reserved_disk_byte_count;
        if (std::exchange(is_disk_full_, is_disk_full) != is_disk_full) {
          spdlog::warn("log writes {}: free_bytes={} reserved_bytes={}",
                       is_disk_full ? "suspended" : "resumed", *free_byte_count,
                       context_.options.reserved_disk_byte_count);
        }
        dispatch_write();
      });
}

}  // namespace quorate
