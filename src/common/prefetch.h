#pragma once

#include <cstddef>
#include <cstdint>

namespace quorate {

inline constexpr std::size_t cache_line_size = 64;

// Starts to load the cache lines of `size` bytes, so that their misses overlap. Any address will
// do.
inline void prefetch_bytes(const void* address, std::size_t size) {
  const auto begin = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = begin & ~(cache_line_size - 1); line < begin + size;
       line += cache_line_size) {
    __builtin_prefetch(reinterpret_cast<const void*>(line));  // NOLINT(performance-no-int-to-ptr)
  }
}

}  // namespace quorate
