#include "transaction/replay/parked_replays.h"

#include <utility>

#include <absl/cleanup/cleanup.h>

namespace quorate {
namespace {

constexpr Duration expiry_interval = std::chrono::milliseconds(10);

}  // namespace

bool ParkedReplays::has_waiters(const OrderingService& service, std::string_view key) const {
  return !queues_.empty() &&
         queues_.contains(std::tuple(service.get_epoch(), key, LockMode::row_exclusive));
}

void ParkedReplays::park_replay(const std::shared_ptr<OrderingService>& service,
                                std::string_view key, LockMode mode, Duration timeout,
                                Continuation continuation) {
  const auto [entry, is_new] = queues_.try_emplace({service->get_epoch(), std::string(key), mode});
  Queue& queue = entry->second;
  queue.waiters.push_back({timeout, std::move(continuation)});
  if (!is_new) {
    return;
  }
  queue.number = ++last_number_;
  const LockId id = service->request_turn(
      {.kind = LockKind::write, .mode = mode, .intervals = {KeyInterval::from_keys(key, key)}},
      [this, queue_key = entry->first, number = queue.number] {
        executor_.post([this, queue_key, number] { resume_waiters(queue_key, number); });
      });
  absl::Cleanup end_turn = [service, id] { service->end_turn(id); };
  queue.turn = std::make_shared<decltype(end_turn)>(std::move(end_turn));
  schedule_expiry();
}

void ParkedReplays::resume_waiters(const QueueKey& key, std::uint64_t number) {
  if (const auto entry = queues_.find(key);
      entry != queues_.end() && entry->second.number == number) {
    Queue queue = std::move(queues_.extract(entry).mapped());
    for (Waiter& waiter : queue.waiters) {
      waiter.continuation(queue.turn);
    }
  }
}

void ParkedReplays::schedule_expiry() {
  if (!queues_.empty() && !std::exchange(is_expiry_scheduled_, true)) {
    executor_.post_after(expiry_interval, [this] { expire_waiters(); });
  }
}

void ParkedReplays::expire_waiters() {
  is_expiry_scheduled_ = false;
  std::vector<Continuation> expired;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    std::vector<Waiter> remaining;
    for (Waiter& waiter : entry->second.waiters) {
      waiter.remaining_time -= expiry_interval;
      if (waiter.remaining_time > Duration::zero()) {
        remaining.push_back(std::move(waiter));
      } else {
        expired.push_back(std::move(waiter.continuation));
      }
    }
    entry->second.waiters = std::move(remaining);
    entry = entry->second.waiters.empty() ? queues_.erase(entry) : std::next(entry);
  }
  for (Continuation& continuation : expired) {
    continuation(nullptr);
  }
  schedule_expiry();
}

}  // namespace quorate
