#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/discarded_ranges.h"
#include "storage/expiry_history.h"
#include "storage/key_hash.h"
#include "storage/memory_region.h"
#include "storage/snapshot.h"

namespace quorate {

// The latest flushed version of some rows of one database. Flushes write through it, so unlike
// a block cache it survives compactions. Each hash bucket has a small Bloom filter of the rows
// that it had no room for, so the cache also knows most absent keys. Thread-safe.
//
// A reader passes its snapshot's sequence number, and must have found no version of the key in
// its recent tables. The cache answers only if it holds no change after that snapshot.
class RowCache {
 public:
  explicit RowCache(std::size_t capacity);
  ~RowCache();

  void prefetch_bucket(KeyHash hash) const;
  // Nullopt if unknown. The row may have expired.
  [[nodiscard]] std::optional<RowVersion> find(std::string_view key, KeyHash hash,
                                               SequenceNumber snapshot, std::string* value);
  // Adds a row that the reader got from the database, if it can evict one that is seldom used.
  void fill(const StoredRow& row, SequenceNumber snapshot);

  // Evicts rows as necessary. The number of buckets stays that of the first capacity. One thread
  // at a time.
  void set_capacity(std::size_t capacity);
  // Visits a share of the buckets from bucket_index, and advances that. Returns true after the last
  // bucket; until then, readers must hide those rows.
  [[nodiscard]] bool remove_discarded_rows(const DiscardedRanges& discarded_ranges,
                                           std::size_t& bucket_index);

  // The remaining methods belong to one thread at a time, except that calls of write_rows() with
  // different keys may overlap.

  // Announces the changes through `sequence_number`. Then pass every
  // changed row to write_rows(), before any reader's recent tables lack it.
  void begin_flush(SequenceNumber sequence_number, ExpiryState expiry);
  // Replaces or removes cached rows. Adds others only while a quarter of the capacity is free.
  void write_rows(std::span<const StoredRow> rows);
  // Call once write_rows() has received every row of the database.
  void mark_loaded() { is_loaded_ = true; }

  [[nodiscard]] std::size_t get_capacity() const { return row_capacity_; }
  // The part of any capacity that the buckets take.
  [[nodiscard]] std::size_t get_bucket_memory_size() const { return region_.get_size(); }
  [[nodiscard]] std::size_t get_memory_usage() const {
    return region_.get_size() + row_memory_usage_;
  }

 private:
  struct Entry;
  struct Bucket;
  struct Location;

  [[nodiscard]] Location locate_hash(KeyHash hash) const;
  void write_row(const Location& location, const StoredRow& row);
  void store_entry(const Location& location, std::size_t slot, const StoredRow& row);
  void free_entry(Bucket& bucket, std::size_t slot);
  void age_entry(Bucket& bucket, std::size_t slot);
  void make_room_for(const StoredRow& row);
  void evict_entry(Bucket& bucket, std::size_t slot);
  void evict_heap_regions(double share);
  [[nodiscard]] bool has_room_for(const StoredRow& row) const;

  MemoryRegion region_;
  std::span<Bucket> buckets_;
  std::atomic<std::size_t> row_capacity_ = 0;
  std::atomic<SequenceNumber> sequence_number_{};
  std::atomic<bool> is_loaded_ = false;
  alignas(64) ExpiryState expiry_;
  // Of the prefix of region_ that has huge pages.
  std::size_t collapsed_size_ = 0;
  // Since the last evict_heap_regions().
  std::size_t peak_row_memory_usage_ = 0;
  std::atomic<std::size_t> eviction_bucket_index_ = 0;
  std::atomic<std::size_t> row_memory_usage_ = 0;
};

// Passes `rows` through, and writes those not discarded to `cache` by the time it returns null.
// It is faster with has_stable_views, if the views of `rows` stay valid. `cache` and
// `discarded_ranges` must outlive the result.
std::unique_ptr<RowIterator> write_through_cache(std::unique_ptr<RowIterator> rows, RowCache& cache,
                                                 const DiscardedRanges& discarded_ranges,
                                                 bool has_stable_views);

}  // namespace quorate
