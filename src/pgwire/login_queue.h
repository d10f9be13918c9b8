#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <set>
#include <utility>

#include <absl/functional/function_ref.h>

#include "runtime/worker_thread.h"

namespace quorate::pgwire {

// Orders the steps of one loop's logins, so that the rate of completed logins holds under overload.
// Logins that have already cost processor time go first. The others start in order of arrival,
// except for those that are close to the timeout after which other clients have left.
// While the loop is short of processor time, new logins start at a lower rate.
// Confined to the loop's thread. See journal/reconnect-storms.md.
class LoginQueue {
 public:
  // `run_step` processes the available input of a connection, which may have closed meanwhile.
  LoginQueue(EpollLoop& loop, std::function<void(std::uint64_t connection_id)> run_step);

  void add_new_login(std::uint64_t connection_id, MonotonicTime accept_time);
  void add_started_login(std::uint64_t connection_id);
  // Returns whether the connection was waiting as a new login.
  bool remove_new_login(std::uint64_t connection_id, MonotonicTime accept_time);
  // Call when a client disconnects before its login is complete.
  void record_abandoned_login(MonotonicTime accept_time);

  // Runs `step` on the TLS thread, and suspends the current fiber until it ends.
  void run_tls_step(absl::FunctionRef<void()> step);

 private:
  [[nodiscard]] std::size_t count_runnable_steps() const;
  [[nodiscard]] std::uint64_t take_next_connection();
  void schedule_steps();

  EpollLoop& loop_;
  std::function<void(std::uint64_t)> run_step_;
  std::deque<std::uint64_t> started_logins_;
  // Accept times and connection IDs.
  std::set<std::pair<MonotonicTime, std::uint64_t>> new_logins_;
  // How long the last client that left had waited.
  Duration client_timeout_{};
  MonotonicTime client_timeout_expiry_time_;
  std::size_t scheduled_step_count_ = 0;
  // No new login starts until then.
  MonotonicTime pause_end_time_;
  bool is_paused_ = false;
  int tls_step_count_ = 0;
  Duration mean_tls_step_duration_ = std::chrono::milliseconds(1);
  // A TLS handshake cannot yield. At a lower priority, the thread would starve on saturated
  // processors, and logins would time out.
  WorkerThread tls_thread_{"sql-tls"};
};

}  // namespace quorate::pgwire
