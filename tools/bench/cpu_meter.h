#pragma once

#include <map>
#include <optional>
#include <vector>

#include "bench/options.h"

namespace quorate::bench {

// CPU time, user and system, used on this machine.
struct CpuUsage {
  Duration client{};
  Duration machine{};
  // Time in which a virtual processor was runnable but the hypervisor ran something else.
  Duration steal{};
  // By node name, for endpoints that have a pid_file. Includes child processes.
  std::map<std::string, Duration> servers;
};

// Measures from its construction to the latest sample. Sample about once a second: a server
// that restarts loses the time since the previous sample.
class CpuMeter {
 public:
  explicit CpuMeter(const std::vector<Endpoint>& endpoints);

  void take_sample();
  [[nodiscard]] const CpuUsage& get_usage() const { return usage_; }

 private:
  const std::vector<Endpoint>& endpoints_;
  CpuUsage previous_totals_;
  CpuUsage usage_;
};

}  // namespace quorate::bench
