#include "bench/connection_pool.h"

#include <algorithm>
#include <system_error>

#include <fmt/format.h>
#include <unistd.h>

namespace quorate::bench {
namespace {

using namespace std::chrono_literals;

constexpr Duration reconnect_interval = 200ms;
constexpr Duration refusal_backoff = 100ms;
constexpr Duration unresponsive_timeout = 1s;
constexpr Duration migration_delay = 1s;
constexpr Duration initial_connect_timeout = 15s;
constexpr Duration moved_connection_lifetime = 60s;
constexpr std::size_t max_requested_count = 32;

// Returns share `index` of `total` divided into `share_count` nearly equal parts.
std::size_t compute_share(std::size_t total, std::size_t share_count, std::size_t index) {
  return total / share_count + (index < total % share_count ? 1 : 0);
}

}  // namespace

ConnectionPool::ConnectionPool(const Options& options, std::deque<Connector>& connectors,
                               std::size_t worker_index)
    : options_(options),
      connectors_(connectors),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      events_(1024),
      nodes_(connectors.size()) {
  if (epoll_descriptor_ < 0) {
    throw std::system_error(errno, std::generic_category(), "epoll_create1");
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    nodes_[index].configured_count =
        compute_share(compute_share(options.connection_count, nodes_.size(), index),
                      options.thread_count, worker_index);
    if (options.endpoints[index].is_home) {
      nodes_[index].client_count = nodes_[index].configured_count;
    } else {
      nodes_[index].configured_count =
          options.has_failover ? 1 + nodes_[index].configured_count * options.spare_percent / 100
                               : 0;
    }
  }
}

ConnectionPool::~ConnectionPool() {
  close(epoll_descriptor_);
}

void ConnectionPool::open_all_connections() {
  while (!std::ranges::all_of(
      nodes_, [](const Node& node) { return node.open_count >= node.configured_count; })) {
    std::this_thread::sleep_for(5ms);
    const MonotonicTime current_time = SystemClock().get_monotonic_time();
    maintain_connections(current_time);
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      const Node& node = nodes_[index];
      if (node.unreachable_since &&
          current_time - *node.unreachable_since > initial_connect_timeout) {
        throw std::runtime_error(fmt::format("cannot connect to node {}: {}",
                                             options_.endpoints[index].name,
                                             node.connection_error));
      }
    }
  }
}

void ConnectionPool::adopt_new_connections(MonotonicTime current_time) {
  std::vector<std::pair<std::size_t, ConnectResult>> results;
  {
    const std::lock_guard lock(results_mutex_);
    results.swap(results_);
  }
  for (auto& [node_index, result] : results) {
    Node& node = nodes_[node_index];
    --node.requested_count;
    if (!result.connection) {
      node.unreachable_since = node.unreachable_since.value_or(current_time);
      node.connection_error = std::move(result.error);
      node.next_connect_time = current_time + reconnect_interval;
      continue;
    }
    node.unreachable_since.reset();
    node.last_progress_time = current_time;
    ++node.open_count;
    PooledConnection& connection = connections_.emplace_front(
        PooledConnection{std::move(result.connection), node_index, result.server_index});
    if (result.server_index != node_index) {
      connection.expiry_time = current_time + moved_connection_lifetime;
    }
    connection.position = connections_.begin();
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &connection}};
    if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, connection.connection->get_socket(), &event) !=
        0) {
      throw std::system_error(errno, std::generic_category(), "epoll_ctl");
    }
    release_connection(connection);
  }
}

std::size_t ConnectionPool::compute_target_count(const Node& node,
                                                 MonotonicTime current_time) const {
  if (!options_.has_failover || node.unreachable_since) {
    return node.configured_count;
  }
  std::size_t migrated_count = 0;
  std::size_t reachable_node_count = 0;
  for (const Node& other : nodes_) {
    if (!other.unreachable_since) {
      ++reachable_node_count;
    } else if (current_time - *other.unreachable_since > migration_delay) {
      migrated_count += other.client_count - std::min(other.client_count, other.open_count);
    }
  }
  // The migrated clients take over the spare connections.
  return std::max(
      node.configured_count,
      node.client_count + migrated_count / std::max<std::size_t>(reachable_node_count, 1));
}

void ConnectionPool::maintain_connections(MonotonicTime current_time) {
  adopt_new_connections(current_time);
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const std::size_t target_count = compute_target_count(node, current_time);
    const std::size_t request_limit = node.unreachable_since ? 1 : max_requested_count;
    while (node.open_count + node.requested_count < target_count &&
           node.requested_count < request_limit && current_time >= node.next_connect_time) {
      ++node.requested_count;
      connectors_[index].request_connection([this, index](ConnectResult result) {
        const std::lock_guard lock(results_mutex_);
        results_.emplace_back(index, std::move(result));
      });
    }
    if (!node.idle_connections.empty() &&
        (node.open_count > target_count ||
         (node.idle_connections.front()->expiry_time < current_time &&
          node.requested_count == 0))) {
      close_connection(*node.idle_connections.front());
    }
  }
}

std::span<epoll_event> ConnectionPool::wait_for_input(Duration timeout) {
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(timeout).count();
  const int event_count =
      epoll_wait(epoll_descriptor_, events_.data(), static_cast<int>(events_.size()),
                 static_cast<int>(std::max<std::int64_t>(milliseconds, 0)));
  return std::span(events_).first(std::max(event_count, 0));
}

bool ConnectionPool::is_degraded(const Node& node, MonotonicTime current_time) {
  const bool is_unresponsive = node.idle_connections.size() < node.open_count &&
                               current_time - node.last_progress_time > unresponsive_timeout;
  return is_unresponsive || current_time < node.refusing_until ||
         (node.idle_connections.empty() && 2 * node.open_count <= node.configured_count);
}

PooledConnection* ConnectionPool::take_idle_connection(Node& node, MonotonicTime current_time) {
  if (node.idle_connections.empty() || current_time < node.refusing_until) {
    return nullptr;
  }
  if (node.idle_connections.size() == node.open_count) {
    node.last_progress_time = current_time;
  }
  PooledConnection* connection = node.idle_connections.front();
  node.idle_connections.pop_front();
  connection->is_idle = false;
  return connection;
}

PooledConnection* ConnectionPool::acquire_connection(std::size_t home_node_index,
                                                     MonotonicTime current_time) {
  Node& home = nodes_[home_node_index];
  if (options_.has_failover && is_degraded(home, current_time)) {
    for (const bool requires_same_site : {true, false}) {
      for (std::size_t offset = 0; offset < nodes_.size(); ++offset) {
        const std::size_t index = (next_failover_index_ + offset) % nodes_.size();
        const bool is_same_site =
            options_.endpoints[index].site == options_.endpoints[home_node_index].site;
        if ((is_same_site || !requires_same_site) && !nodes_[index].idle_connections.empty() &&
            !is_degraded(nodes_[index], current_time)) {
          next_failover_index_ = index + 1;
          return take_idle_connection(nodes_[index], current_time);
        }
      }
    }
  }
  return take_idle_connection(home, current_time);
}

void ConnectionPool::release_connection(PooledConnection& connection) {
  connection.is_idle = true;
  nodes_[connection.node_index].idle_connections.push_back(&connection);
}

// Closing the socket also removes it from the epoll set.
void ConnectionPool::close_connection(PooledConnection& connection) {
  Node& node = nodes_[connection.node_index];
  if (connection.is_idle) {
    std::erase(node.idle_connections, &connection);
  }
  --node.open_count;
  connections_.erase(connection.position);
}

void ConnectionPool::record_reply(std::size_t node_index, Outcome outcome,
                                  MonotonicTime current_time) {
  Node& node = nodes_[node_index];
  node.last_progress_time = current_time;
  if (outcome == Outcome::unavailable || outcome == Outcome::unknown) {
    node.refusing_until = current_time + refusal_backoff;
  }
}

}  // namespace quorate::bench
