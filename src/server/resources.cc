#include "server/resources.h"

#include <algorithm>
#include <fstream>
#include <thread>

#include <unistd.h>

namespace quorate {

std::uint64_t read_memory_limit(const std::filesystem::path& root_directory) {
  auto limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // A line is ID:CONTROLLERS:/GROUP. Version 2 of control groups lists no controller.
    const bool is_version_2 = line.starts_with("0::/");
    if (!is_version_2 && line.find(":memory:/") == std::string::npos) {
      continue;
    }
    const std::filesystem::path root =
        root_directory / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/memory");
    const char* file_name = is_version_2 ? "memory.max" : "memory.limit_in_bytes";
    for (std::filesystem::path group = line.substr(line.find('/') + 1);;
         group = group.parent_path()) {
      std::uint64_t group_limit = 0;
      if (std::ifstream(root / group / file_name) >> group_limit) {
        limit = std::min(limit, group_limit);
      }
      if (!group.has_relative_path()) {
        break;
      }
    }
  }
  return limit;
}

NodeResources compute_resources(const NodeSettings& settings, std::size_t host_node_count) {
  constexpr std::uint64_t min_memory_budget = std::uint64_t{256} << 20U;
  const std::size_t processor_count = std::thread::hardware_concurrency() / host_node_count;
  const std::uint64_t memory_size = read_memory_limit("/") / host_node_count;
  const std::uint64_t memory_budget =
      settings.memory_budget.value_or(std::max(memory_size / 2, min_memory_budget));
  return {.memory_budget = memory_budget,
          .page_cache_size = memory_size - std::min(memory_size, memory_budget),
          .sql_thread_count = settings.sql_thread_count.value_or(
              std::clamp<std::size_t>(processor_count / 2, 1, 16)),
          .storage_thread_count = std::clamp<std::size_t>(processor_count / 2, 2, 8)};
}

}  // namespace quorate
