#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include <absl/functional/function_ref.h>

#include "sql/planner/plan.h"
#include "sql/routines/program.h"

namespace quorate::sql {

// What routines need from a client's session. This class itself serves work without a client, such
// as the validation of a constraint, in which they can only read.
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

  // Throws unless a routine may write.
  virtual void require_client() const;
  // Calls `run_body` with the settings of `routine`, and the search path of the current role.
  virtual void run_with_settings(const Routine& routine, absl::FunctionRef<void()> run_body);
  // Whether a call of `routine` needs run_with_settings().
  [[nodiscard]] virtual bool has_own_settings(const Routine& /*routine*/) const { return true; }
  // The current role has changed.
  virtual void update_search_path() {}
  [[nodiscard]] virtual bool is_setting_off(std::string_view /*name*/) const { return false; }
  virtual void send_notice(NoticeLevel /*level*/, const SqlError& /*notice*/) {}

  // Returns the function that rolls back to it.
  [[nodiscard]] virtual std::function<void()> create_savepoint() {
    return [] {};
  }
  // Returns the row count. `used_oids` are the relations of the statements that routines are
  // running.
  virtual std::uint64_t run_command(const Command& command, const std::vector<Oid>& used_oids);

  // Chooses a name if there is none, and returns it.
  virtual std::string open_cursor(std::optional<std::string_view> name, const Command& query,
                                  bool is_scrollable);
  // Returns the plan of the cursor.
  virtual std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                                 std::int64_t count, RowVisitor visit_row);
  virtual void close_cursor(std::string_view name);

 protected:
  StatementContext& context_;
};

}  // namespace quorate::sql
