#pragma once

// A large value has its own key, and its row holds a reference to it. See docs/formats/rows.md and
// journal/external-values.md. In every snapshot and at every position of a transaction's writes:
//
//   1. A value's key exists if and only if its row refers to it, and has the row's deadline.
//   2. A write of a value's key comes with a write of its row's key. So certifying, locking or
//      tracing a row covers its values.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/mutation.h"
#include "sql/types/value.h"
#include "storage/snapshot.h"
#include "transaction/options.h"

namespace quorate {
class Cursor;
}

namespace quorate::sql {

// A value of this encoded size is external, unless its column's storage is set otherwise.
inline constexpr std::size_t min_external_value_size = 1800;
// Follows the storage prefix of a clustered index, and is above the first byte of every row's key.
inline constexpr char value_key_marker = '\xFF';
// The marker and the field.
inline constexpr std::size_t value_key_overhead = 3;

struct ValueReference {
  // The position among the row's stored values.
  std::uint16_t field = 0;
  // Of the value's encoding.
  std::size_t size = 0;
};

// Ascending. Throws DecodeError.
[[nodiscard]] std::vector<ValueReference> list_value_references(std::string_view row_value);

// The start of the keys of all values of the table that has `row_key`.
[[nodiscard]] std::string make_value_prefix(std::string_view row_key);
[[nodiscard]] std::string make_value_key(std::string_view row_key, std::uint16_t field);
// Nullopt unless `key` is that of a value.
[[nodiscard]] std::optional<std::string> get_owning_row_key(std::string_view key);
// The size of the prefix that all keys of one index share, or all values of one column.
[[nodiscard]] std::size_t get_table_prefix_size(std::string_view key);

// Those of `fields` in which the table of the rows in `keys` has committed external values.
// None if `keys` are those of a secondary index or of values.
[[nodiscard]] std::vector<std::uint16_t> list_external_fields(const Transaction& transaction,
                                                              KeyRange keys, FieldSet fields);
// The approximate bytes of the rows in `keys`, and of their external values in `fields`.
[[nodiscard]] std::uint64_t estimate_stored_size(const Transaction& transaction, KeyRange keys,
                                                 std::span<const std::uint16_t> fields);
// The same for those of `fields` that have such values.
[[nodiscard]] std::uint64_t estimate_stored_size(const Transaction& transaction, KeyRange keys,
                                                 FieldSet fields = all_fields);

// Reads the values of a row as of the read that has returned that row. It refers to its argument.
class ValueSource {
 public:
  // Returns the encoding of a value, which may be in `buffer`.
  using Reader = absl::FunctionRef<std::string_view(std::string_view key, std::string& buffer)>;

  // For the current row.
  explicit ValueSource(const Cursor& cursor) : source_(&cursor) {}
  // For the row of the last point read, before the transaction writes it.
  ValueSource(Transaction& transaction, Visibility visibility)
      : source_(PointRead{&transaction, visibility}) {}
  explicit ValueSource(Reader reader) : source_(reader) {}

  // The result may refer to `buffer`, and is valid until the next read. Throws XX001 if the value
  // is missing.
  [[nodiscard]] std::string_view read_encoding(std::string_view row_key, ValueReference reference,
                                               std::string& buffer) const;
  [[nodiscard]] Value read_value(std::string_view row_key, ValueReference reference) const;
  // Returns `row_value` with the values in place of its references. It may refer to `buffer`.
  [[nodiscard]] std::string_view expand_row(std::string_view row_key, std::string_view row_value,
                                            std::string& buffer) const;

 private:
  struct PointRead {
    Transaction* transaction;
    Visibility visibility;
  };

  std::variant<const Cursor*, PointRead, Reader> source_;
};

}  // namespace quorate::sql
