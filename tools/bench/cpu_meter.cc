#include "bench/cpu_meter.h"

#include <fstream>
#include <sstream>

#include <fmt/format.h>
#include <unistd.h>

namespace quorate::bench {
namespace {

Duration convert_ticks(std::int64_t tick_count) {
  return Duration(tick_count * 1'000'000 / sysconf(_SC_CLK_TCK));
}

// Sums fields 14 to 17 of proc_pid_stat(5) over a process and its descendants.
Duration read_process_tree_time(pid_t process_id) {
  std::string line;
  if (!std::getline(std::ifstream(fmt::format("/proc/{}/stat", process_id)), line)) {
    return {};
  }
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  Duration total{};
  std::string field;
  for (int field_number = 3; field_number <= 17 && fields >> field; ++field_number) {
    total += field_number >= 14 ? convert_ticks(std::stoll(field)) : Duration::zero();
  }
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", process_id));
  for (pid_t child_id = 0; children >> child_id;) {
    total += read_process_tree_time(child_id);
  }
  return total;
}

CpuUsage read_machine_totals() {
  std::string label;
  std::int64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, irq = 0, soft_irq = 0;
  std::int64_t steal = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> irq >>
      soft_irq >> steal;
  return {.machine = convert_ticks(user + nice + system + irq + soft_irq),
          .steal = convert_ticks(steal)};
}

CpuUsage read_totals(const std::vector<Endpoint>& endpoints) {
  CpuUsage totals = read_machine_totals();
  totals.client = read_process_tree_time(getpid());
  for (const Endpoint& endpoint : endpoints) {
    if (!endpoint.pid_file.empty()) {
      pid_t process_id = 0;
      std::ifstream(endpoint.pid_file) >> process_id;
      totals.servers[endpoint.name] = read_process_tree_time(process_id);
    }
  }
  return totals;
}

}  // namespace

CpuMeter::CpuMeter(const std::vector<Endpoint>& endpoints)
    : endpoints_(endpoints), previous_totals_(read_totals(endpoints)) {}

void CpuMeter::take_sample() {
  CpuUsage totals = read_totals(endpoints_);
  usage_.client += totals.client - previous_totals_.client;
  usage_.machine += totals.machine - previous_totals_.machine;
  usage_.steal += totals.steal - previous_totals_.steal;
  for (const auto& [name, total] : totals.servers) {
    usage_.servers[name] += std::max(total - previous_totals_.servers[name], Duration::zero());
  }
  previous_totals_ = std::move(totals);
}

}  // namespace quorate::bench
