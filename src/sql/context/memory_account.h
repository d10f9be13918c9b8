#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "sql/context/statement_context.h"

namespace quorate::sql {

// The bytes that one execution has materialized. Not thread-safe.
class MemoryAccount {
 public:
  MemoryAccount() = default;
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount() { close(); }

  void open(const StatementContext& context);
  // Returns everything to the node's pool.
  void close();

  // Throws 53200 above the statement's limit or the node's.
  void add_bytes(std::size_t byte_count) {
    used_byte_count_ += byte_count;
    if (used_byte_count_ > reserved_byte_count_) [[unlikely]] {
      extend_reservation();
    }
  }
  void remove_bytes(std::size_t byte_count) { used_byte_count_ -= byte_count; }
  [[nodiscard]] std::size_t get_used_byte_count() const { return used_byte_count_; }

  [[nodiscard]] bool is_scarce() const {
    return used_byte_count_ > std::min(spill_threshold_, limit_ / 2);
  }
  // Whether a structure that holds `byte_count` bytes should stop growing in memory.
  [[nodiscard]] bool should_spill(std::size_t byte_count) const {
    return used_byte_count_ > spill_threshold_ && byte_count > min_spill_size_;
  }
  // Whether a new array of `byte_count` bytes belongs in a temporary file. Arrays stay in memory
  // longer than rows, because they are smaller and read more often.
  [[nodiscard]] bool should_map(std::size_t byte_count) const {
    return (used_byte_count_ + byte_count) / 3 > spill_threshold_ / 2 &&
           byte_count > min_spill_size_;
  }

 private:
  void extend_reservation();

  QueryMemoryPool* pool_ = nullptr;
  std::size_t limit_ = 0;
  std::size_t spill_threshold_ = 0;
  std::size_t min_spill_size_ = 0;
  std::size_t used_byte_count_ = 0;
  std::size_t reserved_byte_count_ = 0;
  std::size_t pooled_byte_count_ = 0;
};

// One structure's share of an account.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryAccount& account) : account_(account) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { clear(); }

  void add_bytes(std::size_t byte_count) {
    byte_count_ += byte_count;
    account_.add_bytes(byte_count);
  }
  void clear() {
    account_.remove_bytes(byte_count_);
    byte_count_ = 0;
  }
  // Precondition: both belong to one account.
  void take_bytes(MemoryCharge& other) { byte_count_ += std::exchange(other.byte_count_, 0); }
  [[nodiscard]] bool should_spill() const { return account_.should_spill(byte_count_); }

 private:
  MemoryAccount& account_;
  std::size_t byte_count_ = 0;
};

}  // namespace quorate::sql
