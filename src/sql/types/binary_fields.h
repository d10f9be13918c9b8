#pragma once

// The big-endian fields of PostgreSQL's binary formats.

#include <cstring>
#include <string>
#include <string_view>

#include <boost/endian/conversion.hpp>

#include "sql/types/sql_error.h"

namespace quorate::sql {

// Each of the two removes its field from `input`, or throws 08P01.
inline std::string_view read_bytes(std::string_view& input, std::size_t byte_count) {
  if (input.size() < byte_count) {
    throw_sql_error(SqlState::protocol_violation, "insufficient data left in message");
  }
  const std::string_view bytes = input.substr(0, byte_count);
  input.remove_prefix(byte_count);
  return bytes;
}

template <typename Integer>
Integer read_integer(std::string_view& input) {
  Integer value = 0;
  std::memcpy(&value, read_bytes(input, sizeof(value)).data(), sizeof(value));
  return boost::endian::big_to_native(value);
}

template <typename Integer>
void write_integer(std::string& output, auto value) {
  const Integer big_endian_value = boost::endian::native_to_big(static_cast<Integer>(value));
  output.append(reinterpret_cast<const char*>(&big_endian_value), sizeof(Integer));
}

[[noreturn]] inline void throw_invalid_binary(std::string_view reason) {
  throw_sql_error(SqlState::invalid_binary_representation, "incorrect binary data format: {}",
                  reason);
}

}  // namespace quorate::sql
