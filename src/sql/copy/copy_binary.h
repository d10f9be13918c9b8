#pragma once

// COPY's binary format: a header, then per row a field count and length-prefixed values.

#include <span>
#include <string>
#include <string_view>

#include "sql/copy/copy_format.h"
#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace quorate::sql {

// The signature, no flags and no extension.
inline constexpr std::string_view binary_copy_header{"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0", 19};
inline constexpr std::string_view binary_copy_trailer = "\xFF\xFF";

// Throws SqlError on malformed input.
class BinaryCopyReader {
 public:
  explicit BinaryCopyReader(CopyInput::ChunkSource read_chunk) : input_(std::move(read_chunk)) {}

  // Returns false at the end of the data.
  [[nodiscard]] bool read_record(std::size_t field_count);
  // The fields of a row, for take_binary_field(). Valid until the next call of read_record().
  [[nodiscard]] std::string_view get_record() const { return record_; }
  [[nodiscard]] std::uint64_t get_row_number() const { return row_number_; }

 private:
  void read_header();
  void require_bytes(std::size_t byte_count);
  std::string_view read_bytes(std::size_t byte_count);
  template <typename Integer>
  Integer read_integer();

  CopyInput input_;
  std::uint64_t row_number_ = 0;
  std::string_view record_;
};

// Removes the first field from `record`. Nullopt for NULL.
[[nodiscard]] std::optional<std::string_view> take_binary_field(std::string_view& record);

// `types` has one element per value.
void append_binary_copy_row(std::string& output, std::span<const Value> row,
                            std::span<const Type> types, const EvaluationContext& context);

}  // namespace quorate::sql
