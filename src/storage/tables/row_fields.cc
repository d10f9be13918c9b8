#include "storage/tables/row_fields.h"

#include <array>

namespace quorate::tables {
namespace {

// Does not validate: try_consume_field() compares the result's encoding with the input.
std::uint64_t consume_varint(std::string_view& input) {
  std::uint64_t value = 0;
  for (unsigned shift = 0, byte = 0x80; byte >= 0x80 && shift < 64 && !input.empty(); shift += 7) {
    byte = static_cast<std::uint8_t>(input.front());
    value |= std::uint64_t{byte & 0x7FU} << shift;
    input.remove_prefix(1);
  }
  return value;
}

bool try_consume_field(std::string_view& value, std::uint64_t kind, std::uint64_t number) {
  std::array<char, max_field_overhead> buffer{};
  const std::string_view header(buffer.data(), write_field(buffer.data(), kind, number));
  const std::uint64_t text_size = kind >= field_kind::string ? number : 0;
  if (!value.starts_with(header) || text_size > value.size() - header.size()) {
    return false;
  }
  value.remove_prefix(header.size() + text_size);
  return true;
}

}  // namespace

std::uint64_t read_uncommon_field(std::string_view& value, std::uint64_t& number) {
  const unsigned tag = static_cast<std::uint8_t>(value.front());
  if (tag == field_tag::floating_point && value.size() > sizeof(number)) {
    number = load_word(&value[1]);
    value.remove_prefix(1 + sizeof(number));
    return field_kind::floating_point;
  }
  if (tag >= field_tag::long_string && tag <= field_tag::last_sized) {
    std::string_view body = value.substr(1);
    const std::uint64_t size = consume_varint(body);
    if (tag == field_tag::small_numeric) {
      number = decode_zigzag(consume_varint(body));
      if (const std::uint64_t scale = consume_varint(body);
          scale < field_kind::floating_point - field_kind::first_numeric &&
          try_consume_field(value, field_kind::first_numeric + scale, number)) {
        return field_kind::first_numeric + scale;
      }
    }
    number = size;
    const std::uint64_t kind =
        tag == field_tag::long_string ? field_kind::string : field_kind::sized_base + tag;
    if (try_consume_field(value, kind, number)) {
      return kind;
    }
  }
  number = value.size();
  value.remove_prefix(number);
  return field_kind::remainder;
}

}  // namespace quorate::tables
