#pragma once

#include <functional>

#include "sql/catalog/schema_session.h"
#include "sql/functions/registry.h"

namespace quorate::sql {

// A statement context for work that has no client, with the administrator's privileges.
struct StandaloneContext {
  // `check_interrupts` is called periodically and may throw.
  StandaloneContext(SchemaService& service, std::function<void()> check_interrupts)
      : context{.functions = &get_functions(),
                .evaluation = &evaluation,
                .role_oid = administrator_role_oid},
        session(service, context) {
    evaluation.transaction_time = SystemClock().get_wall_time();
    evaluation.statement_time = evaluation.transaction_time;
    evaluation.check_interrupts = std::move(check_interrupts);
  }

  [[nodiscard]] static const FunctionRegistry& get_functions() {
    static const FunctionRegistry functions = [] {
      FunctionRegistry registry = make_builtin_registry();
      register_catalog_functions(registry);
      return registry;
    }();
    return functions;
  }

  EvaluationContext evaluation;
  StatementContext context;
  SchemaSession session;
};

}  // namespace quorate::sql
