#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/table/row_codec.h"

namespace quorate::sql {

// Keeps the invariants of external_values.h for one change of one row. The caller writes or removes
// the row's own key. Not thread-safe.
class ExternalValueWriter {
 public:
  // Both must outlive the writer.
  ExternalValueWriter(const RowEncoder& encoder, Transaction& transaction)
      : encoder_(encoder), transaction_(transaction) {}

  // Call it first, if the row at `row_key` may exist and have references.
  void read_old_row(std::string_view row_key, ReadIntent intent = ReadIntent::certified);
  // Returns `new_row` with a reference for each value that stays in place, and with no other.
  // `old_row` is the one that was read. Throws ConflictError if its references are outdated.
  [[nodiscard]] Row retain_values(std::span<const Value> old_row, std::span<const Value> new_row,
                                  std::string_view new_row_key, WallTime new_deadline);
  // See RowEncoder::separate_values().
  void put_values(std::string_view row_key, std::string& row_value, WallTime deadline);
  // Call it last. Removes the old values that were neither retained nor overwritten.
  void remove_old_values();

 private:
  [[nodiscard]] bool is_unchanged(ValueReference reference, const Value& old_value,
                                  const Value& new_value) const;
  [[nodiscard]] ValueSource get_source() const { return {transaction_, Visibility::latest}; }
  void exempt_from_locks(std::string_view row_key) const;

  const RowEncoder& encoder_;
  Transaction& transaction_;
  std::string old_row_key_;
  WallTime old_deadline_ = no_expiry;
  // Those that are still to be removed.
  std::vector<ValueReference> old_references_;
};

}  // namespace quorate::sql
