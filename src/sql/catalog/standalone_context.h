#pragma once

#include <functional>
#include <memory>

#include "runtime/thread_allocations.h"
#include "sql/catalog/schema_session.h"
#include "sql/context/node_memory.h"
#include "sql/functions/registry.h"

namespace quorate::sql {

// A statement context for work that has no client, with only the privileges of PUBLIC. It runs
// routines only in a MaintenanceScope. It is used where it was created: on one fiber, or on one
// thread.
struct StandaloneContext {
  // `check_interrupts` is called periodically and may throw.
  StandaloneContext(SchemaService& service, std::function<void()> check_interrupts)
      : context{.functions = &service.get_standalone_functions(),
                .evaluation = &evaluation,
                .role_oid = public_role_oid},
        session(service, context) {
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
        memory->check_usage(upcoming_size);
      }
    };
  }

  std::unique_ptr<RequestMemory> memory;
  EvaluationContext evaluation;
  StatementContext context;
  SchemaSession session;
};

}  // namespace quorate::sql
