#include "transaction/workspace/write_memory.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include <fmt/format.h>

#include "runtime/fiber.h"
#include "transaction/errors.h"

namespace quorate {

WriteMemoryCharge::~WriteMemoryCharge() {
  if (charged_size_ > 0 || is_exempt_) {
    const std::scoped_lock lock(pool_.mutex);
    pool_.used_size -= charged_size_;
    pool_.has_exempt_transaction &= !is_exempt_;
  }
}

bool WriteMemoryCharge::try_charge_pool(std::size_t size) {
  const std::scoped_lock lock(pool_.mutex);
  if (pool_.used_size - charged_size_ + size <= pool_.capacity) {
    pool_.used_size += size - std::exchange(charged_size_, size);
    return true;
  }
  is_exempt_ = !std::exchange(pool_.has_exempt_transaction, true);
  if (is_exempt_) {
    pool_.used_size -= std::exchange(charged_size_, 0);
  }
  return is_exempt_;
}

// The exempt transaction never waits here, so waiters cannot deadlock.
void WriteMemoryCharge::charge_pool(std::size_t size, TransactionClient* client) {
  constexpr Duration poll_interval = std::chrono::milliseconds(5);
  constexpr Duration timeout = std::chrono::seconds(10);
  for (Duration wait{0}; !try_charge_pool(size); wait += poll_interval) {
    if (wait >= timeout || get_current_fiber() == nullptr) {
      throw WriteMemoryError(
          fmt::format("concurrent large transactions have used this node's {} MiB of memory for "
                      "uncommitted writes; retry when they have ended, or raise memory_budget",
                      pool_.capacity >> 20U));
    }
    if (client != nullptr && client->is_interrupted()) {
      client->throw_interruption();
    }
    sleep_for(poll_interval);
  }
}

OptionalWriteMemory::~OptionalWriteMemory() {
  if (pool_ != nullptr) {
    const std::scoped_lock lock(pool_->mutex);
    pool_->used_size -= size_;
    pool_->workspace_size -= workspace_size_;
  }
}

bool OptionalWriteMemory::try_reserve(WriteMemoryPool& pool, std::size_t size) {
  const std::scoped_lock lock(pool.mutex);
  if (pool.used_size - pool.workspace_size + size > pool.capacity / 2) {
    return false;
  }
  pool_ = &pool;
  pool.used_size += size;
  size_ += size;
  return true;
}

bool OptionalWriteMemory::try_reserve_workspace(WriteMemoryPool& pool, std::size_t size) {
  const std::scoped_lock lock(pool.mutex);
  if (pool.workspace_size + size > pool.capacity / 8 * 3 ||
      pool.used_size + size > pool.capacity / 8 * 7) {
    return false;
  }
  pool_ = &pool;
  pool.used_size += size;
  size_ += size;
  pool.workspace_size += size;
  workspace_size_ += size;
  return true;
}

BatchMemory::~BatchMemory() {
  if (size_ > 0) {
    const std::scoped_lock lock(pool_->mutex);
    pool_->used_size -= size_;
    pool_->batch_size -= size_;
  }
}

// If used_size then exceeds the capacity, the next charge of writes waits or begins to spill.
bool BatchMemory::try_charge_pool(std::size_t size) {
  if (pool_ == nullptr) {
    return true;
  }
  const std::scoped_lock lock(pool_->mutex);
  const std::size_t added_size = size - size_;
  // Its users keep 32-bit offsets.
  if (pool_->batch_size + added_size > std::min<std::size_t>(pool_->capacity / 2, INT32_MAX)) {
    return false;
  }
  pool_->used_size += added_size;
  pool_->batch_size += added_size;
  size_ = size;
  return true;
}

}  // namespace quorate
