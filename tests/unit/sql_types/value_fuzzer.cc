// Feeds arbitrary bytes to every type's text and binary input. An accepted value must survive the
// storage encoding and produce a key that can be skipped.

#include <cstdint>

#include "common/assert.h"
#include "common/codec.h"
#include "sql/types/comparison.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

void check_value(const Value& value, Type type) {
  std::string bytes = format_value(value, type, {});
  append_binary_value(bytes, value, type, {});
  bytes.clear();
  append_key(bytes, value);
  append_stored_value(bytes, value);
  std::string_view input = bytes;
  skip_key(input);
  QUORATE_ASSERT(are_values_identical(read_stored_value(input), value) && input.empty(),
                 "value of type={} changed in storage", type.oid);
}

void check_input(std::uint8_t selector, std::string_view input) {
  const std::span<const TypeDescriptor> builtin_types = get_builtin_types();
  // There are more types than selectors.
  const Type type{
      builtin_types[(selector / 2 + 128 * (input.size() % 2)) % builtin_types.size()].oid};
  try {
    check_value((selector % 2 == 0 ? parse_text_value : parse_binary_value)(input, type, {}), type);
  } catch (const SqlError&) {  // NOLINT(bugprone-empty-catch): most inputs are invalid.
  }
  try {
    std::ignore = selector % 2 == 0 ? read_stored_value(input) : read_key(input);
  } catch (const DecodeError&) {  // NOLINT(bugprone-empty-catch)
  }
}

}  // namespace
}  // namespace quorate::sql

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size > 0) {
    quorate::sql::check_input(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  }
  return 0;
}
