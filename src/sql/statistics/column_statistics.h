#pragma once

#include <utility>
#include <vector>

#include "sql/types/value.h"

namespace quorate::sql {

// The distribution of one column or index expression. Fractions are of all rows of the table.
class ColumnStatistics {
 public:
  // `sample` holds comparable values of some of `row_count` rows in key order, and is not empty.
  ColumnStatistics(std::vector<Value> sample, double row_count);

  // `value` is not NULL.
  [[nodiscard]] double estimate_equal_fraction(const Value& value) const;
  [[nodiscard]] double estimate_fraction_below(const Value& value, bool is_inclusive) const;
  [[nodiscard]] std::size_t get_memory_size() const;

  double null_fraction = 0;
  // At least 1.
  double distinct_count = 1;
  // The values mostly rise with the primary key, as creation times do.
  bool follows_row_order = false;

 private:
  // Ascending, each with its fraction.
  std::vector<std::pair<Value, double>> common_values_;
  // The fraction of all other values together.
  double rare_fraction_ = 0;
  // Evenly spaced in the sorted sample, from its minimum to its maximum.
  std::vector<Value> quantiles_;
};

}  // namespace quorate::sql
