#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "common/random.h"
#include "replication/replica.h"
#include "runtime/worker_thread.h"
#include "server/degradation_monitor.h"
#include "sql/session/engine/engine.h"

namespace quorate {

// Carries the requests of sql/session/monitoring/peer_requests.h between nodes, and their
// ServiceReports. Thread-safe.
class PeerCalls {
 public:
  PeerCalls(Replica& replica, const Storage& storage, NodeId local_node)
      : replica_(replica), storage_(storage), local_node_(local_node) {}

  // See sql::EngineOptions::call_peers.
  std::vector<sql::PeerReply> call_peers(const std::string& request,
                                         std::optional<std::int32_t> node_index);
  // Does nothing before cluster version 6, or on a replica.
  void send_report(NodeId destination, const ServiceReport& report);
  // Throws DecodeError. `engine` must live until stop_thread().
  void handle_message(sql::Engine& engine, DegradationMonitor& monitor, NodeId sender,
                      std::string_view payload);
  void stop_thread() { thread_.stop(); }

 private:
  struct Call;

  void record_reply(NodeId sender, std::uint64_t call_id, std::string payload);

  Replica& replica_;
  const Storage& storage_;
  const NodeId local_node_;
  // A reply to an earlier process must match no call.
  std::atomic<std::uint64_t> next_call_id_ = generate_random_id();
  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, Call*> pending_calls_;
  // A list of thousands of sessions would delay the protocol thread.
  WorkerThread thread_{"peer-calls"};
};

}  // namespace quorate
