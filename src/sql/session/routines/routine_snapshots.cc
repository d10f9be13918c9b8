#include "sql/session/routines/routine_snapshots.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include <absl/cleanup/cleanup.h>

#include "common/assert.h"
#include "sql/session/error_mapping.h"
#include "sql/session/session_state.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

// A routine that has not written for this long takes a new snapshot.
constexpr Duration read_refresh_interval = std::chrono::milliseconds(100);
// One that keeps writing does so after this time, which doubles, because each refresh locks the
// writes so far and can make the calling statement run again.
constexpr Duration initial_write_refresh_interval = std::chrono::seconds(2);
// A statement that has run this often meets another conflict in each run.
constexpr int max_shared_retry_count = 8;
// A batch job that sleeps between its batches must not pay a round trip for each row.
constexpr int max_separate_write_count = 32;
constexpr std::size_t max_held_output_size = std::size_t{4} << 20U;

// Runs a routine's writing plan as FrameRunner runs a client's.
class NestedWriteRunner final : public RetryController {
 public:
  explicit NestedWriteRunner(SessionState& session)
      : session_(session),
        context_(session.environment.get_context()),
        transaction_(*context_.transaction),
        output_position_(session.channel.get_output_position()),
        subtransaction_(session),
        variables_(context_.evaluation->variables) {}

  void run_action(absl::FunctionRef<void()> action) {
    const ScopedAssignment depth(context_.confirmed_routine_depth, context_.routine_depth);
    const ScopedAssignment needs_validation(context_.needs_read_validation, false);
    // Some retries are left to the outermost frame, whose next run must not request them again.
    const ScopedAssignment is_current(
        context_.is_snapshot_current,
        context_.is_snapshot_current && session_.statement_retry_count > 0);
    while (const std::optional<RetryReason> reason = try_action(action)) {
      ++retry_count_;
      session_.environment.get_shard().statement_retry_count.fetch_add(1,
                                                                       std::memory_order_relaxed);
      subtransaction_.roll_back(session_, transaction_.get_locks().get_position());
      context_.evaluation->variables = variables_;
      session_.channel.retract_output(output_position_);
      transaction_.refresh_for_nested_retry(*reason);
      session_.environment.attach_transaction(transaction_);
      context_.is_snapshot_current = true;
    }
  }

  [[nodiscard]] RetryState get_retry_state(RetryReason /*reason*/) const override {
    return {.statement_retry_count = retry_count_,
            .is_statement_output_buffered =
                output_position_ >= session_.channel.get_flushed_position()};
  }

 private:
  // Returns the reason for a retry, or nullopt after success.
  std::optional<RetryReason> try_action(absl::FunctionRef<void()> action) {
    try {
      run_frame(action);
      return std::nullopt;
    } catch (const RetryRequest& request) {
      if (!request.is_nested) {
        throw;
      }
      return request.reason;
    }
  }

  void run_frame(absl::FunctionRef<void()> action) {
    const StatementFrame frame(transaction_, nullptr, this);
    try {
      action();
    } catch (const SqlError& error) {
      if (may_depend_on_snapshot(error) && transaction_.is_read_committed()) {
        context_.needs_read_validation = true;
        context_.confirm_statement();
      }
      throw;
    }
  }

  SessionState& session_;
  StatementContext& context_;
  Transaction& transaction_;
  int retry_count_ = 0;
  std::uint64_t output_position_;
  Subtransaction subtransaction_;
  SessionVariables variables_;
};

}  // namespace

void RoutineSnapshots::begin_run(bool began_at_read_committed) {
  run_ = {
      .began_at_read_committed = began_at_read_committed,
      .locked_write_count = session_.transaction.find_attempt()->get_write_position().write_count};
  if (session_.statement_retry_count == 0) {
    polling_retry_count_ = 0;
  }
}

void RoutineSnapshots::hold_output() {
  if (const Transaction& transaction = *session_.environment.get_context().transaction;
      transaction.is_read_committed() && transaction.is_in_statement() &&
      session_.transaction.is_in_block() &&
      transaction.get_statement_effects().contains(Effect::write)) {
    session_.channel.min_flush_size = max_held_output_size;
  }
}

void RoutineSnapshots::record_notice(std::size_t byte_count) {
  run_.notice_byte_count += byte_count;
  if (session_.channel.min_flush_size > 0 && run_.notice_byte_count > max_held_output_size / 2) {
    require_statement_snapshots();
  }
}

bool RoutineSnapshots::is_refresh_due() {
  const MonotonicTime now = SystemClock().get_monotonic_time();
  const std::uint64_t write_count =
      session_.environment.get_context().transaction->get_write_position().write_count;
  if (run_.write_interval == Duration::zero()) {
    run_.write_interval = initial_write_refresh_interval;
    schedule_refresh(now);
  }
  if (std::exchange(run_.write_count, write_count) != write_count) {
    run_.read_deadline = std::max(run_.read_deadline, now + read_refresh_interval);
  }
  if (now >= run_.write_deadline) {
    run_.write_interval *= 2;
    return true;
  }
  return std::exchange(run_.is_refresh_requested, false) || now >= run_.read_deadline;
}

void RoutineSnapshots::schedule_refresh(MonotonicTime start_time) {
  const MonotonicTime now = SystemClock().get_monotonic_time();
  // Refreshes take at most a fifth of the time.
  run_.read_deadline = now + std::max(read_refresh_interval, 4 * (now - start_time));
  run_.write_deadline = now + run_.write_interval;
}

bool RoutineSnapshots::refresh_snapshot(WaitBehavior behavior, bool is_wait_boundary) {
  if (is_wait_boundary) {
    run_.separate_write_count = 0;
    run_.statement_count = 0;
  }
  // With linearizable reads, the snapshot of a query takes a round trip too.
  const bool is_near_boundary = run_.statement_count++ <= max_separate_write_count;
  const bool is_required =
      (behavior.controls_waits && run_.separate_write_count < max_separate_write_count) ||
      (behavior.uses_session_lock && is_near_boundary) || behavior.handles_deadlock ||
      (behavior.handles_lock_timeout &&
       session_.environment.get_settings().lock_timeout > Duration::zero()) ||
      run_.requires_statement_snapshots || session_.statement_retry_count >= max_shared_retry_count;
  run_.has_statement_snapshot = false;
  if (!run_.pinning_block.expired() || run_.has_outdated_catalog) {
    return false;
  }
  if (!is_required && !is_refresh_due()) {
    return true;
  }
  const MonotonicTime start_time = SystemClock().get_monotonic_time();
  const StatementContext& context = session_.environment.get_context();
  if (Transaction& transaction = *context.transaction; transaction.is_read_committed()) {
    if (is_required) {
      transaction.enable_write_locks(true);
    }
    if (!move_to_latest_snapshot()) {
      return false;
    }
    run_.has_statement_snapshot = is_required;
  } else if (!transaction.are_write_locks_enabled() && transaction.get_catalog_version() &&
             (is_required || context.has_empty_skipping_search || transaction.has_stale_reads())) {
    transaction.request_retry(RetryReason::unlocked_writes);
  }
  schedule_refresh(start_time);
  return true;
}

void RoutineSnapshots::retry_if_polling() {
  const StatementContext& context = session_.environment.get_context();
  Transaction& transaction = *context.transaction;
  if (!run_.began_at_read_committed || !transaction.get_catalog_version()) {
    return;
  }
  const MonotonicTime now = SystemClock().get_monotonic_time();
  const std::uint64_t write_count = transaction.get_write_position().write_count;
  if (run_.first_loop_time == MonotonicTime()) {
    run_.first_loop_time = run_.polling_start_time = now;
  }
  if (std::exchange(run_.write_count, write_count) != write_count) {
    run_.polling_start_time = now;
  }
  // The loop may only be a long computation, so the retries must not take much longer than it.
  const Duration min_duration =
      std::max<Duration>(read_refresh_interval * (1 << std::min(polling_retry_count_, 20)),
                         run_.polling_start_time - run_.first_loop_time);
  if (now - run_.polling_start_time < min_duration || now < run_.read_deadline) {
    return;
  }
  const bool may_be_stale = context.has_empty_skipping_search || transaction.has_stale_reads();
  schedule_refresh(now);
  if (may_be_stale) {
    ++polling_retry_count_;
    run_.first_loop_time = {};
    transaction.request_retry(RetryReason::polled_rows);
  }
}

bool RoutineSnapshots::has_unlocked_writes() const {
  Transaction& transaction = *session_.environment.get_context().transaction;
  return transaction.get_write_position().write_count != run_.locked_write_count ||
         transaction.get_locks().has_due_write_locks();
}

std::shared_ptr<const void> RoutineSnapshots::enter_protected_block() {
  if (!run_.began_at_read_committed || !run_.pinning_block.expired() ||
      !session_.environment.get_context().transaction->is_read_committed() ||
      !has_unlocked_writes()) {
    return nullptr;
  }
  std::shared_ptr<const void> token = std::make_shared<bool>();
  run_.pinning_block = token;
  return token;
}

bool RoutineSnapshots::move_to_latest_snapshot() {
  QUORATE_ASSERT(run_.pinning_block.expired(), "a handler could undo the locks of earlier writes");
  StatementContext& context = session_.environment.get_context();
  Transaction& transaction = *context.transaction;
  // Waits for a barrier if necessary, and throws if the node's state refuses a new snapshot.
  std::ignore = session_.transaction.take_snapshot(
      {.is_for_write = context.requires_primary,
       .is_linearizable = session_.environment.get_settings().is_linearizable});
  transaction.get_locks().throw_if_lock_lost();
  const bool may_lag =
      !context.is_snapshot_current && transaction.get_statement_effects().contains(Effect::write);
  if (!transaction.refresh_within_statement(may_lag ? StatementValidation::always
                                                    : StatementValidation::none)) {
    // The end of a statement that writes then finds the change, and runs it again.
    context.is_snapshot_current = false;
    run_.has_outdated_catalog = true;
    return false;
  }
  context.is_snapshot_current |= may_lag;
  run_.locked_write_count = transaction.get_write_position().write_count;
  session_.environment.attach_transaction(transaction);
  return true;
}

void RoutineSnapshots::run_write(absl::FunctionRef<void()> action) {
  if (const StatementContext& context = session_.environment.get_context();
      context.can_refresh_snapshot && std::exchange(run_.has_statement_snapshot, false) &&
      context.transaction->is_read_committed()) {
    ++run_.separate_write_count;
    // After an error, a handler or the client undoes the writes.
    const absl::Cleanup record_position = [&] {
      run_.locked_write_count = context.transaction->get_write_position().write_count;
    };
    NestedWriteRunner(session_).run_action(action);
  } else {
    action();
  }
}

}  // namespace quorate::sql
