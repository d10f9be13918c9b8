#include "sql/context/memory_account.h"

#include <algorithm>

namespace quorate::sql {
namespace {

constexpr std::size_t reservation_step = std::size_t{256} << 10U;

}  // namespace

void MemoryAccount::open(const StatementContext& context) {
  pool_ = context.memory_pool;
  limit_ = context.memory_limit;
  // The other half is for hash indexes and for what cannot spill: accumulators and I/O buffers.
  spill_threshold_ = context.temporary_directory.empty() ? SIZE_MAX : limit_ / 2;
  min_spill_size_ = limit_ / 64;
  reserved_byte_count_ = std::min(reservation_step, limit_);
}

void MemoryAccount::close() {
  if (pooled_byte_count_ > 0) {
    pool_->used_byte_count -= pooled_byte_count_;
    pooled_byte_count_ = 0;
  }
}

void MemoryAccount::extend_reservation() {
  if (used_byte_count_ > limit_) {
    throw SqlError(SqlState::out_of_memory, "out of memory")
        .with_detail(fmt::format("The statement needs more than its limit of {} bytes.", limit_));
  }
  const std::size_t step =
      std::min(used_byte_count_ + reservation_step, limit_) - reserved_byte_count_;
  reserved_byte_count_ += step;
  if (pool_ == nullptr) {
    return;
  }
  pooled_byte_count_ += step;
  const std::size_t pool_usage = pool_->used_byte_count += step;
  if (pool_usage > pool_->capacity) {
    throw SqlError(SqlState::out_of_memory, "out of memory")
        .with_detail(fmt::format("The node's running statements need more than their shared limit "
                                 "of {} bytes.",
                                 pool_->capacity));
  }
  if (pool_usage > pool_->capacity / 2 && spill_threshold_ != SIZE_MAX) {
    spill_threshold_ = std::min(spill_threshold_, used_byte_count_);
    min_spill_size_ = std::min(min_spill_size_, reservation_step);
  }
}

}  // namespace quorate::sql
