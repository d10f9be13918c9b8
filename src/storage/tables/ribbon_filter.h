#pragma once

// A homogeneous Ribbon filter (Dillinger and Walzer, 2021), stored as independent planes of 1.1
// bits per key. Each plane halves the share of absent keys that pass, and any number of planes is a
// valid filter, so memory can be traded for disk reads without rebuilding anything.

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "storage/key_hash.h"

namespace quorate::tables {

// Immutable.
class RibbonFilter {
 public:
  static constexpr std::size_t max_plane_count = 10;

  // A filter without planes, which passes every key unless word_count is zero.
  explicit RibbonFilter(std::size_t word_count = 0) : word_count_(word_count) {}
  // A filter with all planes.
  explicit RibbonFilter(std::span<const KeyHash> hashes);
  // A filter with the first kept_count planes of `source`, and then `added_planes`.
  RibbonFilter(const RibbonFilter& source, std::size_t kept_count,
               std::span<const std::string_view> added_planes);

  [[nodiscard]] bool may_contain(KeyHash hash) const {
    if (word_count_ == 0) {
      return false;
    }
    const std::size_t start = get_start_slot(hash);
    const std::uint64_t* words = words_.get() + start / 64 * plane_count_;
    const auto coefficients = static_cast<unsigned __int128>(get_coefficients(hash)) << start % 64;
    const auto compute_parity = [&](std::size_t plane) {
      return __builtin_parityll(
          (words[plane] & static_cast<std::uint64_t>(coefficients)) ^
          (words[plane_count_ + plane] & static_cast<std::uint64_t>(coefficients >> 64U)));
    };
    std::size_t plane = 0;
    // One branch for four planes is predictable, unlike one for each.
    for (; plane + 4 <= plane_count_; plane += 4) {
      if ((compute_parity(plane) | compute_parity(plane + 1) | compute_parity(plane + 2) |
           compute_parity(plane + 3)) != 0) {
        return false;
      }
    }
    int parity = 0;
    for (; plane < plane_count_; ++plane) {
      parity |= compute_parity(plane);
    }
    return parity == 0;
  }
  void prefetch_planes(KeyHash hash) const {
    if (plane_count_ > 0) {
      const std::uint64_t* words = &words_[get_start_slot(hash) / 64 * plane_count_];
      __builtin_prefetch(words);
      __builtin_prefetch(words + plane_count_ - 1);
      __builtin_prefetch(words + plane_count_ + std::min<std::size_t>(plane_count_ - 1, 3));
    }
  }

  [[nodiscard]] std::size_t get_word_count() const { return word_count_; }
  [[nodiscard]] std::size_t get_plane_count() const { return plane_count_; }
  [[nodiscard]] std::size_t get_plane_size() const { return word_count_ * sizeof(std::uint64_t); }
  [[nodiscard]] std::string copy_plane(std::size_t index) const;

 private:
  // A key is an equation over 64 consecutive bits of a plane: those that its coefficients select
  // have even parity.
  [[nodiscard]] std::size_t get_start_slot(KeyHash hash) const {
    return hash.get_index((word_count_ - 1) * 64);
  }
  [[nodiscard]] static std::uint64_t get_coefficients(KeyHash hash) {
    return hash.get_bits() * 0x9E37'79B9'7F4A'7C15 | 1U;
  }

  std::size_t word_count_;
  std::size_t plane_count_ = 0;
  // The first word of each plane, then the second, and so on, so that a probe touches one page.
  std::unique_ptr<std::uint64_t[]> words_;
};

}  // namespace quorate::tables
