#include "sql/table/row_expiry.h"

#include <algorithm>

#include "replication/entry.h"
#include "storage/expiry_history.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// After most clocks were ahead, the expiry clock keeps what it has gained. Throws if it has passed
// `deadline` and the nodes' clocks have not.
void reject_premature_expiry(WallTime deadline, std::string_view consequence, std::string_view hint,
                             const StatementContext& context) {
  const WallTime expiry_clock = context.transaction->get_expiry_clock();
  if (deadline > expiry_clock) {
    return;
  }
  // This node's own clock may be fast. A database without a cluster has no time.
  const WallTime current_time = context.transaction->estimate_earliest_time();
  if (current_time != WallTime() && deadline > current_time + max_clock_disagreement) {
    throw SqlError(SqlState::object_not_in_prerequisite_state,
                   fmt::format("{}: the expiry clock is {:.0f} s ahead of the nodes' clocks",
                               consequence, to_seconds(expiry_clock - current_time)))
        .with_hint(std::string(hint));
  }
}

}  // namespace

void reject_premature_ttl_reduction(const StatementContext& context) {
  reject_premature_expiry(context.transaction->get_expiry_clock(),
                          "a shorter ttl could expire rows early", "Wait that long.", context);
}

WallTime compute_deadline_from(WallTime local_time, const RowExpiry& expiry,
                               const StatementContext& context) {
  // Either may be too early. The later one never shortens a row's life.
  return compute_stored_deadline(
      std::max(context.transaction->estimate_lifetime_start(), local_time), expiry.duration);
}

WallTime compute_row_deadline(const std::optional<RowExpiry>& expiry, std::span<const Value> row,
                              const StatementContext& context) {
  if (!expiry) {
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
  const WallTime deadline =
      compute_stored_deadline(convert_to_wall_time(start.get_integer()), expiry->duration);
  reject_premature_expiry(deadline, "the row would expire early",
                          "Wait that long, or lengthen the table's ttl by as much until then.",
                          context);
  return deadline;
}

}  // namespace quorate::sql
