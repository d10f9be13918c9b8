#include "sql/session/statement_types.h"

#include <algorithm>
#include <utility>

#include "sql/planner/plan_body.h"
#include "sql/session/statement_runner.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_schema_conflict(SessionState& session) {
  throw ConflictError(
      std::string(1, catalog_key_prefix), {},
      session.environment.get_context().transaction->get_snapshot_sequence_number());
}

void fix_types(SessionState& session, std::string_view name, PreparedStatement& prepared,
               bool are_confirmed) {
  // A restart retracts the description, so it must not keep the types either.
  session.restart_point.record_replacement(name, prepared);
  prepared.has_fixed_types = true;
  prepared.has_unconfirmed_types = !are_confirmed && has_inferred_write_types(*prepared.statement);
  session.has_run_unnamed_write &= !prepared.has_unconfirmed_types;
}

void fix_current_types(SessionState& session, std::string_view name, PreparedStatement& prepared,
                       bool must_be_current) {
  infer_types(session, prepared.statement, must_be_current,
              [&] { session.environment.plan_statement(prepared.statement); });
  fix_types(session, name, prepared, /*are_confirmed=*/true);
}

bool selects_only_table_columns(const CompiledStatement& statement) {
  return !statement.is_writing && statement.plan->parameter_types.empty() &&
         std::ranges::all_of(statement.plan->columns, &ResultColumn::table_oid);
}

bool has_outdated_columns(const Plan& plan, const Relation& table) {
  return std::ranges::any_of(plan.columns, [&table](const ResultColumn& column) {
    const auto index = static_cast<std::size_t>(column.column_number - 1);
    return column.table_oid == table.oid &&
           (index >= table.columns.size() || table.columns[index].is_dropped ||
            table.columns[index].type.oid != column.type.oid);
  });
}

// A transaction that has its snapshot keeps the description of that, because it may only read.
void refresh_table_description(SessionState& session, PreparedStatement& prepared) {
  if (session.transaction.find_attempt() != nullptr) {
    return;
  }
  try {
    infer_types(session, prepared.statement, /*must_be_current=*/true,
                [&] { session.environment.plan_named_statement(prepared.statement); });
  } catch (const NotSyncedError&) {
    if (!session.environment.get_settings().allows_stale_reads) {
      throw;
    }
  }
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
  if (!name.empty() && !prepared.is_used && selects_only_table_columns(*prepared.statement) &&
      !session.environment.get_settings().is_linearizable) {
    refresh_table_description(session, prepared);
  }
  if (prepared.has_fixed_types) {
    run_with_catalog(session, {.is_for_write = prepared.statement->is_writing},
                     [&] { session.environment.revalidate_statement(prepared.statement); });
  } else {
    fix_current_types(session, name, prepared,
                      has_inferred_write_types(*prepared.statement) ||
                          session.environment.get_settings().is_linearizable);
  }
  if (!std::exchange(prepared.is_used, true) && selects_only_table_columns(*prepared.statement)) {
    if (name.empty()) {
      session.unnamed_table_description = prepared.statement->plan;
    } else {
      prepared.is_table_description = true;
    }
  }
}

// The unnamed statement usually runs once, so the certification of its transaction suffices.
void plan_for_bind(SessionState& session, std::string_view name, PreparedStatement& prepared) {
  prepared.is_used = true;
  prepared.is_table_description = false;
  if (name.empty()) {
    session.unnamed_table_description = nullptr;
  }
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
  session.has_run_unnamed_write |= portal.has_unconfirmed_types;
  // No retry would avoid the transaction's own schema change.
  if (portal.has_unconfirmed_types && attempt.get_catalog_version()) {
    StatementPointer current = portal.statement;
    environment.plan_statement(current);
    if (current->plan->parameter_types != portal.statement->plan->parameter_types) {
      session.restart_point.require_repeated_binds();
      throw_schema_conflict(session);
    }
  }
  environment.revalidate_statement(portal.statement);
}

void check_table_descriptions(SessionState& session, const Relation& table) {
  for (const auto& [name, prepared] : session.prepared_statements.get_statements()) {
    if (prepared.is_table_description && has_outdated_columns(*prepared.statement->plan, table)) {
      throw SqlError(SqlState::feature_not_supported,
                     fmt::format("the column types of \"{}\" have changed since prepared statement "
                                 "\"{}\" described them",
                                 table.name, name))
          .with_hint(
              "Binary COPY data may have the old types. Close that statement, or reconnect.");
    }
  }
  if (const auto plan = std::move(session.unnamed_table_description);
      plan && has_outdated_columns(*plan, table)) {
    session.forbid_rerun();
    throw_schema_conflict(session);
  }
}

void settle_unnamed_types(SessionState& session, bool is_committed) {
  const bool is_certified = std::exchange(session.has_run_unnamed_write, false) && is_committed;
  if (const PreparedStatement* unnamed = session.prepared_statements.find_statement("");
      unnamed != nullptr && unnamed->has_unconfirmed_types) {
    PreparedStatement& prepared = session.prepared_statements.resolve_statement("");
    prepared.has_unconfirmed_types = false;
    prepared.has_fixed_types = is_certified;
  }
}

}  // namespace quorate::sql
