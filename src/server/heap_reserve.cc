#include "server/heap_reserve.h"

#include <algorithm>
#include <utility>

#include "common/page_population.h"
#include "runtime/thread_name.h"

namespace quorate {

HeapReserve::HeapReserve(std::function<void*()> map_block) : map_block_(std::move(map_block)) {
  sem_init(&empty_slots_, 0, block_count);
  thread_ = std::thread([this] { refill_blocks(); });
}

HeapReserve::~HeapReserve() {
  is_stopping_ = true;
  sem_post(&empty_slots_);
  thread_.join();
  sem_destroy(&empty_slots_);
}

void* HeapReserve::take_block() {
  for (std::atomic<void*>& slot : blocks_) {
    if (void* block = slot.exchange(nullptr)) {
      sem_post(&empty_slots_);
      return block;
    }
  }
  return nullptr;
}

void HeapReserve::refill_blocks() {
  set_thread_name("heap-reserve");
  while (!is_stopping_) {
    if (sem_wait(&empty_slots_) != 0 || is_stopping_) {
      continue;
    }
    void* block = map_block_();
    if (block == nullptr) {
      return;
    }
    populate_pages({static_cast<char*>(block), block_size});
    *std::ranges::find(blocks_, nullptr, [](const auto& slot) { return slot.load(); }) = block;
  }
}

}  // namespace quorate
