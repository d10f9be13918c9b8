#include "server/cluster_client.h"

#include <future>
#include <thread>

#include "server/errors.h"

namespace quorate {
namespace {

constexpr Duration connect_timeout = std::chrono::seconds(5);
constexpr Duration status_timeout = std::chrono::seconds(5);
constexpr Duration poll_interval = std::chrono::milliseconds(50);

std::string describe_state(const NodeStatus& status) {
  return status.value(
      "error", fmt::format("node {} is {}", status.value("name", ""), status.value("state", "")));
}

std::shared_ptr<TlsCredentials> load_admin_credentials(const Configuration& configuration) {
  auto credentials =
      TlsCredentials::load(get_admin_credential_files(configuration.credentials_directory));
  if (!credentials.ok()) {
    throw OperationError("this command needs the administrator's certificate: {}",
                         get_message(credentials.status()));
  }
  // Otherwise every node would appear to be unreachable.
  if (const auto& identity = (*credentials)->get_identity();
      identity.role != CertificateRole::admin) {
    throw OperationError("this command needs the administrator's certificate, not that of node {}",
                         identity.name);
  }
  return *std::move(credentials);
}

}  // namespace

bool wait_until(Duration timeout, absl::FunctionRef<bool()> is_done) {
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  while (!is_done()) {
    if (SystemClock().get_monotonic_time() - start_time > timeout) {
      return false;
    }
    std::this_thread::sleep_for(poll_interval);
  }
  return true;
}

ClusterClient::ClusterClient(const Configuration& configuration)
    : configuration_(configuration), credentials_(load_admin_credentials(configuration)) {
  for (const NodeConfiguration& node : configuration.nodes) {
    connections_[node.name] = nullptr;
  }
}

absl::StatusOr<std::string> ClusterClient::exchange_bytes(const std::string& node_name,
                                                          const AdminRequest& request,
                                                          Duration timeout) {
  const std::string address = format_address(configuration_.get_node(node_name).peer_address);
  std::unique_ptr<AdminClient>& connection = connections_.at(node_name);
  const auto name_node = [&](const absl::Status& status) {
    // The transport's own errors already name the node.
    return get_message(status).starts_with("node ")
               ? status
               : absl::Status(status.code(),
                              fmt::format("node {}: {}", node_name, get_message(status)));
  };
  if (!connection) {
    auto connected =
        AdminClient::connect(*credentials_, node_name, address, std::min(connect_timeout, timeout));
    if (!connected.ok()) {
      return name_node(connected.status());
    }
    connection = *std::move(connected);
  }
  absl::StatusOr<std::string> response =
      connection->call(encode(admin_protocol_version, request), timeout);
  if (!response.ok()) {
    connection.reset();
    // The decoder's error for an alternative of AdminRequest that a later release has added.
    if (get_message(response.status()) ==
        fmt::format("unknown variant index {}", request.index())) {
      return name_node(absl::InvalidArgumentError(
          "its release does not support this command; upgrade the node first"));
    }
    return name_node(response.status());
  }
  return response;
}

NodeStatus ClusterClient::fetch_status(const std::string& node_name) {
  const absl::StatusOr<std::string> document =
      call_node(node_name, StatusRequest{}, status_timeout);
  if (document.ok()) {
    return NodeStatus::parse(*document);
  }
  return {{"name", node_name},
          {"site", configuration_.get_node(node_name).site},
          {"kind", configuration_.get_node(node_name).is_replica ? "replica" : "voter"},
          {"state", "unreachable"},
          {"error", get_message(document.status())},
          {"is_refusing", is_refusal_of_running_node(document.status())}};
}

std::vector<NodeStatus> ClusterClient::fetch_all_statuses() {
  std::vector<NodeStatus> statuses(configuration_.nodes.size());
  std::vector<std::future<void>> futures;
  futures.reserve(statuses.size());
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    futures.push_back(std::async(std::launch::async, [this, &statuses, index] {
      statuses[index] = fetch_status(configuration_.nodes[index].name);
    }));
  }
  std::ranges::for_each(futures, &std::future<void>::get);
  return statuses;
}

NodeStatus ClusterClient::find_synced_node() {
  const std::vector<NodeStatus> statuses = fetch_all_statuses();
  const NodeStatus& best = *std::ranges::max_element(statuses, {}, [](const NodeStatus& status) {
    const bool is_voter = !is_replica_status(status);
    return std::tuple(is_voter && status["state"] == "synced", status.value("is_sequencer", false),
                      is_voter);
  });
  if (best["state"] != "synced" || is_replica_status(best)) {
    throw OperationError("no node is synced; {}", describe_state(best));
  }
  if (best["cluster_name"] != configuration_.cluster_name) {
    throw OperationError("cluster_name={:?}, but node {} belongs to cluster {:?}",
                         configuration_.cluster_name, best.value("name", ""),
                         best.value("cluster_name", ""));
  }
  return best;
}

void ClusterClient::wait_until_synced(const std::string& node_name, Duration timeout,
                                      SequenceNumber min_applied) {
  NodeStatus status;
  if (!wait_until(timeout, [&] {
        status = fetch_status(node_name);
        return status["state"] == "synced" &&
               status["applied_sequence_number"] >= min_applied.value;
      })) {
    throw OperationError("not synced after {} s: {}", timeout / std::chrono::seconds(1),
                         describe_state(status));
  }
}

}  // namespace quorate
