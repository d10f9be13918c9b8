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
  virtual void begin_outermost_call() {}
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
  // transaction to a new snapshot. If it cannot, and the routine `has_looped` and seems to wait for
  // a commit that has happened, it retries the calling statement.
  virtual void refresh_snapshot([[maybe_unused]] bool has_looped) {}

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
