#include "sql/copy/copy_binary.h"

#include <cstring>

#include <boost/endian/conversion.hpp>

#include "sql/types/value_io.h"

namespace quorate::sql {
namespace {

constexpr std::size_t signature_size = 11;
// An unknown flag in the upper half changes the format.
constexpr std::uint32_t critical_flags = 0xFFFF0000;

void require_valid(bool is_valid, std::string_view message) {
  if (!is_valid) {
    throw SqlError(SqlState::bad_copy_file_format, std::string(message));
  }
}

template <typename Integer>
Integer load_integer(std::string_view bytes) {
  Integer value = 0;
  std::memcpy(&value, bytes.data(), sizeof(value));
  return boost::endian::big_to_native(value);
}

void append_integer(std::string& output, std::integral auto value) {
  boost::endian::native_to_big_inplace(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

}  // namespace

void BinaryCopyReader::require_bytes(std::size_t byte_count) {
  require_valid(byte_count == 0 || input_.require_byte(byte_count - 1),
                "unexpected EOF in COPY data");
}

std::string_view BinaryCopyReader::read_bytes(std::size_t byte_count) {
  require_bytes(byte_count);
  return input_.consume_bytes(byte_count);
}

template <typename Integer>
Integer BinaryCopyReader::read_integer() {
  return load_integer<Integer>(read_bytes(sizeof(Integer)));
}

void BinaryCopyReader::read_header() {
  require_valid(read_bytes(signature_size) == binary_copy_header.substr(0, signature_size),
                "COPY file signature not recognized");
  require_valid((read_integer<std::uint32_t>() & critical_flags) == 0,
                "unrecognized critical flags in COPY file header");
  const auto extension_size = read_integer<std::int32_t>();
  require_valid(extension_size >= 0, "invalid COPY file header (wrong length)");
  read_bytes(static_cast<std::size_t>(extension_size));
}

bool BinaryCopyReader::read_record(std::size_t field_count) {
  record_ = {};
  if (row_number_++ == 0) {
    read_header();
  }
  if (!input_.require_byte(0)) {
    return false;
  }
  const auto found_count = read_integer<std::int16_t>();
  if (found_count == -1) {
    require_valid(!input_.require_byte(0), "received copy data after EOF marker");
    return false;
  }
  if (std::cmp_not_equal(found_count, field_count)) {
    throw_sql_error(SqlState::bad_copy_file_format, "row field count is {}, expected {}",
                    found_count, field_count);
  }
  std::size_t size = 0;
  for (std::size_t index = 0; index < field_count; ++index) {
    require_bytes(size + sizeof(std::int32_t));
    const auto field_size = load_integer<std::int32_t>(input_.get_available_bytes().substr(size));
    require_valid(field_size >= -1, "invalid field size");
    size += sizeof(field_size) + std::max(field_size, 0);
  }
  record_ = read_bytes(size);
  return true;
}

std::optional<std::string_view> take_binary_field(std::string_view& record) {
  const auto size = load_integer<std::int32_t>(record);
  const std::string_view field = record.substr(sizeof(size), std::max(size, 0));
  record.remove_prefix(sizeof(size) + field.size());
  return size >= 0 ? std::optional(field) : std::nullopt;
}

void append_binary_copy_row(std::string& output, std::span<const Value> row,
                            std::span<const Type> types, const EvaluationContext& context) {
  append_integer(output, static_cast<std::int16_t>(types.size()));
  std::string bytes;
  for (std::size_t index = 0; index < types.size(); ++index) {
    bytes.clear();
    if (!row[index].is_null()) {
      append_binary_value(bytes, row[index], types[index], context);
    }
    append_integer(output, row[index].is_null() ? -1 : static_cast<std::int32_t>(bytes.size()));
    output += bytes;
  }
}

}  // namespace quorate::sql
