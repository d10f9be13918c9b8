#include "sql/session/monitoring/contention_history.h"

#include <algorithm>

#include "locking/lock_client.h"
#include "runtime/thread_name.h"
#include "sql/session/engine/engine_state.h"
#include "sql/session/monitoring/peer_requests.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {
namespace {

constexpr Duration min_sample_interval = std::chrono::milliseconds(50);
// A sample copies the lock table. The next one follows after at least this multiple of that time.
constexpr int copy_interval_factor = 50;
constexpr Duration max_sample_interval = std::chrono::seconds(2);
constexpr Duration min_wait_duration = std::chrono::milliseconds(10);
constexpr Duration period_duration = std::chrono::seconds(1);
// Of each kind.
constexpr std::size_t max_period_event_count = 8;
// Each costs a pass over the lock table.
constexpr std::size_t max_sampled_wait_count = 8;
// Of a waiting request, only this many intervals are searched for a holder.
constexpr std::size_t max_searched_interval_count = 16;

struct Blockage {
  const KeyInterval* keys = nullptr;
  // Zero if only other waiters precede the request.
  std::int32_t holder_process_id = 0;
};

std::optional<Blockage> find_holder(const LockRequest& waiter, const LockRequest& holder) {
  const std::size_t count = std::min(waiter.intervals.size(), max_searched_interval_count);
  for (std::size_t index = 0; index < count; ++index) {
    const KeyInterval& requested = waiter.intervals[index];
    for (std::size_t held_index = 0; held_index < holder.intervals.size(); ++held_index) {
      if (const KeyInterval& held = holder.intervals[held_index];
          requested.begin < held.end && held.begin < requested.end &&
          do_modes_conflict(waiter.get_mode(index), holder.get_mode(held_index))) {
        return Blockage{held.is_single_key() ? &held : &requested, holder.process_id};
      }
    }
  }
  return std::nullopt;
}

// Nullopt if the session has no request in a queue.
std::optional<Blockage> find_blockage(const std::vector<QueuedLock>& locks,
                                      std::int32_t process_id) {
  std::optional<Blockage> result;
  for (const QueuedLock& waiter : locks) {
    if (waiter.is_granted() || waiter.request.process_id != process_id) {
      continue;
    }
    for (const QueuedLock& holder : locks) {
      if (holder.is_granted() && holder.request.get_owner() != waiter.request.get_owner()) {
        if (const std::optional<Blockage> blockage = find_holder(waiter.request, holder.request)) {
          return blockage;
        }
      }
    }
    result = Blockage{&waiter.request.intervals.front()};
    // A session does not usually wait for these, and may have many.
    if (waiter.request.kind != LockKind::reference) {
      break;
    }
  }
  return result;
}

}  // namespace

ContentionHistory::ContentionHistory(Engine::State& engine) : engine_(engine) {
  thread_ = std::thread([this] {
    set_thread_name("contention");
    for (Duration interval = min_sample_interval; !stop_event_.wait_for(interval);) {
      interval = std::clamp(copy_interval_factor * sample_lock_waits(), min_sample_interval,
                            max_sample_interval);
    }
  });
}

ContentionHistory::~ContentionHistory() {
  stop_event_.signal();
  thread_.join();
}

void ContentionHistory::record_conflict(const SessionRecord& session, std::uint64_t query_id,
                                        std::string_view key, Duration duration) {
  duration = std::max(duration, Duration::zero());
  try_add_event({.start_time = SystemClock().get_wall_time() - duration,
                 .duration = duration,
                 .is_conflict = true,
                 .key = std::string(key),
                 .is_key_exact = true,
                 .waiter = {session.key.process_id, session.role_oid, query_id}});
}

std::vector<ContentionEvent> ContentionHistory::list_events() {
  const std::lock_guard lock(mutex_);
  return {events_.begin(), events_.end()};
}

std::optional<std::uint64_t> ContentionHistory::try_add_event(ContentionEvent event) {
  if (event.key.size() > max_event_key_size) {
    event.key = event.key.substr(0, max_event_key_size);
    event.is_key_exact = false;
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  const std::lock_guard lock(mutex_);
  if (current_time >= period_end_time_) {
    period_end_time_ = current_time + period_duration;
    period_keys_ = {};
  }
  auto& keys = period_keys_[event.is_conflict ? 1 : 0];
  if (keys.size() == max_period_event_count || !keys.insert(event.key).second) {
    return std::nullopt;
  }
  if (events_.size() == max_event_count) {
    events_.pop_front();
    ++first_event_number_;
  }
  events_.push_back(std::move(event));
  return first_event_number_ + events_.size() - 1;
}

void ContentionHistory::update_event(std::uint64_t number,
                                     absl::FunctionRef<void(ContentionEvent&)> update) {
  const std::lock_guard lock(mutex_);
  if (number >= first_event_number_) {
    update(events_[number - first_event_number_]);
  }
}

ContentionParty ContentionHistory::describe_session(std::int32_t process_id) const {
  std::optional<SessionSummary> summary;
  if (const auto record = engine_.sessions.find_session(process_id)) {
    summary = summarize_session(*record);
  } else if (process_id != 0) {
    for (const PeerReply& reply :
         engine_.options.call_peers(encode(PeerRequest(ListSessionsRequest{process_id})),
                                    process_id / process_ids_per_node)) {
      if (!reply.payload.empty()) {
        summary = decode<SessionSummary>(reply.payload);
      }
    }
  }
  return summary ? ContentionParty{process_id, summary->role_oid, summary->activity.query_id}
                 : ContentionParty{process_id};
}

Duration ContentionHistory::sample_lock_waits() {
  const std::map<WaitId, std::uint64_t> previous_events = std::exchange(open_events_, {});
  TransactionManager& manager = engine_.transaction_manager;
  if (manager.get_lock_client().get_table_size() == 0) {
    return {};
  }
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  std::vector<WaitId> new_waits;
  for (const auto& record : engine_.sessions.list_sessions()) {
    if (record->waits.event != WaitEvent::lock) {
      continue;
    }
    const WaitId wait(record->key.process_id, record->waits.start_time);
    if (const auto position = previous_events.find(wait); position != previous_events.end()) {
      open_events_.insert(*position);
      update_event(position->second,
                   [&](ContentionEvent& event) { event.duration = current_time - wait.second; });
    } else if (current_time - wait.second >= min_wait_duration) {
      new_waits.push_back(wait);
    }
  }
  if (new_waits.empty()) {
    return {};
  }
  std::ranges::sort(new_waits, {}, &WaitId::second);
  new_waits.resize(std::min(new_waits.size(), max_sampled_wait_count));
  const MonotonicTime copy_start_time = SystemClock().get_monotonic_time();
  const std::vector<QueuedLock> locks = manager.list_applied_locks();
  const Duration copy_duration = SystemClock().get_monotonic_time() - copy_start_time;
  std::multimap<std::int32_t, std::uint64_t> events_by_holder;
  for (const WaitId& wait : new_waits) {
    const std::optional<Blockage> blockage = find_blockage(locks, wait.first);
    if (!blockage) {
      continue;
    }
    const Duration duration = SystemClock().get_monotonic_time() - wait.second;
    if (const std::optional<std::uint64_t> number =
            try_add_event({.start_time = SystemClock().get_wall_time() - duration,
                           .duration = duration,
                           .key = blockage->keys->begin,
                           .is_key_exact = blockage->keys->is_single_key(),
                           .waiter = describe_session(wait.first),
                           .blocker = {blockage->holder_process_id}})) {
      open_events_[wait] = *number;
      events_by_holder.emplace(blockage->holder_process_id, *number);
    }
  }
  // Last, because another node may take long to answer.
  for (ContentionParty holder; const auto& [process_id, number] : events_by_holder) {
    holder = holder.process_id == process_id ? holder : describe_session(process_id);
    update_event(number, [&](ContentionEvent& event) { event.blocker = holder; });
  }
  return copy_duration;
}

}  // namespace quorate::sql
