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

// `entries` lacks its last element.
RowSegment make_segment(std::string bytes, std::vector<RowSegment::Entry> entries,
                        WriteMemoryPool& pool) {
  auto memory = std::make_shared<SegmentMemory>();
  entries.push_back({static_cast<std::uint32_t>(bytes.size()), 0});
  memory->bytes = std::move(bytes);
  memory->entries = std::move(entries);
  const std::size_t size = memory->bytes.capacity() + std::span(memory->entries).size_bytes();
  if (!memory->reservation.try_reserve(pool, size) && size >= min_spilled_size &&
      !pool.spill_directory.empty()) {
    return spill_segment(*memory, pool.spill_directory);
  }
  memory->excluded_size = static_cast<std::int64_t>(size);
  add_thread_allocated_size(-memory->excluded_size);
  return {memory, memory->bytes.data(), memory->entries};
}

// Equals load_key_head(key), without a call where `bytes`, which contain `key`, are long enough.
std::array<std::uint64_t, 2> load_head_within(std::string_view key, std::string_view bytes) {
  std::array<std::uint64_t, 2> head{};
  if (bytes.data() + bytes.size() - key.data() < std::ssize(head) * 8) [[unlikely]] {
    return load_key_head(key);
  }
  std::memcpy(head.data(), key.data(), sizeof(head));
  __uint128_t bits = (__uint128_t{__builtin_bswap64(head[0])} << 64U) | __builtin_bswap64(head[1]);
  if (key.size() < sizeof(head)) {
    bits &= ~(~__uint128_t{0} >> (8 * key.size()));
  }
  return {static_cast<std::uint64_t>(bits >> 64U), static_cast<std::uint64_t>(bits)};
}

__uint128_t join_head(const std::array<std::uint64_t, 2>& head) {
  return (__uint128_t{head[0]} << 64U) | head[1];
}

struct MergedPut {
  std::array<std::uint64_t, 2> head;
  std::uint32_t segment_index;
  std::uint32_t index;
};

// Merges neighbouring segments in rounds, which takes one comparison per put and round.
std::vector<MergedPut> merge_puts(std::span<const RowSegment> segments, std::size_t put_count) {
  const auto is_less = [segments](const MergedPut& left, const MergedPut& right) {
    if (join_head(left.head) != join_head(right.head)) [[likely]] {
      return join_head(left.head) < join_head(right.head);
    }
    const auto get_order = [segments](const MergedPut& put) {
      const RowSegment& segment = segments[put.segment_index];
      return std::pair(segment.get_key(put.index), segment.get_row_number(put.index));
    };
    return get_order(left) < get_order(right);
  };
  std::vector<MergedPut> puts;
  puts.reserve(put_count);
  for (std::uint32_t segment_index = 0; const RowSegment& segment : segments) {
    const std::string_view encoded_puts = segment.get_encoded_puts();
    for (std::uint32_t index = 0; index < segment.get_count(); ++index) {
      puts.push_back(
          {load_head_within(segment.get_key(index), encoded_puts), segment_index, index});
    }
    ++segment_index;
  }
  std::vector<std::ptrdiff_t> offsets{0};
  for (const RowSegment& segment : segments) {
    offsets.push_back(offsets.back() + static_cast<std::ptrdiff_t>(segment.get_count()));
  }
  std::vector<MergedPut> merged(put_count);
  for (std::size_t width = 1; width < segments.size(); width *= 2, puts.swap(merged)) {
    for (std::size_t first = 0; first < segments.size(); first += 2 * width) {
      const auto get_start = [&](std::size_t segment_index) {
        return puts.begin() + offsets[std::min(segment_index, segments.size())];
      };
      std::merge(get_start(first), get_start(first + width), get_start(first + width),
                 get_start(first + 2 * width), merged.begin() + offsets[first], is_less);
    }
  }
  return puts;
}

void append_put(std::string& bytes, const RowSegment& segment, std::size_t index,
                const PrefixReplacements& replacements) {
  const std::string_view encoded = segment.get_encoded_put(index);
  const std::string_view key = replacements.empty() ? "" : segment.get_key(index);
  // Prefixes have a few bytes, for which a call of memcmp() or memcpy() would dominate.
  const auto replacement = std::ranges::find_if(replacements, [key](const auto& candidate) {
    return std::ranges::mismatch(candidate.first, key).in1 == candidate.first.end();
  });
  if (replacement == replacements.end()) {
    bytes += encoded;
  } else if (const auto& [prefix, new_prefix] = *replacement; prefix.size() == new_prefix.size()) {
    const std::ptrdiff_t key_offset = std::ssize(bytes) + (key.data() - encoded.data());
    bytes += encoded;
    std::ranges::copy(new_prefix, bytes.begin() + key_offset);
  } else {
    const std::string new_key = std::string(new_prefix).append(key.substr(prefix.size()));
    check_write_limits(new_key, 0);
    Mutation put = segment.get_put(index);
    put.key = new_key;
    append_mutation(bytes, put);
  }
}

}  // namespace

RowSegment merge_row_segments(std::span<const RowSegment> segments,
                              const PrefixReplacements& replacements, WriteMemoryPool& pool) {
  if (segments.size() == 1 && replacements.empty()) {
    return segments.front();
  }
  std::size_t put_count = 0;
  std::size_t size = 0;
  for (const RowSegment& segment : segments) {
    put_count += segment.get_count();
    size += segment.get_encoded_size();
  }
  std::string bytes;
  // A replaced prefix is usually at most one byte longer.
  bytes.reserve(size + (replacements.empty() ? 0 : put_count));
  std::vector<RowSegment::Entry> entries;
  entries.reserve(put_count + 1);
  const auto add_put = [&](const RowSegment& segment, std::size_t index) {
    entries.push_back({static_cast<std::uint32_t>(bytes.size()), segment.get_row_number(index)});
    append_put(bytes, segment, index, replacements);
  };
  if (segments.size() == 1) {
    for (std::size_t index = 0; index < put_count; ++index) {
      add_put(segments.front(), index);
    }
  } else {
    for (const MergedPut& put : merge_puts(segments, put_count)) {
      add_put(segments[put.segment_index], put.index);
    }
  }
  return make_segment(std::move(bytes), std::move(entries), pool);
}

std::size_t RowSegment::count_puts_within(std::size_t max_size) const {
  const auto read_offset = [this](const Entry& entry) {
    return read_entry(&entry - entries_.data()).offset;
  };
  return std::ranges::upper_bound(entries_, read_entry(0).offset + max_size, {}, read_offset) -
         entries_.begin() - 1;
}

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
    if (join_head(left.head) != join_head(right.head)) [[likely]] {
      return join_head(left.head) < join_head(right.head);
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
  std::vector<RowSegment::Entry> entries;
  entries.reserve(puts_.size() + 1);
  for (const Put& put : std::exchange(puts_, {})) {
    entries.push_back({put.offset, put.row_number});
  }
  return make_segment(std::move(bytes_), std::move(entries), pool);
}

}  // namespace quorate
