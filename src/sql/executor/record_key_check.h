#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/sorter.h"
#include "sql/expression/expression.h"

namespace quorate::sql {

// Whether two values of `key` may be anonymous records whose fields have different types.
[[nodiscard]] bool may_mix_field_types(const Expression& key);

// Whether a comparison of `value` with a value of `key_type` may reach two dissimilar fields.
[[nodiscard]] bool has_dissimilar_field(const Value& value, Type key_type,
                                        const TypeCatalog& catalog);

// Encoded keys have no types, so a sort by such records would compare an integer with a date. This
// sorts the keys' values too, and compares the neighbours. It so refuses exactly the inputs whose
// order depends on two dissimilar fields.
class RecordKeyCheck {
 public:
  RecordKeyCheck(PlanInstance& instance, std::size_t key_count)
      : sorter_(instance), key_count_(key_count) {}

  // `key` is the encoding of `values`.
  void add_key(std::string_view key, std::span<const Value> values) {
    sorter_.add_row(key, values);
  }
  // Throws 42804. Removes the keys.
  void verify_keys();
  void clear() { sorter_.clear(); }

 private:
  Sorter sorter_;
  std::size_t key_count_;
};

}  // namespace quorate::sql
