#pragma once

#include <vector>

#include "sql/catalog/routine.h"
#include "sql/catalog/routine_runner.h"
#include "sql/routines/prepared_fragment.h"
#include "sql/routines/routine_host.h"

namespace quorate::sql {

class RoutineRuntime;

// A routine's program with the types of one kind of call, and the plans that its calls have needed.
// The fibers of one thread share it.
class CompiledRoutine {
 public:
  // `call_types` are those of the arguments. `trigger` may be null. Throws SqlError.
  CompiledRoutine(Routine descriptor, std::span<const Type> call_types, const TriggerCall* trigger,
                  StatementContext& context);

  // `values` are those of the variables. The result is valid until the fiber is suspended.
  [[nodiscard]] const PreparedPointer& prepare_fragment(FragmentIndex index,
                                                        std::span<const Value> values,
                                                        bool allows_expression,
                                                        StatementContext& context) {
    for (const PreparedPointer& prepared : prepared_fragments_[index]) {
      if (prepared->try_reuse(values, context)) [[likely]] {
        return prepared;
      }
    }
    return add_prepared_fragment(index, values, allows_expression, context);
  }

  // Parses the text of an EXECUTE, unless it equals the previous one.
  [[nodiscard]] std::shared_ptr<const Program> parse_dynamic_text(std::string_view text,
                                                                  std::size_t argument_count);

  Routine routine;
  ResolutionStamp stamp;
  std::vector<Type> argument_types;
  Oid trigger_oid = 0;
  // As in EvaluationContext. It decides the search path of the declarations.
  bool uses_default_settings;
  bool is_in_check;
  Program program;
  std::vector<Type> variable_types;
  std::vector<VariableIndex> argument_variables;
  std::vector<VariableIndex> output_variables;
  Type result_type;
  // Null unless the result is a row with known fields.
  RecordShape result_shape;
  // As the context of an error names it.
  std::string description;
  decltype(StatementVariables::tables) transition_tables;
  // These three are set only for a volatile routine.
  bool sets_lock_timeout = false;
  bool handles_lock_timeout = false;
  bool handles_deadlock = false;
  // False if a replay would not reproduce its waits or its settings.
  bool is_replayable = false;
  // Set for a RETURN or BEGIN ATOMIC body, except while it is created.
  std::shared_ptr<const BoundNames> bound_names;

 private:
  void resolve_types(const TriggerCall* trigger, StatementContext& context);
  const PreparedPointer& add_prepared_fragment(FragmentIndex index, std::span<const Value> values,
                                               bool allows_expression, StatementContext& context);

  // By FragmentIndex, newest first.
  std::vector<std::vector<PreparedPointer>> prepared_fragments_;
  std::string dynamic_text_;
  std::shared_ptr<const Program> dynamic_program_;
};

using CompiledPointer = boost::local_shared_ptr<CompiledRoutine>;

// Runs `action` with the role and the settings that a call of `routine` has.
void run_as_routine(RoutineRuntime& runtime, const Routine& routine,
                    absl::FunctionRef<void()> action);

// Null unless `statement` is DO.
[[nodiscard]] CompiledPointer try_compile_block(const PgQuery__Node& statement,
                                                StatementContext& context);

// Uses this thread's cache. Checks the privilege to call the routine, unless a trigger does. See
// ResolvedFunction for `authorizing_role_oid`.
[[nodiscard]] CompiledPointer load_routine(Oid oid, std::span<const Type> argument_types,
                                           const TriggerCall* trigger, StatementContext& context,
                                           Oid authorizing_role_oid = 0);

}  // namespace quorate::sql
