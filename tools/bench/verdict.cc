#include "bench/verdict.h"

#include <fmt/format.h>

namespace quorate::bench {
namespace {

Verdict make_violation(NextAction action, const Transaction& transaction, std::string_view text) {
  return {action, fmt::format("{} of parcel {}: {}",
                              transaction_type_names[static_cast<std::size_t>(transaction.type)],
                              transaction.parcel_id, text)};
}

Verdict require_row_count(NextAction action, const Transaction& transaction, const Reply& reply,
                          std::int64_t expected_row_count) {
  if (reply.affected_row_count == expected_row_count) {
    return {action};
  }
  return make_violation(
      action, transaction,
      fmt::format("changed {} rows, expected {}", reply.affected_row_count, expected_row_count));
}

Verdict interpret_success(Transaction& transaction, const Reply& reply, bool may_have_expired) {
  using enum NextAction;
  switch (transaction.type) {
    case TransactionType::scan:
      return require_row_count(complete_with_write, transaction, reply, 2);
    case TransactionType::block_scan:
      if (is_final_step(transaction)) {
        return {complete_with_write};
      }
      return transaction.step_index++ == 0
                 ? Verdict{send_next_step}
                 : require_row_count(send_next_step, transaction, reply, 1);
    case TransactionType::resend:
      return may_have_expired ? Verdict{complete_with_write}
                              : make_violation(complete_with_write, transaction,
                                               "an acknowledged event was inserted again");
    case TransactionType::depot_counter:
      return require_row_count(complete_with_write, transaction, reply, 1);
    case TransactionType::retention:
      return {complete_without_write};
    case TransactionType::backlog:
      // The statement skips the scans that are stored, as after an earlier attempt's commit.
      return may_have_expired || (transaction.may_have_committed && reply.affected_row_count == 0)
                 ? Verdict{complete_with_write}
                 : require_row_count(complete_with_write, transaction, reply,
                                     transaction.backlog->distinct_parcel_count);
    case TransactionType::report:
      return {transaction.step_index++ == 0 ? send_next_step : complete_with_write};
    case TransactionType::reroute:
    case TransactionType::locked_reroute:
      if (transaction.calls_function) {
        return {complete_with_write};
      }
      switch (transaction.step_index++) {
        case 0:
          return {send_next_step};
        case 1:
          if (!reply.parcel) {
            return make_violation(fail, transaction, "row not found");
          }
          transaction.parcel = *reply.parcel;
          return {send_next_step};
        case 2:
          return require_row_count(send_next_step, transaction, reply, 2);
        default:
          return {complete_with_write};
      }
    default:
      if (!reply.parcel) {
        return make_violation(fail, transaction, "row not found");
      }
      if (reply.parcel->scan_count < transaction.parcel.scan_count) {
        return make_violation(complete_without_write, transaction,
                              fmt::format("read scan_count={} after {} was acknowledged",
                                          reply.parcel->scan_count, transaction.parcel.scan_count));
      }
      return {complete_without_write};
  }
}

}  // namespace

Verdict interpret_reply(Transaction& transaction, const Reply& reply, bool may_have_expired) {
  switch (reply.outcome) {
    case Outcome::success:
      return interpret_success(transaction, reply, may_have_expired);
    case Outcome::duplicate_key:
      if (transaction.type == TransactionType::resend) {
        return {NextAction::complete_without_write};
      }
      return transaction.may_have_committed
                 ? Verdict{NextAction::complete_with_write}
                 : make_violation(
                       NextAction::complete_with_write, transaction,
                       "duplicate key, although no earlier attempt could have committed");
    case Outcome::unknown:
    case Outcome::connection_lost:
      if (is_checked_write(transaction.type) && is_final_step(transaction)) {
        transaction.may_have_committed = true;
        // The others insert a unique key, so only an increment is unsafe to repeat.
        if (transaction.type == TransactionType::depot_counter) {
          return {NextAction::fail};
        }
      }
      [[fallthrough]];
    case Outcome::conflict:
    case Outcome::unavailable:
    case Outcome::node_is_slow:
      // Programs that use READ COMMITTED have no retry loop for conflicts.
      if (reply.outcome == Outcome::conflict &&
          (transaction.type == TransactionType::locked_reroute ||
           transaction.type == TransactionType::report)) {
        return {NextAction::fail};
      }
      transaction.step_index = 0;
      return {NextAction::retry};
    case Outcome::error:
      break;
  }
  return {NextAction::fail};
}

}  // namespace quorate::bench
