#include "server/resources.h"

#include <algorithm>
#include <fstream>
#include <vector>

#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include "common/descriptor_reserve.h"

namespace quorate {
namespace {

// The directories of the process's control groups that may have `controller`, and their ancestors.
std::vector<std::filesystem::path> list_control_groups(const std::filesystem::path& root_directory,
                                                       const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream memberships(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    // A line is ID:CONTROLLERS:/GROUP. Version 2 of control groups lists no controller.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    const bool is_version_2 = fields.at(1).empty();
    if (!is_version_2 &&
        ("," + fields[1] + ",").find("," + controller + ",") == std::string::npos) {
      continue;
    }
    const std::filesystem::path root =
        root_directory / "sys/fs/cgroup" / (is_version_2 ? "" : controller);
    directories.push_back(root);
    for (std::filesystem::path group = fields.at(2).substr(1); !group.empty();
         group = group.parent_path()) {
      directories.push_back(root / group);
    }
  }
  return directories;
}

}  // namespace

std::uint64_t read_memory_limit(const std::filesystem::path& root_directory) {
  auto limit = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  for (const std::filesystem::path& group : list_control_groups(root_directory, "memory")) {
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (std::uint64_t group_limit = 0; std::ifstream(group / file_name) >> group_limit) {
        limit = std::min(limit, group_limit);
      }
    }
  }
  return limit;
}

std::size_t read_processor_limit(const std::filesystem::path& root_directory) {
  cpu_set_t affinity;
  std::int64_t limit = sched_getaffinity(0, sizeof(affinity), &affinity) == 0
                           ? CPU_COUNT(&affinity)
                           : sysconf(_SC_NPROCESSORS_ONLN);
  for (const std::filesystem::path& group : list_control_groups(root_directory, "cpu")) {
    std::int64_t quota = 0;
    std::int64_t period = 0;
    std::ifstream(group / "cpu.max") >> quota >> period;
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
    if (quota > 0 && period > 0) {
      limit = std::min(limit, std::max<std::int64_t>(quota / period, 1));
    }
  }
  return static_cast<std::size_t>(limit);
}

std::uint64_t compute_default_budget(std::uint64_t memory_size, std::size_t host_node_count) {
  constexpr std::uint64_t min_memory_budget = std::uint64_t{256} << 20U;
  constexpr std::uint64_t system_memory_size = std::uint64_t{2} << 30U;
  // Data that exceeds the memory bypasses the page cache. Nodes that share a host usually share it
  // with their clients too.
  const std::uint64_t budget =
      host_node_count == 1
          ? memory_size - std::min(memory_size / 4, system_memory_size + memory_size / 16)
          : memory_size / 2;
  return std::max(budget, min_memory_budget);
}

NodeResources compute_resources(const NodeSettings& settings, std::size_t host_node_count) {
  const std::size_t processor_count = read_processor_limit("/") / host_node_count;
  const std::uint64_t memory_size = read_memory_limit("/") / host_node_count;
  const std::uint64_t memory_budget =
      settings.memory_budget.value_or(compute_default_budget(memory_size, host_node_count));
  // Each has its own stacks, allocator cache and three descriptors.
  const std::size_t max_background_thread_count =
      std::min(memory_budget / (std::size_t{64} << 20U), DescriptorReserve().count / 32);
  return {.memory_budget = memory_budget,
          .page_cache_size = memory_size - std::min(memory_size, memory_budget),
          .sql_thread_count = settings.sql_thread_count.value_or(
              std::clamp<std::size_t>(processor_count / 2, 1, 16)),
          .storage_thread_count = std::clamp<std::size_t>(processor_count / 2, 2, 8),
          .background_thread_count = settings.background_thread_count.value_or(
              std::max<std::size_t>(std::min(processor_count, max_background_thread_count), 2))};
}

}  // namespace quorate
