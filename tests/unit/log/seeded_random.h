#pragma once

#include <cstdint>
#include <iterator>

namespace quorate::simulation {

// SplitMix64. Unlike the standard distributions, it gives the same values with every library.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t draw_bits() {
    std::uint64_t value = state_ += 0x9E3779B97F4A7C15;
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EB;
    return value ^ (value >> 31U);
  }
  // Precondition: bound > 0.
  std::uint64_t draw_below(std::uint64_t bound) { return draw_bits() % bound; }
  std::uint64_t draw_between(std::uint64_t minimum, std::uint64_t maximum) {
    return minimum + draw_below(maximum - minimum + 1);
  }
  bool draw_percent(std::uint64_t percent) { return percent > 0 && draw_below(100) < percent; }
  // Precondition: `elements` is not empty.
  decltype(auto) draw_element(auto& elements) {
    return *std::next(std::begin(elements),
                      static_cast<std::ptrdiff_t>(draw_below(std::size(elements))));
  }

 private:
  std::uint64_t state_;
};

}  // namespace quorate::simulation
