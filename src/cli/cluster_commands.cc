#include "cli/cluster_commands.h"

#include <future>
#include <set>

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>

#include "cli/membership_commands.h"
#include "cli/recovery_commands.h"
#include "common/random.h"
#include "group/quorum.h"
#include "server/cluster_client.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds initialization_timeout = 30s;

std::string describe_transfer(const NodeStatus& transfer) {
  if (transfer.is_null()) {
    return "-";
  }
  std::string text = fmt::format("{} from {}, {} write-sets, {:.1f} MB", transfer.value("kind", ""),
                                 transfer.value("donor", ""), transfer["write_set_count"].dump(),
                                 transfer.value("byte_count", 0.0) / 1e6);
  if (transfer["is_complete"] != true) {
    text += fmt::format(", {:.0f}% done", 100 * transfer.value("completed_fraction", 0.0));
  }
  if (!transfer["remaining_seconds"].is_null()) {
    text += fmt::format(", {:.0f} s remaining", transfer.value("remaining_seconds", 0.0));
  }
  return text;
}

std::string describe_role(const NodeStatus& status) {
  if (!is_replica_status(status)) {
    return status["is_sequencer"] == true ? "sequencer" : "-";
  }
  const NodeStatus& parent = status["tree"]["parent"];
  return parent.is_null() ? "replica" : "replica of " + parent.get<std::string>();
}

void warn_about_refused_replicas(const std::vector<NodeStatus>& statuses) {
  for (const NodeStatus& status : statuses) {
    if (status.contains("tree") && !status["tree"]["refusal"].is_null()) {
      fmt::print(stderr, "quorate: warning: replica {}: {}\n", status.value("name", ""),
                 status["tree"].value("refusal", ""));
    }
  }
}

void warn_about_quorum_waits(const std::vector<NodeStatus>& statuses) {
  std::set<std::string> messages;
  for (const NodeStatus& status : statuses) {
    if (const NodeStatus wait = status.value("quorum_wait", NodeStatus()); !wait.is_null()) {
      messages.insert(wait.value("message", ""));
    }
  }
  for (const std::string& message : messages) {
    fmt::print(stderr, "quorate: warning: {}\n", message);
  }
}

// Editing the file does not change the cluster, which an operator may not expect.
void warn_about_differences(const Configuration& configuration, const NodeStatus& status) {
  std::map<std::string, NodeDescriptor> unmatched_nodes;
  for (const NodeStatus& node : status["nodes"]) {
    unmatched_nodes[node["name"]] = {node["name"], node["site"], node["peer_address"],
                                     node["weight"]};
  }
  for (const NodeStatus& node : status.value("replicas", NodeStatus::array())) {
    unmatched_nodes[node["name"]] = {node["name"], node["site"], node["peer_address"], 0};
    const auto configured =
        std::ranges::find(configuration.nodes, node.value("name", ""), &NodeConfiguration::name);
    if (configured != configuration.nodes.end() &&
        node["is_read_only"] != configured->is_read_only) {
      fmt::print(stderr,
                 "quorate: warning: the cluster has read_only = {0} for replica {1}; run `quorate "
                 "node update --node {1}`\n",
                 !configured->is_read_only, configured->name);
    }
  }
  for (const NodeConfiguration& node : configuration.nodes) {
    const auto entry = unmatched_nodes.extract(node.name);
    if (!entry) {
      fmt::print(stderr, "quorate: warning: node {} is in the file but not in the cluster\n",
                 node.name);
    } else if (const NodeDescriptor& stored = entry.mapped();
               stored.weight != node.weight || stored.site != node.site) {
      fmt::print(stderr,
                 "quorate: warning: node {} has weight {} and site {} in the cluster; `quorate "
                 "node update` applies the file's\n",
                 node.name, stored.weight, stored.site);
    }
  }
  for (const auto& [name, descriptor] : unmatched_nodes) {
    fmt::print(stderr, "quorate: warning: node {} is in the cluster but not in the file\n", name);
  }
}

// Waits for as long as the node computes. It may be silent, or not have begun, for a limited time.
// A node takes part in a comparison only if it is synced.
void wait_for_starting_nodes(ClusterClient& client) {
  wait_until(15s, [&] {
    return std::ranges::all_of(client.fetch_all_statuses(), [](const NodeStatus& status) {
      return status["state"] == "synced" || status.contains("error");
    });
  });
}

absl::StatusOr<ChecksumResult> wait_for_checksum(ClusterClient& client, const std::string& name,
                                                 std::uint64_t comparison_id) {
  absl::StatusOr<std::optional<ChecksumResult>> result;
  wait_until(Duration::max(), [&] {
    wait_until(20s, [&] {
      result = client.call_node(name, ChecksumRequest{comparison_id});
      return !absl::IsNotFound(result.status()) && !absl::IsDeadlineExceeded(result.status());
    });
    return !result.ok() || *result;
  });
  if (!result.ok()) {
    return result.status();
  }
  return (*result)->error.empty() ? absl::StatusOr<ChecksumResult>(**result)
                                  : absl::DataLossError((*result)->error);
}

// A voter's file need not list the replicas, so their addresses come from the registry in `status`.
Configuration add_unlisted_replicas(Configuration configuration, const NodeStatus& status) {
  for (const NodeStatus& node : status.value("replicas", NodeStatus::array())) {
    const std::string name = node["name"];
    if (std::ranges::count(configuration.nodes, name, &NodeConfiguration::name) == 0) {
      configuration.nodes.push_back(
          {.name = name,
           .is_replica = true,
           .peer_address = require_value(parse_host_and_port(node.value("peer_address", "")))});
    }
  }
  return configuration;
}

// The node creates a cluster of the nodes in its own file, and checks only that those are empty.
absl::Status check_node_list(const Configuration& configuration, const NodeStatus& status) {
  if (status.contains("error")) {
    return absl::UnavailableError(status.value("error", ""));
  }
  std::set<std::string> expected_names;
  for (const NodeDescriptor& node : configuration.get_descriptors()) {
    expected_names.insert(node.name);
  }
  const auto names = status.value("file_nodes", expected_names);
  if (status["state"] == "uninitialized" && names != expected_names) {
    return absl::FailedPreconditionError(
        fmt::format("node {} was started with the nodes {}, but {} lists {}; restart it with that "
                    "file",
                    status.value("name", ""), fmt::join(names, ", "), configuration.path.string(),
                    fmt::join(expected_names, ", ")));
  }
  return absl::OkStatus();
}

// Only warns: the password is set, so the caller must still report a generated one.
void wait_for_password(ClusterClient& client, const std::string& node_name,
                       SequenceNumber sequence_number) {
  try {
    client.wait_until_synced(node_name, 30s, sequence_number);
  } catch (const OperationError& error) {
    fmt::print(stderr, "quorate: warning: {}\n", error.what());
  }
}

}  // namespace

void create_credentials(const Configuration& configuration) {
  std::vector<NodeCertificateRequest> requests;
  for (const NodeConfiguration& node : configuration.nodes) {
    std::set<std::string> host_names(node.host_names.begin(), node.host_names.end());
    host_names.insert({node.peer_address.host, node.sql_address.host, "localhost"});
    host_names.erase("0.0.0.0");
    host_names.erase("::");
    requests.push_back({node.name, {host_names.begin(), host_names.end()}, node.is_replica});
  }
  const std::vector<std::filesystem::path> paths = require_value(create_certificates(
      configuration.credentials_directory, configuration.cluster_name, requests));
  fmt::print("Created {} certificates for cluster {} in {}\n", paths.size(),
             configuration.cluster_name, configuration.credentials_directory.string());
}

void reload_node_certificates(const Configuration& configuration) {
  ClusterClient client(configuration);
  fmt::print("Reloading the certificates of cluster {}\n", configuration.cluster_name);
  std::size_t failure_count = 0;
  for (const NodeConfiguration& node : configuration.nodes) {
    const auto expiry_time = client.call_node(node.name, ReloadCertificatesRequest{});
    if (expiry_time.ok()) {
      fmt::print("node {}: reloaded, valid until {}\n", node.name,
                 absl::FormatTime("%F", absl::FromChrono(*expiry_time), absl::UTCTimeZone()));
    } else {
      ++failure_count;
      fmt::print("{}\n", get_message(expiry_time.status()));
    }
  }
  if (failure_count > 0) {
    throw OperationError("{} nodes did not reload their certificates", failure_count);
  }
}

void print_failure_tolerance(const Configuration& configuration) {
  const View view = make_seed_view(ClusterId{1}, configuration.get_descriptors());
  const std::size_t node_count = view.nodes.size();
  const int tolerated_count =
      Quorum::from_selection(view, [](const ViewNode&) { return true; }).count_tolerated_failures();
  fmt::print("The configuration is valid: cluster {} has {} nodes.\n", configuration.cluster_name,
             node_count);
  fmt::print("Writes continue after the loss of any {} of them.\n\n", tolerated_count);
  Table rows = {{"LOST", "WRITES"}};
  const auto add_row = [&](const char* kind, std::string NodeDescriptor::* field,
                           const std::string& value) {
    const auto is_survivor = [&](const ViewNode& node) { return node.descriptor.*field != value; };
    const bool has_quorum = Quorum::from_selection(view, is_survivor).is_complete();
    rows.push_back({fmt::format("{} {}", kind, value), has_quorum ? "continue" : "STOP"});
  };
  std::set<std::string> sites;
  for (const NodeDescriptor& node : configuration.get_descriptors()) {
    if (sites.insert(node.site).second) {
      add_row("site", &NodeDescriptor::site, node.site);
    }
  }
  for (const NodeDescriptor& node : configuration.get_descriptors()) {
    add_row("node", &NodeDescriptor::name, node.name);
  }
  print_table(rows);
}

std::string read_admin_password() {
  const char* password = std::getenv("QUORATE_ADMIN_PASSWORD");
  if (password != nullptr && *password == '\0') {
    throw OperationError("QUORATE_ADMIN_PASSWORD is empty; unset it to generate a password");
  }
  return password != nullptr ? password : "";
}

std::string generate_password() {
  std::string bytes(16, '\0');
  if (RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(bytes.size())) !=
      1) {
    throw OperationError("RAND_bytes failed");
  }
  return absl::BytesToHexString(bytes);
}

void initialize_cluster(const Configuration& configuration, const std::string& admin_password) {
  ClusterClient client(configuration);
  const std::vector<NodeDescriptor> voters = configuration.get_descriptors();
  const std::string& first_name = voters.front().name;
  absl::StatusOr<SequenceNumber> result;
  const auto try_initialization = [&] {
    const absl::Status status = check_node_list(configuration, client.fetch_status(first_name));
    result = status.ok() ? client.call_node(first_name, InitializeRequest{admin_password}) : status;
    return !absl::IsUnavailable(result.status()) && !absl::IsDeadlineExceeded(result.status());
  };
  // Nodes that have just started need a moment to find each other.
  if (!wait_until(2s, try_initialization)) {
    fmt::print(stderr, "quorate: retrying for {} s: {}\n", initialization_timeout.count(),
               get_message(result.status()));
    wait_until(initialization_timeout, try_initialization);
  }
  require_ok(result.status());
  for (const NodeDescriptor& node : voters) {
    wait_for_password(client, node.name, *result);
  }
  fmt::print("Initialized cluster {} with {} nodes\n", configuration.cluster_name, voters.size());
  // Only warns, as wait_for_password() does.
  for (const NodeDescriptor& replica : configuration.get_replica_descriptors()) {
    if (const auto change = change_replica(client, make_registration(configuration, replica.name));
        change.ok()) {
      fmt::print("Registered replica {}\n", replica.name);
    } else {
      fmt::print(stderr, "quorate: warning: run `quorate node add --node {}`: {}\n", replica.name,
                 get_message(change.status()));
    }
  }
}

void reset_admin_password(const Configuration& configuration, const std::string& admin_password) {
  ClusterClient client(configuration);
  const std::string node_name = client.find_synced_node()["name"];
  const SequenceNumber sequence_number =
      require_value(client.call_node(node_name, ResetPasswordRequest{admin_password}));
  for (const NodeStatus& status : client.fetch_all_statuses()) {
    if (status["state"] == "synced") {
      wait_for_password(client, status["name"], sequence_number);
    }
  }
  fmt::print("Changed the password of role admin in cluster {}\n", configuration.cluster_name);
}

bool wait_until_all_synced(const Configuration& configuration, Duration timeout) {
  ClusterClient client(configuration);
  return wait_until(timeout, [&] {
    return std::ranges::all_of(client.fetch_all_statuses(),
                               [](const auto& status) { return status["state"] == "synced"; });
  });
}

bool print_status(const Configuration& configuration, bool is_json) {
  const std::vector<NodeStatus> statuses = ClusterClient(configuration).fetch_all_statuses();
  std::uint64_t highest_stable = 0;
  for (const NodeStatus& status : statuses) {
    highest_stable = std::max(highest_stable, status.value("stable_sequence_number", 0UL));
  }
  Table rows = {{"NAME", "SITE", "STATE", "ROLE", "VIEW", "DURABLE", "APPLIED", "LAG", "CLIENTS",
                 "LAST TRANSFER"}};
  for (const NodeStatus& status : statuses) {
    auto& row = rows.emplace_back(
        std::vector<std::string>{status["name"], status["site"], status["state"]});
    if (status.contains("error")) {
      row.push_back(status["error"]);
      continue;
    }
    row.back() += status.value("is_drained", false) ? ", drained" : "";
    row.back() += status.value("is_degraded", false) ? ", degraded" : "";
    const std::uint64_t applied = status["applied_sequence_number"];
    row.insert(row.end(),
               {describe_role(status), status["view_id"].dump(),
                status["durable_sequence_number"].dump(), std::to_string(applied),
                std::to_string(highest_stable - std::min(applied, highest_stable)),
                status["connection_count"].dump(), describe_transfer(status["last_transfer"])});
  }
  if (is_json) {
    fmt::print("{}\n",
               NodeStatus(statuses).dump(2, ' ', false, NodeStatus::error_handler_t::replace));
  } else {
    print_table(rows);
  }
  warn_about_quorum_waits(statuses);
  warn_about_refused_replicas(statuses);
  const auto synced = std::ranges::find_if(
      statuses, [](const auto& status) { return status["state"] == "synced"; });
  if (synced != statuses.end()) {
    warn_about_differences(configuration, *synced);
    if (synced->value("is_row_expiry_paused", false)) {
      fmt::print(stderr, "quorate: warning: {}", describe_paused_expiry(configuration));
    }
    if (const std::string lag = describe_expiry_lag(configuration, *synced); !lag.empty()) {
      fmt::print(stderr, "quorate: warning: {}", lag);
    }
  }
  return !std::ranges::all_of(statuses,
                              [](const auto& status) { return status.contains("error"); });
}

bool verify_cluster(const Configuration& configuration) {
  ClusterClient file_client(configuration);
  wait_for_starting_nodes(file_client);
  const NodeStatus origin = file_client.find_synced_node();
  const Configuration cluster = add_unlisted_replicas(configuration, origin);
  ClusterClient client(cluster);
  if (cluster.nodes.size() > configuration.nodes.size()) {
    wait_for_starting_nodes(client);
  }
  const std::uint64_t comparison_id = generate_random_id();
  require_ok(client.call_node(origin["name"], StartVerifyRequest{comparison_id}).status());

  // All nodes are polled at once, because a diverged one soon restarts and forgets its result.
  std::vector<std::future<absl::StatusOr<ChecksumResult>>> futures;
  std::vector<std::string> names;
  for (const char* key : {"nodes", "replicas"}) {
    for (const NodeStatus& node : origin.value(key, NodeStatus::array())) {
      futures.push_back(std::async(std::launch::async, wait_for_checksum, std::ref(client),
                                   names.emplace_back(node["name"]), comparison_id));
    }
  }
  Table rows = {{"NAME", "SEQUENCE NUMBER", "KEYS", "CHECKSUM"}};
  std::vector<ChecksumResult> results;
  for (std::size_t index = 0; index < futures.size(); ++index) {
    const std::string& name = names[index];
    if (const absl::StatusOr<ChecksumResult> result = futures[index].get(); result.ok()) {
      results.push_back(*result);
      rows.push_back({name, fmt::to_string(result->sequence_number.value),
                      fmt::to_string(result->checksum.row_count),
                      fmt::format("{:016x}", result->checksum.hash)});
    } else {
      rows.push_back({name, get_message(result.status())});
    }
  }
  print_table(rows);
  bool has_mismatch = false;
  bool has_index_problem = false;
  for (const ChecksumResult& result : results) {
    has_mismatch = has_mismatch || !result.has_same_data(results.front());
    for (const std::string& problem : result.index_problems) {
      has_index_problem = true;
      fmt::print("Index check failed: {}\n", problem);
    }
  }
  if (has_mismatch) {
    fmt::print("The checksums differ.\n");
  } else if (results.size() < futures.size()) {
    fmt::print("Only {} of {} nodes have a checksum.\n", results.size(), futures.size());
  } else {
    fmt::print("All {} nodes agree.\n", results.size());
  }
  return !has_mismatch && !has_index_problem && results.size() == futures.size();
}

}  // namespace quorate
