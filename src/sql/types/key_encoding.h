#pragma once

// Order-preserving encoding: memcmp on concatenated keys agrees with compare_values() column by
// column. Equal values have equal keys, whatever their integer width or numeric scale. No key is a
// prefix of another, and none starts with 0x00 or 0xFF, so appending 0xFF to some leading columns
// gives a bound above every key that has them.

#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace quorate::sql {

// `nulls_first` is the position in the encoded order; PostgreSQL's default is `is_descending`.
struct KeyOrder {
  bool is_descending = false;
  bool nulls_first = false;
  // If set, the order is that of compare_collated(). An IndexKey stores it separately.
  CollationId collation;

  friend bool operator==(KeyOrder, KeyOrder) = default;
  void serialize(auto& archive) { archive(is_descending, nulls_first); }
};

// Every non-null key starts with a byte in [first_non_null_key_byte, end_non_null_key_byte).
inline constexpr char first_non_null_key_byte = '\x02';
inline constexpr char end_non_null_key_byte = '\xFE';

void append_key(std::string& output, const Value& value, KeyOrder order = {});

// Whether read_key() restores every value of `type` exactly: true for the integer and string kinds.
// Other keys drop details, such as a numeric's scale, so those values must be stored as well.
[[nodiscard]] bool is_key_decodable(Type type);

// Both consume one key from the front of `input` and throw DecodeError if it is malformed.
// skip_key() accepts keys of every type.
[[nodiscard]] Value read_key(std::string_view& input, KeyOrder order = {});
void skip_key(std::string_view& input, KeyOrder order = {});
// Returns false where skip_key() would throw.
[[nodiscard]] bool try_skip_key(std::string_view& input, KeyOrder order = {});

}  // namespace quorate::sql
