#pragma once

#include <algorithm>
#include <string>

#include <absl/functional/function_ref.h>

#include "sql/context/statement_context.h"
#include "sql/table/row_codec.h"
#include "transaction/transaction.h"

namespace quorate::sql {

// A step certifies only the rows that it repairs.
inline constexpr ReadMode step_read_mode{ReadIntent::uncertified, Visibility::latest};

// Visits the entries of `index` from `next_key` on, as many as suit one short transaction. Returns
// whether entries remain, and assigns the first of them to `next_key`.
[[nodiscard]] inline bool scan_one_step(StatementContext& context, const Index& index,
                                        std::string& next_key,
                                        absl::FunctionRef<void(const Cursor&)> visit_entry) {
  // A step loses to a writer of any row that it repairs.
  constexpr std::size_t max_write_size = std::size_t{64} << 10U;
  const MonotonicTime end_time =
      SystemClock().get_monotonic_time() + std::chrono::milliseconds(100);
  const std::string prefix = make_storage_prefix(index.storage_id);
  Cursor cursor = context.transaction->scan({std::max(prefix, next_key), prefix + value_key_marker},
                                            ScanDirection::forward, step_read_mode);
  for (std::size_t entry_count = 1; cursor.next(); ++entry_count) {
    if (context.transaction->get_written_byte_count() > max_write_size ||
        (entry_count % 64 == 0 && SystemClock().get_monotonic_time() > end_time)) {
      next_key = cursor.get_key();
      return true;
    }
    context.check_interrupts();
    visit_entry(cursor);
  }
  return false;
}

}  // namespace quorate::sql
