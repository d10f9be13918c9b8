#pragma once

#include <cstddef>
#include <filesystem>
#include <limits>
#include <mutex>

#include "transaction/transaction_client.h"

namespace quorate {

// The memory for the writes of a node's open transactions. One transaction at a time may go beyond
// it, so the largest one that is allowed does not depend on the memory budget. Thread-safe.
struct WriteMemoryPool {
  std::mutex mutex;
  std::size_t capacity = std::numeric_limits<std::size_t>::max();
  std::size_t used_size = 0;
  // The part of used_size that try_reserve_workspace() has reserved.
  std::size_t workspace_size = 0;
  // The part of used_size that BatchMemory has reserved.
  std::size_t batch_size = 0;
  bool has_exempt_transaction = false;
  // For the writes of the exempt transaction. If empty, they stay in memory.
  std::filesystem::path spill_directory;
};

// One transaction's share of a pool, returned on destruction.
class WriteMemoryCharge {
 public:
  // Less than this is not counted, so small transactions never touch the pool.
  static constexpr std::size_t step_size = std::size_t{256} << 10U;

  explicit WriteMemoryCharge(WriteMemoryPool& pool) : pool_(pool) {}
  ~WriteMemoryCharge();
  WriteMemoryCharge(const WriteMemoryCharge&) = delete;
  WriteMemoryCharge& operator=(const WriteMemoryCharge&) = delete;

  // In a fiber, waits up to 10 seconds for other transactions to end. Throws WriteMemoryError.
  void grow_to(std::size_t size, TransactionClient* client) {
    if (size >= charged_size_ + step_size && !is_exempt_) [[unlikely]] {
      charge_pool(size, client);
    }
  }
  [[nodiscard]] bool is_exempt() const { return is_exempt_; }

 private:
  void charge_pool(std::size_t size, TransactionClient* client);
  [[nodiscard]] bool try_charge_pool(std::size_t size);

  WriteMemoryPool& pool_;
  std::size_t charged_size_ = 0;
  bool is_exempt_ = false;
};

// Memory of a pool that its user can do without, returned on destruction. It never waits.
class OptionalWriteMemory {
 public:
  OptionalWriteMemory() = default;
  ~OptionalWriteMemory();
  OptionalWriteMemory(const OptionalWriteMemory&) = delete;
  OptionalWriteMemory& operator=(const OptionalWriteMemory&) = delete;

  // For rows, which may stay until the commit. Fails beyond half of the pool, without workspaces.
  [[nodiscard]] bool try_reserve(WriteMemoryPool& pool, std::size_t size);
  // For a thread's brief use. Fails beyond three eighths of the pool for all workspaces, or seven
  // eighths for everything.
  [[nodiscard]] bool try_reserve_workspace(WriteMemoryPool& pool, std::size_t size);

 private:
  WriteMemoryPool* pool_ = nullptr;
  std::size_t size_ = 0;
  std::size_t workspace_size_ = 0;
};

// Memory of a pool for what a batch records about its rows, returned on destruction. It never
// waits. All batches together get half of the pool, at the expense of writes, which can spill.
class BatchMemory {
 public:
  // A null `pool` has no limit.
  explicit BatchMemory(WriteMemoryPool* pool) : pool_(pool) {}
  ~BatchMemory();
  BatchMemory(const BatchMemory&) = delete;
  BatchMemory& operator=(const BatchMemory&) = delete;

  // Less than WriteMemoryCharge::step_size is not counted.
  [[nodiscard]] bool try_grow_to(std::size_t size) {
    return size < size_ + WriteMemoryCharge::step_size || try_charge_pool(size);
  }

 private:
  [[nodiscard]] bool try_charge_pool(std::size_t size);

  WriteMemoryPool* pool_;
  std::size_t size_ = 0;
};

}  // namespace quorate
