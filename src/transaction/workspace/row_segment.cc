#include "transaction/workspace/row_segment.h"

#include <algorithm>
#include <cstring>
#include <ranges>
#include <utility>

#include <absl/container/flat_hash_set.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "runtime/thread_allocations.h"
#include "storage/memory_region.h"
#include "transaction/errors.h"
#include "transaction/limits.h"
#include "transaction/workspace/buffered_write.h"
#include "transaction/workspace/write_arena.h"
#include "transaction/workspace/write_memory.h"

namespace quorate {
namespace {

// Smaller segments arise only between larger ones, and are not worth a file.
constexpr std::size_t min_spilled_size = std::size_t{16} << 10U;

// The pool accounts for it, so it is excluded from the allocations of a request.
struct SegmentMemory {
  SegmentMemory() = default;
  SegmentMemory(const SegmentMemory&) = delete;
  SegmentMemory& operator=(const SegmentMemory&) = delete;
  ~SegmentMemory() { add_thread_allocated_size(excluded_size); }

  std::int64_t excluded_size = 0;
  OptionalWriteMemory reservation;
  std::string bytes;
  std::vector<RowSegment::Entry> entries;
};

RowSegment spill_segment(SegmentMemory& memory, const std::filesystem::path& directory) {
  using Entry = RowSegment::Entry;
  std::string& bytes = memory.bytes;
  const std::size_t entries_offset = (bytes.size() / sizeof(Entry) + 1) * sizeof(Entry);
  bytes.resize(entries_offset);
  bytes.append(reinterpret_cast<const char*>(memory.entries.data()),
               memory.entries.size() * sizeof(Entry));
  auto region = std::make_shared<MemoryRegion>(bytes.size(), /*uses_huge_pages=*/false,
                                               write_checksum_block_size);
  throw_if_spill_failed(region->map_copy(directory, bytes));
  const char* data = region->get_data();
  return {region,
          data,
          {reinterpret_cast<const Entry*>(data + entries_offset), memory.entries.size()},
          region.get()};
}

}  // namespace

std::size_t RowSegment::find_lower_bound(std::string_view key) const {
  return std::partition_point(entries_.begin(), entries_.end() - 1,
                              [&](const Entry& entry) {
                                return is_key_less(get_key(&entry - entries_.data()), key);
                              }) -
         entries_.begin();
}

void verify_segment_files(std::span<const RowSegment> segments) {
  // Slices of one segment share its file.
  absl::flat_hash_set<const MemoryRegion*> verified_regions{nullptr};
  for (const RowSegment& segment : segments) {
    if (verified_regions.insert(segment.find_spilled_region()).second) {
      verify_spilled_region(*segment.find_spilled_region());
    }
  }
}

void RowSegmentBuilder::add_put(std::string_view key, std::string_view value, WallTime expiry,
                                std::uint32_t row_number) {
  const std::size_t offset = bytes_.size();
  check_write_limits(key, offset + key.size() + value.size());
  append_mutation(bytes_, {MutationKind::put, key, value, expiry});
  puts_.push_back({.head = load_key_head(key),
                   .offset = static_cast<std::uint32_t>(offset),
                   .size = static_cast<std::uint32_t>(bytes_.size() - offset),
                   .row_number = row_number});
}

std::string_view RowSegmentBuilder::get_key(const Put& put) const {
  return (*MutationReader({&bytes_[put.offset], put.size}).begin()).key;
}

void RowSegmentBuilder::sort_puts() {
  const auto is_less = [this](const Put& left, const Put& right) {
    const auto get_head = [](const Put& put) {
      return (__uint128_t{put.head[0]} << 64U) | put.head[1];
    };
    if (get_head(left) != get_head(right)) [[likely]] {
      return get_head(left) < get_head(right);
    }
    return std::pair(get_key(left), left.row_number) < std::pair(get_key(right), right.row_number);
  };
  if (std::ranges::is_sorted(puts_, is_less)) {
    return;
  }
  boost::sort::pdqsort_branchless(puts_.begin(), puts_.end(), is_less);
  std::string sorted_bytes;
  sorted_bytes.reserve(bytes_.size());
  for (Put& put : puts_) {
    const auto offset = static_cast<std::uint32_t>(sorted_bytes.size());
    sorted_bytes.append(&bytes_[std::exchange(put.offset, offset)], put.size);
  }
  bytes_ = std::move(sorted_bytes);
}

RowSegment RowSegmentBuilder::build_segment(WriteMemoryPool& pool) && {
  sort_puts();
  auto memory = std::make_shared<SegmentMemory>();
  memory->bytes = std::move(bytes_);
  memory->entries.reserve(puts_.size() + 1);
  for (const Put& put : std::exchange(puts_, {})) {
    memory->entries.push_back({put.offset, put.row_number});
  }
  memory->entries.push_back({static_cast<std::uint32_t>(memory->bytes.size()), 0});
  const std::size_t size = memory->bytes.capacity() + std::span(memory->entries).size_bytes();
  if (!memory->reservation.try_reserve(pool, size) && size >= min_spilled_size &&
      !pool.spill_directory.empty()) {
    return spill_segment(*memory, pool.spill_directory);
  }
  memory->excluded_size = static_cast<std::int64_t>(size);
  add_thread_allocated_size(-memory->excluded_size);
  return {memory, memory->bytes.data(), memory->entries};
}

}  // namespace quorate
