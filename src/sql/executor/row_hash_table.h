#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "sql/executor/row_store.h"

namespace quorate::sql {

// Rows in insertion order, indexed by their leading `key_width` values. NULL equals NULL. The rows
// may spill; the index, about 25 bytes per row, may not.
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
    return index < next_rows_.size() ? next_rows_[index] : no_row;
  }

  // Valid until the next call of any method.
  [[nodiscard]] std::span<const Value> get_row(std::size_t index) { return rows_.get_row(index); }
  [[nodiscard]] std::size_t get_row_count() const { return rows_.get_row_count(); }
  void clear();

 private:
  struct Entry {
    std::uint32_t hash;
    std::uint32_t first_row;
    mutable std::uint32_t last_row;
  };
  struct Probe {
    std::uint32_t hash;
    std::span<const Value> key;
    RowStore* rows;
  };
  struct EntryHash {
    using is_transparent = void;
    std::size_t operator()(const auto& entry) const {
      return entry.hash * 0x9E3779B97F4A7C15ULL ^ entry.hash;
    }
  };
  struct EntryEqual {
    using is_transparent = void;
    bool operator()(const Entry& left, const Entry& right) const {
      return left.first_row == right.first_row;
    }
    bool operator()(const Entry& entry, const Probe& probe) const;
  };

  Probe make_probe(std::span<const Value> key);
  // Appends `row` if its key is new.
  std::pair<const Entry*, bool> find_or_insert(std::span<const Value> row);

  std::size_t key_width_;
  RowStore rows_;
  MemoryCharge charge_;
  absl::flat_hash_set<Entry, EntryHash, EntryEqual> entries_;
  // Empty until a key repeats.
  std::vector<std::uint32_t> next_rows_;
};

[[nodiscard]] bool contains_null(std::span<const Value> values);
// Precondition: right.size() >= left.size(). NULL equals NULL.
[[nodiscard]] bool are_rows_equal(std::span<const Value> left, std::span<const Value> right);

}  // namespace quorate::sql
