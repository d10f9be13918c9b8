#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/tables/table_format.h"

namespace quorate::tables {

// Maps a key to the only block of a file that can hold it. Takes 12 bytes per block, or 16 in a
// compressed file, unless more than 7 bytes after the file's common prefix are needed to tell two
// blocks apart. Immutable.
class BlockIndex {
 public:
  BlockIndex() = default;
  // separators[i] is greater than the keys of block i, and at most the first key of block i + 1.
  // `offsets` has the start of every block, and the end of the last. `uncompressed_offsets` has
  // what those would be without compression.
  BlockIndex(std::span<const std::string> separators, std::vector<std::uint32_t> offsets,
             std::vector<std::uint32_t> uncompressed_offsets);

  [[nodiscard]] std::size_t find_block(std::string_view key) const;
  [[nodiscard]] std::size_t get_block_count() const { return heads_.size() + 1; }
  [[nodiscard]] Section locate_block(std::size_t index) const {
    return {offsets_[index], offsets_[index + 1]};
  }
  [[nodiscard]] Section locate_uncompressed_block(std::size_t index) const {
    return uncompressed_offsets_.empty()
               ? locate_block(index)
               : Section{uncompressed_offsets_[index], uncompressed_offsets_[index + 1]};
  }
  // The uncompressed bytes before `key`, to within a block. Never less for a greater key.
  [[nodiscard]] std::uint64_t estimate_offset(std::string_view key) const;
  // The least key that the block can hold. Precondition: index > 0.
  [[nodiscard]] std::string get_lower_bound(std::size_t index) const;
  [[nodiscard]] std::size_t get_memory_size() const;

  // Throws DecodeError.
  static BlockIndex parse(std::string_view contents);
  void serialize(auto& archive) {
    archive(common_prefix_, heads_, offsets_, long_indexes_, tail_offsets_, tails_);
    if (archive.has_trailing_fields(!uncompressed_offsets_.empty())) {
      archive(uncompressed_offsets_);
    }
  }

 private:
  // All heads before the result are less than key_head, and all after it are greater.
  [[nodiscard]] std::span<const std::uint64_t> select_heads(std::uint64_t key_head) const;
  [[nodiscard]] std::string_view get_tail(std::size_t separator_index) const;

  std::string common_prefix_;
  // Per separator: its next 7 bytes, big-endian, and its remaining size up to 8.
  std::vector<std::uint64_t> heads_;
  std::vector<std::uint32_t> offsets_;
  // Empty if they equal offsets_.
  std::vector<std::uint32_t> uncompressed_offsets_;
  // The separators that continue after their heads, and where tails_ has the rest.
  std::vector<std::uint32_t> long_indexes_;
  std::vector<std::uint32_t> tail_offsets_{0};
  std::string tails_;
};

}  // namespace quorate::tables
