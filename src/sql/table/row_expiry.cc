#include "sql/table/row_expiry.h"

#include <algorithm>

#include "replication/entry.h"
#include "storage/expiry_history.h"
#include "transaction/row_deadlines.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// After most clocks were ahead, the expiry clock keeps what it has gained, and would hide a live
// row.
void reject_premature_expiry(WallTime deadline, const StatementContext& context) {
  const WallTime expiry_clock = context.transaction->get_expiry_clock();
  if (deadline > expiry_clock) {
    return;
  }
  const WallTime current_time =
      std::max(context.transaction->estimate_latest_time(), context.evaluation->statement_time);
  if (deadline > current_time + max_clock_disagreement) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("the row would expire early: the expiry clock is {:.0f} s ahead "
                               "of the nodes' clocks",
                               to_seconds(expiry_clock - current_time)))
        .with_hint("Wait that long, or lengthen the table's ttl by as much until then.");
  }
}

}  // namespace

WallTime compute_deadline_from(WallTime local_time, const RowExpiry& expiry,
                               const StatementContext& context) {
  // The local clock may be slow, and the expiry clock may be ahead. The latest never shortens a
  // row's life.
  const Transaction& transaction = *context.transaction;
  return compute_stored_deadline(
      std::max({transaction.get_expiry_clock(), transaction.estimate_latest_time(), local_time}),
      expiry.duration);
}

WallTime compute_row_deadline(const std::optional<RowExpiry>& expiry, std::span<const Value> row,
                              const StatementContext& context) {
  if (!expiry) {
    return no_expiry;
  }
  if (!expiry->column) {
    const WallTime deadline =
        compute_deadline_from(context.evaluation->statement_time, *expiry, context);
    context.transaction->get_deadlines().certify_deadline(deadline);
    return deadline;
  }
  const Value& start = row[*expiry->column];
  if (start.is_null() || start.get_integer() >= convert_to_timestamp(no_expiry)) {
    return no_expiry;
  }
  const WallTime deadline =
      compute_stored_deadline(convert_to_wall_time(start.get_integer()), expiry->duration);
  reject_premature_expiry(deadline, context);
  return deadline;
}

}  // namespace quorate::sql
