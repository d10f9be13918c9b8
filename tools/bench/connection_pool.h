#pragma once

#include <deque>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include <sys/epoll.h>

#include "bench/connector.h"
#include "bench/transaction.h"

namespace quorate::bench {

struct PooledConnection {
  std::unique_ptr<AsyncConnection> connection;
  // The node whose share of the connections it belongs to.
  std::size_t node_index = 0;
  // Differs if that node was slow, and refused the login.
  std::size_t server_index = 0;
  // Only then does it expire, so that the client tries its host list again.
  MonotonicTime expiry_time = MonotonicTime::max();
  bool is_idle = false;
  MonotonicTime request_time;
  // Empty while the connection is idle or rolls back.
  std::optional<Transaction> transaction;
  std::list<PooledConnection>::iterator position;
};

// One worker's connections to all nodes. It replaces lost connections; with failover, those of an
// unreachable node move to the other nodes until it returns. Not thread-safe.
class ConnectionPool {
 public:
  // `connectors` has one element per active node, and must be destroyed before the pool is.
  ConnectionPool(const Options& options, std::deque<Connector>& connectors,
                 std::size_t worker_index);
  ConnectionPool(const ConnectionPool&) = delete;
  ConnectionPool& operator=(const ConnectionPool&) = delete;
  ~ConnectionPool();

  // Blocks until every connection is open. Throws std::runtime_error if a node stays unreachable.
  void open_all_connections();
  // Adopts new connections, requests missing ones and closes surplus ones.
  void maintain_connections(MonotonicTime current_time);

  // Returns the readable connections' events, whose data.ptr is a PooledConnection.
  std::span<epoll_event> wait_for_input(Duration timeout);

  // Returns an idle connection for a client of the given node, or null if it must wait.
  PooledConnection* acquire_connection(std::size_t home_node_index, MonotonicTime current_time);
  void release_connection(PooledConnection& connection);
  void close_connection(PooledConnection& connection);
  void record_reply(std::size_t node_index, Outcome outcome, MonotonicTime current_time);

  [[nodiscard]] std::size_t get_idle_count(std::size_t node_index) const {
    return nodes_[node_index].idle_connections.size();
  }
  std::list<PooledConnection>& get_connections() { return connections_; }

 private:
  struct Node {
    // The clients at home on this node. Zero for a node that has only spare connections.
    std::size_t client_count = 0;
    std::size_t configured_count = 0;
    std::size_t open_count = 0;
    std::size_t requested_count = 0;
    // First in, first out, so that every connection carries traffic, as with real clients.
    std::deque<PooledConnection*> idle_connections;
    // Set while the latest connection attempt has failed.
    std::optional<MonotonicTime> unreachable_since;
    std::string connection_error;
    MonotonicTime next_connect_time;
    MonotonicTime refusing_until;
    // The last reply, or the last instant at which no request was outstanding.
    MonotonicTime last_progress_time;
  };

  void adopt_new_connections(MonotonicTime current_time);
  [[nodiscard]] std::size_t compute_target_count(const Node& node,
                                                 MonotonicTime current_time) const;
  static bool is_degraded(const Node& node, MonotonicTime current_time);
  static PooledConnection* take_idle_connection(Node& node, MonotonicTime current_time);

  const Options& options_;
  std::deque<Connector>& connectors_;
  int epoll_descriptor_;
  std::vector<epoll_event> events_;
  std::vector<Node> nodes_;
  std::list<PooledConnection> connections_;
  std::size_t next_failover_index_ = 0;
  std::mutex results_mutex_;
  // With the index of the node that each was requested for.
  std::vector<std::pair<std::size_t, ConnectResult>> results_;
};

}  // namespace quorate::bench
