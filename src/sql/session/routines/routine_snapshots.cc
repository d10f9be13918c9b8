#include "sql/session/routines/routine_snapshots.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "sql/session/session_state.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

// A loop that has not written for this long may be waiting for a commit.
constexpr Duration polling_timeout = std::chrono::milliseconds(100);
// A loop that writes is more likely a batch, whose keys its final run can then request together.
constexpr Duration batch_timeout = std::chrono::seconds(5);

}  // namespace

void RoutineSnapshots::refresh_snapshot(bool has_looped) {
  const StatementContext& context = session_.environment.get_context();
  Transaction& transaction = *context.transaction;
  if (transaction.get_statement_run() == StatementRun::final) {
    check_node_state();
  }
  if (transaction.refresh_within_statement(std::exchange(run_.has_slept, false),
                                           context.can_replace_catalog)) {
    if (context.can_replace_catalog) {
      session_.environment.attach_transaction(transaction);
    }
  } else if (has_looped) {
    retry_if_polling();
  }
}

void RoutineSnapshots::check_node_state() {
  const MonotonicTime now = SystemClock().get_monotonic_time();
  if (run_.node_check_time == MonotonicTime()) {
    run_.node_check_time = now;
  } else if (now - run_.node_check_time >= polling_timeout) {
    // Waits for a barrier if necessary, and throws if the node's state refuses a new snapshot.
    std::ignore = session_.transaction.take_snapshot(
        {.is_for_write = session_.environment.get_context().requires_primary,
         .is_linearizable = session_.environment.get_settings().is_linearizable});
    run_.node_check_time = SystemClock().get_monotonic_time();
  }
}

void RoutineSnapshots::retry_if_polling() {
  const StatementContext& context = session_.environment.get_context();
  Transaction& transaction = *context.transaction;
  const bool is_speculative = transaction.get_statement_run() == StatementRun::speculative;
  if (!is_speculative && !transaction.get_catalog_version()) {
    return;
  }
  const MonotonicTime now = SystemClock().get_monotonic_time();
  const std::uint64_t write_count = transaction.get_write_position().write_count;
  if (run_.first_loop_time == MonotonicTime()) {
    run_.first_loop_time = run_.last_write_time = now;
  }
  if (std::exchange(run_.write_count, write_count) != write_count) {
    run_.last_write_time = now;
  }
  // Otherwise a schema change pins the snapshot, also in the next run. The loop may only be a long
  // computation, so those retries must not take much longer than it.
  const Duration timeout = polling_timeout * (1 << std::min(session_.statement_retry_count, 20));
  if (now < run_.next_staleness_check_time ||
      (now - run_.last_write_time < timeout &&
       (!is_speculative || now - run_.first_loop_time < batch_timeout))) {
    return;
  }
  if (context.has_empty_skipping_search || transaction.has_stale_reads()) {
    transaction.request_retry(is_speculative ? RetryReason::abandoned_speculation
                                             : RetryReason::changed_dependency);
  }
  // The checks take at most a fifth of the time.
  const MonotonicTime end_time = SystemClock().get_monotonic_time();
  run_.next_staleness_check_time = end_time + std::max(polling_timeout, 4 * (end_time - now));
}

void RoutineSnapshots::prepare_sleep() {
  Transaction* transaction = session_.transaction.find_attempt();
  if (transaction == nullptr || !session_.environment.get_context().can_refresh_snapshot) {
    return;
  }
  transaction->require_write_locks();
  if (transaction->is_speculating() && !transaction->is_speculation_empty()) {
    transaction->request_retry(RetryReason::abandoned_speculation);
  }
  transaction->get_locks().release_unused_locks();
  run_.has_slept = true;
}

}  // namespace quorate::sql
