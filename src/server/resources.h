#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>

#include "common/cache_loan.h"
#include "server/configuration.h"

namespace quorate {

// What one node may use.
struct NodeResources {
  // The program, its threads and the allocator's metadata.
  static constexpr std::uint64_t fixed_memory_size = std::uint64_t{64} << 20U;

  std::uint64_t memory_budget = 0;
  // The node's share of the host's memory beyond memory_budget.
  std::uint64_t page_cache_size = 0;
  std::size_t sql_thread_count = 0;
  std::size_t storage_thread_count = 0;
  std::size_t background_thread_count = 0;
  std::shared_ptr<CacheLoan> cache_loan = std::make_shared<CacheLoan>();

  // The remainder of the budget is for connections, write-sets and the allocator's slack. The
  // caches borrow what those leave unused.
  [[nodiscard]] std::size_t get_storage_memory() const {
    return (memory_budget - fixed_memory_size) / 5 * 3;
  }
  [[nodiscard]] std::size_t get_write_memory() const { return memory_budget / 8; }
  [[nodiscard]] std::size_t get_query_memory() const { return memory_budget / 8; }
  // The most that any one queue or small cache may take.
  [[nodiscard]] std::size_t get_buffer_limit() const { return memory_budget / 32; }
};

// The least of this host's memory and the limits of the process's control groups and their
// ancestors, which are read from proc and sys under `root_directory`.
std::uint64_t read_memory_limit(const std::filesystem::path& root_directory);
// The processors that the process's affinity and the CPU quotas of those groups let it use.
std::size_t read_processor_limit(const std::filesystem::path& root_directory);

// The memory_budget of a node with `memory_size` bytes, which is one of `host_node_count`.
[[nodiscard]] std::uint64_t compute_default_budget(std::uint64_t memory_size,
                                                   std::size_t host_node_count);

// Fills unset settings from this host's memory and processors, control-group limits included,
// shared equally by `host_node_count` nodes.
NodeResources compute_resources(const NodeSettings& settings, std::size_t host_node_count);

}  // namespace quorate
