#include "storage/row_cache.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <thread>
#include <utility>

#include "common/prefetch.h"
#include "storage/staged_mutations.h"

namespace quorate {
namespace {

constexpr std::size_t slots_per_bucket = 6;
constexpr std::size_t no_slot = slots_per_bucket;
constexpr std::size_t capacity_per_bucket = 512;
// Part of a slot's tag: its row has a deadline.
constexpr std::uint8_t expiry_flag = 0x80;
constexpr std::size_t max_row_size = 4096;
constexpr std::uint8_t max_use_count = 7;
constexpr std::size_t max_prefetched_size = 256;
// Several times the size of the slabs in which an allocator keeps objects of one size.
constexpr std::size_t heap_region_size = std::size_t{256} << 10U;
// The cache misses of this many writes overlap.
constexpr std::size_t write_group_size = 32;

std::size_t get_row_size(const StoredRow& row) {
  return row.key.size() + row.value.size();
}

// Every staged commit discards its fragments, and removing a cached one would take a sweep of all
// buckets.
bool is_cacheable(const StoredRow& row) {
  return get_row_size(row) <= max_row_size && !row.key.starts_with(fragment_key_prefix);
}

class WriteThroughIterator final : public RowIterator {
 public:
  WriteThroughIterator(std::unique_ptr<RowIterator> rows, RowCache& cache,
                       const DiscardedRanges& discarded_ranges, bool has_stable_views)
      : rows_(std::move(rows)),
        cache_(cache),
        discarded_ranges_(discarded_ranges),
        has_stable_views_(has_stable_views) {}

  const StoredRow* read_next() override {
    constexpr std::size_t max_copied_size = 4096;
    const StoredRow* row = rows_->read_next();
    if (row != nullptr) {
      // A failed flush may have cached a version that was written after the discard.
      if (row->version.is_present() && discarded_ranges_.hides_row(*row)) {
        return row;
      }
      pending_rows_.push_back(*row);
    }
    if (row == nullptr || pending_rows_.size() == write_group_size ||
        row->value.size() > max_copied_size) {
      cache_.write_rows(pending_rows_);
      pending_rows_.clear();
    } else if (!has_stable_views_) {
      const std::string_view copy =
          copies_[pending_rows_.size()].assign(row->key).append(row->value);
      pending_rows_.back().key = copy.substr(0, row->key.size());
      pending_rows_.back().value = copy.substr(row->key.size());
    }
    return row;
  }
  [[nodiscard]] absl::Status get_status() const override { return rows_->get_status(); }

 private:
  std::unique_ptr<RowIterator> rows_;
  RowCache& cache_;
  const DiscardedRanges& discarded_ranges_;
  bool has_stable_views_;
  std::vector<StoredRow> pending_rows_;
  // The bytes of pending_rows_, unless has_stable_views_.
  std::array<std::string, write_group_size> copies_;
};

}  // namespace

// The key and the value follow it.
struct RowCache::Entry {
  RowVersion version;
  std::uint16_t key_size;
  std::uint16_t value_size;
  // Rises with reads and with writes, which predict reads. Falls when another row needs room.
  std::uint8_t use_count;

  // Includes an allocator's typical rounding.
  static std::size_t get_charge(std::size_t row_size) {
    return (sizeof(Entry) + row_size) * 9 / 8 + 8;
  }
  void count_use() { use_count += use_count < max_use_count ? 1 : 0; }
  [[nodiscard]] char* get_bytes() { return reinterpret_cast<char*>(this + 1); }
  [[nodiscard]] StoredRow get_row() {
    return {{get_bytes(), key_size}, {get_bytes() + key_size, value_size}, version};
  }
};

// One cache line, valid when zeroed. It is its own spin lock.
struct alignas(64) RowCache::Bucket {
  bool is_locked;
  std::array<std::uint8_t, slots_per_bucket> tags;
  // Passes every key whose live row belongs here and is not here.
  std::uint64_t missing_key_filter;
  std::array<Entry*, slots_per_bucket> entries;

  void lock() {
    while (std::atomic_ref(is_locked).exchange(true, std::memory_order_acquire)) {
      std::this_thread::yield();
    }
  }
  void unlock() { std::atomic_ref(is_locked).store(false, std::memory_order_release); }
  [[nodiscard]] std::size_t find_slot(const auto& matches) const {
    std::size_t slot = 0;
    while (slot < slots_per_bucket && !matches(slot)) {
      ++slot;
    }
    return slot;
  }
  [[nodiscard]] std::size_t find_free_slot() const {
    return find_slot([this](std::size_t slot) { return entries[slot] == nullptr; });
  }
};

struct RowCache::Location {
  Bucket* bucket = nullptr;
  KeyHash hash;

  // Not zero, which marks a free slot.
  [[nodiscard]] std::uint8_t get_tag() const { return std::max(hash.get_tag() & ~expiry_flag, 1); }
  [[nodiscard]] bool matches_tag(std::size_t slot) const {
    return (bucket->tags[slot] & ~expiry_flag) == get_tag();
  }
  [[nodiscard]] std::size_t find_key(std::string_view key) const {
    return bucket->find_slot([&](std::size_t slot) {
      if (!matches_tag(slot)) {
        return false;
      }
      prefetch_bytes(bucket->entries[slot], max_prefetched_size);
      return bucket->entries[slot]->get_row().key == key;
    });
  }
};

RowCache::RowCache(std::size_t capacity)
    : region_(std::max<std::size_t>(capacity / capacity_per_bucket, 1) * sizeof(Bucket),
              /*uses_huge_pages=*/false),
      buckets_(reinterpret_cast<Bucket*>(region_.get_data()), region_.get_size() / sizeof(Bucket)) {
  set_capacity(capacity);
}

RowCache::~RowCache() {
  for (auto bucket = buckets_.begin(); row_memory_usage_ > 0; ++bucket) {
    for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
      free_entry(*bucket, slot);
    }
  }
}

void RowCache::set_capacity(std::size_t capacity) {
  row_capacity_ = capacity - std::min(capacity, region_.get_size());
  peak_row_memory_usage_ = std::max(peak_row_memory_usage_, row_memory_usage_.load());
  if (peak_row_memory_usage_ > row_capacity_ + std::max(row_capacity_ / 8, 16 * heap_region_size)) {
    evict_heap_regions(1 - static_cast<double>(row_capacity_) /
                               static_cast<double>(peak_row_memory_usage_));
    peak_row_memory_usage_ = row_capacity_;
  }
  while (row_memory_usage_ > row_capacity_) {
    Bucket& bucket = buckets_[eviction_bucket_index_++ % buckets_.size()];
    const std::scoped_lock lock(bucket);
    for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
      if (bucket.entries[slot] != nullptr) {
        age_entry(bucket, slot);
      }
    }
  }
  // By now every page of buckets has been touched, so huge pages cost no more memory. Copying
  // them in one call would take a processor on all nodes at the same time.
  constexpr std::size_t collapse_step_size = std::size_t{4} << 20U;
  if (row_memory_usage_ > region_.get_size() / 8 && collapsed_size_ < region_.get_size()) {
    region_.collapse_to_huge_pages(collapsed_size_, collapse_step_size);
    collapsed_size_ += collapse_step_size;
  }
}

// Evicting the least used rows would leave some row in nearly every page, and free no memory.
void RowCache::evict_heap_regions(double share) {
  const std::size_t seed = eviction_bucket_index_++;
  const auto threshold = static_cast<std::size_t>(share * 1024);
  for (Bucket& bucket : buckets_) {
    const std::scoped_lock lock(bucket);
    for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
      // The multiplier spreads consecutive regions evenly.
      const auto region = reinterpret_cast<std::uintptr_t>(bucket.entries[slot]) / heap_region_size;
      if ((region + seed) * 633 % 1024 < threshold) {
        evict_entry(bucket, slot);
      }
    }
  }
}

RowCache::Location RowCache::locate_hash(KeyHash hash) const {
  return {&buckets_[hash.get_index(buckets_.size())], hash};
}

void RowCache::prefetch_bucket(KeyHash hash) const {
  __builtin_prefetch(locate_hash(hash).bucket, 1);
}

bool RowCache::has_room_for(const StoredRow& row) const {
  return row_memory_usage_.load(std::memory_order_relaxed) + Entry::get_charge(get_row_size(row)) <=
         row_capacity_;
}

void RowCache::free_entry(Bucket& bucket, std::size_t slot) {
  if (Entry* entry = bucket.entries[slot]; entry != nullptr) {
    row_memory_usage_ -= Entry::get_charge(get_row_size(entry->get_row()));
    operator delete(entry);
    bucket.entries[slot] = nullptr;
    bucket.tags[slot] = 0;
  }
}

void RowCache::evict_entry(Bucket& bucket, std::size_t slot) {
  if (Entry* entry = bucket.entries[slot]; entry != nullptr) {
    bucket.missing_key_filter |= KeyHash(entry->get_row().key).get_filter_mask();
    free_entry(bucket, slot);
  }
}

void RowCache::age_entry(Bucket& bucket, std::size_t slot) {
  if (bucket.entries[slot]->use_count-- == 0) {
    evict_entry(bucket, slot);
  }
}

// A clock over all buckets. Each miss advances it by about one row of its own size, so a row stays
// while it is used more often than the cache's contents are missed. See journal/row-cache.md.
void RowCache::make_room_for(const StoredRow& row) {
  constexpr int max_bucket_count = 64;
  std::size_t aged_size = 0;
  for (int count = 0;
       count < max_bucket_count && aged_size < get_row_size(row) && !has_room_for(row); ++count) {
    Bucket& bucket = buckets_[eviction_bucket_index_++ % buckets_.size()];
    const std::scoped_lock lock(bucket);
    for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
      if (bucket.entries[slot] != nullptr) {
        aged_size += get_row_size(bucket.entries[slot]->get_row());
        age_entry(bucket, slot);
      }
    }
  }
}

// Precondition: the slot is free, or holds a row of the same size.
void RowCache::store_entry(const Location& location, std::size_t slot, const StoredRow& row) {
  Entry*& entry = location.bucket->entries[slot];
  if (entry == nullptr) {
    entry = new (operator new(sizeof(Entry) + get_row_size(row))) Entry{};
    row_memory_usage_ += Entry::get_charge(get_row_size(row));
  }
  *entry = {row.version, static_cast<std::uint16_t>(row.key.size()),
            static_cast<std::uint16_t>(row.value.size()), entry->use_count};
  std::ranges::copy(row.value, std::ranges::copy(row.key, entry->get_bytes()).out);
  location.bucket->tags[slot] =
      location.get_tag() | (row.version.expiry != no_expiry ? expiry_flag : 0);
}

std::optional<RowVersion> RowCache::find(std::string_view key, KeyHash hash,
                                         SequenceNumber snapshot, std::string* value) {
  const Location location = locate_hash(hash);
  Bucket& bucket = *location.bucket;
  const std::scoped_lock lock(bucket);
  if (sequence_number_.load() > snapshot) {
    return std::nullopt;
  }
  const std::size_t slot = location.find_key(key);
  if (slot == no_slot) {
    return is_loaded_ && !hash.passes_filter(bucket.missing_key_filter)
               ? std::optional(RowVersion{})
               : std::nullopt;
  }
  bucket.entries[slot]->count_use();
  const StoredRow row = bucket.entries[slot]->get_row();
  if (value != nullptr) {
    value->assign(row.value);
  }
  return row.version;
}

void RowCache::fill(const StoredRow& row, SequenceNumber snapshot) {
  if (!is_cacheable(row)) {
    return;
  }
  make_room_for(row);
  const Location location = locate_hash(KeyHash(row.key));
  Bucket& bucket = *location.bucket;
  const std::scoped_lock lock(bucket);
  if (sequence_number_.load() > snapshot || location.find_key(row.key) != no_slot) {
    return;
  }
  for (std::size_t slot = 0; slot < slots_per_bucket && bucket.find_free_slot() == no_slot;
       ++slot) {
    age_entry(bucket, (slot + location.get_tag()) % slots_per_bucket);
  }
  if (const std::size_t slot = bucket.find_free_slot(); slot != no_slot && has_room_for(row)) {
    store_entry(location, slot, row);
  }
}

void RowCache::begin_flush(SequenceNumber sequence_number, ExpiryState expiry) {
  sequence_number_ = std::max(sequence_number_.load(), sequence_number);
  expiry_ = std::move(expiry);
}

bool RowCache::remove_discarded_rows(const DiscardedRanges& discarded_ranges,
                                     std::size_t& bucket_index) {
  // All buckets at once would take a processor for seconds, on all nodes at the same time.
  constexpr std::size_t max_step_count = 128;
  constexpr std::size_t min_step_bucket_count = 65'536;
  const std::size_t end_index = std::min(
      buckets_.size(),
      bucket_index + std::max(min_step_bucket_count, buckets_.size() / max_step_count + 1));
  for (; bucket_index < end_index; ++bucket_index) {
    Bucket& bucket = buckets_[bucket_index];
    const std::scoped_lock lock(bucket);
    for (const Entry* entry : bucket.entries) {
      __builtin_prefetch(entry);
    }
    for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
      if (bucket.entries[slot] != nullptr &&
          discarded_ranges.hides_row(bucket.entries[slot]->get_row())) {
        free_entry(bucket, slot);
      }
    }
  }
  return bucket_index == buckets_.size();
}

void RowCache::write_rows(std::span<const StoredRow> rows) {
  std::array<Location, write_group_size> locations;
  while (!rows.empty()) {
    const std::size_t count = std::min(rows.size(), write_group_size);
    for (std::size_t index = 0; index < count; ++index) {
      locations[index] = locate_hash(KeyHash(rows[index].key));
      __builtin_prefetch(locations[index].bucket, 1);
    }
    for (std::size_t index = 0; index < count; ++index) {
      const Location& location = locations[index];
      Bucket& bucket = *location.bucket;
      const std::scoped_lock lock(bucket);
      const bool may_replace = rows[index].version.expiry != no_expiry;
      for (std::size_t slot = 0; slot < slots_per_bucket; ++slot) {
        if (location.matches_tag(slot)) {
          prefetch_bytes(bucket.entries[slot],
                         sizeof(Entry) + std::min(get_row_size(rows[index]), max_prefetched_size));
        } else if (may_replace && (bucket.tags[slot] & expiry_flag) != 0) {
          __builtin_prefetch(bucket.entries[slot]);
        }
      }
    }
    for (std::size_t index = 0; index < count; ++index) {
      write_row(locations[index], rows[index]);
    }
    rows = rows.subspan(count);
  }
}

void RowCache::write_row(const Location& location, const StoredRow& row) {
  Bucket& bucket = *location.bucket;
  const std::scoped_lock lock(bucket);
  // No reader that the cache answers has an earlier timestamp.
  const bool is_live = expiry_.is_live(row);
  std::size_t slot = location.find_key(row.key);
  // The space that evictions make is for the rows that are read.
  const bool is_admitted = slot != no_slot || row_memory_usage_ <= row_capacity_ / 4 * 3;
  const std::uint8_t use_count = slot != no_slot ? bucket.entries[slot]->use_count : 0;
  if (slot != no_slot) {
    if (is_live && get_row_size(bucket.entries[slot]->get_row()) == get_row_size(row)) {
      store_entry(location, slot, row);
      bucket.entries[slot]->count_use();
      return;
    }
    free_entry(bucket, slot);
  }
  if (!is_live) {
    return;
  }
  // Rows that expire are removed at the rate at which others arrive.
  if (row.version.expiry != no_expiry || bucket.find_free_slot() == no_slot) {
    for (slot = 0; slot < slots_per_bucket; ++slot) {
      if ((bucket.tags[slot] & expiry_flag) != 0 &&
          !expiry_.is_live(bucket.entries[slot]->get_row())) {
        free_entry(bucket, slot);
      }
    }
  }
  slot = bucket.find_free_slot();
  if (is_admitted && slot != no_slot && is_cacheable(row) && has_room_for(row)) {
    store_entry(location, slot, row);
    bucket.entries[slot]->use_count = use_count;
  } else {
    bucket.missing_key_filter |= location.hash.get_filter_mask();
  }
}

std::unique_ptr<RowIterator> write_through_cache(std::unique_ptr<RowIterator> rows, RowCache& cache,
                                                 const DiscardedRanges& discarded_ranges,
                                                 bool has_stable_views) {
  return std::make_unique<WriteThroughIterator>(std::move(rows), cache, discarded_ranges,
                                                has_stable_views);
}

}  // namespace quorate
