#include "server/allocator.h"

#include <cstddef>
#include <fstream>
#include <span>

#include <jemalloc/jemalloc.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/types.h>
#include <unistd.h>

#include "server/heap_reserve.h"

// Null in tests and under sanitizers, which do not link jemalloc.
#pragma weak mallctl

// jemalloc reads this before main(), and cannot enable huge pages later. Most of a transaction's
// time is cache and TLB misses. An arena for each thread would cost 25 MiB.
const char* malloc_conf = "thp:always,metadata_thp:auto,narenas:16";

namespace quorate {
namespace {

// Below this, a partly used huge page for each thread is a large share of the budget.
constexpr std::uint64_t min_huge_page_budget = std::uint64_t{2} << 30U;
constexpr std::size_t huge_page_size = std::size_t{2} << 20U;
// The resident part of the program and its libraries.
constexpr std::uint64_t program_size = std::uint64_t{32} << 20U;

template <typename T>
void set_option(const char* name, T value) {
  const auto bytes = std::as_writable_bytes(std::span(&value, 1));
  if (const int error = mallctl(name, nullptr, nullptr, bytes.data(), bytes.size()); error != 0) {
    spdlog::warn("cannot configure the allocator: option={} errno={}", name, error);
  }
}

template <typename T>
T get_option(const char* name) {
  T value{};
  const auto bytes = std::as_writable_bytes(std::span(&value, 1));
  std::size_t size = bytes.size();
  mallctl(name, bytes.data(), &size, nullptr, 0);
  return value;
}

// Makes the arenas grow by the blocks of a HeapReserve, which is never destroyed.
void install_heap_reserve() {
  static extent_hooks_t* const default_hooks = get_option<extent_hooks_t*>("arena.0.extent_hooks");
  static HeapReserve& reserve = *new HeapReserve([] {
    bool is_zeroed = true;
    bool is_committed = true;
    return default_hooks->alloc(default_hooks, nullptr, HeapReserve::block_size, huge_page_size,
                                &is_zeroed, &is_committed, 0);
  });
  static extent_hooks_t hooks = [] {
    extent_hooks_t result = *default_hooks;
    result.alloc = [](extent_hooks_t*, void* address, std::size_t size, std::size_t alignment,
                      bool* is_zeroed, bool* is_committed, unsigned arena_index) {
      if (address == nullptr && size == HeapReserve::block_size && alignment <= huge_page_size) {
        if (void* block = reserve.take_block()) {
          *is_zeroed = *is_committed = true;
          return block;
        }
      }
      return default_hooks->alloc(default_hooks, address, size, alignment, is_zeroed, is_committed,
                                  arena_index);
    };
    // The default hook initializes the cache of a thread that has only freed memory. That locks the
    // arena which the caller has locked. On Linux it permits every merge too.
    result.merge = [](extent_hooks_t*, void*, std::size_t, void*, std::size_t, bool, unsigned) {
      return false;
    };
    return result;
  }();
  for (unsigned index = 0; index < get_option<unsigned>("opt.narenas"); ++index) {
    set_option(fmt::format("arena.{}.extent_hooks", index).c_str(), &hooks);
    set_option(fmt::format("arena.{}.retain_grow_limit", index).c_str(), HeapReserve::block_size);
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
  return static_cast<std::int64_t>(get_option<std::size_t>("stats.arenas.4096.pdirty"));
}

}  // namespace

void configure_allocator(std::uint64_t memory_budget) {
  if (mallctl == nullptr) {
    return;
  }
  const bool is_large = memory_budget >= min_huge_page_budget;
  if (is_large) {
    install_heap_reserve();
  } else {
    prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  }
  // Freed pages are kept this long, because faulting them in again is slow in a virtual machine.
  // Bulk writes leave about 80 MB of them a second, which a small budget cannot hold.
  const auto retention_milliseconds =
      static_cast<ssize_t>(is_large ? 60'000 : 1000 * memory_budget / min_huge_page_budget);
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
    release_unused_pages();
  }
  return limit - used_size;
}

void release_unused_pages() {
  if (mallctl != nullptr) {
    mallctl("arena.4096.purge", nullptr, nullptr, nullptr, 0);
  }
}

}  // namespace quorate
