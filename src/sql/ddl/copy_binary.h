#pragma once

// COPY's binary format: a header, then per row a field count and length-prefixed values.

#include <span>
#include <string>
#include <string_view>

#include "sql/ddl/copy_format.h"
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

  // Returns false at the end of the data. Call read_field() `field_count` times otherwise.
  [[nodiscard]] bool begin_row(std::size_t field_count);
  // Nullopt for NULL. Valid until the next call.
  [[nodiscard]] std::optional<std::string_view> read_field();
  [[nodiscard]] std::uint64_t get_row_number() const { return row_number_; }

 private:
  void read_header();
  std::string_view read_bytes(std::size_t byte_count);
  template <typename Integer>
  Integer read_integer();

  CopyInput input_;
  std::uint64_t row_number_ = 0;
};

// `types` has one element per value.
void append_binary_copy_row(std::string& output, std::span<const Value> row,
                            std::span<const Type> types, const EvaluationContext& context);

}  // namespace quorate::sql
