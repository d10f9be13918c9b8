#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "runtime/one_shot_event.h"
#include "sql/session/monitoring/session_registry.h"

namespace quorate::sql {

struct ContentionParty {
  // Zero if unknown.
  std::int32_t process_id = 0;
  Oid role_oid = 0;
  // Of the session's running or latest statement. Zero if unknown.
  std::uint64_t query_id = 0;

  void serialize(auto& archive) { archive(process_id, role_oid, query_id); }
};

// A wait for a lock, or a lost certification.
struct ContentionEvent {
  WallTime start_time;
  Duration duration{};
  bool is_conflict = false;
  // Only the first max_event_key_size bytes.
  std::string key;
  // `key` is that of one row or index entry, and is not truncated.
  bool is_key_exact = false;
  ContentionParty waiter;
  ContentionParty blocker;

  void serialize(auto& archive) {
    archive(start_time, duration, is_conflict, key, is_key_exact, waiter, blocker);
  }
};

// The latest contention that this node's sessions have met. A thread samples their lock waits, so
// locking itself costs nothing more. See journal/statement-statistics.md. Thread-safe.
class ContentionHistory {
 public:
  static constexpr std::size_t max_event_count = 10'000;
  static constexpr std::size_t max_event_key_size = 256;

  explicit ContentionHistory(Engine::State& engine);
  ~ContentionHistory();

  // `duration` is that of the attempt that has lost.
  void record_conflict(const SessionRecord& session, std::uint64_t query_id, std::string_view key,
                       Duration duration);
  [[nodiscard]] std::vector<ContentionEvent> list_events();

 private:
  // A session's process ID, and the start of its wait.
  using WaitId = std::pair<std::int32_t, MonotonicTime>;

  // Returns the event's number, or nullopt if this second has had its key or too many events.
  std::optional<std::uint64_t> try_add_event(ContentionEvent event);
  // Does nothing if the event has been dropped.
  void update_event(std::uint64_t number, absl::FunctionRef<void(ContentionEvent&)> update);
  // Returns how long it has copied the lock table.
  Duration sample_lock_waits();
  [[nodiscard]] ContentionParty describe_session(std::int32_t process_id) const;

  Engine::State& engine_;
  std::mutex mutex_;
  std::deque<ContentionEvent> events_;
  // That of events_.front().
  std::uint64_t first_event_number_ = 0;
  MonotonicTime period_end_time_;
  // By is_conflict: the keys of the events of the current period.
  std::array<std::set<std::string, std::less<>>, 2> period_keys_;

  // Confined to thread_. The event numbers of the waits that the last sample has found.
  std::map<WaitId, std::uint64_t> open_events_;
  OneShotEvent stop_event_;
  std::thread thread_;
};

}  // namespace quorate::sql
