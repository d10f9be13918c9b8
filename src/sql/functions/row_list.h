#pragma once

#include <algorithm>
#include <vector>

#include "sql/functions/function.h"

namespace quorate::sql {

// The result of a set-returning function that computes all of its rows at once.
struct RowList final : RowGenerator {
  bool generate_row(std::span<Value> row) override {
    if (next_index == rows.size()) {
      return false;
    }
    std::ranges::move(rows[next_index++], row.begin());
    return true;
  }

  std::vector<std::vector<Value>> rows;
  std::size_t next_index = 0;
};

}  // namespace quorate::sql
