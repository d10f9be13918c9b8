#include "cli/recovery_commands.h"

#include <iostream>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include "common/codec.h"
#include "common/random.h"
#include "replication/expiry_clock.h"
#include "replication/recovery/offline_recovery.h"
#include "replication/tree/replica_registry.h"
#include "server/cluster_client.h"
#include "server/data_directory.h"
#include "server/errors.h"
#include "server/output.h"
#include "server/shell_quoting.h"
#include "server/small_files.h"
#include "sql/salvage/table_repair.h"
#include "sql/schema_change/change_supervisor.h"
#include "storage/checkpoint_files.h"
#include "storage/expiry_history.h"

namespace quorate {
namespace {

// In the directory of a salvage's report, until the recovery record names that report.
constexpr const char* unconfirmed_marker_name = "unconfirmed";

// What the repetition of an interrupted forced recovery cannot tell from the changed stores.
struct RecoveryRecord {
  // The canonical argument of --log, and the position to which it led.
  std::string log_path;
  LogPosition position;
  // The canonical argument of the first --salvage.
  std::string report_directory;
  // Of every salvage so far, each with the name of its file.
  std::string salvage_summaries;

  void serialize(auto& archive) {
    archive(log_path, position, report_directory, salvage_summaries);
  }
};

const NodeConfiguration& get_voter(const Configuration& configuration, std::string_view node_name) {
  const NodeConfiguration& node = configuration.get_node(node_name);
  if (node.is_replica) {
    throw OperationError(R"(--node={} has kind = "replica"; a new cluster starts from a voter)",
                         node_name);
  }
  return node;
}

// The new cluster keeps only the replicas that its file lists as such. A former one may be a voter.
std::string make_registry_mutation(const Configuration& configuration, const Storage& storage) {
  std::string mutation;
  if (auto registry = require_value(read_registry(*storage.get_snapshot())); !registry.empty()) {
    const std::vector<NodeDescriptor> listed = configuration.get_replica_descriptors();
    std::erase_if(registry, [&](const RegisteredReplica& replica) {
      return std::ranges::count(listed, replica.descriptor.name, &NodeDescriptor::name) == 0;
    });
    append_mutation(mutation, {MutationKind::put, replica_registry_key, encode(registry)});
  }
  return mutation;
}

void start_new_cluster(const Configuration& configuration, const NodeConfiguration& node,
                       DataDirectory& data_directory, std::string_view mutations,
                       bool has_lost_rows) {
  Storage& storage = data_directory.get_storage();
  const StorageState state = storage.get_applied_state();
  const ClusterId cluster_id{generate_random_id()};
  require_ok(seed_cluster(
      configuration.get_descriptors(), cluster_id, data_directory.get_log(), storage,
      std::string(mutations) + make_registry_mutation(configuration, storage), has_lost_rows));
  require_ok(storage.flush());
  require_ok(storage.check_path());
  require_ok(data_directory.get_log().check_paths());
  data_directory.clear_flag(DirectoryFlag::diverged);
  data_directory.clear_flag(DirectoryFlag::restore_incomplete);
  data_directory.clear_flag(DirectoryFlag::recovery_incomplete);
  fmt::print(
      "Node {} holds the data through sequence number {} ({}) as cluster {}, with the new "
      "cluster_id {}.\n"
      "Start it, and start every other configured node with an empty data directory, and an empty "
      "log_directory if it has one.\n",
      node.name, state.position.sequence_number, format_time(state.timestamp),
      configuration.cluster_name, cluster_id);
}

NodeResources compute_offline_resources(const Configuration& configuration,
                                        const NodeConfiguration& node) {
  return compute_resources(node.settings, configuration.count_nodes_on_host(node));
}

// With a cluster_id, nodes of other clusters do not count.
void require_no_primary_component(const Configuration& configuration, ClusterId cluster_id = {}) {
  for (const NodeStatus& status : ClusterClient(configuration).fetch_all_statuses()) {
    if (status.value("is_refusing", false)) {
      throw OperationError(
          "a running node may have a quorum, but cannot be asked; stop it, or correct the "
          "credentials: {}",
          status.value("error", ""));
    }
    if ((status["state"] == "synced" || status["state"] == "catching_up") &&
        (!cluster_id || status["cluster_id"] == fmt::to_string(cluster_id.value))) {
      throw OperationError("node {} is {}, so the cluster has a quorum and needs no recovery",
                           status.value("name", ""), status.value("state", ""));
    }
  }
}

// The file already lists the nodes of the new cluster.
void require_no_primary_component(Configuration configuration, const View& old_view) {
  configuration.nodes.clear();
  for (const ViewNode& node : old_view.nodes) {
    configuration.nodes.push_back(
        {.name = node.descriptor.name,
         .peer_address = require_value(parse_host_and_port(node.descriptor.peer_address))});
  }
  require_no_primary_component(configuration, old_view.cluster_id);
}

// The salvage that wrote such a report has changed nothing.
void remove_unconfirmed_report(FileSystem& files) {
  std::vector<DirectoryEntry> entries = require_value(files.list_files());
  const auto is_marker = [](const auto& entry) { return entry.name == unconfirmed_marker_name; };
  const auto is_of_report = [](const auto& entry) {
    return entry.name.starts_with("summary.txt") || entry.name.ends_with("-lost-keys.csv") ||
           entry.name.ends_with("-outdated-rows.csv") ||
           entry.name.ends_with("-incomplete-rows.csv");
  };
  if (std::erase_if(entries, is_marker) == 0 || !std::ranges::all_of(entries, is_of_report)) {
    return;
  }
  for (const DirectoryEntry& entry : entries) {
    require_ok(files.remove_file(entry.name));
  }
  require_ok(files.sync_directory());
  require_ok(files.remove_file(unconfirmed_marker_name));
}

// A repetition keeps the report of a confirmed command, and writes its own inside it.
std::unique_ptr<FileSystem> open_report_directory(std::filesystem::path directory,
                                                  const RecoveryRecord& record) {
  if (std::filesystem::weakly_canonical(directory) == record.report_directory) {
    while (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
      directory /= "repetition";
    }
  }
  auto files = require_value(open_posix_file_system(directory));
  remove_unconfirmed_report(*files);
  if (!std::filesystem::is_empty(directory)) {
    throw OperationError("--salvage={} is not empty", directory.string());
  }
  require_ok(files->open_file(unconfirmed_marker_name, OpenMode::create_if_missing).status());
  require_ok(files->sync_directory());
  return files;
}

// Returns the text for the operator.
std::string publish_salvage_report(FileSystem& files, const std::string& summary) {
  for (const DirectoryEntry& entry : require_value(files.list_files())) {
    require_ok(sync_path(files.get_path(entry.name)));
  }
  write_file_atomically(files, "summary.txt", summary);
  return fmt::format("{}This summary is in {}, beside the files that it names.\n\n", summary,
                     files.get_path("summary.txt"));
}

}  // namespace

void restore_backup(const Configuration& configuration, const std::string& node_name,
                    const BackupLocation& location, const RestoreTarget& target) {
  const NodeConfiguration& node = get_voter(configuration, node_name);
  const RestorePoint point = find_restore_point(configuration, location, target);

  DataDirectory data_directory(configuration, node);
  if (data_directory.has_stores() && !data_directory.has_flag(DirectoryFlag::recovery_incomplete)) {
    throw OperationError(
        "data_directory={}{} is not empty; move it away first", node.data_directory.string(),
        node.log_directory.empty() ? "" : " or log_directory=" + node.log_directory.string());
  }
  data_directory.set_flag(DirectoryFlag::recovery_incomplete);
  // An unfinished forced recovery may hold the last copy, unlike an unfinished restore.
  if (data_directory.has_flag(DirectoryFlag::restore_incomplete)) {
    data_directory.remove_stores();
  }
  data_directory.quarantine_stores();
  data_directory.set_flag(DirectoryFlag::restore_incomplete);
  data_directory.open_stores(compute_offline_resources(configuration, node), DamagePolicy::refuse);
  Storage& storage = data_directory.get_storage();
  storage.stop_waiting_for_disk_space();

  point.load_storage(storage);
  std::string mutations;
  sql::append_change_cancellations(mutations, *storage.get_snapshot());
  append_mutation(mutations, {.kind = MutationKind::put, .key = expiry_pause_key});
  start_new_cluster(configuration, node, data_directory, mutations, /*has_lost_rows=*/false);
  fmt::print("{}", describe_paused_expiry(configuration));
}

void extract_table(const Configuration& configuration, const BackupLocation& location,
                   const RestoreTarget& target, const std::filesystem::path& work_directory,
                   const sql::TableScriptOptions& options) {
  const RestorePoint point = find_restore_point(configuration, location, target);
  // The host may also run a node, which has most of its memory.
  const NodeConfiguration node{
      .name = "extraction",
      .data_directory = std::filesystem::absolute(work_directory) /
                        fmt::format("extraction-{:016x}", generate_random_id()),
      .settings = {.memory_budget = std::uint64_t{1} << 30U}};
  const absl::Cleanup remove_copy = [&] { remove_tree(node.data_directory).IgnoreError(); };
  DataDirectory data_directory(configuration, node);
  data_directory.open_stores(compute_resources(node.settings, 1), DamagePolicy::refuse);
  Storage& storage = data_directory.get_storage();
  storage.stop_waiting_for_disk_space();
  point.load_storage(storage);
  const std::uint64_t row_count = require_value(sql::write_table_script(storage, options, stdout));
  const StorageState state = storage.get_applied_state();
  fmt::print(stderr, "Extracted {} rows as of sequence number {} ({})\n", row_count,
             state.position.sequence_number, format_time(state.timestamp));
}

std::string describe_paused_expiry(const Configuration& configuration) {
  return fmt::format(
      "Row expiry is paused at the restored time. Change the ttl of tables whose rows must stay, "
      "then run, with the administrator's certificate:\n  quorate expiry resume --config {}\n",
      quote_for_shell(configuration.path));
}

std::string describe_expiry_lag(const Configuration& configuration, const NodeStatus& node_status) {
  const double lag_seconds = node_status.value("expiry_lag_seconds", 0.0);
  if (lag_seconds < to_seconds(ExpiryLagMonitor::min_reported_lag)) {
    return {};
  }
  return fmt::format(
      "The expiry clock is {:.0f} s behind the nodes' clocks, so rows outlive their deadlines. It "
      "gains 6 minutes an hour. If the clocks are correct, skip to the current time with:\n"
      "  quorate expiry resume --config {} --time TIME\n",
      lag_seconds, quote_for_shell(configuration.path));
}

void resume_row_expiry(const Configuration& configuration, const std::optional<std::string>& time) {
  const ResumeExpiryRequest request{time ? std::optional(parse_time("--time", *time))
                                         : std::nullopt};
  ClusterClient client(configuration);
  const NodeStatus node_status = client.find_synced_node();
  const bool was_paused = require_value(client.call_node(node_status["name"], request));
  fmt::print("Row expiry of cluster {} {}\n", configuration.cluster_name,
             was_paused ? "has resumed" : "was not paused");
  if (request.target_time) {
    fmt::print("The expiry clock has reached {}\n", format_time(*request.target_time));
  } else {
    fmt::print("{}", describe_expiry_lag(configuration, node_status));
  }
}

void move_node_log(const Configuration& configuration, const std::string& node_name) {
  const NodeConfiguration& node = configuration.get_node(node_name);
  const DataDirectory data_directory(configuration, node, MisplacedLogPolicy::move);
  if (!data_directory.has_log()) {
    throw OperationError("node {} has no log to move", node.name);
  }
  fmt::print("The log of node {} of cluster {} is in {}\n", node.name, configuration.cluster_name,
             node.get_log_path().string());
}

void force_recovery(const Configuration& configuration, const std::string& node_name,
                    const std::filesystem::path& log_path,
                    const std::filesystem::path& report_directory,
                    const std::optional<std::string>& confirmation) {
  const NodeConfiguration& node = get_voter(configuration, node_name);
  require_no_primary_component(configuration);
  DataDirectory data_directory(configuration, node);
  if (!data_directory.has_stores()) {
    throw OperationError("data_directory={} holds no data", node.data_directory.string());
  }
  if (data_directory.has_flag(DirectoryFlag::restore_incomplete)) {
    throw OperationError("data_directory={} holds an unfinished restore; run that command again",
                         node.data_directory.string());
  }
  const NodeResources resources = compute_offline_resources(configuration, node);
  std::unique_ptr<FileSystem> report_files;
  std::vector<LostRange> lost_ranges;
  const std::string encoded_record = data_directory.read_recovery_record();
  auto record = encoded_record.empty() ? RecoveryRecord{} : decode<RecoveryRecord>(encoded_record);
  if (!report_directory.empty()) {
    report_files = open_report_directory(report_directory, record);
    lost_ranges = data_directory.begin_salvage();
  }
  RecoverableState state = data_directory.inspect_stores(resources);
  if (log_path.empty()) {
    for (const std::filesystem::path& path : data_directory.list_quarantined_logs()) {
      fmt::print("A quarantined log may hold later commits; --log={} recovers them.\n",
                 path.string());
    }
  } else if (const std::string path = std::filesystem::weakly_canonical(log_path);
             // Past that position, the storage has the log's entries and the new cluster's first.
             path != record.log_path || state.applied_position <= record.position) {
    state = data_directory.add_recovery_log(log_path, state);
    record.log_path = path;
    record.position = state.position;
  }
  const LogPosition position = state.position;
  if (!position.sequence_number) {
    throw OperationError("data_directory={} holds no data", node.data_directory.string());
  }
  require_no_primary_component(configuration, state.view);
  if (!record.salvage_summaries.empty()) {
    fmt::print("The interrupted recovery reported:\n{}", record.salvage_summaries);
  }
  if (report_files) {
    Storage& storage = data_directory.replay_salvaged_storage(resources, state, lost_ranges);
    // The interrupted command may have replaced the storage by its repaired copy.
    if (record.salvage_summaries.empty() || !lost_ranges.empty()) {
      const std::string summary = publish_salvage_report(
          *report_files,
          require_value(sql::repair_tables(storage, lost_ranges, report_files->get_path(""))));
      fmt::print("{}", summary);
      record.salvage_summaries += summary;
    }
    if (record.report_directory.empty()) {
      record.report_directory = std::filesystem::canonical(report_directory);
    }
  }
  if (!state.damage.empty()) {
    fmt::print("The log is damaged, and will move to quarantine: {}\n", state.damage);
  }
  fmt::print(
      "Node {} holds the log through epoch {}, sequence number {}.\n"
      "Recover from the surviving node with the highest epoch, then the highest sequence "
      "number.\n\n"
      "Acknowledged commits after that entry will be LOST. Transactions up to it whose outcome "
      "was\n"
      "unknown will commit. The old cluster's other nodes will be unable to join; if a majority "
      "of\n"
      "them still runs, there will be two clusters that both accept writes.\n\n",
      node.name, position.epoch, position.sequence_number);
  std::string answer = confirmation.value_or("");
  if (!confirmation) {
    fmt::print("Type the cluster's name to continue: ");
    std::fflush(stdout);
    std::getline(std::cin, answer);
  }
  if (absl::StripAsciiWhitespace(answer) != configuration.cluster_name) {
    throw OperationError("expected the confirmation {:?}, found {:?}; nothing was changed",
                         configuration.cluster_name, answer);
  }
  // The lost nodes may have returned while the prompt waited.
  if (!confirmation) {
    require_no_primary_component(configuration, state.view);
  }
  data_directory.set_recovery_record(encode(record));
  if (report_files) {
    data_directory.set_flag(DirectoryFlag::recovery_incomplete);
    require_ok(report_files->remove_file(unconfirmed_marker_name));
    require_ok(report_files->sync_directory());
    data_directory.finish_salvage(resources, state);
  } else {
    data_directory.replay_stores(resources, state);
  }
  start_new_cluster(configuration, node, data_directory, {},
                    /*has_lost_rows=*/report_files != nullptr);
}

}  // namespace quorate
