#include "storage/tables/ribbon_filter.h"

#include <bit>
#include <random>
#include <vector>

namespace quorate::tables {

RibbonFilter::RibbonFilter(std::span<const KeyHash> hashes)
    : word_count_(hashes.empty() ? 0 : (hashes.size() + hashes.size() / 9) / 64 + 2) {
  if (hashes.empty()) {
    return;
  }
  // Gaussian elimination. equations[i] is zero, or has its lowest coefficient at slot i.
  std::vector<std::uint64_t> equations(word_count_ * 64);
  constexpr std::size_t prefetch_distance = 8;
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    const KeyHash later_hash = hashes[std::min(index + prefetch_distance, hashes.size() - 1)];
    __builtin_prefetch(&equations[get_start_slot(later_hash)]);
    __builtin_prefetch(&equations[get_start_slot(later_hash) + 8]);
    std::size_t slot = get_start_slot(hashes[index]);
    std::uint64_t coefficients = get_coefficients(hashes[index]);
    while (equations[slot] != 0 && equations[slot] != coefficients) {
      coefficients ^= equations[slot];
      const int shift = std::countr_zero(coefficients);
      slot += shift;
      coefficients >>= shift;
    }
    equations[slot] = coefficients;
  }

  // Back substitution. A slot without an equation gets random bits, or all keys would pass.
  while (plane_count_ < max_plane_count) {
    push_plane(std::make_unique_for_overwrite<std::uint64_t[]>(word_count_));
  }
  std::mt19937 random(word_count_);
  // Per plane, the solution from the current slot on.
  std::array<std::uint64_t, max_plane_count> windows{};
  for (std::size_t slot = equations.size(); slot-- > 0;) {
    const std::uint64_t equation = equations[slot];
    std::uint64_t free_bits = equation == 0 ? random() : 0;
    for (std::uint64_t& window : windows) {
      window <<= 1U;
      window |= __builtin_parityll(window & equation) | (free_bits & 1U);
      free_bits >>= 1U;
    }
    for (std::size_t plane = 0; slot % 64 == 0 && plane < max_plane_count; ++plane) {
      planes_[plane][slot / 64] = windows[plane];
    }
  }
}

}  // namespace quorate::tables
