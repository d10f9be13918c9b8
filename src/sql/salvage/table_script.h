#pragma once

#include <cstdint>
#include <cstdio>
#include <string>

#include <absl/status/statusor.h>

namespace quorate {
class Storage;
}

namespace quorate::sql {

struct TableScriptOptions {
  std::string database_name = "quorate";
  // Both as in SQL, with an optional schema.
  std::string table_name;
  std::string new_table_name;
};

// Writes one transaction for psql, which creates a table with the columns and rows of one in a
// stopped node's storage. Returns the row count.
absl::StatusOr<std::uint64_t> write_table_script(Storage& storage,
                                                 const TableScriptOptions& options,
                                                 std::FILE* output);

}  // namespace quorate::sql
