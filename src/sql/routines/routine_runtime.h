#pragma once

#include <memory>
#include <vector>

#include "sql/catalog/routine_runner.h"
#include "sql/routines/routine_host.h"

namespace quorate::sql {

class Activation;

// The routines of one session, or of work without a client. See journal/routines.md.
class RoutineRuntime final : public RoutineRunner {
 public:
  RoutineRuntime(StatementContext& statement_context, std::unique_ptr<RoutineHost> routine_host)
      : context(statement_context), host(std::move(routine_host)) {}

  [[nodiscard]] static RoutineRuntime& from_context(const EvaluationContext& evaluation);

  [[nodiscard]] Value call_function(const FunctionCall& call) override;
  [[nodiscard]] std::unique_ptr<RowGenerator> call_set_function(const FunctionCall& call) override;
  Value call_trigger(TriggerCall call) override;
  void preserve_standard_body(Routine& routine, const Catalog& old_catalog) override;
  [[nodiscard]] std::string format_standard_body(const Routine& routine) override;
  [[nodiscard]] int count_running_triggers() const override;
  void check_domain_value(const Value& value, Oid domain_oid) override;
  [[nodiscard]] bool try_run_action(absl::FunctionRef<void()> action,
                                    absl::FunctionRef<bool(const SqlError&)> is_handled) override;
  void validate_routine(Routine& routine) override;
  [[nodiscard]] SessionImage capture_session() const override { return host->capture_session(); }
  [[nodiscard]] std::optional<AnalyzedStatement> analyze_inlinable_body(
      const Routine& routine) override;

  // That of the innermost trigger.
  [[nodiscard]] std::unique_ptr<RowGenerator> read_transition_table(bool is_new) const;
  // Throws 0A000 unless a routine may now run a statement that changes something.
  void require_write_access(bool is_volatile) const;
  // The relations of the running queries, utility statements and triggers.
  [[nodiscard]] std::vector<Oid> list_used_relations() const;

  StatementContext& context;
  const std::unique_ptr<RoutineHost> host;
  // The innermost one that is running, or null.
  const Activation* activation = nullptr;
  std::vector<const Plan*> running_plans;
  // Since the outermost call began.
  std::uint64_t instruction_count = 0;

 private:
  // Set while try_run_action() has no savepoint. A refused write makes its target true.
  bool* needs_savepoint_ = nullptr;
};

// Appends the relations that running `plan` reads or may change, also through foreign keys.
void append_used_relations(std::vector<Oid>& oids, const Plan& plan);

}  // namespace quorate::sql
