#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <functional>
#include <thread>

#include <semaphore.h>

namespace quorate {

// Blocks for a growing heap, whose pages a background thread has already faulted in. The first
// touch of a huge page takes milliseconds if the kernel must compact memory or a hypervisor must
// back it, and an event loop would stall all of its clients that long. Thread-safe. See
// journal/evening-peak.md.
class HeapReserve {
 public:
  static constexpr std::size_t block_size = std::size_t{4} << 20U;
  static constexpr std::size_t block_count = 8;

  // `map_block` returns block_size zeroed bytes, or null, which ends the refilling.
  explicit HeapReserve(std::function<void*()> map_block);
  // Does not unmap the remaining blocks.
  ~HeapReserve();

  // Neither blocks nor allocates. Returns null if no block is ready.
  [[nodiscard]] void* take_block();

 private:
  void refill_blocks();

  std::function<void*()> map_block_;
  std::array<std::atomic<void*>, block_count> blocks_{};
  // Not std::counting_semaphore, which loses wake-ups in libstdc++ 12.
  sem_t empty_slots_{};
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace quorate
