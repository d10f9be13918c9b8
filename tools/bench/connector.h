#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "bench/backend.h"

namespace quorate::bench {

struct ConnectResult {
  // Null after a failure.
  std::unique_ptr<AsyncConnection> connection;
  // The endpoint that has accepted it.
  std::size_t server_index = 0;
  std::string error;
};

// The active endpoints in the order in which a client of `node_index` tries them: that node, the
// others of its site, and the rest. `client_index` rotates the last two groups.
std::vector<std::size_t> make_host_list(const Options& options, std::size_t node_index,
                                        std::size_t client_index);

// Opens the connections of one node's clients on threads of its own: SCRAM takes milliseconds of
// CPU, and an unresponsive node must delay neither the workers nor the other nodes. If that node
// refuses a login because it is slow, the rest of the host list is tried. Thread-safe.
class Connector {
 public:
  // Runs on one of the connector's threads.
  using Callback = absl::AnyInvocable<void(ConnectResult)>;

  Connector(const Options& options, const Backend& backend, std::size_t node_index)
      : options_(options), backend_(backend), node_index_(node_index) {}

  void request_connection(Callback callback);

 private:
  void serve_requests(const std::stop_token& stop_token);
  [[nodiscard]] ConnectResult open_connection(std::size_t client_index) const;

  const Options& options_;
  const Backend& backend_;
  const std::size_t node_index_;
  std::mutex mutex_;
  std::condition_variable_any request_added_;
  std::deque<Callback> requests_;
  std::size_t next_client_index_ = 0;
  // Those that are waiting or in progress.
  std::size_t pending_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::bench
