#pragma once

// Splits keys and values into fields by the tags of docs/formats/values.md, and joins them again.
// Any bytes survive that: what is not the shortest encoding of a known type remains text. These
// tags are part of the block format, so a change of SQL's encodings can only worsen compression.

#include <bit>
#include <cstdint>
#include <string_view>

#include "storage/tables/bit_packing.h"
#include "storage/tables/block_common.h"

namespace quorate::tables {

// The write functions may overwrite this many bytes of their output, besides the text.
inline constexpr std::size_t max_field_overhead = 13;

namespace field_tag {
inline constexpr unsigned small_key_integer = 0x20;
inline constexpr unsigned positive_key_integer = 0xA0;
inline constexpr unsigned floating_point = 0x09;
inline constexpr unsigned long_string = 0x0A;
inline constexpr unsigned small_numeric = 0x0E;
inline constexpr unsigned last_sized = 0x1F;
inline constexpr unsigned small_integer = 0x40;
inline constexpr unsigned short_string = 0x80;
}  // namespace field_tag

// NULL is next to the two most common kinds, so that such a nullable column needs one bit for it.
namespace field_kind {
// The value has ended.
inline constexpr std::uint64_t absent = 0;
// Up to 31: a numeric whose scale is the difference from this kind.
inline constexpr std::uint64_t first_numeric = 1;
inline constexpr std::uint64_t floating_point = 32;
inline constexpr std::uint64_t integer = 33;
inline constexpr std::uint64_t null = 34;
// From here on, the field's number is the size of its text.
inline constexpr std::uint64_t string = 35;
// All remaining bytes of the value.
inline constexpr std::uint64_t remainder = 36;
// Plus the tag, for the tags after long_string that a size follows.
inline constexpr std::uint64_t sized_base = remainder - field_tag::long_string;
}  // namespace field_kind

// The first `size` bytes of `input`, from 1 to 8, in the high bytes of the result.
[[nodiscard]] inline std::uint64_t load_high_bytes(const char* input, unsigned size) {
  std::uint64_t word = 0;
  if (size >= 4) {
    std::uint32_t low = 0;
    std::uint32_t high = 0;
    std::memcpy(&low, input, sizeof(low));
    std::memcpy(&high, input + size - sizeof(high), sizeof(high));
    return std::uint64_t{high} << 32U | std::uint64_t{low} << (64 - 8 * size);
  }
  for (const unsigned index : {0U, size / 2, size - 1}) {
    word |= std::uint64_t{static_cast<std::uint8_t>(input[index])} << 8 * index;
  }
  return word << (64 - 8 * size);
}

// The bits that differ from the sign bit, and at least one.
[[nodiscard]] inline unsigned count_magnitude_bits(std::uint64_t number) {
  return std::bit_width((number ^ (0 - (number >> 63U))) | 1U);
}

inline char* write_key_integer(char* output, std::uint64_t number) {
  if (number < field_tag::positive_key_integer - field_tag::small_key_integer) {
    *output = static_cast<char>(field_tag::small_key_integer + number);
    return output + 1;
  }
  const unsigned size = (count_magnitude_bits(number) + 7) / 8;
  *output = static_cast<char>(number >> 63U != 0 ? field_tag::small_key_integer - size
                                                 : field_tag::positive_key_integer + size - 1);
  store_word(output + 1, __builtin_bswap64(number << (64 - 8 * size)));
  return output + 1 + size;
}

// Consumes an integer if `key` starts with the bytes that write_key_integer() gives for it.
inline bool try_read_key_integer(std::string_view& key, std::uint64_t& number) {
  const unsigned tag = key.empty() ? 0 : static_cast<std::uint8_t>(key.front());
  if (tag >= field_tag::small_key_integer && tag < field_tag::positive_key_integer) {
    number = tag - field_tag::small_key_integer;
    key.remove_prefix(1);
    return true;
  }
  const bool is_negative = tag < field_tag::small_key_integer;
  const unsigned size =
      is_negative ? field_tag::small_key_integer - tag : tag - field_tag::positive_key_integer + 1;
  if (size > 8 || size >= key.size()) {
    return false;
  }
  std::uint64_t bits = __builtin_bswap64(load_high_bytes(&key[1], size));
  bits |= is_negative && size < 8 ? ~std::uint64_t{0} << 8 * size : 0;
  if (bits < 0x80 || (bits >> 63U != 0) != is_negative ||
      (count_magnitude_bits(bits) + 7) / 8 != size) {
    return false;
  }
  number = bits;
  key.remove_prefix(1 + size);
  return true;
}

// Writes all of a field but its text.
inline char* write_field(char* output, std::uint64_t kind, std::uint64_t number) {
  if (kind == field_kind::integer) [[likely]] {
    const bool is_small = number < field_tag::small_integer;
    const unsigned size = is_small ? 0 : count_magnitude_bits(number) / 8 + 1;
    *output = static_cast<char>(is_small ? field_tag::small_integer + number : size);
    store_word(output + 1, number);
    return output + 1 + size;
  }
  if (kind == field_kind::string && number < field_tag::short_string) {
    *output++ = static_cast<char>(field_tag::short_string + number);
  } else if (kind == field_kind::string || kind > field_kind::remainder) {
    *output++ = static_cast<char>(kind == field_kind::string ? field_tag::long_string
                                                             : kind - field_kind::sized_base);
    output = write_varint(output, number);
  } else if (kind == field_kind::null) {
    *output++ = 0;
  } else if (kind == field_kind::floating_point) {
    *output = field_tag::floating_point;
    store_word(output + 1, number);
    output += 9;
  } else if (kind != field_kind::absent && kind != field_kind::remainder) {
    char* end = write_varint(output + 2, encode_zigzag(number));
    *end++ = static_cast<char>(kind - field_kind::first_numeric);
    output[0] = field_tag::small_numeric;
    output[1] = static_cast<char>(end - output - 2);
    output = end;
  }
  return output;
}

// For the kinds that read_field() does not handle itself.
std::uint64_t read_uncommon_field(std::string_view& value, std::uint64_t& number);

// Consumes a field of `value` and returns its kind. Its text, if any, is the last `number` consumed
// bytes. Leaves `number` unchanged for a kind that has none.
inline std::uint64_t read_field(std::string_view& value, std::uint64_t& number) {
  if (value.empty()) {
    return field_kind::absent;
  }
  const unsigned tag = static_cast<std::uint8_t>(value.front());
  if (tag >= field_tag::small_integer && tag < field_tag::short_string) {
    number = tag - field_tag::small_integer;
    value.remove_prefix(1);
    return field_kind::integer;
  }
  if (tag >= 1 && tag <= 8 && tag < value.size()) {
    const auto bits = static_cast<std::uint64_t>(
        static_cast<std::int64_t>(load_high_bytes(&value[1], tag)) >> (64 - 8 * tag));
    if (bits >= field_tag::small_integer && count_magnitude_bits(bits) / 8 + 1 == tag) {
      number = bits;
      value.remove_prefix(1 + tag);
      return field_kind::integer;
    }
  } else if (tag >= field_tag::short_string && tag - field_tag::short_string < value.size()) {
    number = tag - field_tag::short_string;
    value.remove_prefix(1 + number);
    return field_kind::string;
  } else if (tag == 0) {
    value.remove_prefix(1);
    return field_kind::null;
  }
  // The copy lets the caller keep `value` in registers.
  std::string_view remainder = value;
  const std::uint64_t kind = read_uncommon_field(remainder, number);
  value = remainder;
  return kind;
}

}  // namespace quorate::tables
