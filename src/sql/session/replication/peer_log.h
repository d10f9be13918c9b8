#pragma once

// The change records that this node's log lacks, such as those before a state transfer.

#include <optional>
#include <vector>

#include "sql/feed/log_status.h"
#include "sql/session/monitoring/peer_requests.h"
#include "transaction/log_follower.h"

namespace quorate::sql {

struct PeerLogStatus {
  std::int32_t node_index = 0;
  LogStatus log;
  // For each position of the request. Nullopt if the log lacks the entry after it.
  std::vector<std::optional<std::uint64_t>> required_sizes;

  void serialize(auto& archive) {
    archive(node_index, log.history_id, log.base_sequence_number, log.retention_size,
            required_sizes);
  }
};

[[nodiscard]] PeerLogStatus get_own_log_status(Engine::State& engine,
                                               const LogStatusRequest& request);
// Of the other nodes that answer within 2 s.
[[nodiscard]] std::vector<PeerLogStatus> fetch_peer_log_statuses(Engine::State& engine,
                                                                 const LogStatusRequest& request);

// Follows the change records after `position`, in this node's log or else in another node's.
[[nodiscard]] LogFollower follow_changes(Engine::State& engine, SequenceNumber position);

[[nodiscard]] std::string serve_request(Engine::State& engine, const LogStatusRequest& request);
// Blocks for the disk.
[[nodiscard]] std::string serve_request(Engine::State& engine,
                                        const ReadLogRecordsRequest& request);

}  // namespace quorate::sql
