#include "cli/maintenance_commands.h"

#include "server/cluster_client.h"
#include "server/errors.h"
#include "server/output.h"

namespace quorate {

void reload_node_configurations(const Configuration& configuration) {
  ClusterClient client(configuration);
  fmt::print("Reloading the configuration of cluster {}\n", configuration.cluster_name);
  std::size_t failure_count = 0;
  for (const NodeConfiguration& node : configuration.nodes) {
    if (const auto summary = client.call_node(node.name, ReloadConfigurationRequest{});
        summary.ok()) {
      fmt::print("node {}: {}\n", node.name, *summary);
    } else {
      ++failure_count;
      fmt::print("{}\n", get_message(summary.status()));
    }
  }
  if (failure_count > 0) {
    throw OperationError("{} nodes did not reload their configuration", failure_count);
  }
}

void drain_node(const Configuration& configuration, const std::string& node_name) {
  const Duration timeout =
      configuration.get_node(node_name).settings.reloadable.get_max_drain_duration() +
      ClusterClient::default_timeout;
  require_ok(
      ClusterClient(configuration).call_node(node_name, DrainNodeRequest{true}, timeout).status());
  fmt::print("Node {} of cluster {} is drained\n", node_name, configuration.cluster_name);
}

void resume_node(const Configuration& configuration, const std::string& node_name) {
  require_ok(ClusterClient(configuration).call_node(node_name, DrainNodeRequest{false}).status());
  fmt::print("Node {} of cluster {} accepts clients\n", node_name, configuration.cluster_name);
}

void move_sequencer(const Configuration& configuration, const std::string& node_name) {
  const MoveSequencerRequest request{configuration.get_node(node_name).name};
  ClusterClient client(configuration);
  std::string problem;
  // The last request goes to the new sequencer, which then keeps the role.
  const bool has_moved = wait_until(ClusterClient::default_timeout, [&] {
    problem = "no node is the sequencer";
    for (const NodeStatus& status : client.fetch_all_statuses()) {
      if (!status.value("is_sequencer", false)) {
        continue;
      }
      const absl::Status result = client.call_node(status["name"], request).status();
      if (absl::IsFailedPrecondition(result) || absl::IsInvalidArgument(result)) {
        throw OperationError("--node={} is refused by {}", node_name, get_message(result));
      }
      if (result.ok() && status["name"] == node_name) {
        return true;
      }
      problem = result.ok() ? "the handover has not ended" : get_message(result);
    }
    return false;
  });
  if (!has_moved) {
    throw OperationError("--node={} has not become the sequencer: {}", node_name, problem);
  }
  fmt::print("Node {} is the sequencer of cluster {}\n", node_name, configuration.cluster_name);
}

void issue_certificate(const Configuration& configuration, const std::string& client_name,
                       const std::string& role_name) {
  const CredentialFiles files = require_value(issue_client_certificate(
      configuration.credentials_directory, configuration.cluster_name, client_name, role_name));
  fmt::print("Created {} and {} for role {}\n", files.certificate.string(),
             files.private_key.string(), role_name);
}

void revoke_certificate(const Configuration& configuration, const std::string& client_name) {
  require_ok(revoke_client_certificate(configuration.credentials_directory, client_name));
  fmt::print(
      "{} revokes client {}. Copy it to every node, and run `quorate certs reload`.\n",
      get_client_authority_files(configuration.credentials_directory).revocation_list.string(),
      client_name);
}

void prune_audit_events(const Configuration& configuration, const std::string& time) {
  const PruneAuditEventsRequest request{parse_time("--before", time)};
  ClusterClient client(configuration);
  const std::string node_name = client.find_synced_node()["name"];
  std::uint64_t total_count = 0;
  while (const std::uint64_t count = require_value(client.call_node(node_name, request))) {
    total_count += count;
  }
  fmt::print("Removed {} audit events of cluster {}\n", total_count, configuration.cluster_name);
}

}  // namespace quorate
