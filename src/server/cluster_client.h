#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <nlohmann/json.hpp>

#include "server/admin_protocol.h"
#include "server/configuration.h"
#include "transport/admin.h"

namespace quorate {

// The document of GET /status. That of a node which did not answer has only `name`, `site`,
// `kind`, `error` and the `state` "unreachable".
using NodeStatus = nlohmann::ordered_json;

[[nodiscard]] inline bool is_replica_status(const NodeStatus& status) {
  return status.value("kind", "voter") == "replica";
}

// Calls the configured nodes with the administrator's certificate. Calls to different nodes may
// run concurrently.
class ClusterClient {
 public:
  static constexpr Duration default_timeout = std::chrono::seconds(30);

  // Throws OperationError if the certificate cannot be loaded.
  explicit ClusterClient(const Configuration& configuration);

  // The error's message names the node.
  template <typename Request>
  absl::StatusOr<typename Request::Response> call_node(const std::string& node_name,
                                                       const Request& request,
                                                       Duration timeout = default_timeout) {
    absl::StatusOr<std::string> response = exchange_bytes(node_name, request, timeout);
    if (!response.ok()) {
      return response.status();
    }
    return decode<typename Request::Response>(SharedBytes(*std::move(response)));
  }

  NodeStatus fetch_status(const std::string& node_name);
  // In the order of the configuration file.
  std::vector<NodeStatus> fetch_all_statuses();
  // Returns the status of a synced voter, the sequencer if it answers. Throws OperationError if
  // there is none.
  NodeStatus find_synced_node();
  // Throws OperationError, with the node's last state, after `timeout`.
  void wait_until_synced(const std::string& node_name, Duration timeout,
                         SequenceNumber min_applied = {});

 private:
  absl::StatusOr<std::string> exchange_bytes(const std::string& node_name,
                                             const AdminRequest& request, Duration timeout);

  const Configuration& configuration_;
  std::shared_ptr<TlsCredentials> credentials_;
  // One entry per node; null while disconnected.
  std::map<std::string, std::unique_ptr<AdminClient>> connections_;
};

// Polls until `is_done` returns true. Returns false after `timeout`.
bool wait_until(Duration timeout, absl::FunctionRef<bool()> is_done);

}  // namespace quorate
