#pragma once

#include "scheduler.h"

namespace quorate::simulation {

// While it exists, log messages are printed with simulated times if `is_enabled`, and are discarded
// otherwise.
class TraceScope {
 public:
  TraceScope(const Scheduler& scheduler, bool is_enabled);
  TraceScope(const TraceScope&) = delete;
  TraceScope& operator=(const TraceScope&) = delete;
  ~TraceScope() { spdlog::set_level(spdlog::level::off); }
};

}  // namespace quorate::simulation
