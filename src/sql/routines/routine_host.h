#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include <absl/functional/function_ref.h>

#include "sql/catalog/routine_runner.h"
#include "sql/planner/plan.h"
#include "sql/routines/program.h"

namespace quorate::sql {

// How a volatile routine can observe when its statements take snapshots and lock their writes.
struct WaitBehavior {
  // It calls pg_sleep, or has a SET lock_timeout clause.
  bool controls_waits = false;
  bool handles_lock_timeout = false;
  bool handles_deadlock = false;
  bool uses_session_lock = false;

  [[nodiscard]] bool is_observable() const {
    return controls_waits || handles_lock_timeout || handles_deadlock || uses_session_lock;
  }
  friend WaitBehavior operator|(WaitBehavior left, WaitBehavior right) {
    return {left.controls_waits || right.controls_waits,
            left.handles_lock_timeout || right.handles_lock_timeout,
            left.handles_deadlock || right.handles_deadlock,
            left.uses_session_lock || right.uses_session_lock};
  }
};

// What routines need from a client's session, or from its substitute in work without one.
class RoutineHost {
 public:
  struct Command {
    const ParsedStatement& parsed;
    std::shared_ptr<const StatementVariables> variables;
    std::span<const Type> parameter_types;
    std::span<const Value> parameters;
    // Null for a statement that is not a query.
    std::shared_ptr<const Plan> plan;
  };
  using RowVisitor = absl::FunctionRef<void(std::span<const Value>)>;

  explicit RoutineHost(StatementContext& context) : context_(context) {}
  virtual ~RoutineHost() = default;

  // Throws unless the context may call a routine. No routine is running.
  virtual void begin_outermost_call() = 0;
  [[nodiscard]] virtual SessionImage capture_session() const = 0;
  [[nodiscard]] virtual const Settings& get_settings() const = 0;
  // Calls `run_body` with the settings of `routine`, and the search path of the current role.
  virtual void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body) = 0;
  // Whether a call of `routine` needs run_with_settings().
  [[nodiscard]] virtual bool has_own_settings(const Routine& routine) const = 0;
  // The current role has changed.
  virtual void update_search_path() = 0;
  [[nodiscard]] virtual bool is_setting_off(std::string_view name) const = 0;
  virtual void send_notice(NoticeLevel level, const SqlError& notice) = 0;

  // Call before a volatile routine plans a statement, if context.can_refresh_snapshot. Moves the
  // transaction to a new snapshot if that is due.
  // With `is_wait_boundary`, it is: the statement sleeps or uses a session's advisory lock, or
  // lock_timeout is about to change.
  // Returns false if the snapshot cannot move now.
  virtual bool refresh_snapshot(WaitBehavior behavior, bool is_wait_boundary) = 0;
  // Takes its place in a loop if the snapshot cannot move. Retries the calling statement if the
  // loop seems to wait for a commit that has happened.
  virtual void retry_if_polling() = 0;
  // Calls `action`, which runs the writing plan of such a statement. If every statement takes a new
  // snapshot, it also locks the writes, and calls `action` again if their rows have changed.
  virtual void run_write(absl::FunctionRef<void()> action) = 0;

  // Returns the function that rolls back to it.
  [[nodiscard]] virtual std::function<void()> create_savepoint() = 0;
  // Returns the row count. `used_oids` are the relations of the statements that routines are
  // running.
  virtual std::uint64_t run_command(const Command& command, const std::vector<Oid>& used_oids) = 0;

  // Chooses a name if there is none, and returns it.
  virtual std::string open_cursor(std::optional<std::string_view> name, const Command& query,
                                  bool is_scrollable) = 0;
  // Returns the plan of the cursor.
  virtual std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                                 std::int64_t count, RowVisitor visit_row) = 0;
  virtual void close_cursor(std::string_view name) = 0;

 protected:
  StatementContext& context_;
};

}  // namespace quorate::sql
