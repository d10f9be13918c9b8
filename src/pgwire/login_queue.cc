#include "pgwire/login_queue.h"

#include <algorithm>
#include <utility>

#include "runtime/offload.h"

namespace quorate::pgwire {
namespace {

// No login starts while the TLS thread has this many steps. They keep it busy between two
// iterations of a loaded loop, and delay a started login by about 10 ms.
constexpr std::size_t max_tls_step_count = 16;
// Steps that wait in the loop together, behind the slices of long statements.
constexpr std::size_t max_scheduled_step_count = 256;
constexpr Duration max_arrival_order_delay = std::chrono::milliseconds(100);

}  // namespace

LoginQueue::LoginQueue(EpollLoop& loop, std::function<void(std::uint64_t)> run_step)
    : loop_(loop), run_step_(std::move(run_step)) {}

void LoginQueue::add_new_login(std::uint64_t connection_id, MonotonicTime accept_time) {
  new_logins_.emplace(connection_id, accept_time);
  schedule_steps();
}

void LoginQueue::add_started_login(std::uint64_t connection_id) {
  started_logins_.push_back(connection_id);
  schedule_steps();
}

bool LoginQueue::remove_new_login(std::uint64_t connection_id) {
  return new_logins_.erase(connection_id) > 0;
}

void LoginQueue::run_tls_step(absl::FunctionRef<void()> step) {
  ++tls_step_count_;
  run_offloaded([this](Task task) { tls_thread_.post(std::move(task)); }, step);
  --tls_step_count_;
  schedule_steps();
}

std::size_t LoginQueue::count_runnable_steps() const {
  return started_logins_.size() + (tls_step_count_ < max_tls_step_count ? new_logins_.size() : 0);
}

std::uint64_t LoginQueue::take_next_connection() {
  if (!started_logins_.empty()) {
    const std::uint64_t connection_id = started_logins_.front();
    started_logins_.pop_front();
    return connection_id;
  }
  const auto oldest_login = new_logins_.begin();
  const bool is_overloaded =
      SystemClock().get_monotonic_time() - oldest_login->second > max_arrival_order_delay;
  return new_logins_.extract(is_overloaded ? std::prev(new_logins_.end()) : oldest_login).key();
}

// A task chooses its connection only when it runs. As a long task, it yields to the requests of
// established sessions.
void LoginQueue::schedule_steps() {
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
