#pragma once

#include <span>
#include <vector>

#include "sql/table/index_entry.h"

namespace quorate::sql {

// Omits the secondary indexes whose definitions only an earlier release accepted. No statement can
// read or write those.
[[nodiscard]] inline std::vector<IndexEntryEncoder> bind_valid_indexes(StatementContext& context,
                                                                       const Relation& table) {
  std::vector<IndexEntryEncoder> encoders;
  for (const Index& index : std::span(table.indexes).subspan(1)) {
    try {
      encoders.emplace_back(table, index, context);
    } catch (const SqlError& error) {
      rethrow_if_interruption(error);
      if (error.sqlstate == SqlState::out_of_memory) {
        throw;
      }
    }
  }
  return encoders;
}

}  // namespace quorate::sql
