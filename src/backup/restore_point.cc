#include "backup/restore_point.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "backup/backup_directory.h"
#include "backup/copy_progress.h"
#include "backup/repository/repository_backup.h"
#include "backup/target_time_check.h"
#include "replication/entry.h"
#include "replication/recovery/offline_recovery.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {
namespace {

// Between clocks that differ by no more, as synchronized ones do, a restore follows the faster.
constexpr Duration max_ordinary_clock_difference = std::chrono::milliseconds(100);

// Oldest first, and at least one.
std::vector<std::unique_ptr<RestorableBackup>> open_backups(const Configuration& configuration,
                                                            const BackupLocation& location,
                                                            bool skips_damage) {
  if (location.directory.empty()) {
    return open_repository_backups(configuration.get_repository(location.repository_name),
                                   skips_damage);
  }
  std::vector<std::unique_ptr<RestorableBackup>> backups;
  backups.push_back(std::make_unique<BackupDirectory>(location.directory, AccessMode::read_only));
  return backups;
}

ReplayLimit resolve_target(const RestorableBackup& backup, const RestoreTarget& target) {
  const StorageState& base = backup.get_description().manifest.state;
  const SequenceNumber first = base.position.sequence_number;
  const SequenceNumber last = backup.get_last_sequence_number();
  ReplayLimit limit{.sequence_number = {target.sequence_number.value_or(last.value)}};
  if (const auto damage = backup.find_log_damage();
      damage && !target.sequence_number && !target.time) {
    throw OperationError("the archived log is damaged ({}); --sequence-number={} restores the rest",
                         *damage, last);
  }
  if (backup.needs_catch_up() && !target.sequence_number && !target.time) {
    throw OperationError(
        "the backup was interrupted, and lacks commits from before its last attempt; run `quorate "
        "backup` again, or restore what it has with --sequence-number={}",
        last);
  }
  if (limit.sequence_number < first || limit.sequence_number > last) {
    throw OperationError("--sequence-number={}: the backup covers {} to {}", limit.sequence_number,
                         first, last);
  }
  if (target.time) {
    limit.time = parse_time("--time", *target.time);
    WallTime reached_time = base.timestamp;
    std::optional<SequenceNumber> first_uncertain_entry;
    backup.read_archive(last, [&](const std::vector<Batch>& batches) {
      for (const Batch& batch : batches) {
        if (first_uncertain_entry || limit.excludes_batch(batch) ||
            read_latest_time(batch) <= limit.time) {
          continue;
        }
        first_uncertain_entry = batch.get_header().first_sequence_number;
        if (read_latest_time(batch) - batch.get_header().timestamp >
            max_ordinary_clock_difference) {
          throw OperationError(
              "--time={}: the nodes' clocks disagreed, and entry {} was ordered between {} and {}; "
              "--sequence-number={} restores all entries before it",
              *target.time, batch.get_header().first_sequence_number,
              format_time(batch.get_header().timestamp), format_time(read_latest_time(batch)),
              batch.get_header().first_sequence_number.value - 1);
        }
      }
      reached_time = batches.back().get_header().timestamp;
      return limit.time < base.timestamp || reached_time < limit.time;
    });
    if (limit.time < base.timestamp || limit.time > reached_time) {
      throw OperationError("--time={}: the backup covers {} to {}", *target.time,
                           format_time(base.timestamp), format_time(reached_time));
    }
    require_unambiguous_time(backup, limit.sequence_number, limit.time, *target.time);
    if (first_uncertain_entry) {
      limit.sequence_number = *first_uncertain_entry - 1;
      fmt::print(
          "The restore ends before entry {}, which the faster of two clocks dates after {}.\n",
          *first_uncertain_entry, *target.time);
    }
  }
  return limit;
}

}  // namespace

RestorePoint find_restore_point(const Configuration& configuration, const BackupLocation& location,
                                const RestoreTarget& target) {
  // An unreadable record may be that of the newest backup.
  auto backups =
      open_backups(configuration, location, /*skips_damage=*/!target.backup_name.empty());
  std::erase_if(backups, [&](const auto& backup) {
    return !target.backup_name.empty() && backup->get_name() != target.backup_name;
  });
  if (backups.empty()) {
    throw OperationError("--backup={:?} is not in `quorate backup list`", target.backup_name);
  }
  const WallTime time = target.time ? parse_time("--time", *target.time) : WallTime::max();
  const SequenceNumber sequence_number{target.sequence_number.value_or(UINT64_MAX)};
  const auto reaches_target = [&](const RestorableBackup& backup) {
    return target.time
               ? backup.read_last_time() >= time
               : !target.sequence_number || backup.get_last_sequence_number() >= sequence_number;
  };
  const auto precedes_target = [&](const RestorableBackup& backup) {
    const StorageState& state = backup.get_description().manifest.state;
    return state.timestamp <= time && state.position.sequence_number <= sequence_number;
  };
  if (std::ranges::any_of(backups, [&](const auto& backup) {
        return backup->get_description().cluster_id != backups[0]->get_description().cluster_id;
      })) {
    throw OperationError(
        "--repository={} holds backups of several clusters; choose one from `quorate backup "
        "list` with --backup",
        location.repository_name);
  }
  // From the newest, so that only the log after the chosen backup is listed.
  auto chosen = std::find_if(backups.rbegin(), backups.rend(), [&](const auto& backup) {
    return precedes_target(*backup) && reaches_target(*backup);
  });
  if (chosen == backups.rend()) {
    chosen = std::find_if(backups.rbegin(), std::prev(backups.rend()),
                          [&](const auto& backup) { return precedes_target(*backup); });
  }
  const ReplayLimit limit = resolve_target(**chosen, target);
  return {std::move(*chosen), limit};
}

void RestorePoint::load_storage(Storage& storage) const {
  const CheckpointManifest& manifest = backup->get_description().manifest;
  require_ok(storage.begin_staging(manifest).status());
  CopyProgress progress(0, manifest.get_total_size());
  backup->read_checkpoint([&](std::uint64_t offset, std::string_view chunk) {
    require_ok(storage.stage_chunk(offset, chunk));
    progress.report_if_due(offset + chunk.size());
  });
  require_ok(storage.install_staged_checkpoint());
  backup->read_archive(limit.sequence_number, [&](std::vector<Batch>& batches) {
    const auto end = std::ranges::find_if(
        batches, [&](const Batch& batch) { return limit.excludes_batch(batch); });
    if (end != batches.begin()) {
      *std::prev(end) = remove_later_entries(*std::prev(end), limit.sequence_number);
      require_ok(replay_batches({batches.begin(), end}, storage));
    }
    return end == batches.end();
  });
}

void print_backups(const Configuration& configuration, const BackupLocation& location,
                   bool is_json) {
  Table rows = {
      {"NAME", "BYTES", "FIRST ENTRY", "FIRST TIME", "LAST ENTRY", "LAST TIME", "CLUSTER ID"}};
  nlohmann::ordered_json documents;
  for (const auto& backup : open_backups(configuration, location, /*skips_damage=*/true)) {
    const auto& [cluster_id, manifest] = backup->get_description();
    documents.push_back({{"name", backup->get_name()},
                         {"byte_count", manifest.get_total_size()},
                         {"first_sequence_number", manifest.state.position.sequence_number.value},
                         {"first_time", format_time(manifest.state.timestamp)},
                         {"last_sequence_number", backup->get_last_sequence_number().value},
                         {"last_time", format_time(backup->read_last_time())},
                         {"cluster_id", fmt::to_string(cluster_id.value)}});
    rows.emplace_back();
    for (const auto& value : documents.back()) {
      rows.back().push_back(value.is_string() ? value.get<std::string>() : value.dump());
    }
  }
  if (is_json) {
    fmt::print("{}\n", documents.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    print_table(rows);
  }
}

void check_backups(const Configuration& configuration, const BackupLocation& location) {
  if (location.directory.empty()) {
    if (const std::size_t count =
            check_repository(configuration.get_repository(location.repository_name))) {
      throw OperationError("--repository={} has {} problems", location.repository_name, count);
    }
  } else {
    const RestorePoint point = find_restore_point(configuration, location, {});
    point.backup->read_checkpoint([](std::uint64_t, std::string_view) {});
    point.backup->read_archive(point.limit.sequence_number, [](const auto&) { return true; });
  }
  fmt::print("Every file and every archived entry is intact\n");
}

}  // namespace quorate
