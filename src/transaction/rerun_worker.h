#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "replication/submission.h"
#include "runtime/worker_thread.h"
#include "transaction/tail_overlay.h"
#include "transaction/transaction_manager.h"

namespace quorate {

// Executes forwarded requests on the sequencer, one at a time and in arrival order, each on the
// result of all commits ordered before it. Thread-safe.
class RerunWorker {
 public:
  static constexpr std::size_t max_request_size = std::size_t{1} << 20U;
  static constexpr std::size_t max_result_size = std::size_t{1} << 20U;

  explicit RerunWorker(TransactionManager::State& manager);

  // Does not block. Declines the requests if the queue is full.
  void enqueue(std::shared_ptr<OrderingService> service, std::vector<ForwardedRequest> requests);
  void set_executor(ForwardedRequestExecutor* executor);
  // Joins the thread. The manager is not used afterwards.
  void stop();

 private:
  // Returns false if the request has to be declined.
  [[nodiscard]] bool order_request(OrderingService& service, const ForwardedRequest& request);

  TransactionManager::State& manager_;
  TailOverlay overlay_;
  std::mutex executor_mutex_;
  ForwardedRequestExecutor* executor_ = nullptr;
  std::atomic<std::size_t> queued_cost_ = 0;
  WorkerThread thread_{"rerun"};
};

}  // namespace quorate
