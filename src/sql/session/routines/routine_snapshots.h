#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include <absl/functional/function_ref.h>

#include "common/time.h"
#include "sql/routines/routine_host.h"
#include "sql/session/session.h"

namespace quorate::sql {

// Decides when the statements of routines take new snapshots at READ COMMITTED. See
// journal/bugs/routines-kept-their-first-snapshot.md. Not thread-safe.
class RoutineSnapshots {
 public:
  explicit RoutineSnapshots(Session::State& session) : session_(session) {}

  // Call before each run of an outermost statement.
  void begin_run(bool began_at_read_committed);
  // As of the statement's first run, whose write may have raised the transaction's level.
  [[nodiscard]] bool began_at_read_committed() const { return run_.began_at_read_committed; }
  // The next statement of a routine takes a new snapshot.
  void request_refresh() { run_.is_refresh_requested = true; }
  // For the rest of the run, which has to avoid a retry.
  void require_statement_snapshots() { run_.requires_statement_snapshots = true; }
  // Call before a routine runs. Output that the client has received would prevent a retry.
  void hold_output();
  void record_notice(std::size_t byte_count);

  // See RoutineHost for these three.
  bool refresh_snapshot(WaitBehavior behavior, bool is_wait_boundary);
  void retry_if_polling();
  void run_write(absl::FunctionRef<void()> action);
  // Call before the savepoint of a block with handlers. If that follows unlocked writes, its
  // rollback would release their locks and hide their errors, so no refresh happens while the
  // result exists.
  [[nodiscard]] std::shared_ptr<const void> enter_protected_block();

 private:
  struct RunState {
    bool began_at_read_committed = false;
    bool is_refresh_requested = false;
    bool requires_statement_snapshots = false;
    // The latest statement of a routine has one.
    bool has_statement_snapshot = false;
    // Statements that have locked their own writes since the latest wait boundary.
    int separate_write_count = 0;
    // All statements since that boundary.
    std::uint64_t statement_count = 0;
    std::size_t notice_byte_count = 0;
    // The writes before it have been locked or undone.
    std::uint64_t locked_write_count = 0;
    std::weak_ptr<const void> pinning_block;
    // An object that the statement has used has changed, so the snapshot stays.
    bool has_outdated_catalog = false;
    // The transaction's at the latest statement of a routine.
    std::uint64_t write_count = 0;
    // When the next refresh is due without further writes, and in any case. Zero at first.
    MonotonicTime read_deadline;
    MonotonicTime write_deadline;
    Duration write_interval{};
    // Of the first call of retry_if_polling(), and of the first one after the latest write.
    MonotonicTime first_loop_time;
    MonotonicTime polling_start_time;
  };

  [[nodiscard]] bool is_refresh_due();
  void schedule_refresh(MonotonicTime start_time);
  [[nodiscard]] bool has_unlocked_writes() const;
  [[nodiscard]] bool move_to_latest_snapshot();

  Session::State& session_;
  RunState run_;
  // Of the outermost statement, by retry_if_polling().
  int polling_retry_count_ = 0;
};

}  // namespace quorate::sql
