#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/mutation.h"
#include "transaction/workspace/write_arena.h"

namespace quorate {

struct WriteMemoryPool;

// Encoded puts in ascending order of key and row number. Immutable, cheap to copy and thread-safe.
// Every read throws StorageReadError if its part of a temporary file is damaged.
class RowSegment {
 public:
  struct Entry {
    std::uint32_t offset;
    std::uint32_t row_number;
  };

  // The last of `entries` only holds the end of the bytes. `spilled_region` is `owner`, or null.
  RowSegment(std::shared_ptr<const void> owner, const char* bytes, std::span<const Entry> entries,
             const MemoryRegion* spilled_region = nullptr)
      : owner_(std::move(owner)),
        bytes_(bytes),
        entries_(entries),
        spilled_region_(spilled_region) {}

  [[nodiscard]] const MemoryRegion* find_spilled_region() const { return spilled_region_; }
  [[nodiscard]] std::size_t get_count() const { return entries_.size() - 1; }
  [[nodiscard]] std::size_t get_encoded_size() const {
    return read_entry(get_count()).offset - read_entry(0).offset;
  }
  [[nodiscard]] std::string_view get_encoded_put(std::size_t index) const {
    verify_bytes(&entries_[index], 2 * sizeof(Entry));
    const std::string_view put(bytes_ + entries_[index].offset,
                               bytes_ + entries_[index + 1].offset);
    verify_bytes(put.data(), put.size());
    return put;
  }
  void prefetch_put(std::size_t index) const {
    __builtin_prefetch(bytes_ + entries_[index].offset);
  }
  [[nodiscard]] std::string_view get_encoded_puts() const {
    const std::string_view puts(bytes_ + read_entry(0).offset, get_encoded_size());
    verify_bytes(puts.data(), puts.size());
    return puts;
  }
  [[nodiscard]] Mutation get_put(std::size_t index) const {
    Decoder decoder(get_encoded_put(index));
    return read_mutation(decoder);
  }
  [[nodiscard]] std::string_view get_key(std::size_t index) const {
    std::string_view key;
    Decoder(get_encoded_put(index).substr(1))(key);
    return key;
  }
  [[nodiscard]] std::string_view get_last_key() const { return get_key(get_count() - 1); }
  [[nodiscard]] std::uint32_t get_row_number(std::size_t index) const {
    return read_entry(index).row_number;
  }
  // The index of the first put whose key is not less than `key`.
  [[nodiscard]] std::size_t find_lower_bound(std::string_view key) const;
  // The number of leading puts whose encoded size is at most max_size.
  [[nodiscard]] std::size_t count_puts_within(std::size_t max_size) const;
  [[nodiscard]] RowSegment get_slice(std::size_t begin, std::size_t end) const {
    return {owner_, bytes_, entries_.subspan(begin, end - begin + 1), spilled_region_};
  }

 private:
  void verify_bytes(const void* address, std::size_t size) const {
    if (spilled_region_ != nullptr) {
      verify_spilled_bytes(*spilled_region_, address, size);
    }
  }
  [[nodiscard]] Entry read_entry(std::size_t index) const {
    verify_bytes(&entries_[index], sizeof(Entry));
    return entries_[index];
  }

  std::shared_ptr<const void> owner_;
  const char* bytes_;
  std::span<const Entry> entries_;
  const MemoryRegion* spilled_region_;
};

// Throws StorageReadError if the temporary file of a segment is damaged.
void verify_segment_files(std::span<const RowSegment> segments);

// Each key that starts with a first element gets the second one instead. That must keep their
// order.
using PrefixReplacements = std::vector<std::pair<std::string, std::string>>;

// Uses memory as RowSegmentBuilder::build_segment() does. Throws TransactionLimitError.
// Precondition: there is a segment, and none is empty.
[[nodiscard]] RowSegment merge_row_segments(std::span<const RowSegment> segments,
                                            const PrefixReplacements& replacements,
                                            WriteMemoryPool& pool);

// Collects puts in any order.
class RowSegmentBuilder {
 public:
  void reserve_bytes(std::size_t byte_count) { bytes_.reserve(byte_count); }
  // `row_number` orders equal keys. Zero means that the key is unique if the numbered keys are.
  // Throws TransactionLimitError.
  void add_put(std::string_view key, std::string_view value, WallTime expiry,
               std::uint32_t row_number);
  [[nodiscard]] std::size_t get_encoded_size() const { return bytes_.size(); }
  // The segment takes memory from `pool` while that has ample room. Otherwise it is written to a
  // temporary file, which blocks. Precondition: a put has been added.
  [[nodiscard]] RowSegment build_segment(WriteMemoryPool& pool) &&;

 private:
  struct Put {
    // The first bytes of the key, big-endian.
    std::array<std::uint64_t, 2> head;
    std::uint32_t offset;
    std::uint32_t size;
    std::uint32_t row_number;
  };

  [[nodiscard]] std::string_view get_key(const Put& put) const;
  void sort_puts();

  std::string bytes_;
  std::vector<Put> puts_;
};

}  // namespace quorate
