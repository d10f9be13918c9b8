#pragma once

#include <cstdint>
#include <cstring>

namespace quorate::tables {

// Both access 8 bytes, so buffers have that many beyond their contents.
[[nodiscard]] inline std::uint64_t load_word(const char* input) {
  std::uint64_t word = 0;
  std::memcpy(&word, input, sizeof(word));
  return word;
}
inline void store_word(char* output, std::uint64_t word) {
  std::memcpy(output, &word, sizeof(word));
}

[[nodiscard]] constexpr std::size_t compute_packed_size(std::size_t count, std::size_t bit_width) {
  return (count * bit_width + 7) / 8;
}

// The word whose lowest bit is the one at bit_offset. At least 57 of its bits are valid.
[[nodiscard]] inline std::uint64_t load_bits(const char* input, std::size_t bit_offset) {
  return load_word(input + bit_offset / 8) >> bit_offset % 8;
}

}  // namespace quorate::tables
