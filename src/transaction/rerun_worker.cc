#include "transaction/rerun_worker.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "transaction/limits.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// An execution loses only to a write-set that is ordered while it runs.
constexpr int max_execution_count = 8;
// The queue holds at most 16,384 requests and 64 MiB.
constexpr std::size_t min_request_cost = 4096;
constexpr std::size_t max_queued_cost = std::size_t{64} << 20U;

std::size_t get_cost(const ForwardedRequest& request) {
  return std::max(request.payload.size(), min_request_cost);
}

}  // namespace

RerunWorker::RerunWorker(TransactionManager::State& manager)
    : manager_(manager), overlay_(manager.storage) {}

void RerunWorker::set_executor(ForwardedRequestExecutor* executor) {
  const std::scoped_lock lock(executor_mutex_);
  executor_ = executor;
}

void RerunWorker::stop() {
  thread_.stop();
  overlay_.clear();
}

void RerunWorker::enqueue(std::shared_ptr<OrderingService> service,
                          std::vector<ForwardedRequest> requests) {
  std::erase_if(requests, [&](const ForwardedRequest& request) {
    if (queued_cost_ >= max_queued_cost) {
      service->decline(request.id);
      return true;
    }
    queued_cost_ += get_cost(request);
    return false;
  });
  thread_.post([this, service = std::move(service), requests = std::move(requests)] {
    for (const ForwardedRequest& request : requests) {
      process_request({service, request});
    }
  });
}

void RerunWorker::process_request(const QueuedRequest& queued) {
  const Progress progress = order_request(queued);
  if (progress == Progress::declined) {
    queued.service->decline(queued.request.id);
  }
  if (progress != Progress::deferred) {
    queued_cost_ -= get_cost(queued.request);
  }
}

bool RerunWorker::defer_if_reserved(const QueuedRequest& queued, const WriteBuffer& writes) {
  return !queued.was_deferred &&
         manager_.reservations.defer_if_reserved(writes, 0, [this, deferred = queued]() mutable {
           deferred.was_deferred = true;
           thread_.post([this, deferred] { process_request(deferred); });
         });
}

RerunWorker::Progress RerunWorker::order_request(const QueuedRequest& queued) {
  OrderingService& service = *queued.service;
  const ForwardedRequest& request = queued.request;
  const std::scoped_lock lock(executor_mutex_);
  for (int count = 0; executor_ != nullptr && count < max_execution_count; ++count) {
    std::shared_ptr<const Snapshot> snapshot = overlay_.get_snapshot(service);
    if (snapshot == nullptr) {
      return Progress::declined;
    }
    Transaction transaction(std::make_unique<Transaction::State>(manager_, std::move(snapshot),
                                                                 IsolationLevel::serializable));
    Transaction::State& state = *transaction.state_;
    state.is_forwarded = true;
    state.remaining_operation_count = max_forwarded_operation_count + 1;
    std::optional<std::string> result;
    try {
      result = executor_->execute(transaction, request.payload.get_view());
    } catch (const std::exception& error) {
      spdlog::debug("forwarded request declined error={}", error.what());
    }
    if (!result || state.must_be_declined || result->size() > max_result_size) {
      return Progress::declined;
    }
    if (defer_if_reserved(queued, state.writes)) {
      return Progress::deferred;
    }
    const std::optional<Verdict> verdict =
        service.try_order(request.id, state.make_write_set(), *result);
    if (!verdict) {
      return Progress::declined;
    }
    if (verdict->kind == VerdictKind::commit) {
      ++manager_.rerun_count;
      return Progress::ordered;
    }
  }
  return Progress::declined;
}

}  // namespace quorate
