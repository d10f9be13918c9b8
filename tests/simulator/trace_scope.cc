#include "trace_scope.h"

#include <spdlog/sinks/base_sink.h>

namespace quorate::simulation {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const Scheduler& scheduler) : scheduler_(scheduler) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:10.6f} {:2} {}\n",
               std::chrono::duration<double>(scheduler_.get_time()).count(),
               scheduler_.get_current_node(), message.payload);
  }
  void flush_() override {}

  const Scheduler& scheduler_;
};

}  // namespace

TraceScope::TraceScope(const Scheduler& scheduler, bool is_enabled) {
  if (is_enabled) {
    spdlog::default_logger()->sinks() = {std::make_shared<TraceSink>(scheduler)};
  }
  spdlog::set_level(is_enabled ? spdlog::level::debug : spdlog::level::off);
}

}  // namespace quorate::simulation
