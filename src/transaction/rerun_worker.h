#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <vector>

#include "replication/submission.h"
#include "runtime/worker_thread.h"
#include "transaction/commit_channel.h"
#include "transaction/tail_overlay.h"
#include "transaction/transaction_manager.h"
#include "transaction/write_buffer.h"

namespace quorate {

// The first byte of a forwarded request.
enum class RequestKind : std::uint8_t {
  execution,  // for ForwardedRequestExecutor::execute()
  merge,      // a MergeRequest; the result is empty, or the Verdict that rejected it
};

// The origin's side. Waits. An oversized request is declined at once.
Outcome forward_request(CommitChannel& channel, RequestKind kind, std::string request,
                        const TransactionClient* client);

// Executes forwarded requests on the sequencer, one at a time and in arrival order, each on the
// result of all commits ordered before it. Thread-safe.
class RerunWorker {
 public:
  explicit RerunWorker(TransactionManager::State& manager);

  // Does not block. Declines the requests if the queue is full.
  void enqueue(std::shared_ptr<OrderingService> service, std::vector<ForwardedRequest> requests);
  void set_executor(ForwardedRequestExecutor* executor);
  // Joins the thread. The manager is not used afterwards.
  void stop();

 private:
  enum class Progress : std::uint8_t { ordered, deferred, declined, overtaken };
  struct QueuedRequest {
    std::shared_ptr<OrderingService> service;
    ForwardedRequest request;
    // A request waits for one reservation at most.
    bool was_deferred = false;
  };

  void process_request(const QueuedRequest& queued);
  [[nodiscard]] Progress order_request(const QueuedRequest& queued);
  [[nodiscard]] Progress order_execution(const QueuedRequest& queued, std::string_view request,
                                         std::shared_ptr<const Snapshot> snapshot);
  [[nodiscard]] Progress order_merge(const QueuedRequest& queued, std::string_view request,
                                     const Snapshot& snapshot);
  [[nodiscard]] bool defer_if_reserved(const QueuedRequest& queued, const WriteBuffer& writes);

  TransactionManager::State& manager_;
  TailOverlay overlay_;
  std::mutex executor_mutex_;
  ForwardedRequestExecutor* executor_ = nullptr;
  std::atomic<std::size_t> queued_cost_ = 0;
  WorkerThread thread_{"rerun"};
};

}  // namespace quorate
