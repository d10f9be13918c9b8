#pragma once

#include <atomic>
#include <cstdint>

namespace quorate {

// The memory that the storage's caches hold beyond their share of the budget, while nothing else
// uses it. Thread-safe. See journal/row-cache.md.
struct CacheLoan {
  // Set by the storage.
  std::atomic<std::int64_t> borrowed_size = 0;
  // The bytes that requests will allocate as soon as the caches have returned enough.
  std::atomic<std::int64_t> awaited_size = 0;
};

}  // namespace quorate
