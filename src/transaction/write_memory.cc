#include "transaction/write_memory.h"

#include <utility>

#include <fmt/format.h>

#include "transaction/errors.h"

namespace quorate {

WriteMemoryCharge::~WriteMemoryCharge() {
  if (charged_size_ > 0 || is_exempt_) {
    const std::scoped_lock lock(pool_.mutex);
    pool_.used_size -= charged_size_;
    pool_.has_exempt_transaction &= !is_exempt_;
  }
}

void WriteMemoryCharge::charge_pool(std::size_t size) {
  const std::scoped_lock lock(pool_.mutex);
  if (pool_.used_size - charged_size_ + size <= pool_.capacity) {
    pool_.used_size += size - std::exchange(charged_size_, size);
  } else if (!std::exchange(pool_.has_exempt_transaction, true)) {
    is_exempt_ = true;
    pool_.used_size -= std::exchange(charged_size_, 0);
  } else {
    throw WriteMemoryError(
        fmt::format("concurrent large transactions have used this node's {} MiB of memory for "
                    "uncommitted writes; retry when they have ended, or raise memory_budget",
                    pool_.capacity >> 20U));
  }
}

}  // namespace quorate
