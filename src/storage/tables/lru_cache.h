#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "common/prefetch.h"

namespace quorate::tables {

// Keeps the most recently used values within a number of bytes. An evicted value lives on while a
// reader holds it. `Value` has get_memory_size(). Thread-safe.
template <typename Key, typename Value, std::size_t shard_count>
class LruCache {
 public:
  // Null if absent.
  std::shared_ptr<const Value> find(const Key& key) {
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    const auto position = shard.positions.find(key);
    if (position == shard.positions.end()) {
      return nullptr;
    }
    ++shard.hit_count;
    shard.entries.splice(shard.entries.end(), shard.entries, position->second);
    return position->second->value;
  }
  // Does nothing if `key` is present.
  void insert(const Key& key, std::shared_ptr<const Value> value) {
    const std::size_t size = value->get_memory_size() + entry_overhead;
    // Allocated and freed outside the lock.
    Entries detached;
    detached.push_back({key, std::move(value), size});
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    if (shard.positions.emplace(key, detached.begin()).second) {
      shard.entries.splice(shard.entries.end(), detached);
      shard.size += size;
      evict_entries(shard, detached);
    }
  }
  void erase(const Key& key) {
    Entries detached;
    Shard& shard = get_shard(key);
    const std::scoped_lock lock(shard.mutex);
    if (const auto position = shard.positions.find(key); position != shard.positions.end()) {
      detach_entry(shard, position->second, detached);
    }
  }
  void set_capacity(std::size_t capacity) {
    shard_capacity_ = capacity / shard_count;
    for (Shard& shard : shards_) {
      Entries detached;
      const std::scoped_lock lock(shard.mutex);
      evict_entries(shard, detached);
    }
  }
  [[nodiscard]] std::size_t get_shard_capacity() const { return shard_capacity_; }
  [[nodiscard]] std::size_t get_memory_size() const { return sum_shards(&Shard::size); }
  [[nodiscard]] std::size_t get_hit_count() const { return sum_shards(&Shard::hit_count); }

 private:
  static constexpr std::size_t entry_overhead = 160;

  struct Entry {
    Key key;
    std::shared_ptr<const Value> value;
    std::size_t size;
  };
  using Entries = std::list<Entry>;
  struct alignas(cache_line_size) Shard {
    mutable std::mutex mutex;
    // Least recently used first.
    Entries entries;
    absl::flat_hash_map<Key, typename Entries::iterator> positions;
    std::size_t size = 0;
    std::size_t hit_count = 0;
  };

  [[nodiscard]] std::size_t sum_shards(std::size_t Shard::* member) const {
    std::size_t sum = 0;
    for (const Shard& shard : shards_) {
      const std::scoped_lock lock(shard.mutex);
      sum += shard.*member;
    }
    return sum;
  }
  Shard& get_shard(const Key& key) { return shards_[(absl::HashOf(key) >> 40U) % shard_count]; }
  static void detach_entry(Shard& shard, typename Entries::iterator entry, Entries& detached) {
    shard.size -= entry->size;
    shard.positions.erase(entry->key);
    detached.splice(detached.end(), shard.entries, entry);
  }
  // Keeps the newest entry, even if it exceeds the capacity.
  void evict_entries(Shard& shard, Entries& detached) {
    while (shard.size > shard_capacity_ && shard.entries.size() > 1) {
      detach_entry(shard, shard.entries.begin(), detached);
    }
  }

  std::array<Shard, shard_count> shards_;
  std::atomic<std::size_t> shard_capacity_ = 0;
};

}  // namespace quorate::tables
