#pragma once

#include <functional>
#include <memory>

#include "runtime/thread_allocations.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/node_memory.h"
#include "sql/functions/registry.h"

namespace quorate::sql {

// What the workers of a statement inherit from it. Immutable and thread-safe.
struct WorkerOrigin {
  explicit WorkerOrigin(const StatementContext& context)
      : role_oid(context.role_oid),
        effect_limit(context.effect_limit),
        settings(context.evaluation->settings) {
    if (context.permits_effect(Effect::routine_call)) {
      session = SchemaSession::from_context(context).get_routine_runner().capture_session();
    }
  }

  Oid role_oid;
  EffectLimit effect_limit;
  ValueSettings settings;
  SessionImage session;
};

// A statement context for work that has no client, by default with only the privileges of PUBLIC.
// It runs routines only in a MaintenanceScope or for a subscription. It is used where it was
// created: on one fiber, or on one thread.
struct StandaloneContext {
  // `check_interrupts` is called periodically and may throw.
  StandaloneContext(SchemaService& service, std::function<void()> check_interrupts,
                    const ExecutionIdentity& identity = {.role_oid = public_role_oid})
      : context(make_context(service, identity)), session(service, context) {
    evaluation.transaction_time = SystemClock().get_wall_time();
    evaluation.statement_time = evaluation.transaction_time;
    evaluation.check_interrupts = check_interrupts ? std::move(check_interrupts) : [] {};
    if (NodeMemory* node_memory = service.find_memory()) {
      memory = std::make_unique<RequestMemory>(*node_memory, get_current_fiber() != nullptr
                                                                 ? get_fiber_allocated_size
                                                                 : get_thread_allocated_size);
      memory->reset_usage();
    }
    // A thread has no time slice whose end would check for interrupts within a slow expression.
    evaluation.check_memory = [this](std::size_t upcoming_size) {
      evaluation.check_interrupts();
      if (memory) {
        memory->check_usage(upcoming_size, evaluation.check_interrupts);
      }
    };
  }

  // Works for the statement that `origin` was copied from.
  StandaloneContext(SchemaService& service, std::function<void()> check_interrupts,
                    const WorkerOrigin& origin)
      : StandaloneContext(
            service, std::move(check_interrupts),
            ExecutionIdentity{.role_oid = origin.role_oid, .effect_limit = origin.effect_limit}) {
    evaluation.settings = origin.settings;
    session.inherited_session = origin.session;
  }

  std::unique_ptr<RequestMemory> memory;
  EvaluationContext evaluation;
  StatementContext context;
  SchemaSession session;

 private:
  StatementContext make_context(const SchemaService& service, const ExecutionIdentity& identity) {
    StatementContext result{.functions = &service.get_standalone_functions(),
                            .evaluation = &evaluation};
    static_cast<ExecutionIdentity&>(result) = identity;
    return result;
  }
};

}  // namespace quorate::sql
