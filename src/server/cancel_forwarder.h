#pragma once

#include <cstdint>
#include <mutex>
#include <string_view>

#include <absl/container/flat_hash_map.h>

#include "replication/replica.h"
#include "runtime/one_shot_event.h"
#include "sql/session/session.h"

namespace quorate {

// Passes a cancel request to the node of its session. A request arrives on a new connection, which
// a load balancer may route anywhere. Thread-safe.
class CancelForwarder {
 public:
  CancelForwarder(Replica& replica, NodeId local_node)
      : replica_(replica), local_node_(local_node) {}

  // Does nothing unless `key` names another node. Suspends the fiber until that node has answered,
  // or for one second: a client sends its next statement as soon as the request's connection ends.
  void forward_request(sql::CancellationKey key);
  // Throws DecodeError.
  void handle_message(sql::Engine& engine, NodeId sender, std::string_view payload);

 private:
  Replica& replica_;
  const NodeId local_node_;
  std::mutex mutex_;
  std::uint64_t next_request_id_ = 0;
  absl::flat_hash_map<std::uint64_t, OneShotEvent*> pending_replies_;
};

}  // namespace quorate
