#pragma once

// Fields that a format can gain in any order, from version 4 on:
//
//   void serialize(auto& archive) {
//     archive(first_field, second_field);
//     serialize_tagged_fields(archive, tag_field<1>(third_field), tag_field<2>(fourth_field));
//   }
//
// Each field is its varint tag and its length-prefixed encoding; a zero ends the list. A field that
// encodes like a value-initialized one is omitted, and an absent field decodes as such a value.
// Decoding skips unknown tags, so a field that its reader must not ignore needs a cluster version.
// A released tag is never reused.

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <string>

#include "common/codec.h"

namespace quorate {

template <std::uint64_t tag, typename T>
struct TaggedField {
  T& value;

  // Empty if the field is omitted.
  [[nodiscard]] std::string encode_value() const {
    std::string bytes = encode(value);
    return bytes == encode(T{}) ? std::string() : bytes;
  }
};

template <std::uint64_t tag, typename T>
[[nodiscard]] TaggedField<tag, T> tag_field(T& value) {
  return {value};
}

template <std::uint64_t... tags, typename... Types>
void serialize_tagged_fields(Encoder& encoder, TaggedField<tags, Types>... fields) {
  static constexpr std::array tag_list{std::uint64_t{0}, tags...};
  static_assert(std::ranges::adjacent_find(tag_list, std::greater_equal()) == tag_list.end(),
                "tags must be positive and ascending");
  const auto write_field = [&](std::uint64_t tag, const std::string& bytes) {
    if (!bytes.empty()) {
      encoder(tag, bytes);
    }
  };
  (write_field(tags, fields.encode_value()), ...);
  encoder.write_varint(0);
}

template <std::uint64_t... tags, typename... Types>
void serialize_tagged_fields(Decoder& decoder, TaggedField<tags, Types>... fields) {
  ((fields.value = Types{}), ...);
  while (const std::uint64_t tag = decoder.read_varint()) {
    Decoder field_decoder = decoder.read_nested();
    const auto read_field = [&](std::uint64_t field_tag, auto& value) {
      if (field_tag == tag) {
        field_decoder(value);
        field_decoder.require_end();
      }
    };
    (read_field(tags, fields.value), ...);
  }
}

// For the end of an encoding that had no tagged fields in version 3. It stays unchanged while every
// field is omitted.
void serialize_trailing_tagged_fields(auto& archive, auto... fields) {
  if (archive.has_trailing_fields((!fields.encode_value().empty() || ...))) {
    serialize_tagged_fields(archive, fields...);
  }
}

}  // namespace quorate
