#include "cli/backup_commands.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>

#include "cli/backup_directory.h"
#include "cli/cluster_client.h"
#include "cli/log_fetcher.h"
#include "replication/batch_replay.h"
#include "server/errors.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration checkpoint_timeout = 10min;
constexpr Duration archive_poll_interval = 200ms;
constexpr Duration archive_stall_timeout = 5min;
// With --once, a synced node has already applied the target.
constexpr Duration catch_up_stall_timeout = 10s;

std::string choose_backup_node(ClusterClient& client) {
  const NodeStatus sequencer = client.find_synced_node();
  for (const NodeStatus& status : client.fetch_all_statuses()) {
    if (status["state"] == "synced" && status["name"] != sequencer["name"]) {
      return status["name"];
    }
  }
  return sequencer["name"];
}

SequenceNumber submit_barrier(const Configuration& configuration) {
  ClusterClient client(configuration);
  return require_value(client.call_node(client.find_synced_node()["name"], BarrierRequest{}));
}

}  // namespace

std::string format_time(WallTime time) {
  return absl::FormatTime("%FT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

void back_up_cluster(const Configuration& configuration, const std::string& node_name,
                     const std::filesystem::path& directory) {
  // The root of a new file system has a lost+found.
  if (std::filesystem::exists(directory) &&
      std::ranges::any_of(std::filesystem::directory_iterator(directory), [](const auto& entry) {
        return entry.path().filename() != "lost+found";
      })) {
    throw OperationError("--directory={} is not empty", directory.string());
  }
  ClusterClient client(configuration);
  const std::string source_name = node_name.empty() ? choose_backup_node(client) : node_name;
  const BackupDescription description =
      require_value(client.call_node(source_name, BeginBackupRequest{}, checkpoint_timeout));
  const auto bytes_per_second =
      static_cast<double>(configuration.get_node(source_name).settings.transfer_rate_limit);
  const auto start_time = std::chrono::steady_clock::now();
  // From this version on, no node runs a release that sends files without verifying them.
  const bool is_verified =
      decode_applied_view(description.manifest.state).cluster_version >= ClusterVersion::v3;
  BackupDirectory::create_backup(directory, description, is_verified, [&](std::uint64_t offset) {
    std::this_thread::sleep_until(
        start_time + std::chrono::duration<double>(static_cast<double>(offset) / bytes_per_second));
    return require_value(client.call_node(
        source_name, ReadBackupRequest{description.manifest.checkpoint_id, offset}));
  });
  const StorageState& state = description.manifest.state;
  fmt::print("Backed up {} bytes from node {} at sequence number {} ({})\n",
             description.manifest.get_total_size(), source_name, state.position.sequence_number,
             format_time(state.timestamp));
}

void archive_log(const Configuration& configuration, const std::filesystem::path& directory,
                 bool exits_when_current) {
  BackupDirectory backup(directory, AccessMode::read_write);
  Log& log = backup.get_log();
  const BackupDescription& description = backup.get_description();
  const SequenceNumber target = exits_when_current
                                    ? submit_barrier(configuration)
                                    : SequenceNumber{std::numeric_limits<std::uint64_t>::max()};
  const std::uint64_t archive_id =
      (description.manifest.checkpoint_id & checkpoint_id_mask) |
      (hash_value(std::filesystem::canonical(directory)) & ~checkpoint_id_mask);
  LogFetcher fetcher(configuration, description.cluster_id, archive_id,
                     exits_when_current ? catch_up_stall_timeout : archive_stall_timeout);
  LogPosition last_position = log.get_state().last_position;
  const SequenceNumber& last = last_position.sequence_number;
  fmt::print("Archiving from sequence number {}\n", last + 1);
  // Reading a large archive takes long, and new entries must not wait for it.
  std::atomic<bool> is_exiting = false;
  std::future<void> verification = std::async(std::launch::async, [&, last_verified = last] {
    backup.read_archive(last_verified, [&](const std::vector<Batch>&) { return !is_exiting; });
  });
  const absl::Cleanup cancel_verification = [&] { is_exiting = true; };
  do {
    if (verification.valid() && verification.wait_for(0s) == std::future_status::ready) {
      verification.get();
    }
    const std::vector<Batch> batches = fetcher.fetch_batches(last_position);
    if (!batches.empty()) {
      require_ok(log.append(batches));
      last_position = batches.back().get_last_position();
    } else if (last > target) {
      throw OperationError(
          "the archive ends at entry {}, but the cluster at entry {}: its data directories were "
          "rolled back; take a new backup",
          last, target);
    }
    // The next request tells the node that these entries are archived.
    backup.check_paths();
    // A short answer means that the archive is current; a pause lets the next one be large.
    std::size_t byte_count = 0;
    for (const Batch& batch : batches) {
      byte_count += batch.get_bytes().size();
    }
    if (byte_count < std::size_t{1} << 20U && last < target) {
      std::this_thread::sleep_for(archive_poll_interval);
    }
  } while (last < target);
  if (verification.valid()) {
    verification.get();
  }
  backup.check_paths();
  fmt::print("Archived through sequence number {}\n", last);
}

}  // namespace quorate
