#include "transaction/rerun_worker.h"

#include <utility>

#include <spdlog/spdlog.h>

#include "transaction/interruptible_wait.h"
#include "transaction/limits.h"
#include "transaction/merge_request.h"
#include "transaction/transaction_state.h"

namespace quorate {
namespace {

// An execution loses only to a write-set that is ordered while it runs.
constexpr int max_execution_count = 8;
constexpr std::size_t max_request_size = std::size_t{1} << 20U;
constexpr std::size_t max_result_size = std::size_t{1} << 20U;
// The queue holds at most 16,384 requests and 64 MiB.
constexpr std::size_t min_request_cost = 4096;
constexpr std::size_t max_queued_cost = std::size_t{64} << 20U;

std::size_t get_cost(const ForwardedRequest& request) {
  return std::max(request.payload.size(), min_request_cost);
}

}  // namespace

Outcome forward_request(CommitChannel& channel, RequestKind kind, std::string request,
                        const TransactionClient* client) {
  if (request.size() > max_request_size) {
    return {.kind = OutcomeKind::declined};
  }
  request.insert(request.begin(), static_cast<char>(kind));
  return wait_for_commit_outcome(client, [&](OutcomeCallback callback) {
    channel.submit_forwarded_request(std::move(request), std::move(callback));
  });
}

RerunWorker::RerunWorker(TransactionManager::State& manager)
    : manager_(manager), overlay_(manager.storage) {}

void RerunWorker::set_executor(ForwardedRequestExecutor* executor) {
  const std::scoped_lock lock(executor_mutex_);
  executor_ = executor;
}

void RerunWorker::stop() {
  thread_.stop();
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
  const std::scoped_lock lock(executor_mutex_);
  try {
    Decoder decoder(queued.request.payload);
    RequestKind kind{};
    decoder(kind);
    for (int count = 0; executor_ != nullptr && count < max_execution_count; ++count) {
      std::shared_ptr<const Snapshot> snapshot = overlay_.get_snapshot(*queued.service);
      if (snapshot == nullptr || kind > RequestKind::merge) {
        break;
      }
      const Progress progress =
          kind == RequestKind::merge
              ? order_merge(queued, decoder.get_remaining(), *snapshot)
              : order_execution(queued, decoder.get_remaining(), std::move(snapshot));
      if (progress != Progress::overtaken) {
        return progress;
      }
    }
  } catch (const std::exception& error) {
    spdlog::debug("forwarded request declined error={}", error.what());
  }
  return Progress::declined;
}

RerunWorker::Progress RerunWorker::order_execution(const QueuedRequest& queued,
                                                   std::string_view request,
                                                   std::shared_ptr<const Snapshot> snapshot) {
  Transaction transaction(std::make_unique<Transaction::State>(manager_, std::move(snapshot),
                                                               IsolationLevel::serializable));
  Transaction::State& state = *transaction.state_;
  state.is_forwarded = true;
  state.remaining_operation_count = max_forwarded_operation_count + 1;
  const std::optional<std::string> result = executor_->execute(transaction, request);
  if (!result || state.must_be_declined || result->size() > max_result_size) {
    return Progress::declined;
  }
  if (defer_if_reserved(queued, state.writes)) {
    return Progress::deferred;
  }
  ++manager_.rerun_count;
  const std::optional<Verdict> verdict =
      queued.service->try_order(queued.request.id, state.make_write_set(), *result);
  if (!verdict) {
    return Progress::declined;
  }
  return verdict->kind == VerdictKind::commit ? Progress::ordered : Progress::overtaken;
}

RerunWorker::Progress RerunWorker::order_merge(const QueuedRequest& queued,
                                               std::string_view request, const Snapshot& snapshot) {
  const auto merge = decode<MergeRequest>(request);
  ++manager_.rerun_count;
  const std::optional<WriteSet> write_set = merge_increments(merge, snapshot, *executor_);
  std::optional<Verdict> verdict =
      write_set ? queued.service->try_order(queued.request.id, *write_set, {}) : std::nullopt;
  if (verdict && verdict->kind != VerdictKind::commit) {
    if (verdict->winning_sequence_number > snapshot.get_sequence_number() &&
        merge.increments_by_key.contains(verdict->conflicting_key)) {
      return Progress::overtaken;
    }
    // The origin learns of its loss through the log, so only once the winner is stable.
    verdict = queued.service->try_order(
        queued.request.id, {.read_set = begin_read_set({snapshot.get_sequence_number()})},
        encode(*verdict));
  }
  return verdict && verdict->kind == VerdictKind::commit ? Progress::ordered : Progress::declined;
}

}  // namespace quorate
