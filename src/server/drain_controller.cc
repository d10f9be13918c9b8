#include "server/drain_controller.h"

#include <thread>
#include <utility>

#include <spdlog/spdlog.h>

namespace quorate {

DrainController::DrainController(SqlServer& sql_server,
                                 std::function<ReloadableSettings()> get_settings,
                                 std::function<bool()> can_serve_clients)
    : sql_server_(sql_server),
      get_settings_(std::move(get_settings)),
      can_serve_clients_(std::move(can_serve_clients)) {}

bool DrainController::add_trigger(DrainTrigger trigger) {
  const std::lock_guard lock(mutex_);
  if (triggers_.contains(DrainTrigger::shutdown)) {
    return false;
  }
  triggers_.insert(trigger);
  const ReloadableSettings settings = get_settings_();
  if (const Duration delay = get_delay();
      !is_draining_.exchange(true) && delay > Duration::zero()) {
    wait_for_load_balancers(delay);
  }
  if (trigger == DrainTrigger::shutdown) {
    sql_server_.drain(settings.drain_timeout);
  } else {
    sql_server_.suspend_service(settings.drain_timeout);
  }
  return true;
}

bool DrainController::remove_trigger(DrainTrigger trigger) {
  const std::lock_guard lock(mutex_);
  if (triggers_.contains(DrainTrigger::shutdown)) {
    return false;
  }
  triggers_.erase(trigger);
  if (triggers_.empty()) {
    sql_server_.resume_service();
    is_draining_ = false;
  }
  return true;
}

void DrainController::begin_immediate_shutdown() {
  const std::lock_guard lock(mutex_);
  triggers_.insert(DrainTrigger::shutdown);
  is_draining_ = true;
}

void DrainController::wait_for_load_balancers(Duration delay) const {
  constexpr Duration poll_interval = std::chrono::milliseconds(10);
  spdlog::info("waiting for load balancers: drain_delay={}s", to_seconds(delay));
  const MonotonicTime deadline = SystemClock().get_monotonic_time() + delay;
  while (SystemClock().get_monotonic_time() < deadline && can_serve_clients_()) {
    std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace quorate
