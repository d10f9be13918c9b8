#include "pgwire/login_queue.h"

#include <algorithm>
#include <utility>

#include "pgwire/processor_clock.h"
#include "runtime/offload.h"

namespace quorate::pgwire {
namespace {

// No login starts while the TLS thread has this much work. It lasts between two iterations of a
// loaded loop, and delays each step of a started login.
constexpr Duration max_tls_backlog = std::chrono::milliseconds(10);
// Steps that wait in the loop together, behind the slices of long statements.
constexpr std::size_t max_scheduled_step_count = 256;
// A client that leaves sooner is a health check, or has to ask its user for a password.
constexpr Duration min_client_timeout = std::chrono::milliseconds(200);
constexpr Duration client_timeout_lifetime = std::chrono::seconds(10);
// However late the loop runs, its TLS thread may use one processor divided by this.
constexpr int max_pause_ratio = 4;

}  // namespace

LoginQueue::LoginQueue(EpollLoop& loop, std::function<void(std::uint64_t)> run_step)
    : loop_(loop), run_step_(std::move(run_step)) {}

void LoginQueue::add_new_login(std::uint64_t connection_id, MonotonicTime accept_time) {
  new_logins_.emplace(accept_time, connection_id);
  schedule_steps();
}

void LoginQueue::add_started_login(std::uint64_t connection_id) {
  started_logins_.push_back(connection_id);
  schedule_steps();
}

bool LoginQueue::remove_new_login(std::uint64_t connection_id, MonotonicTime accept_time) {
  return new_logins_.erase({accept_time, connection_id}) > 0;
}

void LoginQueue::record_abandoned_login(MonotonicTime accept_time) {
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  if (current_time - accept_time >= min_client_timeout) {
    client_timeout_ = current_time - accept_time;
    client_timeout_expiry_time_ = current_time + client_timeout_lifetime;
  }
}

void LoginQueue::run_tls_step(absl::FunctionRef<void()> step) {
  ++tls_step_count_;
  MonotonicTime start_time;
  MonotonicTime end_time;
  Duration processor_time{};
  run_offloaded([this](Task task) { tls_thread_.post(std::move(task)); },
                [&] {
                  start_time = SystemClock().get_monotonic_time();
                  processor_time = -read_processor_clock();
                  step();
                  processor_time += read_processor_clock();
                  end_time = SystemClock().get_monotonic_time();
                });
  mean_tls_step_duration_ += (end_time - start_time - mean_tls_step_duration_) / 8;
  // The requests of established sessions have waited for the loop as long as this fiber.
  const MonotonicTime current_time = SystemClock().get_monotonic_time();
  pause_end_time_ = std::max(pause_end_time_, start_time) +
                    std::min(current_time - end_time, max_pause_ratio * processor_time);
  --tls_step_count_;
  schedule_steps();
}

std::size_t LoginQueue::count_runnable_steps() const {
  const bool can_start_login =
      !is_paused_ && tls_step_count_ * mean_tls_step_duration_ < max_tls_backlog;
  return started_logins_.size() + (can_start_login ? new_logins_.size() : 0);
}

std::uint64_t LoginQueue::take_next_connection() {
  if (!started_logins_.empty()) {
    const std::uint64_t connection_id = started_logins_.front();
    started_logins_.pop_front();
    return connection_id;
  }
  auto login = new_logins_.begin();
  if (const MonotonicTime current_time = SystemClock().get_monotonic_time();
      current_time < client_timeout_expiry_time_) {
    login = new_logins_.lower_bound({current_time - client_timeout_ / 2, 0});
  }
  return new_logins_.extract(login == new_logins_.end() ? std::prev(login) : login).value().second;
}

// A task chooses its connection only when it runs. As a long task, it yields to the requests of
// established sessions.
void LoginQueue::schedule_steps() {
  if (const Duration pause = pause_end_time_ - SystemClock().get_monotonic_time();
      pause > Duration::zero() && !std::exchange(is_paused_, true)) {
    loop_.post_after(pause, [this] {
      is_paused_ = false;
      schedule_steps();
    });
  }
  while (scheduled_step_count_ < std::min(count_runnable_steps(), max_scheduled_step_count)) {
    ++scheduled_step_count_;
    loop_.post_long_task(Duration::zero(), [this] {
      --scheduled_step_count_;
      if (count_runnable_steps() > 0) {
        run_step_(take_next_connection());
      }
      schedule_steps();
    });
  }
}

}  // namespace quorate::pgwire
