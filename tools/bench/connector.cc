#include "bench/connector.h"

namespace quorate::bench {

Connector::Connector(const Backend& backend, const Endpoint& endpoint, std::size_t thread_count)
    : backend_(backend), endpoint_(endpoint) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back(
        [this](const std::stop_token& stop_token) { serve_requests(stop_token); });
  }
}

void Connector::request_connection(Callback callback) {
  const std::lock_guard lock(mutex_);
  requests_.push_back(std::move(callback));
  request_added_.notify_one();
}

void Connector::serve_requests(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    request_added_.wait(lock, stop_token, [this] { return !requests_.empty(); });
    if (stop_token.stop_requested()) {
      return;
    }
    Callback callback = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    try {
      callback(backend_.connect_async(endpoint_), "");
    } catch (const std::exception& error) {
      callback(nullptr, error.what());
    }
  }
}

}  // namespace quorate::bench
