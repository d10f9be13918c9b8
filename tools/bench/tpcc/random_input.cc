#include "bench/tpcc/random_input.h"

#include <array>

#include <fmt/format.h>

#include "bench/backend.h"

namespace quorate::bench::tpcc {

std::string RandomInput::draw_text(int min_length, int max_length) {
  std::string text(draw_integer(min_length, max_length), ' ');
  for (char& letter : text) {
    letter = static_cast<char>(draw_integer('a', 'z'));
  }
  return text;
}

int RandomInput::draw_nonuniform(int mask, int minimum, int maximum) {
  constexpr int rotation = 173;
  const int value = draw_integer(0, mask) | draw_integer(minimum, maximum);
  return minimum + (value + rotation) % (maximum - minimum + 1);
}

std::string format_last_name(int number) {
  static constexpr std::array syllables = {"BAR", "OUGHT", "ABLE",  "PRI",   "PRES",
                                           "ESE", "ANTI",  "CALLY", "ATION", "EING"};
  return fmt::format("{}{}{}", syllables[number / 100], syllables[number / 10 % 10],
                     syllables[number % 10]);
}

std::string format_amount(std::int64_t cent_count) {
  return fmt::format("{}.{:02}", cent_count / 100, cent_count % 100);
}

std::int64_t parse_amount(std::string text) {
  std::erase(text, '.');
  return parse_integer(text);
}

}  // namespace quorate::bench::tpcc
