#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <set>

#include "pgwire/sql_server.h"
#include "server/configuration.h"

namespace quorate {

enum class DrainTrigger : std::uint8_t { command, shutdown };

// Moves a node's clients to other nodes while at least one trigger is active: first the health
// checks fail, and after drain_delay the SQL server refuses logins and ends its sessions. See
// journal/drain-delay.md. Thread-safe; a call waits for a drain in progress.
class DrainController {
 public:
  // The delay ends as soon as `can_serve_clients` returns false.
  DrainController(SqlServer& sql_server, std::function<ReloadableSettings()> get_settings,
                  std::function<bool()> can_serve_clients);

  // Both return false, and do nothing, once DrainTrigger::shutdown is active.
  // Returns when all sessions have ended.
  bool add_trigger(DrainTrigger trigger);
  bool remove_trigger(DrainTrigger trigger);
  // DrainTrigger::shutdown, but the caller ends the sessions.
  void begin_immediate_shutdown();

  // Until the first call, no load balancer routes to this node, so a drain has no delay.
  void record_passed_health_check() { has_passed_health_check_ = true; }
  // How long load balancers need to notice failing health checks.
  [[nodiscard]] Duration get_delay() const {
    return has_passed_health_check_ ? get_settings_().drain_delay : Duration::zero();
  }
  [[nodiscard]] bool is_draining() const { return is_draining_; }

 private:
  void wait_for_load_balancers(Duration delay) const;

  SqlServer& sql_server_;
  const std::function<ReloadableSettings()> get_settings_;
  const std::function<bool()> can_serve_clients_;
  std::atomic<bool> has_passed_health_check_ = false;
  std::atomic<bool> is_draining_ = false;
  // Held during a drain. Guards triggers_.
  std::mutex mutex_;
  std::set<DrainTrigger> triggers_;
};

}  // namespace quorate
