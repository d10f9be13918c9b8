#include "server/allocator.h"

#include <cstddef>
#include <fstream>

#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/types.h>
#include <unistd.h>

// Null in tests and under sanitizers, which do not link jemalloc.
extern "C" __attribute__((weak)) int mallctl(const char* name, void* old_value,
                                             std::size_t* old_size, void* new_value,
                                             std::size_t new_size);

// jemalloc reads this before main(), and cannot enable huge pages later. Most of a transaction's
// time is cache and TLB misses. An arena for each thread would cost 25 MiB.
extern "C" const char* const malloc_conf = "thp:always,metadata_thp:auto,narenas:16";

namespace quorate {
namespace {

// Below this, a partly used huge page for each thread is a large share of the budget.
constexpr std::uint64_t min_huge_page_budget = std::uint64_t{2} << 30U;
// The resident part of the program and its libraries.
constexpr std::uint64_t program_size = std::uint64_t{32} << 20U;

template <typename T>
void set_option(const char* name, T value) {
  if (const int error = mallctl(name, nullptr, nullptr, &value, sizeof(value)); error != 0) {
    spdlog::warn("cannot configure the allocator: option={} errno={}", name, error);
  }
}

// File mappings are left out, because spilled tables are among them and the kernel can evict those.
std::int64_t read_anonymous_memory_size() {
  std::int64_t mapped_page_count = 0;
  std::int64_t resident_page_count = 0;
  std::int64_t file_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count >> file_page_count;
  return (resident_page_count - file_page_count) * sysconf(_SC_PAGESIZE);
}

// Pages that the allocator keeps for reuse. The index 4096 means all arenas.
std::int64_t read_unused_page_count() {
  set_option("epoch", std::uint64_t{0});  // Refreshes the statistics.
  std::size_t page_count = 0;
  std::size_t size = sizeof(page_count);
  mallctl("stats.arenas.4096.pdirty", &page_count, &size, nullptr, 0);
  return static_cast<std::int64_t>(page_count);
}

}  // namespace

void configure_allocator(std::uint64_t memory_budget) {
  if (mallctl == nullptr) {
    return;
  }
  const bool is_large = memory_budget >= min_huge_page_budget;
  if (!is_large) {
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  }
  // Freed pages are kept this long, because faulting them in again is slow in a virtual machine.
  const ssize_t retention_milliseconds = is_large ? 60'000 : 1000;
  set_option("arenas.dirty_decay_ms", retention_milliseconds);
  set_option("arena.0.dirty_decay_ms", retention_milliseconds);
  // Otherwise whichever thread allocates next returns them, and an idle thread never does.
  set_option("max_background_threads", std::size_t{1});
  set_option("background_thread", true);
}

std::int64_t measure_free_memory(std::uint64_t memory_budget) {
  // The margin is for what queries and queues allocate between two measurements.
  const auto limit = static_cast<std::int64_t>(memory_budget - memory_budget / 8 - program_size);
  if (mallctl == nullptr) {
    return limit;
  }
  const std::int64_t resident_size = read_anonymous_memory_size();
  const std::int64_t used_size = resident_size - read_unused_page_count() * sysconf(_SC_PAGESIZE);
  if (resident_size > limit + static_cast<std::int64_t>(memory_budget / 32)) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
  }
  return limit - used_size;
}

}  // namespace quorate
