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

// Opens connections to one node on threads of its own: SCRAM takes milliseconds of CPU, and an
// unresponsive node must delay neither the workers nor the other nodes. Thread-safe.
class Connector {
 public:
  // Receives a connection, or null and the reason. Runs on one of the connector's threads.
  using Callback = absl::AnyInvocable<void(std::unique_ptr<AsyncConnection>, std::string error)>;

  Connector(const Backend& backend, const Endpoint& endpoint, std::size_t thread_count);

  void request_connection(Callback callback);

 private:
  void serve_requests(const std::stop_token& stop_token);

  const Backend& backend_;
  const Endpoint& endpoint_;
  std::mutex mutex_;
  std::condition_variable_any request_added_;
  std::deque<Callback> requests_;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::bench
