#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <rocksdb/db.h>

#include "common/mutation.h"

namespace quorate {

// Assigns each key to a column family. A large table or index has its own, and all other keys share
// the default one. Must not outlive the database.
struct ColumnFamilies {
  struct Table {
    Table(std::string table_prefix, std::shared_ptr<rocksdb::ColumnFamilyHandle> family);

    std::string prefix;
    // The least key after all that have the prefix.
    std::string end;
    std::shared_ptr<rocksdb::ColumnFamilyHandle> handle;
  };
  struct Segment {
    rocksdb::ColumnFamilyHandle* handle;
    KeyRange range;
  };

  void add_table(Table table);
  [[nodiscard]] rocksdb::ColumnFamilyHandle* find_handle(std::string_view key) const;
  // Ascending, and not empty.
  [[nodiscard]] absl::InlinedVector<Segment, 1> split_range(KeyRange range) const;
  [[nodiscard]] std::vector<rocksdb::ColumnFamilyHandle*> list_handles() const;

  std::shared_ptr<rocksdb::ColumnFamilyHandle> shared;
  // Sorted by prefix.
  std::vector<Table> tables;
};

}  // namespace quorate
