#pragma once

// What both block encodings share. A block ends at a page boundary unless that needs much padding,
// so a point read of a narrow row takes one page and wide rows waste no space.

#include <algorithm>
#include <bit>
#include <cstdint>

#include "storage/tables/table_format.h"

namespace quorate::tables {

// Decoding can start at the first row of any group.
inline constexpr std::size_t rows_per_group = 16;
inline constexpr std::size_t max_padding_size = page_size / 8;

enum RowKind : std::uint8_t { removal, permanent, expiring };

[[nodiscard]] inline RowKind classify_row(RowVersion version) {
  return !version.is_present() ? removal : version.expiry == no_expiry ? permanent : expiring;
}

[[nodiscard]] constexpr std::size_t count_groups(std::size_t row_count) {
  return (row_count + rows_per_group - 1) / rows_per_group;
}

// The file offset up to which `block` may grow by a row that shares shared_size bytes with the
// previous key. The index holds those bytes if the row starts a block.
[[nodiscard]] inline std::uint64_t compute_max_end_offset(Section block, std::size_t shared_size) {
  return round_up_to_page(
      std::max(block.end, block.begin + std::max(page_size / 2, 32 * shared_size)));
}

[[nodiscard]] constexpr std::size_t compute_padding_size(std::uint64_t end_offset) {
  const std::size_t gap_size = round_up_to_page(end_offset) - end_offset;
  return gap_size <= max_padding_size ? gap_size : 0;
}

// Omits a compression for some blocks after it has failed.
class CompressionBackoff {
 public:
  void skip_blocks(std::size_t block_count) { skipped_block_count_ = block_count; }
  // Call once per block.
  bool should_skip_block() {
    if (skipped_block_count_ == 0) {
      return false;
    }
    --skipped_block_count_;
    return true;
  }

 private:
  std::size_t skipped_block_count_ = 0;
};

// Returns the end of the output.
inline char* write_varint(char* output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7U) {
    *output++ = static_cast<char>(value | 0x80U);
  }
  *output++ = static_cast<char>(value);
  return output;
}

[[nodiscard]] constexpr std::size_t compute_varint_size(std::uint64_t value) {
  return (std::bit_width(value | 1U) + 6U) / 7;
}

// Modulo 2^64.
[[nodiscard]] constexpr std::uint64_t encode_zigzag(std::uint64_t value) {
  return value << 1U ^ (0 - (value >> 63U));
}
[[nodiscard]] constexpr std::uint64_t decode_zigzag(std::uint64_t encoded) {
  return encoded >> 1U ^ (0 - (encoded & 1U));
}

}  // namespace quorate::tables
