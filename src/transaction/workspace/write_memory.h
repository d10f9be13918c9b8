#pragma once

#include <algorithm>
#include <cstddef>
#include <filesystem>
#include <limits>
#include <mutex>

#include "transaction/transaction_client.h"

namespace quorate {

// The memory for the writes of a node's open transactions. One transaction at a time may go beyond
// it, so the largest one that is allowed does not depend on the memory budget. Others that find it
// full spill too, if their share covers what stays in memory. Thread-safe.
struct WriteMemoryPool {
  // The keys that a spilling transaction holds in memory. A larger tree would only miss the cache.
  [[nodiscard]] std::size_t get_max_spilling_tree_size() const {
    return std::min(capacity / 4, std::size_t{16} << 20U);
  }

  std::mutex mutex;
  std::size_t capacity = std::numeric_limits<std::size_t>::max();
  std::size_t used_size = 0;
  bool has_exempt_transaction = false;
  // If empty, the writes of the exempt transaction stay in memory, and no other spills.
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
    if (size >= charged_size_ + step_size && !is_spilling_ && !is_exempt_) [[unlikely]] {
      charge_pool(size, client);
    }
  }
  [[nodiscard]] bool is_spilling() const { return is_spilling_; }

 private:
  void charge_pool(std::size_t size, TransactionClient* client);
  [[nodiscard]] bool try_charge_pool(std::size_t size);

  WriteMemoryPool& pool_;
  std::size_t charged_size_ = 0;
  bool is_exempt_ = false;
  bool is_spilling_ = false;
};

}  // namespace quorate
