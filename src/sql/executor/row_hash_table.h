#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <utility>

#include "sql/executor/row_store.h"
#include "sql/executor/spillable_array.h"
#include "sql/types/comparison.h"

namespace quorate::sql {

// Rows in insertion order, indexed by their leading `key_width` values. NULL equals NULL. The rows
// and the index both spill.
class RowHashTable {
 public:
  static constexpr std::uint32_t no_row = UINT32_MAX;

  RowHashTable(PlanInstance& instance, std::size_t key_width, std::size_t width);

  // Each takes a row, or a longer span that starts with the key.

  // Returns the first row with this key, or no_row.
  [[nodiscard]] std::uint32_t find_row(std::span<const Value> key);
  // Returns the row with this key, and whether it was inserted.
  std::pair<std::uint32_t, bool> insert_unique_row(std::span<const Value> row);
  void insert_row(std::span<const Value> row);
  // The next row with the same key, or no_row.
  [[nodiscard]] std::uint32_t get_next_row(std::uint32_t index) const {
    return index < next_row_numbers_.get_size() ? next_row_numbers_[index] - 1 : no_row;
  }

  // Valid until the next call of any method.
  [[nodiscard]] std::span<const Value> get_row(std::size_t index) { return rows_.get_row(index); }
  [[nodiscard]] std::size_t get_row_count() const { return rows_.get_row_count(); }
  // Then the methods that only read are thread-safe.
  [[nodiscard]] bool is_resident() const { return rows_.is_resident(); }
  void clear();

 private:
  // A row number is a row's index plus one, so that zero bytes stand for no_row.
  struct Entry {
    std::uint32_t hash;
    std::uint32_t first_row_number;
    std::uint32_t last_row_number;
  };

  [[nodiscard]] std::uint32_t hash_key(std::span<const Value> key) const;
  // Of the key's entry, or the free entry where it belongs. Precondition: there are entries.
  std::size_t find_entry_index(std::span<const Value> key, std::uint32_t hash);
  void grow_entries();
  // Appends `row` if its key is new. Returns the index of its entry, and whether it is new.
  std::pair<std::size_t, bool> find_or_insert(std::span<const Value> row);

  PlanInstance& instance_;
  std::size_t key_width_;
  RowStore rows_;
  // Open addressing with linear probing, in the order of the hashes, so that growing the table
  // reads and writes it sequentially.
  SpillableArray<Entry> entries_;
  std::size_t key_count_ = 0;
  // Empty until a key repeats.
  SpillableArray<std::uint32_t> next_row_numbers_;
};

[[nodiscard]] inline bool contains_null(std::span<const Value> values) {
  return std::ranges::any_of(values, &Value::is_null);
}
// Precondition: right.size() >= left.size(). NULL equals NULL.
[[nodiscard, gnu::always_inline]] inline bool are_rows_equal(std::span<const Value> left,
                                                             std::span<const Value> right) {
  for (std::size_t index = 0; index < left.size(); ++index) {
    if (!are_values_equal(left[index], right[index])) {
      return false;
    }
  }
  return true;
}

}  // namespace quorate::sql
