#pragma once

// A homogeneous Ribbon filter (Dillinger and Walzer, 2021), stored as independent planes of 1.1
// bits per key. Each plane halves the share of absent keys that pass, and any number of planes is a
// valid filter, so memory can be traded for disk reads without rebuilding anything.

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <span>

#include "storage/key_hash.h"

namespace quorate::tables {

// Not thread-safe.
class RibbonFilter {
 public:
  static constexpr std::size_t max_plane_count = 10;
  using Plane = std::unique_ptr<std::uint64_t[]>;

  // A filter without planes, which passes every key unless word_count is zero.
  explicit RibbonFilter(std::size_t word_count = 0) : word_count_(word_count) {}
  // A filter with all planes.
  explicit RibbonFilter(std::span<const KeyHash> hashes);

  [[nodiscard]] bool may_contain(KeyHash hash) const {
    if (word_count_ == 0) {
      return false;
    }
    const std::size_t start = get_start_slot(hash);
    const std::size_t word = start / 64;
    const auto coefficients = static_cast<unsigned __int128>(get_coefficients(hash)) << start % 64;
    for (const Plane& plane : std::span(planes_).first(plane_count_)) {
      if (__builtin_parityll((plane[word] & static_cast<std::uint64_t>(coefficients)) ^
                             (plane[word + 1] & static_cast<std::uint64_t>(coefficients >> 64U)))) {
        return false;
      }
    }
    return true;
  }
  // The first three planes reject seven of eight absent keys.
  void prefetch_planes(KeyHash hash) const {
    for (const Plane& plane : std::span(planes_).first(std::min<std::size_t>(plane_count_, 3))) {
      __builtin_prefetch(&plane[get_start_slot(hash) / 64]);
    }
  }

  [[nodiscard]] std::size_t get_word_count() const { return word_count_; }
  [[nodiscard]] std::size_t get_plane_count() const { return plane_count_; }
  [[nodiscard]] std::size_t get_plane_size() const { return word_count_ * sizeof(std::uint64_t); }
  [[nodiscard]] std::string_view get_plane_bytes(std::size_t index) const {
    return {reinterpret_cast<const char*>(planes_[index].get()), get_plane_size()};
  }
  void push_plane(Plane plane) { planes_[plane_count_++] = std::move(plane); }
  Plane pop_plane() { return std::move(planes_[--plane_count_]); }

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
  std::array<Plane, max_plane_count> planes_;
};

}  // namespace quorate::tables
