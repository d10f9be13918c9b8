#include "cli/backup_commands.h"

#include <thread>

#include <absl/time/time.h>

#include "cli/backup_directory.h"
#include "cli/cluster_client.h"
#include "server/errors.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr Duration checkpoint_timeout = 10min;
constexpr Duration archive_poll_interval = 200ms;

std::string choose_backup_node(ClusterClient& client) {
  const NodeStatus sequencer = client.find_synced_node();
  for (const NodeStatus& status : client.fetch_all_statuses()) {
    if (status["state"] == "synced" && status["name"] != sequencer["name"]) {
      return status["name"];
    }
  }
  return sequencer["name"];
}

// Reads from the node that last had new entries, and otherwise from each other node in turn.
class LogFetcher {
 public:
  LogFetcher(const Configuration& configuration, ClusterClient& client, ClusterId cluster_id)
      : configuration_(configuration), client_(client), cluster_id_(cluster_id) {}

  // Returns nothing if no node has new entries now. Throws if no node will ever have them.
  std::vector<Batch> fetch_batches(SequenceNumber first_sequence_number) {
    const std::size_t node_count = configuration_.nodes.size();
    std::size_t permanent_failure_count = 0;
    for (std::size_t attempt = 0; attempt < node_count; ++attempt) {
      const absl::StatusOr<SharedBytes> bytes =
          client_.call_node(configuration_.nodes[node_index_].name,
                            ReadLogRequest{cluster_id_, first_sequence_number});
      if (bytes.ok() && !bytes->empty()) {
        return parse_batches(*bytes);
      }
      if (absl::IsNotFound(bytes.status()) || absl::IsFailedPrecondition(bytes.status())) {
        if (++permanent_failure_count == node_count) {
          throw OperationError("no node has entry {}; take a new backup ({})",
                               first_sequence_number, get_message(bytes.status()));
        }
      }
      if (!bytes.ok() && reported_errors_[node_index_] != bytes.status()) {
        fmt::print(stderr, "quorate: warning: {}\n", get_message(bytes.status()));
      }
      reported_errors_[node_index_] = bytes.status();
      node_index_ = (node_index_ + 1) % node_count;
    }
    return {};
  }

 private:
  const Configuration& configuration_;
  ClusterClient& client_;
  ClusterId cluster_id_;
  std::size_t node_index_ = 0;
  std::map<std::size_t, absl::Status> reported_errors_;
};

}  // namespace

std::string format_time(WallTime time) {
  return absl::FormatTime("%FT%H:%M:%E6SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

void back_up_cluster(const Configuration& configuration, const std::string& node_name,
                     const std::filesystem::path& directory) {
  if (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
    throw OperationError("--directory={} is not empty", directory.string());
  }
  ClusterClient client(configuration);
  const std::string source_name = node_name.empty() ? choose_backup_node(client) : node_name;
  const BackupDescription description =
      require_value(client.call_node(source_name, BeginBackupRequest{}, checkpoint_timeout));
  const auto bytes_per_second =
      static_cast<double>(configuration.get_node(source_name).settings.transfer_rate_limit);
  const auto start_time = std::chrono::steady_clock::now();
  BackupDirectory::create_backup(directory, description, [&](std::uint64_t offset) {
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
  // What remains of a damaged archive is a valid prefix, and the rest is fetched again.
  if (log.get_base_position() != description.manifest.state.position) {
    require_ok(log.reset(description.manifest.state.position));
  }
  require_ok(log.write_metadata(encode(description.cluster_id)));

  ClusterClient client(configuration);
  LogFetcher fetcher(configuration, client, description.cluster_id);
  const SequenceNumber target =
      exits_when_current
          ? require_value(client.call_node(client.find_synced_node()["name"], BarrierRequest{}))
          : SequenceNumber{std::numeric_limits<std::uint64_t>::max()};
  SequenceNumber last = log.get_state().last_position.sequence_number;
  fmt::print("Archiving from sequence number {}\n", last + 1);
  do {
    const std::vector<Batch> batches = fetcher.fetch_batches(last + 1);
    if (!batches.empty()) {
      require_ok(log.append(batches));
      require_ok(log.sync());
      last = batches.back().get_last_position().sequence_number;
    }
    // A short answer means that the archive is current; a pause lets the next one be large.
    std::size_t byte_count = 0;
    for (const Batch& batch : batches) {
      byte_count += batch.get_bytes().size();
    }
    if (byte_count < std::size_t{1} << 20U && last < target) {
      std::this_thread::sleep_for(archive_poll_interval);
    }
  } while (last < target);
  fmt::print("Archived through sequence number {}\n", last);
}

}  // namespace quorate
