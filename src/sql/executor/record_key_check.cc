#include "sql/executor/record_key_check.h"

#include <algorithm>
#include <tuple>

#include "sql/executor/row_hash_table.h"

namespace quorate::sql {

bool may_mix_field_types(const Expression& key) {
  return get_scalar_type(key.type).is(types::record) && !key.is_invariant &&
         (key.kind != ExpressionKind::row_constructor ||
          std::ranges::any_of(key.arguments, [](const ExpressionPtr& field) {
            return may_mix_field_types(*field);
          }));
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
