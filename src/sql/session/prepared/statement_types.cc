#include "sql/session/prepared/statement_types.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "sql/planner/plan_body.h"
#include "sql/session/error_mapping.h"
#include "sql/session/statements/statement_runner.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_schema_conflict(SessionState& session) {
  throw ConflictError(
      std::string(1, catalog_key_prefix), {},
      session.environment.get_context().transaction->get_snapshot_sequence_number());
}

// Returns false if `plan_statement` finds its statement invalid in the catalog.
bool try_planning(absl::FunctionRef<void()> plan_statement) {
  try {
    plan_statement();
  } catch (const SqlError& error) {
    if (!may_depend_on_snapshot(error)) {
      throw;
    }
    return false;
  }
  return true;
}

void fix_types(SessionState& session, std::string_view name, PreparedStatement& prepared,
               bool are_confirmed) {
  // A restart retracts the description, so it must not keep the types either.
  session.restart_point.record_replacement(name, prepared);
  prepared.has_fixed_types = true;
  prepared.has_unconfirmed_types = !are_confirmed && has_inferred_write_types(*prepared.statement);
  session.has_run_unnamed_write &= !prepared.has_unconfirmed_types;
}

// Drivers encode a binary COPY from the description of such a query.
bool selects_only_table_columns(const CompiledStatement& statement) {
  return !statement.is_writing && statement.plan->parameter_types.empty() &&
         std::ranges::all_of(statement.plan->columns, &ResultColumn::table_oid);
}

bool has_inferred_parameters(const CompiledStatement& statement) {
  const auto is_declared = [](Type hint) { return hint.oid != 0 && !hint.is(types::unknown); };
  return std::ranges::count_if(statement.type_hints, is_declared) <
         std::ssize(statement.plan->parameter_types);
}

bool may_write(const CompiledStatement& statement) {
  return statement.is_writing || statement.calls_writing_routine ||
         statement.kind == StatementKind::call;
}

// Throws ConflictError if an acknowledged commit has changed the schema objects that `attempt` or
// `statement` has read.
void confirm_plan(SessionState& session, Transaction& attempt, const CompiledStatement& statement) {
  if (!session.restart_point.is_attempt_linearizable()) {
    session.environment.get_context().catalog->repeat_reads(statement.plan->body->catalog_reads);
    attempt.validate_reads(ReadScope::catalog);
  }
}

// Whether `formats` has a binary value that `described` and `current` encode differently.
template <typename Element, typename Projection = std::identity>
bool has_binary_mismatch(std::span<const ValueFormat> formats,
                         const std::vector<Element>& described, const std::vector<Element>& current,
                         Projection get_type = {}) {
  if (described.size() != current.size() ||
      (formats.size() > 1 && formats.size() != current.size())) {
    return std::ranges::count(formats, ValueFormat::binary) > 0;
  }
  for (std::size_t index = 0; index < current.size(); ++index) {
    if (get_format(formats, index) == ValueFormat::binary &&
        !have_same_binary_format(std::invoke(get_type, described[index]),
                                 std::invoke(get_type, current[index]))) {
      return true;
    }
  }
  return false;
}

// Call when the unnamed `statement` has been planned on the attached transaction. If `request` has
// a binary value that the described catalog encodes differently, gives `statement` that catalog's
// parameter types and returns true. Throws 0A000 if the result types differ.
bool restore_described_types(SessionState& session, const BindRequest& request,
                             StatementPointer& statement) {
  StatementEnvironment& environment = session.environment;
  Transaction& transaction = *environment.get_context().transaction;
  DescribedCatalog* catalog = session.described_catalog.get();
  if (catalog == nullptr ||
      catalog->try_advance(transaction, environment.get_schema().get_uncertified_catalog())) {
    return false;
  }
  auto described = std::make_shared<CompiledStatement>(*statement);
  const auto try_describe = [&](const std::shared_ptr<const Catalog>& candidate) {
    described->catalog_version = candidate->get_version();
    return try_planning([&] { described->plan = environment.infer_types(*statement, *candidate); });
  };
  if (std::ranges::none_of(catalog->get_catalogs(), try_describe)) {
    return false;
  }
  if (!has_binary_mismatch(request.parameter_formats, described->plan->parameter_types,
                           statement->plan->parameter_types) &&
      !has_binary_mismatch(request.result_formats, described->plan->columns,
                           statement->plan->columns, &ResultColumn::type)) {
    return false;
  }
  // The client may expect the new types of an object that it has changed or not yet described.
  if (!transaction.get_catalog_version() ||
      !catalog->contains_objects(described->plan->body->catalog_reads)) {
    throw_description_conflict(session);
  }
  StatementPointer restored = std::move(described);
  environment.revalidate_statement(restored);
  statement = std::move(restored);
  return true;
}

// Needs the transaction on which `prepared` has been planned.
void record_description(SessionState& session, std::string_view name,
                        const PreparedStatement& prepared) {
  StatementEnvironment& environment = session.environment;
  Transaction& transaction = *environment.get_context().transaction;
  if (!session.described_catalog) {
    session.described_catalog = std::make_unique<DescribedCatalog>();
  }
  DescribedCatalog& catalog = *session.described_catalog;
  catalog.add_objects(transaction, environment.get_schema().get_uncertified_catalog(),
                      prepared.statement->plan->body->catalog_reads);
  const Plan& plan = *prepared.statement->plan;
  const bool is_confirmed = selects_only_table_columns(*prepared.statement);
  for (const ResultColumn& column : plan.columns) {
    environment.client_types.record_table(*plan.body->catalog, column.table_oid,
                                          environment.get_context(), is_confirmed);
  }
  catalog.may_be_outdated |= name.empty() && prepared.may_have_outdated_types &&
                             selects_only_table_columns(*prepared.statement);
}

// A transaction that has only read must not abort, so `statement` keeps the result types of its
// snapshot. Returns whether it could take the parameter types of the current catalog, and, for a
// table description, whether its columns have their current binary formats.
bool adopt_current_parameters(SessionState& session, Transaction& attempt,
                              StatementPointer& statement) {
  StatementEnvironment& environment = session.environment;
  Transaction snapshot = session.transaction.take_snapshot({.is_linearizable = true});
  if (snapshot.get_catalog_version() == attempt.get_catalog_version()) {
    return true;
  }
  StatementPointer current;
  try {
    environment.attach_transaction(snapshot);
    current = try_plan_statement(session, statement);
  } catch (...) {
    environment.attach_transaction(attempt);
    throw;
  }
  environment.attach_transaction(attempt);
  if (!current) {
    return false;
  }
  if (selects_only_table_columns(*statement)) {
    return std::ranges::equal(statement->plan->columns, current->plan->columns,
                              have_same_binary_format, &ResultColumn::type, &ResultColumn::type);
  }
  if (current->plan->parameter_types != statement->plan->parameter_types) {
    auto retyped = std::make_shared<CompiledStatement>(*statement);
    retyped->type_hints = current->list_client_parameter_types();
    retyped->plan = nullptr;
    current = try_plan_statement(session, std::move(retyped));
    if (!current) {
      return false;
    }
    statement = std::move(current);
  }
  return true;
}

// Gives the query `prepared` the types of a catalog that has every acknowledged change, as
// far as the transaction's snapshot and the node's state allow.
void refresh_query_types(SessionState& session, PreparedStatement& prepared, bool is_named) {
  StatementEnvironment& environment = session.environment;
  const auto plan_query = [&] {
    is_named ? environment.plan_named_statement(prepared.statement)
             : environment.plan_statement(prepared.statement);
  };
  Transaction* attempt = session.transaction.find_query_attempt();
  // Such a session must not wait for a barrier while its node loses the quorum. A named table
  // description still does, because outdated types would refuse a binary COPY until it is closed.
  if (const Settings& settings = environment.get_settings();
      settings.allows_stale_reads && !settings.is_linearizable &&
      (!is_named || has_inferred_parameters(*prepared.statement)) &&
      (attempt == nullptr || !attempt->has_writes())) {
    prepared.may_have_outdated_types = true;
    return;
  }
  try {
    if (attempt == nullptr) {
      // With this setting, the first plan is current.
      if (!environment.get_settings().is_linearizable) {
        run_with_catalog(session, {.is_linearizable = true}, plan_query);
      }
    } else if (attempt->has_writes()) {
      run_with_catalog(session, {}, plan_query);
      confirm_plan(session, *attempt, *prepared.statement);
    } else {
      // The unnamed statement may have a cached plan of any catalog.
      if (!is_named) {
        run_with_catalog(session, {}, plan_query);
      }
      prepared.may_have_outdated_types =
          !adopt_current_parameters(session, *attempt, prepared.statement);
    }
  } catch (const NotSyncedError&) {
    prepared.may_have_outdated_types = true;
  }
}

}  // namespace

StatementPointer try_plan_statement(SessionState& session, StatementPointer statement) {
  return try_planning([&] { session.environment.plan_statement(statement); }) ? statement : nullptr;
}

void throw_description_conflict(SessionState& session) {
  session.restart_point.discard_point();
  throw_schema_conflict(session);
}

bool has_inferred_write_types(const CompiledStatement& statement) {
  return (statement.is_writing && statement.plan->returns_rows) ||
         (may_write(statement) && has_inferred_parameters(statement));
}

void infer_types(SessionState& session, const StatementPointer& statement, bool must_be_current,
                 absl::FunctionRef<void()> plan_statement) {
  run_with_catalog(session,
                   {.is_for_write = statement->is_writing, .is_linearizable = must_be_current},
                   plan_statement);
  if (Transaction* attempt = session.transaction.find_query_attempt();
      attempt != nullptr && must_be_current && may_write(*statement)) {
    confirm_plan(session, *attempt, *statement);
  }
}

void refresh_query_parameters(SessionState& session, PreparedStatement& prepared) {
  const CompiledStatement& statement = *prepared.statement;
  if (statement.plan && !statement.is_writing && has_inferred_parameters(statement) &&
      !statement.plan->body->catalog_reads.empty()) {
    refresh_query_types(session, prepared, /*is_named=*/true);
  }
}

void plan_for_describe(SessionState& session, std::string_view name, PreparedStatement& prepared) {
  static constexpr std::array binary_format{ValueFormat::binary};
  StatementEnvironment& environment = session.environment;
  StatementPointer& statement = prepared.statement;
  if (!prepared.is_used && selects_only_table_columns(*statement)) {
    refresh_query_types(session, prepared, /*is_named=*/!name.empty());
  }
  const bool must_be_current =
      !prepared.has_fixed_types &&
      (has_inferred_write_types(*statement) || environment.get_settings().is_linearizable);
  infer_types(session, statement, must_be_current, [&] {
    if (prepared.has_fixed_types) {
      environment.revalidate_statement(statement, prepared.may_have_outdated_types);
    } else {
      environment.plan_statement(statement);
      if (name.empty()) {
        restore_described_types(
            session, {.parameter_formats = binary_format, .result_formats = binary_format},
            statement);
      }
    }
    record_description(session, name, prepared);
  });
  if (!prepared.has_fixed_types) {
    fix_types(session, name, prepared, /*are_confirmed=*/true);
  }
  if (!std::exchange(prepared.is_used, true) && !name.empty()) {
    prepared.is_table_description = selects_only_table_columns(*statement);
  }
}

// The unnamed statement usually runs once, so the certification of its transaction suffices.
void plan_for_bind(SessionState& session, const BindRequest& request, PreparedStatement& prepared) {
  const std::string_view name = request.statement_name;
  prepared.is_used = true;
  // An execution on an old snapshot does not tell the client that the description is outdated.
  prepared.is_table_description &= prepared.may_have_outdated_types;
  if (!prepared.has_fixed_types && !name.empty() && has_inferred_write_types(*prepared.statement)) {
    infer_types(session, prepared.statement, /*must_be_current=*/true,
                [&] { session.environment.plan_statement(prepared.statement); });
    fix_types(session, name, prepared, /*are_confirmed=*/true);
  }
  session.transaction.open_attempt({.is_for_write = prepared.statement->is_writing});
  if (prepared.has_fixed_types && session.environment.has_current_plan(*prepared.statement)) {
    return;
  }
  plan_in_frame(session, prepared.statement->is_writing, [&] {
    if (prepared.has_fixed_types) {
      session.environment.revalidate_statement(prepared.statement,
                                               prepared.may_have_outdated_types);
    } else {
      const bool has_described_types = infer_bind_types(session, request, prepared.statement);
      fix_types(session, name, prepared, /*are_confirmed=*/has_described_types);
    }
  });
}

bool infer_bind_types(SessionState& session, const BindRequest& request,
                      StatementPointer& statement) {
  session.environment.plan_statement(statement);
  return request.statement_name.empty() && restore_described_types(session, request, statement);
}

void record_described_types(SessionState& session, const Plan& plan) {
  if (plan.body == nullptr) {
    return;
  }
  ClientTypes& client_types = session.environment.client_types;
  const StatementContext& context = session.environment.get_context();
  absl::flat_hash_set<Oid> visited_oids;
  for (const Type type : plan.parameter_types) {
    client_types.record_type(type, *plan.body->catalog, context, visited_oids);
  }
  for (const ResultColumn& column : plan.columns) {
    client_types.record_type(column.type, *plan.body->catalog, context, visited_oids);
  }
}

void record_result_description(SessionState& session, const Plan& plan) {
  record_described_types(session, plan);
  Oid previous_oid = 0;
  for (const ResultColumn& column : plan.columns) {
    if (plan.body != nullptr && std::exchange(previous_oid, column.table_oid) != column.table_oid) {
      session.environment.client_types.record_table(*plan.body->catalog, column.table_oid,
                                                    session.environment.get_context());
    }
  }
}

void record_locked_tables(SessionState& session, const PgQuery__LockStmt& statement) {
  StatementEnvironment& environment = session.environment;
  const Catalog& catalog = *environment.get_schema().get_uncertified_catalog();
  for (const Node* node : QUORATE_NODES(statement, relations)) {
    const PgQuery__RangeVar& name = *node->range_var;
    if (const Relation* table = catalog.find_relation({name.schemaname, name.relname},
                                                      environment.get_context().search_path)) {
      environment.client_types.record_table(catalog, table->oid, environment.get_context());
    }
  }
}

void release_described_catalog(SessionState& session) {
  if (std::unique_ptr<DescribedCatalog> catalog = std::move(session.described_catalog);
      catalog && catalog->may_be_outdated) {
    session.outdated_catalog = std::move(catalog);
  }
}

void revalidate_portal(SessionState& session, Portal& portal) {
  StatementEnvironment& environment = session.environment;
  const Transaction& attempt = *environment.get_context().transaction;
  session.has_run_unnamed_write |= portal.has_unconfirmed_types;
  // No retry would avoid the transaction's own schema change.
  if (portal.has_unconfirmed_types && attempt.get_catalog_version()) {
    StatementPointer current = portal.statement;
    environment.plan_statement(current);
    if (current->plan->parameter_types != portal.statement->plan->parameter_types ||
        !have_same_result_types(*current->plan, *portal.statement->plan)) {
      session.restart_point.require_repeated_binds();
      throw_schema_conflict(session);
    }
  }
  environment.revalidate_statement(portal.statement);
}

void require_unchanged_types(SessionState& session, const StatementPointer& statement) {
  if (!statement->plan || session.environment.has_current_plan(*statement)) {
    return;
  }
  const Plan& plan = *statement->plan;
  const StatementPointer current = try_plan_statement(session, statement);
  if (!current || current->plan->parameter_types != plan.parameter_types ||
      current->plan->literal_input_types != plan.literal_input_types ||
      current->plan->columns != plan.columns) {
    throw_schema_conflict(session);
  }
}

void record_unnamed_execution(SessionState& session) {
  PreparedStatement& prepared = session.prepared_statements.resolve_statement("");
  prepared.is_used = true;
  if (!prepared.has_fixed_types) {
    fix_types(session, "", prepared, /*are_confirmed=*/false);
  }
  session.has_run_unnamed_write |= prepared.has_unconfirmed_types;
}

void finalize_unnamed_types(SessionState& session, bool is_committed) {
  const bool is_certified = std::exchange(session.has_run_unnamed_write, false) && is_committed;
  if (const PreparedStatement* unnamed = session.prepared_statements.find_statement("");
      unnamed != nullptr && unnamed->has_unconfirmed_types) {
    PreparedStatement& prepared = session.prepared_statements.resolve_statement("");
    prepared.has_unconfirmed_types = false;
    prepared.has_fixed_types = is_certified;
  }
}

}  // namespace quorate::sql
