#include "sql/executor/record_key_check.h"

#include <algorithm>
#include <tuple>

#include "sql/executor/row_hash_table.h"
#include "sql/types/field_similarity.h"

namespace quorate::sql {

bool may_mix_field_types(const Expression& key) {
  return get_scalar_type(key.type).is(types::record) && !key.is_invariant &&
         (key.kind != ExpressionKind::row_constructor ||
          std::ranges::any_of(key.arguments, [](const ExpressionPtr& field) {
            return may_mix_field_types(*field);
          }));
}

bool has_dissimilar_field(const Value& value, Type key_type, const TypeCatalog& catalog) {
  if (value.is_null()) {
    return false;
  }
  if (value.get_kind() != get_descriptor(key_type).value_kind) {
    return true;
  }
  if (is_array_type(key_type)) {
    return std::ranges::any_of(value.get_elements(), [&](const Value& element) {
      return has_dissimilar_field(element, get_element_type(key_type), catalog);
    });
  }
  const RecordShape key_shape =
      is_composite_type(key_type) ? catalog.find_record_shape(key_type.oid) : nullptr;
  if (key_shape == nullptr) {
    return false;
  }
  const std::span<const Value> fields = value.get_elements();
  for (std::size_t index = 0; index < std::min(fields.size(), key_shape->size()); ++index) {
    const Type field_type = (*key_shape)[index].type;
    if ((value.get_record_shape() != nullptr &&
         !are_field_types_similar((*value.get_record_shape())[index].type, field_type)) ||
        has_dissimilar_field(fields[index], field_type, catalog)) {
      return true;
    }
  }
  return false;
}

void RecordKeyCheck::verify_keys() {
  std::vector<Value> previous_values(key_count_);
  std::vector<Value> values(key_count_);
  for (sorter_.sort(); sorter_.next(); previous_values.swap(values)) {
    sorter_.read_row(values);
    std::ignore = are_rows_equal(previous_values, values);
  }
  clear();
}

}  // namespace quorate::sql
