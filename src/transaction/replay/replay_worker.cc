#include "transaction/replay/replay_worker.h"

#include <algorithm>
#include <ctime>
#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "transaction/commit/batch_replay.h"
#include "transaction/limits.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/replay/batch_turn.h"

namespace quorate {
namespace {

// An execution loses only to a write-set that is ordered while it runs.
constexpr int max_execution_count = 8;
// A batch that loses despite its turn has many rows to run each time.
constexpr int max_batch_execution_count = 3;
// Each has a fiber and the executor's state.
constexpr std::size_t max_running_count = 128;
// The queue holds at most 16,384 requests and 64 MiB.
constexpr std::size_t min_request_cost = 4096;
constexpr std::size_t max_queued_cost = std::size_t{64} << 20U;
// The storage applies a staged commit about a round trip after it is ordered.
constexpr Duration storage_poll_interval = std::chrono::milliseconds(1);

std::size_t get_cost(const ForwardedRequest& request) {
  return std::max(request.payload.size(), min_request_cost);
}

// Such a request is rejected whenever it runs.
bool has_stale_retained_reads(const OrderingService& service, const ReplayRequest& request) try {
  const auto stale_indexes = service.find_stale_reads(request.retained.read_set);
  return !stale_indexes || !stale_indexes->empty();
} catch (const DecodeError&) {
  return true;
}

std::chrono::nanoseconds get_thread_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

ReplayWorker::ReplayWorker(TransactionServices& services)
    : services_(services), overlay_(services.storage) {}

void ReplayWorker::set_executor(ReplayExecutor* executor) {
  executor_ = nullptr;
  while (running_count_ > 0) {
    sleep_for(storage_poll_interval);
  }
  executor_ = executor;
}

void ReplayWorker::stop_thread() {
  set_executor(nullptr);
  thread_.stop();
}

void ReplayWorker::enqueue_requests(std::shared_ptr<OrderingService> service,
                                    std::vector<ForwardedRequest> requests) {
  std::erase_if(requests, [&](const ForwardedRequest& request) {
    if (queued_cost_ >= max_queued_cost) {
      service->decline(request.id);
      return true;
    }
    queued_cost_ += get_cost(request);
    return false;
  });
  thread_.post([this, service = std::move(service), requests = std::move(requests),
                arrival_time = SystemClock().get_monotonic_time()]() mutable {
    for (ForwardedRequest& forwarded : requests) {
      auto replay = std::make_unique<Replay>(Replay{service, std::move(forwarded)});
      try {
        replay->request = ReplayRequest::from_bytes(replay->forwarded.payload.get_view());
        replay->deadline =
            arrival_time + std::clamp(replay->request.timeout, Duration::zero(), max_replay_delay);
        if (replay->request.may_be_parked()) {
          replay->parking_deadline =
              std::min(replay->deadline, arrival_time + max_parking_duration);
        }
      } catch (const DecodeError& error) {
        // Its deadline has passed, so it is declined.
        spdlog::debug("malformed replay request: error={:?}", error.what());
      }
      admit_replay(std::move(replay));
    }
  });
}

// Behind a parked replay of its key, a run would probably end at the same lock.
void ReplayWorker::admit_replay(std::unique_ptr<Replay> replay) {
  for (const std::string_view key : replay->request.contended_keys) {
    if (parked_replays_.has_waiters(*replay->service, key) && can_park(*replay) &&
        !has_stale_retained_reads(*replay->service, replay->request)) {
      park_replay(std::move(replay), key, LockMode::row_exclusive);
      return;
    }
  }
  start_replay(std::move(replay));
}

bool ReplayWorker::can_park(const Replay& replay) const {
  // The other half is for the replays of other rows.
  return parked_cost_ < max_queued_cost / 2 &&
         SystemClock().get_monotonic_time() < replay.parking_deadline;
}

void ReplayWorker::park_replay(std::unique_ptr<Replay> replay, std::string_view key,
                               LockMode mode) {
  ++services_.counters.parked_replay_count;
  parked_cost_ += get_cost(replay->forwarded);
  replay->turn = nullptr;
  const std::shared_ptr<OrderingService> service = replay->service;
  const Duration timeout = replay->parking_deadline - SystemClock().get_monotonic_time();
  // After the timeout, one more run finds the verdict for the origin.
  parked_replays_.park_replay(
      service, key, mode, timeout,
      [this, replay = std::move(replay)](ParkedReplays::SharedTurn turn) mutable {
        parked_cost_ -= get_cost(replay->forwarded);
        if (turn == nullptr) {
          replay->parking_deadline = {};
        }
        replay->turn = std::move(turn);
        start_replay(std::move(replay));
      });
}

void ReplayWorker::start_replay(std::unique_ptr<Replay> replay) {
  if (Replay* predecessor = find_predecessor(*replay)) {
    predecessor->followers.push_back(std::move(replay));
  } else {
    run_in_fiber(thread_,
                 [this, replay = std::move(replay)]() mutable { run_replay(std::move(replay)); });
  }
}

ReplayWorker::Replay* ReplayWorker::find_predecessor(const Replay& replay) const {
  for (Replay* running : running_replays_) {
    const std::vector<std::string_view>& keys = running->request.contended_keys;
    if (std::ranges::find_first_of(keys, replay.request.contended_keys) != keys.end()) {
      return running;
    }
  }
  return running_replays_.size() < max_running_count ? nullptr : running_replays_.front();
}

void ReplayWorker::run_replay(std::unique_ptr<Replay> replay) {
  running_replays_.push_back(replay.get());
  timed_replay_ = nullptr;
  ++running_count_;
  bool is_finished = false;
  try {
    is_finished = execute_and_order(*replay);
  } catch (const std::exception& error) {
    spdlog::debug("replay declined: error={:?}", error.what());
  }
  --running_count_;
  timed_replay_ = nullptr;
  std::erase(running_replays_, replay.get());
  if (!is_finished) {
    ++services_.counters.declined_replay_count;
    replay->service->decline(replay->forwarded.id);
  }
  if (!replay->followers.empty()) {
    thread_.post([this, followers = std::exchange(replay->followers, {})]() mutable {
      for (std::unique_ptr<Replay>& follower : followers) {
        start_replay(std::move(follower));
      }
    });
  }
  if (const auto write = std::exchange(replay->locked_write, std::nullopt)) {
    park_replay(std::move(replay), write->first, write->second);
  } else {
    queued_cost_ -= get_cost(replay->forwarded);
  }
}

bool ReplayWorker::execute_and_order(Replay& replay) {
  OrderingService& service = *replay.service;
  std::optional<ReceivedBatch> batch;
  std::optional<BatchTurn> turn;
  if (!replay.request.batch_rows.empty()) {
    turn.emplace(service, batch.emplace(replay.request).make_turn_request(),
                 replay.request.lock_claim);
    if (const std::optional<Verdict> verdict = turn->wait_for_grant(replay.deadline)) {
      service.reject_request(replay.forwarded.id, *verdict);
      return true;
    }
  }
  for (int execution_count = 0;
       execution_count < (batch ? max_batch_execution_count : max_execution_count);) {
    ReplayExecutor* executor = executor_;
    if (executor == nullptr || SystemClock().get_monotonic_time() >= replay.deadline) {
      return false;
    }
    std::shared_ptr<const Snapshot> snapshot = overlay_.get_snapshot(service);
    if (snapshot == nullptr) {
      if (!service.is_active()) {
        return false;
      }
      sleep_for(storage_poll_interval);
      continue;
    }
    ++execution_count;
    // After the snapshot, so that a conflict of a retained row leads to another execution.
    std::optional<ReplayRequest> selection;
    if (batch && turn) {
      const auto stale_indexes = service.find_stale_reads(replay.request.retained.read_set);
      selection = stale_indexes ? batch->select_rows(*stale_indexes) : std::nullopt;
      if (!selection) {
        return false;
      }
      selection->lock_claim = turn->get_lock_claim();
      services_.counters.replayed_row_count += batch->get_selected_row_count();
    }
    const ReplayRequest& request = selection ? *selection : replay.request;
    Transaction transaction(
        services_, std::move(snapshot),
        {.is_replay = true, .has_been_read_committed = replay.request.has_been_read_committed});
    const std::optional<std::string> result = executor->execute_commands(
        transaction, request.commands, request.format_version, [&] { check_budget(replay); });
    if (!result || result->size() > max_replay_size ||
        transaction.get_written_byte_count() > (batch ? staging_threshold : max_replay_size)) {
      return false;
    }
    if (std::string_view claim = replay.request.lock_claim;
        !transaction.get_locks().get_implicit_locks().is_covered_by(detach_lock_claim(claim))) {
      return false;
    }
    ++services_.counters.replay_count;
    std::string extended_claim;
    if (const UnchangedRows& rows = transaction.get_locks().get_unchanged_rows();
        !rows.is_empty()) {
      std::string_view encoded_claim = request.lock_claim;
      LockClaim claim = detach_lock_claim(encoded_claim);
      rows.add_to_claim(claim.unchanged_rows);
      attach_lock_claim(extended_claim, claim);
      selection = ReplayRequest(request);
      selection->lock_claim = extended_claim;
    }
    if (try_finish_replay(service, replay.forwarded.id, selection ? *selection : request,
                          transaction.make_write_set(), *result,
                          [&](std::string_view key, LockMode mode) {
                            if (can_park(replay)) {
                              replay.locked_write.emplace(key, mode);
                            }
                            return replay.locked_write.has_value();
                          })) {
      return true;
    }
  }
  return false;
}

// Reading the thread's clock is a system call, so only replays that get this far pay for it.
void ReplayWorker::check_budget(Replay& replay) {
  if (timed_replay_ == &replay) {
    replay.processor_time += get_thread_processor_time() - last_processor_time_;
  }
  if (replay.processor_time > max_replay_processor_time ||
      SystemClock().get_monotonic_time() >= replay.deadline) {
    throw TransactionLimitError("the replay exceeds its processor time or its deadline");
  }
  check_time_slice();
  timed_replay_ = &replay;
  last_processor_time_ = get_thread_processor_time();
}

}  // namespace quorate
