#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/cluster_client.h"

namespace quorate {

// Reads the log for an archive: from the node that last had new entries, and otherwise from each
// other node in turn. While none has any, it reloads the configuration file and the credentials.
class LogFetcher {
 public:
  LogFetcher(const Configuration& configuration, ClusterId cluster_id, std::uint64_t archive_id,
             Duration stall_timeout);

  // Returns the batches after last_position, or nothing if no node has them now. Throws
  // OperationError if no node will ever have them, or none has had any for stall_timeout.
  std::vector<Batch> fetch_batches(LogPosition last_position);

 private:
  struct NodeHistory {
    absl::Status last_status;
    // After a timeout, the node is skipped until then, unless the archive stalls.
    MonotonicTime retry_time;
  };

  // The voters come first. Each kind starts at node_index_.
  [[nodiscard]] std::vector<const NodeConfiguration*> list_nodes_by_preference() const;
  absl::StatusOr<std::vector<Batch>> read_from_node(const std::string& node_name,
                                                    LogPosition last_position);
  void handle_stall(SequenceNumber next_sequence_number);
  void reload_client();

  std::unique_ptr<const Configuration> configuration_;
  // Refers to configuration_. Never null.
  std::unique_ptr<ClusterClient> client_;
  ClusterId cluster_id_;
  std::uint64_t archive_id_;
  Duration stall_timeout_;
  // Follows the duration of the last reply, and doubles with each timeout.
  Duration request_timeout_;
  // Of the node that last supplied entries.
  std::size_t node_index_ = 0;
  std::map<std::string, NodeHistory> histories_;
  std::optional<MonotonicTime> stall_start_time_;
  MonotonicTime reload_time_;
  std::string reload_error_;
};

}  // namespace quorate
