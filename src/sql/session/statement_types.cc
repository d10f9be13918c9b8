#include "sql/session/statement_types.h"

#include <algorithm>

#include "sql/planner/plan_body.h"
#include "sql/session/statement_runner.h"

namespace quorate::sql {
namespace {

void fix_types(SessionState& session, std::string_view name, PreparedStatement& prepared,
               bool are_confirmed) {
  // A restart retracts the description, so it must not keep the types either.
  session.restart_point.record_replacement(name, prepared);
  prepared.has_fixed_types = true;
  prepared.has_unconfirmed_types = !are_confirmed && has_inferred_write_types(*prepared.statement);
}

void fix_current_types(SessionState& session, std::string_view name, PreparedStatement& prepared,
                       bool must_be_current) {
  infer_types(session, prepared.statement, must_be_current,
              [&] { session.environment.plan_statement(prepared.statement); });
  fix_types(session, name, prepared, /*are_confirmed=*/true);
}

}  // namespace

bool has_inferred_write_types(const CompiledStatement& statement) {
  const auto is_declared = [](Type hint) { return hint.oid != 0 && !hint.is(types::unknown); };
  return statement.is_writing &&
         (statement.plan->returns_rows || std::ranges::count_if(statement.type_hints, is_declared) <
                                              std::ssize(statement.plan->parameter_types));
}

void infer_types(SessionState& session, const StatementPointer& statement, bool must_be_current,
                 absl::FunctionRef<void()> plan_statement) {
  run_with_catalog(session,
                   {.is_for_write = statement->is_writing, .is_linearizable = must_be_current},
                   plan_statement);
  const StatementContext& context = session.environment.get_context();
  if (Transaction* attempt = session.transaction.find_attempt();
      attempt != nullptr && must_be_current && statement->is_writing &&
      !session.restart_point.is_attempt_linearizable()) {
    context.catalog->repeat_reads(statement->plan->body->catalog_reads);
    attempt->confirm_catalog_reads();
  }
}

void plan_for_describe(SessionState& session, std::string_view name, PreparedStatement& prepared) {
  if (prepared.has_fixed_types) {
    run_with_catalog(session, {.is_for_write = prepared.statement->is_writing},
                     [&] { session.environment.revalidate_statement(prepared.statement); });
  } else {
    fix_current_types(session, name, prepared,
                      has_inferred_write_types(*prepared.statement) ||
                          session.environment.get_settings().is_linearizable);
  }
}

// The unnamed statement usually runs once, so the certification of its transaction suffices.
void plan_for_bind(SessionState& session, std::string_view name, PreparedStatement& prepared) {
  if (!prepared.has_fixed_types && !name.empty() && has_inferred_write_types(*prepared.statement)) {
    fix_current_types(session, name, prepared, /*must_be_current=*/true);
  }
  run_with_snapshot(session, prepared.statement->is_writing, [&] {
    if (prepared.has_fixed_types) {
      session.environment.revalidate_statement(prepared.statement);
    } else {
      session.environment.plan_statement(prepared.statement);
      fix_types(session, name, prepared, /*are_confirmed=*/false);
    }
  });
}

void revalidate_portal(SessionState& session, Portal& portal) {
  StatementEnvironment& environment = session.environment;
  const Transaction& attempt = *environment.get_context().transaction;
  // No retry would avoid the transaction's own schema change.
  if (portal.has_unconfirmed_types && attempt.get_catalog_version()) {
    StatementPointer current = portal.statement;
    environment.plan_statement(current);
    if (current->plan->parameter_types != portal.statement->plan->parameter_types) {
      session.restart_point.require_repeated_binds();
      throw ConflictError(std::string(1, catalog_key_prefix), {},
                          attempt.get_snapshot_sequence_number());
    }
  }
  environment.revalidate_statement(portal.statement);
}

void release_unconfirmed_types(SessionState& session) {
  if (const PreparedStatement* unnamed = session.prepared_statements.find_statement("");
      unnamed != nullptr && unnamed->has_unconfirmed_types) {
    session.prepared_statements.resolve_statement("").has_fixed_types = false;
  }
}

}  // namespace quorate::sql
