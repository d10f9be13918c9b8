#include "sql/session/statement_types.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include <xxhash.h>

#include "sql/planner/plan_body.h"
#include "sql/session/error_mapping.h"
#include "sql/session/statement_runner.h"

namespace quorate::sql {
namespace {

// A driver's type lookups come between the description and the Bind of a statement.
constexpr std::size_t recent_description_count = 4;
// A transaction keeps older descriptions too, unless it has bound them on its present catalog.
constexpr std::size_t max_unnamed_description_count = 256;

absl::uint128 compute_statement_digest(const CompiledStatement& statement) {
  const std::span hints(statement.type_hints);
  const XXH128_hash_t hash = XXH3_128bits_withSeed(statement.text.data(), statement.text.size(),
                                                   XXH3_64bits(hints.data(), hints.size_bytes()));
  return absl::MakeUint128(hash.high64, hash.low64);
}

auto find_unnamed_description(SessionState& session, const CompiledStatement& statement) {
  auto& descriptions = session.unnamed_descriptions;
  return descriptions.empty() ? descriptions.end()
                              : std::ranges::find(descriptions, compute_statement_digest(statement),
                                                  &SessionState::UnnamedDescription::digest);
}

StatementPointer copy_statement_types(const CompiledStatement& statement) {
  const Plan& plan = *statement.plan;
  std::size_t column_name_size = 0;
  for (const ResultColumn& column : plan.columns) {
    column_name_size += column.name.size();
  }
  return std::make_shared<CompiledStatement>(CompiledStatement{
      .kind = statement.kind,
      .is_writing = statement.is_writing,
      .is_parameterized_utility = statement.is_parameterized_utility,
      .plan = std::make_shared<Plan>(
          Plan{.parameter_types = plan.parameter_types, .columns = plan.columns}),
      .search_path_key = statement.search_path_key,
      .uncommitted_parameter_enums = statement.uncommitted_parameter_enums,
      .memory_size = sizeof(CompiledStatement) + sizeof(Plan) + statement.search_path_key.size() +
                     std::span(plan.columns).size_bytes() + column_name_size +
                     std::span(plan.parameter_types).size_bytes(),
      .query_id = statement.query_id});
}

std::size_t sum_description_sizes(const SessionState& session) {
  std::size_t memory_size = 0;
  for (const auto& description : session.unnamed_descriptions) {
    memory_size += description.statement->memory_size;
  }
  return memory_size;
}

// Throws 53200, and then changes nothing.
void record_unnamed_description(SessionState& session, const StatementPointer& statement) {
  auto& descriptions = session.unnamed_descriptions;
  // A Bind without such a description infers the same types.
  const auto is_redundant = [&statement](const auto& description) {
    return description.is_bound && description.catalog_version == statement->catalog_version;
  };
  auto replaced = find_unnamed_description(session, *statement);
  if (replaced == descriptions.end()) {
    if (std::cmp_greater_equal(std::ranges::count_if(descriptions, is_redundant),
                               recent_description_count)) {
      replaced = std::ranges::find_if(descriptions, is_redundant);
    } else if (descriptions.size() == max_unnamed_description_count) {
      replaced = descriptions.begin();
    }
  }
  StatementPointer types = copy_statement_types(*statement);
  const std::size_t replaced_size =
      replaced == descriptions.end() ? 0 : replaced->statement->memory_size;
  const std::size_t total_size =
      sum_description_sizes(session) - replaced_size + types->memory_size;
  if (types->memory_size > replaced_size) {
    // The product admits a session's only description, and a small one beside a few large ones.
    session.prepared_statements.check_pool_capacity(
        std::min(total_size, descriptions.size() * types->memory_size));
  }
  if (replaced != descriptions.end()) {
    descriptions.erase(replaced);
  }
  descriptions.push_back(
      {compute_statement_digest(*statement), statement->catalog_version, std::move(types)});
  session.prepared_statements.set_description_size(total_size);
}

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

bool has_inferred_parameters(const CompiledStatement& statement) {
  const auto is_declared = [](Type hint) { return hint.oid != 0 && !hint.is(types::unknown); };
  return std::ranges::count_if(statement.type_hints, is_declared) <
         std::ssize(statement.plan->parameter_types);
}

// Throws ConflictError if an acknowledged commit has changed the schema objects that `attempt` or
// `statement` has read.
void confirm_plan(SessionState& session, Transaction& attempt, const CompiledStatement& statement) {
  if (!session.restart_point.is_attempt_linearizable()) {
    session.environment.get_context().catalog->repeat_reads(statement.plan->body->catalog_reads);
    attempt.confirm_catalog_reads();
  }
}

// Returns `statement` with a plan for the attached catalog, or null if it is invalid there.
StatementPointer try_plan_statement(SessionState& session, StatementPointer statement) {
  try {
    session.environment.plan_statement(statement);
  } catch (const SqlError& error) {
    if (!may_depend_on_snapshot(error)) {
      throw;
    }
    return nullptr;
  }
  return statement;
}

bool have_same_binary_format(Type left, Type right) {
  const auto is_sent_as_text = [](Type type) {
    return type.is(types::text) || type.is(types::varchar) || type.is(types::bpchar) ||
           type.is(types::name) || type.is(types::json) || is_enum_type(type);
  };
  return left.oid == right.oid || (is_sent_as_text(left) && is_sent_as_text(right));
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

bool has_parameter_mismatch(const BindRequest& request, const Plan& described,
                            const Plan& current) {
  return has_binary_mismatch(request.parameter_formats, described.parameter_types,
                             current.parameter_types);
}

bool has_result_mismatch(const BindRequest& request, const Plan& described, const Plan& current) {
  return has_binary_mismatch(request.result_formats, described.columns, current.columns,
                             &ResultColumn::type);
}

bool has_binary_mismatch(const BindRequest& request, const Plan& described, const Plan& current) {
  return has_parameter_mismatch(request, described, current) ||
         has_result_mismatch(request, described, current);
}

bool can_restore_types(const SessionState::UnnamedDescription& description,
                       const CompiledStatement& current) {
  return !description.is_expired &&
         description.statement->search_path_key == current.search_path_key;
}

// Needs an attached transaction. Throws 0A000 if the result types have changed.
void plan_with_described_types(SessionState& session, const CompiledStatement& described,
                               StatementPointer& statement) {
  auto source = std::make_shared<CompiledStatement>(described);
  source->text = statement->text;
  StatementPointer replanned = std::move(source);
  session.environment.revalidate_statement(replanned);
  statement = std::move(replanned);
}

// After a type lookup, asyncpg 0.27 describes `statement` again, but uses the first description.
void record_or_restore_description(SessionState& session, StatementPointer& statement) {
  static constexpr std::array binary_format{ValueFormat::binary};
  const auto previous = find_unnamed_description(session, *statement);
  if (previous == session.unnamed_descriptions.end() || !previous->is_from_earlier_request ||
      previous->is_bound || !can_restore_types(*previous, *statement) ||
      !has_binary_mismatch({.parameter_formats = binary_format, .result_formats = binary_format},
                           *previous->statement->plan, *statement->plan)) {
    record_unnamed_description(session, statement);
    return;
  }
  run_with_catalog(session, {.is_for_write = statement->is_writing},
                   [&] { plan_with_described_types(session, *previous->statement, statement); });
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
    retyped->type_hints = current->plan->parameter_types;
    retyped->plan = nullptr;
    current = try_plan_statement(session, std::move(retyped));
    if (!current) {
      return false;
    }
    statement = std::move(current);
  }
  return true;
}

// Gives the named query `prepared` the types of a catalog that has every acknowledged change, as
// far as the transaction's snapshot and the node's state allow.
void refresh_query_types(SessionState& session, PreparedStatement& prepared) {
  StatementEnvironment& environment = session.environment;
  const auto plan_query = [&] { environment.plan_named_statement(prepared.statement); };
  Transaction* attempt = session.transaction.find_query_attempt();
  // Such a session must not wait for a barrier while its node loses the quorum. A table description
  // still does, because outdated types would refuse a binary COPY until the client closes it.
  if (const Settings& settings = environment.get_settings();
      settings.allows_stale_reads && !settings.is_linearizable &&
      has_inferred_parameters(*prepared.statement) &&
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
      prepared.may_have_outdated_types =
          !adopt_current_parameters(session, *attempt, prepared.statement);
    }
  } catch (const NotSyncedError&) {
    prepared.may_have_outdated_types = true;
  }
}

// Whether this node has applied a schema change since the transaction's snapshot.
bool has_outdated_catalog(SessionState& session) {
  const Transaction* attempt = session.transaction.find_query_attempt();
  if (attempt == nullptr || !attempt->get_catalog_version()) {
    return false;
  }
  try {
    return session.transaction.take_snapshot({}).get_catalog_version() !=
           attempt->get_catalog_version();
  } catch (const NotSyncedError&) {
    return true;
  }
}

// How a table description relates to the columns of a COPY.
struct DescriptionMatch {
  // Its query now selects exactly those columns.
  bool is_exact = false;
  // It gave one of them another binary format.
  bool is_outdated = false;
};

// Plans the text again, because its names may now resolve to another table or column.
DescriptionMatch match_description(SessionState& session, const StatementPointer& described,
                                   const Relation& table, std::span<const ColumnIndex> columns) {
  const StatementPointer current = try_plan_statement(session, described);
  if (!current) {
    return {};
  }
  const std::vector<ResultColumn>& old_columns = described->plan->columns;
  const std::vector<ResultColumn>& new_columns = current->plan->columns;
  DescriptionMatch match{.is_exact = new_columns.size() == columns.size()};
  for (std::size_t index = 0; index < new_columns.size(); ++index) {
    const ResultColumn& column = new_columns[index];
    if (column.table_oid != table.oid ||
        std::ranges::count(columns, static_cast<ColumnIndex>(column.column_number - 1)) == 0) {
      match.is_exact = false;
      continue;
    }
    const auto old_column = old_columns.size() == new_columns.size()
                                ? old_columns.begin() + static_cast<std::ptrdiff_t>(index)
                                : std::ranges::find(old_columns, column.name, &ResultColumn::name);
    match.is_outdated |=
        old_column != old_columns.end() && !have_same_binary_format(old_column->type, column.type);
  }
  // Data from a description with another column count is refused as malformed.
  match.is_exact &= old_columns.size() == new_columns.size();
  return match;
}

}  // namespace

bool has_inferred_write_types(const CompiledStatement& statement) {
  return statement.is_writing &&
         (statement.plan->returns_rows || has_inferred_parameters(statement));
}

void infer_types(SessionState& session, const StatementPointer& statement, bool must_be_current,
                 absl::FunctionRef<void()> plan_statement) {
  run_with_catalog(session,
                   {.is_for_write = statement->is_writing, .is_linearizable = must_be_current},
                   plan_statement);
  if (Transaction* attempt = session.transaction.find_query_attempt();
      attempt != nullptr && must_be_current && statement->is_writing) {
    confirm_plan(session, *attempt, *statement);
  }
}

void refresh_query_parameters(SessionState& session, PreparedStatement& prepared) {
  const CompiledStatement& statement = *prepared.statement;
  if (statement.plan && !statement.is_writing && has_inferred_parameters(statement) &&
      !statement.plan->body->catalog_reads.empty()) {
    refresh_query_types(session, prepared);
  }
}

void plan_for_describe(SessionState& session, std::string_view name, PreparedStatement& prepared) {
  if (!name.empty() && !prepared.is_used && selects_only_table_columns(*prepared.statement)) {
    refresh_query_types(session, prepared);
  }
  if (prepared.has_fixed_types) {
    run_with_catalog(session, {.is_for_write = prepared.statement->is_writing}, [&] {
      session.environment.revalidate_statement(prepared.statement,
                                               prepared.may_have_outdated_types);
    });
  } else {
    fix_current_types(session, name, prepared,
                      has_inferred_write_types(*prepared.statement) ||
                          session.environment.get_settings().is_linearizable);
    if (name.empty()) {
      // After an error, the next Describe must record the types.
      prepared.has_fixed_types = false;
      record_or_restore_description(session, prepared.statement);
      prepared.has_fixed_types = true;
    }
  }
  if (!std::exchange(prepared.is_used, true) && selects_only_table_columns(*prepared.statement)) {
    if (name.empty()) {
      session.unnamed_table_description = prepared.statement;
      session.is_unnamed_table_description_bound = false;
    } else {
      prepared.is_table_description = true;
    }
  }
}

// The unnamed statement usually runs once, so the certification of its transaction suffices.
void plan_for_bind(SessionState& session, const BindRequest& request, PreparedStatement& prepared) {
  const std::string_view name = request.statement_name;
  if (const auto description = find_unnamed_description(session, *prepared.statement);
      name.empty() && description != session.unnamed_descriptions.end()) {
    description->is_bound = true;
  }
  prepared.is_used = true;
  // An execution on an old snapshot does not tell the client that the description is outdated.
  prepared.is_table_description &= prepared.may_have_outdated_types;
  if (name.empty() && session.unnamed_table_description &&
      session.unnamed_table_description->text == prepared.statement->text) {
    session.is_unnamed_table_description_bound = true;
    if (!has_outdated_catalog(session)) {
      session.unnamed_table_description = nullptr;
    }
  }
  if (!prepared.has_fixed_types && !name.empty() && has_inferred_write_types(*prepared.statement)) {
    fix_current_types(session, name, prepared, /*must_be_current=*/true);
  }
  run_with_snapshot(session, prepared.statement->is_writing, [&] {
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
  StatementEnvironment& environment = session.environment;
  environment.plan_statement(statement);
  const auto description = find_unnamed_description(session, *statement);
  if (!request.statement_name.empty() || description == session.unnamed_descriptions.end()) {
    return false;
  }
  if (!has_binary_mismatch(request, *description->statement->plan, *statement->plan)) {
    return false;
  }
  if (!can_restore_types(*description, *statement)) {
    if (has_parameter_mismatch(request, *description->statement->plan, *statement->plan)) {
      throw_outdated_description();
    }
    return false;
  }
  plan_with_described_types(session, *description->statement, statement);
  return true;
}

bool has_outdated_result_description(SessionState& session, const BindRequest& request,
                                     const CompiledStatement& statement) {
  const auto description = find_unnamed_description(session, statement);
  return description != session.unnamed_descriptions.end() &&
         has_result_mismatch(request, *description->statement->plan, *statement.plan);
}

void throw_outdated_description() {
  throw_outdated_plan("the types of the unnamed statement have changed since its description");
}

void expire_unnamed_descriptions(SessionState& session) {
  for (auto& description : session.unnamed_descriptions) {
    description.is_expired = true;
  }
}

void release_unnamed_descriptions(SessionState& session) {
  const bool has_transaction_ended = !session.transaction.is_in_block();
  auto& descriptions = session.unnamed_descriptions;
  if (has_transaction_ended) {
    std::erase_if(descriptions, [](const auto& description) { return description.is_bound; });
    if (descriptions.size() > recent_description_count) {
      descriptions.erase(descriptions.begin(), descriptions.end() - recent_description_count);
    }
    if (descriptions.capacity() > 2 * recent_description_count) {
      descriptions.shrink_to_fit();
    }
  }
  for (auto& description : descriptions) {
    description.is_from_earlier_request = true;
    description.is_expired |= has_transaction_ended;
  }
  session.prepared_statements.set_description_size(sum_description_sizes(session));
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

void check_table_descriptions(SessionState& session, const Relation& table,
                              std::span<const ColumnIndex> columns) {
  std::vector<std::pair<std::string_view, DescriptionMatch>> matches;
  const auto is_exact = [](const auto& entry) { return entry.second.is_exact; };
  for (const auto& [name, prepared] : session.prepared_statements.get_statements()) {
    if (prepared.is_table_description) {
      matches.emplace_back(name, match_description(session, prepared.statement, table, columns));
    }
  }
  // A named description of exactly these columns supersedes that of an executed unnamed query.
  if (const StatementPointer unnamed = std::move(session.unnamed_table_description);
      unnamed &&
      !(session.is_unnamed_table_description_bound && std::ranges::any_of(matches, is_exact))) {
    matches.emplace_back("", match_description(session, unnamed, table, columns));
  }
  // A driver that has described exactly these columns uses no other description.
  const bool has_exact_match = std::ranges::any_of(matches, is_exact);
  for (const auto& [name, match] : matches) {
    if (!match.is_outdated || (has_exact_match && !match.is_exact)) {
      continue;
    }
    if (name.empty()) {
      session.forbid_rerun();
      throw_schema_conflict(session);
    }
    throw SqlError(SqlState::feature_not_supported,
                   fmt::format("the column types of \"{}\" have changed since prepared statement "
                               "\"{}\" described them",
                               table.name, name))
        .with_hint("Binary COPY data may have the old types. Close that statement, or reconnect.");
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
