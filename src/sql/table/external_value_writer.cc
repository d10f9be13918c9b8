#include "sql/table/external_value_writer.h"

#include <algorithm>

#include "sql/types/comparison.h"
#include "transaction/locks/transaction_locks.h"
#include "transaction/transaction.h"

namespace quorate::sql {

void ExternalValueWriter::read_old_row(std::string_view row_key, ReadIntent intent) {
  old_row_key_ = row_key;
  // A certified read also makes the commit precede the deadline of the retained values.
  if (ValueBuffer buffer;
      transaction_.get(row_key, buffer.bytes, {intent, Visibility::latest}, &old_deadline_)) {
    old_references_ = list_value_references(buffer.bytes);
  }
}

Row ExternalValueWriter::retain_values(std::span<const Value> old_row,
                                       std::span<const Value> new_row, std::string_view new_row_key,
                                       WallTime new_deadline) {
  const bool can_stay = new_row_key == old_row_key_ && new_deadline == old_deadline_;
  Row row(new_row.begin(), new_row.end());
  auto unresolved_count = std::ranges::count_if(row, &Value::is_reference);
  for (const ValueReference reference : std::exchange(old_references_, {})) {
    if (const std::optional<ColumnIndex> column =
            encoder_.get_value_columns().at(reference.field)) {
      Value& value = row[*column];
      unresolved_count -= value.is_reference() ? 1 : 0;
      if (can_stay && is_unchanged(reference, old_row[*column], value)) {
        value = Value::from_reference(reference.size);
        continue;
      }
      if (value.is_reference()) {
        value = get_source().read_value(old_row_key_, reference);
      }
    }
    old_references_.push_back(reference);
  }
  // At READ COMMITTED, the statement's view can precede the transaction's snapshot.
  if (unresolved_count > 0) {
    transaction_.require_retry(RetryReason::conflict);
  }
  return row;
}

bool ExternalValueWriter::is_unchanged(ValueReference reference, const Value& old_value,
                                       const Value& new_value) const {
  if (new_value.is_reference()) {
    return true;
  }
  if (!old_value.is_reference()) {
    return are_values_identical(old_value, new_value);
  }
  // Many clients assign every column.
  ValueBuffer new_buffer;
  new_buffer.bytes.clear();
  append_stored_value(new_buffer.bytes, new_value);
  std::string old_buffer;
  return new_buffer.bytes.size() == reference.size &&
         new_buffer.bytes == get_source().read_encoding(old_row_key_, reference, old_buffer);
}

void ExternalValueWriter::put_values(std::string_view row_key, std::string& row_value,
                                     WallTime deadline) {
  encoder_.separate_values(row_key, row_value, transaction_,
                           [&](std::string_view key, std::string_view encoding) {
                             exempt_from_locks(row_key);
                             std::erase_if(old_references_, [&](ValueReference reference) {
                               return make_value_key(old_row_key_, reference.field) == key;
                             });
                             transaction_.put(key, encoding, deadline);
                           });
}

void ExternalValueWriter::remove_old_values() {
  for (const ValueReference reference : std::exchange(old_references_, {})) {
    exempt_from_locks(old_row_key_);
    transaction_.remove(make_value_key(old_row_key_, reference.field));
  }
}

void ExternalValueWriter::exempt_from_locks(std::string_view row_key) const {
  if (transaction_.is_direct()) {
    return;
  }
  if (WriteDependencies* dependencies = transaction_.get_locks().find_write_dependencies()) {
    dependencies->declare_index(make_value_prefix(row_key), IndexLocking::no_keys);
  }
}

}  // namespace quorate::sql
