#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace quorate {

// A key's position in hash tables, and in Bloom filters where all its bits share one 64-bit word,
// so that a probe is one cache miss. Part of the file format: see tables/ribbon_filter.h.
class KeyHash {
 public:
  KeyHash() = default;
  explicit KeyHash(std::string_view key);

  [[nodiscard]] std::uint64_t get_bits() const { return bits_; }
  // Uniform below `size`.
  [[nodiscard]] std::size_t get_index(std::size_t size) const {
    return static_cast<std::size_t>((static_cast<unsigned __int128>(bits_) * size) >> 64U);
  }
  // Independent of the filter mask, and of an index below 2^26.
  [[nodiscard]] std::uint8_t get_tag() const { return static_cast<std::uint8_t>(bits_ >> 30U); }
  // The bits that the key sets in its word of a filter.
  [[nodiscard]] std::uint64_t get_filter_mask() const {
    std::uint64_t mask = 0;
    for (unsigned shift = 0; shift < 30; shift += 6) {
      mask |= std::uint64_t{1} << (bits_ >> shift & 63U);
    }
    return mask;
  }
  [[nodiscard]] bool passes_filter(std::uint64_t word) const {
    return (get_filter_mask() & ~word) == 0;
  }
  friend bool operator==(KeyHash, KeyHash) = default;

 private:
  std::uint64_t bits_ = 0;
};

}  // namespace quorate
