#include "sql/routines/activation.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "sql/analysis/statement_limits.h"
#include "sql/catalog/maintenance_scope.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/identity_scope.h"
#include "sql/context/value_log.h"
#include "sql/routines/condition_names.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/types/scoped_assignment.h"
#include "transaction/errors.h"
#include "transaction/locks/transaction_locks.h"

namespace quorate::sql {
namespace {

Value make_trigger_value(TriggerVariable variable, TriggerCall& call, const Catalog& catalog) {
  const Trigger& trigger = call.trigger;
  switch (variable) {
    case TriggerVariable::new_row:
      return std::move(call.new_row);
    case TriggerVariable::old_row:
      return std::move(call.old_row);
    case TriggerVariable::name:
      return Value::from_string(trigger.name);
    case TriggerVariable::timing:
      return Value::from_string(get_keywords(trigger.timing));
    case TriggerVariable::level:
      return Value::from_string(trigger.is_for_each_row ? "ROW" : "STATEMENT");
    case TriggerVariable::operation:
      return Value::from_string(get_keywords(call.event));
    case TriggerVariable::table_oid:
      return Value::from_integer(call.table.oid);
    case TriggerVariable::relation_name:
    case TriggerVariable::table_name:
      return Value::from_string(call.table.name);
    case TriggerVariable::table_schema:
      return Value::from_string(catalog.get_schema(call.table.schema_oid).name);
    case TriggerVariable::argument_count:
      return Value::from_integer(std::ssize(trigger.arguments));
    case TriggerVariable::arguments:
      break;
  }
  std::vector<Value> arguments;
  arguments.reserve(trigger.arguments.size());
  for (const std::string& argument : trigger.arguments) {
    arguments.push_back(Value::from_string(argument));
  }
  return arguments.empty() ? Value() : Value::from_array(std::move(arguments), 0);
}

// The errors of the transaction that end only a statement.
SqlError convert_error(const TransactionError& error) {
  return {static_cast<SqlState>(pack_sqlstate(error.get_sqlstate())), error.what()};
}

bool has_lock_timeout(const Transaction& transaction) {
  const TransactionClient* client = transaction.get_client();
  return client != nullptr && client->get_lock_timeout() > Duration::zero();
}

}  // namespace

void append_error_context(SqlError& error, std::string_view line) {
  constexpr std::size_t max_context_size = std::size_t{16} << 10U;
  // It refers to no text of the client.
  error.position = 0;
  if (error.context.size() + line.size() < max_context_size) {
    error.context.append(error.context.empty() ? "" : "\n").append(line);
  }
}

Activation::Activation(RoutineRuntime& runtime, CompiledPointer routine)
    : runtime_(&runtime),
      context_(&runtime.context),
      routine_(std::move(routine)),
      variables_(routine_->variable_types.size()),
      is_volatile_(routine_->routine.volatility == Volatility::volatile_call) {
  set_found(false);
  if (routine_->routine.returns_set) {
    result_set_ = std::make_shared<ValueLog>();
  }
}

Activation::Activation(RoutineRuntime& runtime, const ResolvedFunction& function,
                       std::span<const Value> arguments)
    : Activation(runtime, load_routine(function.definition->routine_oid, function.argument_types,
                                       nullptr, runtime.context, function.authorizing_role_oid)) {
  for (std::size_t index = 0; const VariableIndex variable : routine_->argument_variables) {
    if (const Value& argument = arguments[index++];
        routine_->routine.parameters[variable].is_input()) {
      variables_[variable] = argument;
    }
  }
}

Activation::Activation(RoutineRuntime& runtime, TriggerCall& trigger)
    : Activation(runtime,
                 load_routine(trigger.trigger.function_oid, {}, &trigger, runtime.context)) {
  trigger_ = &trigger;
  for (unsigned index = 0; index <= static_cast<unsigned>(TriggerVariable::arguments); ++index) {
    if (const VariableIndex variable = routine_->program.found_variable + 1 + index;
        routine_->program.variables[variable].is_used) {
      variables_[variable] =
          make_trigger_value(static_cast<TriggerVariable>(index), trigger, *context_->catalog);
    }
  }
}

Activation::TransactionEnd Activation::run_body(bool allows_transaction_end) {
  check_stack_space();
  StatementContext& context = *context_;
  if (context.routine_depth % 32 == 31) [[unlikely]] {
    // Charges the stack to the memory account.
    EvaluationScope::check_limits(0);
  }
  // A replay lacks the timing that SET CONSTRAINTS has chosen.
  const bool is_deferrable = trigger_ != nullptr && trigger_->trigger.is_deferrable;
  if (is_deferrable || !routine_->is_replayable || !can_replay_routines(context)) {
    require_origin(context, "this call of a routine");
  }
  // The outermost frame decides about repetitions.
  if (!context.transaction->get_statement_effects().contains(Effect::routine_call)) {
    context.transaction->record_effect(Effect::routine_call);
  }
  caller_ = runtime_->activation;
  if (caller_ == nullptr) {
    runtime_->host->begin_outermost_call();
    runtime_->instruction_count = 0;
  }
  is_in_stored_expression_ = context.evaluation->is_in_table_definition() ||
                             (caller_ != nullptr && caller_->is_in_stored_expression_);
  const ScopedAssignment innermost(runtime_->activation, this);
  const ScopedAssignment depth(context.routine_depth, context.routine_depth + 1);
  const Routine& routine = routine_->routine;
  if (transaction_end_ && !transaction_end_->is_commit &&
      context.catalog->get_version() != ended_catalog_version_) [[unlikely]] {
    reject_undone_values(SchemaSession::from_context(context).first_freed_oid);
  }
  transaction_end_.reset();
  const ScopedAssignment pinned_catalog(
      context.can_replace_catalog,
      context.can_replace_catalog && routine.volatility != Volatility::immutable);
  // The routine's settings and handlers apply to the waits of its own writes, and to no others.
  if (routine_->sets_lock_timeout || routine_->handles_deadlock ||
      (routine_->handles_lock_timeout && has_lock_timeout(*context.transaction))) [[unlikely]] {
    context.transaction->require_write_locks();
  }
  const auto lock_unchanged_rows = [&] {
    if (routine_->sets_lock_timeout) [[unlikely]] {
      context.transaction->get_locks().lock_unchanged_rows();
    }
  };
  lock_unchanged_rows();
  if (!runtime_->host->has_own_settings(routine)) [[likely]] {
    allows_transaction_end_ = allows_transaction_end;
    run_with_handlers();
    return transaction_end_;
  }

  run_as_routine(*runtime_, routine, [&] {
    run_with_handlers();
    lock_unchanged_rows();
  });
  return std::nullopt;
}

void run_as_routine(RoutineRuntime& runtime, const Routine& routine,
                    absl::FunctionRef<void()> action) {
  StatementContext& context = runtime.context;
  const bool is_definer = routine.is_security_definer;
  const auto update_search_path = [&] {
    context.resolution_epoch = 0;
    if (is_definer) {
      runtime.host->update_search_path();
    }
  };
  const absl::Cleanup restore_search_path = update_search_path;
  const Oid owner_oid = routine.access.owner;
  const IdentityScope definer(
      context, is_definer ? IdentityChange{.role_oid = owner_oid, .defining_role_oid = owner_oid}
                          : IdentityChange{});
  update_search_path();
  runtime.host->run_with_settings(routine, action);
}

void Activation::run_with_handlers() {
  const auto handle_error = [this](SqlError error) {
    append_error_context(error, describe_position());
    if (!try_enter_handler(error)) {
      throw SqlError(std::move(error));
    }
  };
  for (is_running_ = true; is_running_;) {
    try {
      run_instructions();
    } catch (const ReraisedError& error) {
      if (!try_enter_handler(error)) {
        throw SqlError(error);
      }
    } catch (SqlError& error) {
      handle_error(std::move(error));
    } catch (const LockError& error) {
      handle_error(convert_error(error));
    } catch (const TransactionLimitError& error) {
      SqlError converted = convert_error(error);
      converted.bypasses_handlers = is_in_stored_expression_;
      handle_error(std::move(converted));
    }
  }
}

void Activation::run_instructions() {
  const Instruction* instructions = routine_->program.instructions.data();
  while (is_running_) {
    address_ = next_address_++;
    if (runtime_->instruction_count++ == max_replayed_instruction_count) [[unlikely]] {
      require_origin(*context_, "a long call");
    }
    context_->check_interrupts();
    std::visit([this](const auto& operation) { execute(operation); },
               instructions[address_].operation);
  }
}

void Activation::refresh_snapshot() {
  // A write checks its keys and stores them in one snapshot, and may compute an index key between.
  if (context_->can_refresh_snapshot && is_volatile_ && !is_in_stored_expression_) [[unlikely]] {
    runtime_->host->refresh_snapshot(has_looped_);
  }
}

bool Activation::try_enter_handler(const SqlError& error) {
  // What a table stores must not depend on the free memory or stack of one evaluation.
  const bool lacks_resources = format_sqlstate(error.sqlstate).starts_with("53") ||
                               error.sqlstate == SqlState::statement_too_complex;
  // The writers may have a privilege that the table's owner lacks.
  const bool depends_on_role = error.sqlstate == SqlState::insufficient_privilege &&
                               context_->evaluation->find_service<MaintenanceScope>() != nullptr;
  if (error.bypasses_handlers ||
      (((is_in_stored_expression_ && lacks_resources) || depends_on_role) &&
       error.routine != "exec_stmt_raise")) {
    return false;
  }
  // No routine can outlast a cancellation, a timeout or a shutdown.
  if (format_sqlstate(error.sqlstate).starts_with("57") && error.routine != "exec_stmt_raise") {
    return false;
  }
  const auto handles_error = [&](const instructions::EnterBlock::Handler& handler) {
    return std::ranges::any_of(handler.conditions, [&](SqlState condition) {
      return matches_condition(error.sqlstate, condition);
    });
  };
  callee_.clear();
  // The rollback closes the cursors of the loops.
  for (; !scopes_.empty(); scopes_.pop_back()) {
    const auto* scope = std::get_if<ProtectedBlock>(&scopes_.back().state);
    if (scope == nullptr || std::ranges::none_of(scope->block->handlers, handles_error)) {
      continue;
    }
    require_origin(*context_, "a handled error");
    const instructions::EnterBlock& block = *scope->block;
    const std::uint64_t catalog_version = context_->catalog->get_version();
    scope->roll_back();
    if (context_->catalog->get_version() != catalog_version) [[unlikely]] {
      reject_undone_values();
    }
    // The error may come from a lagging snapshot, which the end of the statement finds out.
    context_->needs_read_validation |=
        context_->transaction->get_statement_effects().contains(Effect::write);
    scopes_.back().state = ActiveHandler{std::make_shared<const SqlError>(error)};
    variables_[block.sqlstate_variable] = Value::from_string(format_sqlstate(error.sqlstate));
    variables_[block.sqlstate_variable + 1] = Value::from_string(error.message);
    next_address_ = std::ranges::find_if(block.handlers, handles_error)->address;
    return true;
  }
  return false;
}

void Activation::close_scopes(std::size_t remaining_count) {
  for (; scopes_.size() > remaining_count; scopes_.pop_back()) {
    const Scope& scope = scopes_.back();
    if (!std::holds_alternative<ProtectedBlock>(scope.state) &&
        !std::holds_alternative<ActiveHandler>(scope.state)) {
      set_found(scope.has_iterated);
    }
    if (const auto* loop = std::get_if<CursorLoop>(&scope.state)) {
      runtime_->host->close_cursor(loop->name);
    }
  }
}

std::string Activation::describe_position() const {
  const Instruction& instruction = routine_->program.instructions[address_];
  if (routine_->routine.language == RoutineLanguage::sql) {
    return fmt::format("{} statement {}", routine_->description, instruction.line);
  }
  return instruction.line == 0 ? routine_->description
                               : fmt::format("{} line {} at {}", routine_->description,
                                             instruction.line, instruction.statement_name);
}

void Activation::execute(const instructions::Jump& jump) {
  close_scopes(jump.scope_count);
  has_looped_ |= jump.target <= address_;
  next_address_ = jump.target;
}

void Activation::execute(const instructions::JumpUnless& jump) {
  if (!evaluate_as(jump.condition, types::boolean).is_true()) {
    next_address_ = jump.target;
  }
}

void Activation::execute(const instructions::EnterBlock& block) {
  scopes_.push_back({ProtectedBlock{&block, runtime_->host->create_savepoint()}});
}

const PgQuery__VariableSetStmt* Activation::find_transaction_modes() const {
  if (!callee_.empty()) {
    return callee_[0].find_transaction_modes();
  }
  const Program& program = routine_->program;
  const auto* execution =
      std::get_if<instructions::Execute>(&program.instructions[next_address_].operation);
  const Node* node =
      execution != nullptr ? program.fragments[execution->query.fragment].parsed.node : nullptr;
  return node != nullptr && node->node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT &&
                 std::string_view(node->variable_set_stmt->name) == "TRANSACTION"
             ? node->variable_set_stmt
             : nullptr;
}

void Activation::execute(const instructions::EndTransaction& ending) {
  if (!allows_transaction_end_) {
    throw SqlError(SqlState::invalid_transaction_termination, "invalid transaction termination");
  }
  for (const Activation* level = this; level != nullptr; level = level->caller_) {
    for (const Scope& scope : level->scopes_) {
      if (std::holds_alternative<ProtectedBlock>(scope.state)) {
        throw_sql_error(SqlState::invalid_transaction_termination,
                        "cannot {} while a subtransaction is active",
                        ending.is_commit ? "commit" : "roll back");
      }
    }
  }
  store_loop_rows();
  ended_catalog_version_ = context_->catalog->get_version();
  transaction_end_ = ending;
  is_running_ = false;
}

}  // namespace quorate::sql
