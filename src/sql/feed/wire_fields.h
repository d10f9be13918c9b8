#pragma once

// The fields of the messages of PostgreSQL's logical replication protocol.

#include <concepts>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "common/codec.h"
#include "sql/catalog/publication.h"
#include "sql/types/log_position.h"
#include "sql/types/value_io.h"

namespace quorate::sql {

// The changes in an entry have the LSNs between the end of the previous entry and its own end.
inline constexpr unsigned lsn_bits_per_entry = 16;

[[nodiscard]] constexpr Lsn get_end_lsn(SequenceNumber entry) {
  return entry.value << lsn_bits_per_entry;
}

// Throws 22P02.
[[nodiscard]] inline Lsn parse_lsn(std::string_view text) {
  return get_log_position(parse_text_value(text, types::pg_lsn, {}));
}

// The last entry that ends at or before `lsn`.
[[nodiscard]] constexpr SequenceNumber get_last_entry(Lsn lsn) {
  return {lsn >> lsn_bits_per_entry};
}

template <std::integral Integer>
void append_field(std::string& message, Integer value) {
  Encoder(message).write_fixed(boost::endian::native_to_big(value));
}

inline void append_field(std::string& message, std::string_view text) {
  message.append(text).push_back('\0');
}

void append_fields(std::string& message, const auto&... fields) {
  (append_field(message, fields), ...);
}

// Both throw DecodeError.
template <std::integral Integer>
Integer read_field(Decoder& message) {
  return boost::endian::big_to_native(message.read_fixed<Integer>());
}

inline std::string_view read_text_field(Decoder& message) {
  const std::string_view text = message.read_raw(message.get_remaining().find('\0'));
  message.read_raw(1);
  return text;
}

}  // namespace quorate::sql
