#include "sql/table/row_expiry.h"

#include <algorithm>

#include "storage/expiry_history.h"
#include "transaction/transaction.h"

namespace quorate::sql {

WallTime compute_deadline_from(WallTime local_time, const RowExpiry& expiry,
                               const StatementContext& context) {
  // The log's clock stands still on an idle cluster, and a local clock may be slow. The later of
  // the two never shortens a row's life.
  return compute_deadline(std::max(context.transaction->get_snapshot_timestamp(), local_time),
                          expiry.duration);
}

WallTime compute_row_deadline(const std::optional<RowExpiry>& expiry, std::span<const Value> row,
                              const StatementContext& context) {
  if (!expiry || !expiry->is_enabled()) {
    return no_expiry;
  }
  if (!expiry->column) {
    const WallTime deadline =
        compute_deadline_from(context.evaluation->statement_time, *expiry, context);
    context.transaction->certify_deadline(deadline);
    return deadline;
  }
  const Value& start = row[*expiry->column];
  if (start.is_null() || start.get_integer() >= convert_to_timestamp(no_expiry)) {
    return no_expiry;
  }
  return compute_deadline(convert_to_wall_time(start.get_integer()), expiry->duration);
}

}  // namespace quorate::sql
