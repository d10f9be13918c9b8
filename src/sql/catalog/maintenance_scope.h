#pragma once

#include <map>
#include <memory>
#include <optional>

#include <absl/functional/function_ref.h>

#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"

namespace quorate::sql {

// The restricted mode in which maintenance evaluates the stored expressions of a table or domain.
// They are their owner's code, so while the scope exists, `context` has that role, and an
// EvaluationContext and a RoutineRunner that cannot reach the session. A routine can then only
// read, and no handler catches a refusal. See journal/maintenance-scope.md.
class MaintenanceScope {
 public:
  MaintenanceScope(StatementContext& context, Oid owner_oid);
  MaintenanceScope(const MaintenanceScope&) = delete;
  MaintenanceScope& operator=(const MaintenanceScope&) = delete;
  ~MaintenanceScope() { exchange_services(); }

  // Runs `body`, which evaluates an expression of the statement itself, in the statement's state.
  void run_outside(absl::FunctionRef<void()> body);
  // Call it before each call of a routine that no routine makes.
  void begin_routine_call();

  [[nodiscard]] const SessionImage& get_session_image() const { return image_; }
  // The runner of the statement, for notices.
  [[nodiscard]] RoutineRunner& get_outer_runner() const { return outer_runner_; }

  // If set, a schema in a routine's search path on which the owner lacks USAGE is error 42501,
  // instead of being skipped: the writers may have found names in it.
  bool requires_whole_search_path = false;
  // If set, set_config() may assign custom parameters. They are kept here, by lower-case name.
  std::optional<std::map<std::string, std::string>> custom_settings;

 private:
  void exchange_services();
  // Throws 57014 once the routines have exceeded their time.
  void charge_routine_time();

  StatementContext& context_;
  SchemaSession& session_;
  RoutineRunner& outer_runner_;
  const SessionImage image_;
  EvaluationContext restricted_evaluation_;
  const std::uint32_t outer_routine_depth_;
  MonotonicTime charge_time_ = SystemClock().get_monotonic_time();
  MonotonicTime::duration excess_duration_{};
  // The state that is not in effect.
  EvaluationContext* evaluation_ = &restricted_evaluation_;
  std::unique_ptr<RoutineRunner> runner_;
  IdentityScope identity_;
};

}  // namespace quorate::sql
