#include "bench/connector.h"

#include <algorithm>

namespace quorate::bench {
namespace {

// Real clients log in independently, and a login mostly waits for round trips.
constexpr std::size_t max_thread_count = 128;

}  // namespace

std::vector<std::size_t> make_host_list(const Options& options, std::size_t node_index,
                                        std::size_t client_index) {
  std::vector<std::size_t> host_list = {node_index};
  for (const bool is_same_site : {true, false}) {
    std::vector<std::size_t> group;
    for (std::size_t index = 0; index < options.count_active_nodes(); ++index) {
      if (index != node_index &&
          (options.endpoints[index].site == options.endpoints[node_index].site) == is_same_site) {
        group.push_back(index);
      }
    }
    for (std::size_t offset = 0; offset < group.size(); ++offset) {
      host_list.push_back(group[(client_index + offset) % group.size()]);
    }
  }
  return host_list;
}

void Connector::request_connection(Callback callback) {
  const std::lock_guard lock(mutex_);
  requests_.push_back(std::move(callback));
  if (threads_.size() < std::min(++pending_count_, max_thread_count)) {
    threads_.emplace_back(
        [this](const std::stop_token& stop_token) { serve_requests(stop_token); });
  }
  request_added_.notify_one();
}

ConnectResult Connector::open_connection(std::size_t client_index) const {
  ConnectResult result;
  for (const std::size_t index : make_host_list(options_, node_index_, client_index)) {
    try {
      return {backend_.connect_async(options_.endpoints[index]), index, ""};
    } catch (const std::exception& error) {
      result.error = error.what();
      const auto* database_error = dynamic_cast<const DatabaseError*>(&error);
      const bool is_node_slow =
          database_error != nullptr && database_error->get_outcome() == Outcome::node_is_slow;
      // The pool moves the connections of an unreachable node itself.
      if (!options_.has_failover || (index == node_index_ && !is_node_slow)) {
        break;
      }
    }
  }
  return result;
}

void Connector::serve_requests(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (request_added_.wait(lock, stop_token, [this] { return !requests_.empty(); }) &&
         !stop_token.stop_requested()) {
    Callback callback = std::move(requests_.front());
    requests_.pop_front();
    const std::size_t client_index = next_client_index_++;
    lock.unlock();
    callback(open_connection(client_index));
    lock.lock();
    --pending_count_;
  }
}

}  // namespace quorate::bench
