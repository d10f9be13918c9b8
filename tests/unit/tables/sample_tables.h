#pragma once

// Rows as SQL stores them, for tests and measurements of compression.

#include <string>
#include <vector>

#include "storage/snapshot.h"
#include "storage/storage_options.h"

namespace quorate::tables {

struct OwnedRow {
  std::string key;
  std::string value;
  RowVersion version;

  [[nodiscard]] StoredRow get_view() const { return {key, value, version}; }
};

struct SampleTable {
  std::string name;
  // Ascending.
  std::vector<OwnedRow> rows;
};

// Their storage prefix has one byte.
inline const KeyPrefixRule sample_prefix_rule{
    .get_table_prefix_size = [](std::string_view) -> std::size_t { return 1; }};

// "events", "parcels" and "route-index" as evening-sort has them after updates to a third of the
// rows; "orders" with mixed types and NULLs; "text" with 2 kB of words; "json" with documents of
// 500 bytes; "random" with UUID keys and random bytes. Each has about byte_count bytes.
std::vector<SampleTable> make_sample_tables(std::size_t byte_count);

}  // namespace quorate::tables
