#include "cli/repository_commands.h"

#include <algorithm>
#include <set>

#include "backup/archiver.h"
#include "backup/repository/file_copy.h"
#include "backup/repository/log_archive.h"
#include "common/status_macros.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {
namespace {

using enum Repository::BackupState;

// A prune writes this object and then reads the pending backups; a backup writes its pending record
// and then reads this object. So no backup relies on a file that a prune is removing.
constexpr const char* prune_marker_name = "pruning";
constexpr Duration archive_poll_interval = std::chrono::seconds(1);
constexpr Duration backup_check_interval = std::chrono::seconds(3);
constexpr std::size_t removal_thread_count = 16;

ClusterId fetch_cluster_id(ClusterClient& client) {
  return {std::stoull(client.find_synced_node().value("cluster_id", ""))};
}

// A restored cluster may share the repository with the original one.
std::vector<BackupRecord> list_cluster_backups(const Repository& repository,
                                               Repository::BackupState state,
                                               ClusterId cluster_id) {
  std::vector<BackupRecord> backups = repository.list_backups(state);
  std::erase_if(backups, [&](const BackupRecord& backup) {
    return backup.description.cluster_id != cluster_id;
  });
  return backups;
}

std::vector<BackupRecord> require_cluster_backups(const Repository& repository,
                                                  ClusterId cluster_id) {
  std::vector<BackupRecord> backups = list_cluster_backups(repository, complete, cluster_id);
  if (backups.empty()) {
    throw OperationError("--repository={} holds no complete backup of cluster_id {}",
                         repository.get_name(), cluster_id);
  }
  return backups;
}

// Returns the last entry. Without a target, it never returns.
SequenceNumber extend_archive(const Configuration& configuration, const Repository& repository,
                              LogArchive& log, const BackupRecord& backup,
                              std::optional<SequenceNumber> target) {
  LogObject end = log.find_chain_end(backup.get_state());
  std::string base_name = backup.get_name();
  MonotonicTime next_check_time;
  const auto store_batches = [&](std::span<const Batch> batches) {
    if (!batches.empty()) {
      end = log.append_batches(end.last_position, batches, /*is_catch_up=*/false);
    }
    repository.check_header();
    if (const MonotonicTime time = SystemClock().get_monotonic_time(); time >= next_check_time) {
      next_check_time = time + backup_check_interval;
      if (std::ranges::count(repository.get_store().list_objects("backups"), base_name,
                             &DirectoryEntry::name) == 0) {
        base_name =
            require_cluster_backups(repository, backup.description.cluster_id).back().get_name();
      }
      log.record_end(end);
    }
  };
  const SequenceNumber last =
      Archiver(configuration, backup.description, repository.get_name(), target)
          .copy_log(end.last_position, store_batches, archive_poll_interval);
  log.record_end(end);
  return last;
}

// Archives the commits between the first command and this one. NotFound if no node supplies them.
absl::Status catch_up_backup(const Configuration& configuration, const Repository& repository,
                             BackupRecord& backup) {
  backup.catch_up_target = submit_barrier(configuration);
  LogArchive log(repository, backup.description.cluster_id);
  LogPosition position = log.find_chain_end(backup.get_state()).last_position;
  const auto store_batches = [&](std::span<const Batch> batches) {
    if (!batches.empty()) {
      position = log.append_batches(position, batches, /*is_catch_up=*/true).last_position;
    }
  };
  try {
    Archiver(configuration, backup.description, repository.get_name(), backup.catch_up_target)
        .copy_log(position, store_batches, archive_poll_interval);
  } catch (const OperationError& error) {
    return absl::NotFoundError(error.what());
  }
  return absl::OkStatus();
}

// The record of a complete backup is written last, so it implies every commit that was acknowledged
// before this command. NotFound: the backup must begin again.
absl::Status complete_backup(const Configuration& configuration, const Repository& repository,
                             BackupRecord backup, bool is_resumed) {
  if (repository.get_store().read_object(prune_marker_name)) {
    throw OperationError(
        "`quorate backup prune` is running or was interrupted; complete it, and repeat this "
        "command");
  }
  const CheckpointManifest& manifest = backup.description.manifest;
  CheckpointFetcher fetcher(configuration, backup.node_name, manifest, 0);
  const absl::StatusOr<std::uint64_t> copied_size = copy_missing_files(repository, backup, fetcher);
  if (absl::IsDataLoss(copied_size.status())) {
    repository.remove_backup(pending, backup);
    throw OperationError("the files of node {} fail their verification; back up another node: {}",
                         backup.node_name, get_message(copied_size.status()));
  }
  QUORATE_RETURN_IF_ERROR(copied_size.status());
  if (is_resumed) {
    QUORATE_RETURN_IF_ERROR(catch_up_backup(configuration, repository, backup));
  }
  require_all_pieces(repository, backup);
  repository.write_backup(complete, backup);
  repository.check_header();
  repository.remove_backup(pending, backup);
  if (const absl::Status status = fetcher.report_stored_size(manifest.get_total_size());
      !status.ok()) {
    fmt::print(stderr, "quorate: warning: the node may not keep the log for the archive: {}\n",
               get_message(status));
  }
  fmt::print("Backup {} of node {} is at sequence number {} ({}); copied {} of its {} bytes\n",
             backup.get_name(), backup.node_name, manifest.state.position.sequence_number,
             format_time(manifest.state.timestamp), *copied_size, manifest.get_total_size());
  return absl::OkStatus();
}

}  // namespace

void back_up_to_repository(const Configuration& configuration, const std::string& repository_name,
                           const std::string& node_name) {
  const Repository repository(configuration.get_repository(repository_name),
                              OpenMode::create_if_missing);
  ClusterClient client(configuration);
  const ClusterId cluster_id = fetch_cluster_id(client);
  const auto interrupted_backups = list_cluster_backups(repository, pending, cluster_id);
  const auto earlier_backups = interrupted_backups.empty()
                                   ? list_cluster_backups(repository, complete, cluster_id)
                                   : interrupted_backups;
  const std::string source_name =
      !node_name.empty()
          ? node_name
          : choose_backup_node(client,
                               earlier_backups.empty() ? "" : earlier_backups.back().node_name);
  for (const BackupRecord& backup : interrupted_backups) {
    if (backup.node_name != source_name) {
      continue;
    }
    fmt::print("Resuming backup {}\n", backup.get_name());
    const absl::Status status =
        complete_backup(configuration, repository, backup, /*is_resumed=*/true);
    if (!absl::IsNotFound(status)) {
      require_ok(status);
      return;
    }
    fmt::print("It cannot continue ({}); a new backup reuses the files that have not changed\n",
               get_message(status));
  }
  const auto description =
      client.call_node(source_name, BeginIncrementalBackupRequest{}, checkpoint_timeout);
  if (absl::IsInvalidArgument(description.status())) {
    throw OperationError("--repository needs a node of release 0.6 or later: {}",
                         get_message(description.status()));
  }
  const BackupRecord backup{source_name, require_value(description)};
  repository.write_backup(pending, backup);
  for (const BackupRecord& replaced : interrupted_backups) {
    repository.remove_backup(pending, replaced);
  }
  if (const absl::Status status =
          complete_backup(configuration, repository, backup, /*is_resumed=*/false);
      !status.ok()) {
    throw OperationError("{}. Run the command again to resume the backup", get_message(status));
  }
}

void archive_to_repository(const Configuration& configuration, const std::string& repository_name,
                           bool exits_when_current) {
  const Repository repository(configuration.get_repository(repository_name), OpenMode::existing);
  ClusterClient client(configuration);
  const ClusterId cluster_id = fetch_cluster_id(client);
  const std::vector<BackupRecord> backups = require_cluster_backups(repository, cluster_id);
  // First the entries that an outage of the archiver has left out before the newest backup.
  LogArchive log(repository, cluster_id);
  const auto archived =
      std::find_if(backups.rbegin(), std::prev(backups.rend()),
                   [&](const auto& backup) { return !log.list_chain(backup.get_state()).empty(); });
  const SequenceNumber newest = backups.back().get_state().position.sequence_number;
  if (log.find_chain_end(archived->get_state()).last_position.sequence_number < newest) {
    try {
      extend_archive(configuration, repository, log, *archived, newest);
    } catch (const OperationError& error) {
      fmt::print(stderr, "quorate: warning: the log has a gap before backup {}: {}\n",
                 backups.back().get_name(), error.what());
    }
  }
  const std::optional<SequenceNumber> target =
      exits_when_current ? std::optional(submit_barrier(configuration)) : std::nullopt;
  fmt::print("Archived through sequence number {}\n",
             extend_archive(configuration, repository, log, backups.back(), target));
}

void prune_repository(const Configuration& configuration, const std::string& repository_name,
                      std::size_t kept_count, ClusterId removed_cluster_id) {
  const Repository repository(configuration.get_repository(repository_name), OpenMode::existing);
  ObjectStore& store = repository.get_store();
  std::map<ClusterId, std::vector<BackupRecord>> backups_by_cluster;
  for (BackupRecord& backup : repository.list_backups(complete, /*skips_damage=*/false)) {
    backups_by_cluster[backup.description.cluster_id].push_back(std::move(backup));
  }
  if (removed_cluster_id) {
    ClusterClient client(configuration);
    const ClusterId running_id = fetch_cluster_id(client);
    if (removed_cluster_id == running_id || !backups_by_cluster.contains(removed_cluster_id)) {
      throw OperationError(
          "--remove-cluster={}: expected an ID from `quorate backup list` other than the running "
          "cluster's, {}",
          removed_cluster_id, running_id);
    }
    require_all_pieces(repository, require_cluster_backups(repository, running_id).back());
    for (const BackupRecord& backup :
         list_cluster_backups(repository, pending, removed_cluster_id)) {
      repository.remove_backup(pending, backup);
    }
    LogArchive(repository, removed_cluster_id).remove_recorded_end();
  }
  for (const auto& [cluster_id, backups] : backups_by_cluster) {
    const std::size_t removed_count =
        backups.size() -
        (cluster_id == removed_cluster_id ? 0 : std::min(kept_count, backups.size()));
    if (removed_count == 0) {
      continue;
    }
    for (const BackupRecord& kept : std::span(backups).subspan(removed_count)) {
      require_all_pieces(repository, kept);
    }
    for (const BackupRecord& removed : std::span(backups).first(removed_count)) {
      repository.remove_backup(complete, removed);
      fmt::print("Removed backup {}\n", removed.get_name());
    }
  }

  repository.write_object(prune_marker_name, {});
  std::set<std::string> needed_names;
  std::map<ClusterId, SequenceNumber> oldest_by_cluster;
  // In this order, because a pending backup may become complete.
  for (const auto state : {pending, complete}) {
    for (const BackupRecord& backup :
         repository.list_backups(state, /*skips_damage=*/state == pending)) {
      for (const FilePiece& piece : backup.list_pieces()) {
        needed_names.insert(piece.name);
      }
      const SequenceNumber position = backup.get_state().position.sequence_number;
      SequenceNumber& oldest =
          oldest_by_cluster.try_emplace(backup.description.cluster_id, position).first->second;
      oldest = std::min(oldest, position);
    }
  }
  std::vector<std::string> names;
  for (const DirectoryEntry& entry : store.list_objects("files")) {
    if (!needed_names.contains(entry.name)) {
      names.push_back("files/" + entry.name);
    }
  }
  for (const LogObject& object : list_log_objects(repository)) {
    if (const auto oldest = oldest_by_cluster.find(object.cluster_id);
        oldest == oldest_by_cluster.end() ||
        object.last_position.sequence_number <= oldest->second) {
      names.push_back("log/" + object.get_name());
    }
  }
  std::deque<std::future<void>> removals;
  for (std::size_t first_index = 0; first_index < removal_thread_count; ++first_index) {
    removals.push_back(std::async(std::launch::async, [&, first_index] {
      for (std::size_t index = first_index; index < names.size(); index += removal_thread_count) {
        store.remove_object(names[index]);
      }
    }));
  }
  std::ranges::for_each(removals, &std::future<void>::get);
  store.remove_abandoned_writes();
  store.remove_object(prune_marker_name);
  fmt::print("Pruned repository {}, and removed {} objects\n", repository_name, names.size());
}

}  // namespace quorate
