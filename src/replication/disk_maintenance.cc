#include "replication/disk_maintenance.h"

#include <algorithm>
#include <cmath>

#include <spdlog/spdlog.h>

#include "common/status_macros.h"

namespace quorate {
namespace {

constexpr std::uint64_t min_default_retention = std::uint64_t{64} << 30U;
// Frequent small flushes hurt the storage, so the log may exceed a small retention by this much.
constexpr std::uint64_t max_unflushed_log_size = std::uint64_t{256} << 20U;
constexpr Duration min_flush_interval = std::chrono::seconds(2);
constexpr Duration path_check_interval = std::chrono::seconds(1);
// Time for a flush and the eviction that it allows to free a full disk.
constexpr Duration saved_entries_eviction_delay = std::chrono::seconds(5);
// From DiskReserve::log_retention_limit to new_data_limit. Eviction and merges then keep up.
constexpr double min_disk_pressure = 0.3;
constexpr double max_disk_pressure = 0.65;

std::uint64_t subtract_saturating(std::uint64_t minuend, std::uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

bool is_below_write_limit(DiskSpace space) {
  return space.free_bytes < DiskReserve(space.total_bytes).log_write_limit;
}

// Merges need room in proportion to the data. Other programs' files do not count.
std::uint64_t compute_min_free_size(const DiskUsage& usage) {
  return std::max(DiskReserve(usage.space.total_bytes).log_retention_limit,
                  (usage.space.free_bytes + usage.log_size + usage.storage_size) / 20);
}

std::uint8_t to_percent(double fraction) {
  return static_cast<std::uint8_t>(100 * std::clamp(fraction, 0.0, 1.0));
}

}  // namespace

std::uint64_t choose_log_retention(std::optional<std::uint64_t> configured_size,
                                   std::uint64_t storage_size) {
  return configured_size.value_or(std::max(storage_size, min_default_retention));
}

std::uint64_t choose_slot_retention(std::optional<std::uint64_t> configured_size,
                                    const DiskUsage& usage) {
  return std::min(
      configured_size.value_or(usage.space.total_bytes / 2),
      subtract_saturating(usage.log_size + usage.space.free_bytes, compute_min_free_size(usage)));
}

EvictionPlan plan_eviction(EvictionPlan configured,
                           std::optional<SequenceNumber> pinned_sequence_number,
                           const DiskUsage& usage, SequenceNumber yielding_pin) {
  const DiskSpace& space = usage.space;
  const DiskReserve reserve(space.total_bytes);
  const std::uint64_t min_free_size = compute_min_free_size(usage);
  EvictionPlan plan = configured;
  if (space.free_bytes < min_free_size) {
    plan.retention_byte_count =
        std::min(plan.retention_byte_count,
                 subtract_saturating(usage.log_size, min_free_size - space.free_bytes));
  } else if (yielding_pin) {
    plan.first_required_sequence_number =
        std::min(plan.first_required_sequence_number, yielding_pin);
  }
  // A joiner that loses its pinned range needs another snapshot, so pins yield last.
  if (pinned_sequence_number && space.free_bytes >= reserve.pinned_log_limit) {
    plan.first_required_sequence_number =
        std::min(plan.first_required_sequence_number, *pinned_sequence_number);
  }
  return plan;
}

NodeLoad compute_node_load(const StorageStatistics& storage, DiskSpace space,
                           std::uint64_t evictable_size) {
  const DiskReserve reserve(space.total_bytes);
  const std::uint64_t free_size =
      subtract_saturating(space.free_bytes, storage.unflushed_byte_count);
  NodeLoad load{.compaction_debt_percent = to_percent(storage.compaction_debt),
                .flush_debt_percent = to_percent(storage.flush_debt),
                .new_data_capacity = subtract_saturating(free_size, reserve.new_data_limit),
                .log_capacity = subtract_saturating(free_size, reserve.log_write_limit)};
  if (space.free_bytes < reserve.log_retention_limit) {
    load.disk_pressure_percent = to_percent(
        std::lerp(max_disk_pressure, min_disk_pressure,
                  static_cast<double>(load.new_data_capacity) /
                      static_cast<double>(reserve.log_retention_limit - reserve.new_data_limit)));
  }
  // Within the reserve, only an eviction that has happened counts.
  if (load.new_data_capacity > 0) {
    load.new_data_capacity += evictable_size;
    load.log_capacity += evictable_size;
  }
  return load;
}

NodeLoad compute_node_load(const StorageStatistics& storage, DiskSpace storage_space,
                           DiskSpace log_space, std::uint64_t evictable_size) {
  const bool shares_disk = storage_space.file_system_id == log_space.file_system_id;
  NodeLoad load = compute_node_load(storage, storage_space, shares_disk ? evictable_size : 0);
  const NodeLoad log_load = compute_node_load({}, log_space, evictable_size);
  load.new_data_capacity = std::min(load.new_data_capacity, log_load.new_data_capacity);
  load.log_capacity = std::min(load.log_capacity, log_load.log_capacity);
  load.disk_pressure_percent = std::max(load.disk_pressure_percent, log_load.disk_pressure_percent);
  return load;
}

void DiskMaintenance::start_pass_if_due(std::optional<SequenceNumber> pinned_sequence_number,
                                        SequenceNumber superseded_sequence_number) {
  if (is_running_ || parts_.thread.current_time < next_pass_time_) {
    return;
  }
  is_running_ = true;
  next_pass_time_ = parts_.thread.current_time + parts_.options.maintenance_interval;
  // Read here, so that a checkpoint that is requested later is at or after it.
  // A snapshot can move the flushed position past a truncation that the disk has yet to perform.
  const SequenceNumber flushed_sequence_number =
      std::max(parts_.storage.get_flushed_position().sequence_number, superseded_sequence_number);
  const SequenceNumber first_unflushed_sequence_number =
      std::min({flushed_sequence_number, parts_.group.get_last_evictable_sequence_number(),
                log_writer_.get_pending_truncation().value_or(flushed_sequence_number)}) +
      1;
  const bool may_evict_saved_entries =
      is_disk_full_ &&
      parts_.thread.current_time >= disk_state_change_time_ + saved_entries_eviction_delay;
  const bool checks_paths = parts_.thread.current_time >= next_path_check_time_;
  if (checks_paths) {
    next_path_check_time_ = parts_.thread.current_time + path_check_interval;
  }
  const PassRequest request{first_unflushed_sequence_number, pinned_sequence_number, yielding_pin_,
                            may_evict_saved_entries, checks_paths};
  parts_.thread.run_async(
      parts_.maintenance_executor, [this, request] { return run_pass(request); },
      [this](const absl::StatusOr<PassResult>& result) {
        if (result.ok()) {
          complete_pass(*result);
        } else {
          parts_.thread.stop_replica(result.status());
        }
      });
}

EvictionPlan DiskMaintenance::apply_slot_retention(EvictionPlan plan,
                                                   const DiskUsage& usage) const {
  // Far below the retention, no eviction is due, and the storage need not be read.
  if (!parts_.options.list_slot_positions || usage.log_size <= plan.retention_byte_count / 2) {
    return plan;
  }
  const Log& log = parts_.log;
  const std::uint64_t max_size =
      choose_slot_retention(parts_.options.max_slot_retention_byte_count, usage);
  for (const SequenceNumber position : parts_.options.list_slot_positions()) {
    if (position >= log.get_base_position().sequence_number &&
        subtract_saturating(usage.log_size, log.get_evictable_size(position + 1)) <= max_size) {
      plan.first_required_sequence_number =
          std::min(plan.first_required_sequence_number, position + 1);
    }
  }
  return plan;
}

absl::StatusOr<DiskMaintenance::PassResult> DiskMaintenance::run_pass(
    const PassRequest& request) const {
  Log& log = parts_.log;
  if (request.checks_paths) {
    QUORATE_RETURN_IF_ERROR(log.check_paths());
    // Earlier segments are only a cache, which a snapshot can replace.
    QUORATE_RETURN_IF_ERROR(log.check_segments_exist(request.first_unflushed_sequence_number));
    QUORATE_RETURN_IF_ERROR(parts_.storage.check_path());
  }
  QUORATE_DECLARE_OR_RETURN(space, log.get_disk_space());
  const DiskSpace storage_space = parts_.storage.get_disk_space().value_or(space);
  const bool shares_disk = storage_space.file_system_id == space.file_system_id;
  const StorageStatistics storage = parts_.storage.get_statistics();
  const std::uint64_t retention_size =
      choose_log_retention(parts_.options.log_retention_byte_count, storage.disk_byte_count);
  const DiskUsage usage{space, log.get_size(), shares_disk ? storage.disk_byte_count : 0};
  const EvictionPlan plan =
      plan_eviction({retention_size, request.first_unflushed_sequence_number},
                    request.pinned_sequence_number, usage, request.yielding_pin);
  // What only slots retain yields to new data, so the load counts it as evictable.
  const EvictionPlan slot_plan = apply_slot_retention(plan, usage);
  if (absl::Status status =
          log.evict(slot_plan.retention_byte_count, slot_plan.first_required_sequence_number);
      !status.ok() && !absl::IsResourceExhausted(status)) {
    return status;
  }
  const NodeLoad load = compute_node_load(
      storage, storage_space, space, log.get_evictable_size(plan.first_required_sequence_number));
  // They may hold the last copy of a commit, so they give way only if nothing else frees the disk.
  if (request.may_evict_saved_entries && is_below_write_limit(space)) {
    log.evict_saved_entries().IgnoreError();
  }
  const bool is_log_too_long =
      log.get_size() > 2 * retention_size + max_unflushed_log_size &&
      slot_plan.first_required_sequence_number == request.first_unflushed_sequence_number;
  return PassResult{
      .base_position = log.get_base_position(),
      .space = is_below_write_limit(storage_space) ? storage_space : space,
      .load = load,
      .needs_flush = is_log_too_long || load.new_data_capacity == 0 ||
                     space.free_bytes < DiskReserve(space.total_bytes).pinned_log_limit,
      .shares_disk = shares_disk};
}

void DiskMaintenance::complete_pass(const PassResult& result) {
  is_running_ = false;
  parts_.group.handle_log_eviction(result.base_position);
  parts_.load = result.load;
  if (const ReplicaCounters& counters = parts_.counters; result.shares_disk) {
    parts_.storage.set_background_rate_factor(rate_controller_.update_factor(
        {counters.log_sync_count, counters.log_sync_duration, counters.appended_byte_count}));
  }
  if (result.needs_flush && parts_.thread.current_time >= next_flush_time_ &&
      flushed_commit_count_ != parts_.counters.applied_commit_count) {
    flushed_commit_count_ = parts_.counters.applied_commit_count;
    next_flush_time_ = parts_.thread.current_time + min_flush_interval;
    parts_.storage.request_flush();
  }
  const std::uint64_t reserved_size = DiskReserve(result.space.total_bytes).log_write_limit;
  const bool is_disk_full = is_below_write_limit(result.space);
  if (std::exchange(is_disk_full_, is_disk_full) != is_disk_full) {
    disk_state_change_time_ = parts_.thread.current_time;
    spdlog::warn("log writes {}: free_bytes={} reserved_bytes={}",
                 is_disk_full ? "suspended" : "resumed", result.space.free_bytes, reserved_size);
    log_writer_.set_suspended(is_disk_full);
  }
}

}  // namespace quorate
