#pragma once

#include <cstdint>
#include <random>
#include <string>

namespace quorate::bench::tpcc {

inline constexpr int item_count = 100'000;
inline constexpr int districts_per_warehouse = 10;
// Each has one order after the load.
inline constexpr int customers_per_district = 3000;
inline constexpr int first_undelivered_order_id = 2101;

// The specification's distributions. All bounds are inclusive.
class RandomInput {
 public:
  explicit RandomInput(std::uint64_t seed) : generator_(seed) {}

  int draw_integer(int minimum, int maximum) {
    return std::uniform_int_distribution(minimum, maximum)(generator_);
  }
  bool draw_boolean(int true_percent) { return draw_integer(1, 100) <= true_percent; }
  int draw_customer_id() { return draw_nonuniform(1023, 1, customers_per_district); }
  int draw_item_id() { return draw_nonuniform(8191, 1, item_count); }
  int draw_last_name_number() { return draw_nonuniform(255, 0, 999); }
  std::string draw_text(int min_length, int max_length);
  std::mt19937_64& get_generator() { return generator_; }

 private:
  int draw_nonuniform(int mask, int minimum, int maximum);

  std::mt19937_64 generator_;
};

// `number` is from 0 to 999.
std::string format_last_name(int number);
// Precondition: cent_count >= 0.
std::string format_amount(std::int64_t cent_count);
// The inverse of format_amount(). Throws std::runtime_error.
std::int64_t parse_amount(std::string text);

}  // namespace quorate::bench::tpcc
