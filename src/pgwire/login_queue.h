#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>

#include <absl/functional/function_ref.h>

#include "runtime/worker_thread.h"

namespace quorate::pgwire {

// Orders the steps of one loop's logins, so that the rate of completed logins holds under overload.
// Logins that have already cost processor time go first. The others start in order of arrival, or
// newest first once they have had to wait: the oldest is the closest to its client's timeout.
// Confined to the loop's thread. See journal/reconnect-storms.md.
class LoginQueue {
 public:
  // `run_step` processes the available input of a connection, which may have closed meanwhile.
  LoginQueue(EpollLoop& loop, std::function<void(std::uint64_t connection_id)> run_step);

  // Precondition: connection IDs increase with `accept_time`.
  void add_new_login(std::uint64_t connection_id, MonotonicTime accept_time);
  void add_started_login(std::uint64_t connection_id);
  // Returns whether the connection was waiting as a new login.
  bool remove_new_login(std::uint64_t connection_id);

  // Runs `step` on the TLS thread, and suspends the current fiber until it ends.
  void run_tls_step(absl::FunctionRef<void()> step);

 private:
  [[nodiscard]] std::size_t count_runnable_steps() const;
  [[nodiscard]] std::uint64_t take_next_connection();
  void schedule_steps();

  EpollLoop& loop_;
  std::function<void(std::uint64_t)> run_step_;
  std::deque<std::uint64_t> started_logins_;
  // Accept times by connection ID.
  std::map<std::uint64_t, MonotonicTime> new_logins_;
  std::size_t scheduled_step_count_ = 0;
  std::size_t tls_step_count_ = 0;
  // A TLS handshake cannot yield. At a lower priority, the thread would starve on saturated
  // processors, and logins would time out.
  WorkerThread tls_thread_{"sql-tls"};
};

}  // namespace quorate::pgwire
