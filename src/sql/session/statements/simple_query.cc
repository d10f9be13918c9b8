#include "sql/session/statements/simple_query.h"

#include <algorithm>
#include <utility>

#include <absl/hash/hash.h>

#include "sql/parser/tokens.h"
#include "sql/planner/plan_body.h"
#include "sql/session/compiled/compiled_request.h"
#include "sql/session/prepared/literal_template.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/replication/replication_commands.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/session/transaction_commands.h"
#include "sql/types/text.h"

namespace quorate::sql {
namespace {

// Templates share the plan cache. A real search path's key is empty or ends with a zero byte.
PlanCacheKey make_template_key(const ScannedQuery& query) {
  return {query.shape, {}, "template"};
}

void store_template(SessionState& session, const ScannedQuery& query,
                    LiteralTemplate literal_template) {
  session.environment.get_shard().plan_cache.insert_statement(
      make_template_key(query),
      std::make_shared<CompiledStatement>(CompiledStatement{
          .text = query.shape,
          .literal_template = std::make_shared<LiteralTemplate>(std::move(literal_template)),
          .memory_size = estimate_compiled_size(query.shape)}));
}

void run_planned_statement(SessionState& session, StatementPointer statement,
                           std::vector<Value> parameters = {},
                           std::optional<std::uint64_t> source_hash = std::nullopt) {
  Portal& portal = session.portals.create_portal("", std::move(statement));
  portal.parameters = std::move(parameters);
  portal.source_hash = source_hash;
  if (const std::shared_ptr<const Plan> plan = describe_result(session, portal)) {
    record_result_description(session, *plan);
    session.channel.send_row_description({plan->columns, {}});
  }
  run_portal(session, portal, 0);
  session.portals.close_portal("");
}

// For the only statement of a query. Returns false, having sent nothing, unless it has run.
bool try_run_compiled(SessionState& session, const StatementPointer& statement,
                      absl::FunctionRef<std::vector<Value>()> extract_parameters) {
  CompiledRequest request(session);
  return request.add_statement(statement) && request.is_worthwhile() && request.try_run([&] {
    request.bind_values(extract_parameters());
    if (statement->plan->returns_rows) {
      request.describe_portal();
    }
    request.execute_portal();
  });
}

void run_statement(SessionState& session, StatementPointer statement) {
  check_block_state(session, *statement);
  if (statement->needs_plan()) {
    session.transaction.open_attempt({.is_for_write = statement->is_writing});
    plan_in_frame(session, statement->is_writing,
                  [&] { session.environment.plan_statement(statement, false); });
  }
  run_planned_statement(session, std::move(statement));
}

// A partial or expression index is chosen by comparing constants, which a parameter would hide.
bool reads_only_plain_tables(const Plan& plan) {
  const auto is_plain_index = [](const Index& index) {
    return index.predicate.empty() && std::ranges::all_of(index.keys, [](const IndexKey& key) {
             return key.column.has_value();
           });
  };
  return std::ranges::all_of(list_plan_relations(plan), [&](const Relation* relation) {
    return relation->kind != RelationKind::view &&
           std::ranges::all_of(relation->indexes, is_plain_index);
  });
}

// A built-in function may be planned by its constant arguments, as nextval() is.
bool is_equivalent_plan(const Plan& plan, const LiteralTemplate& literal_template) {
  return (!literal_template.is_function_call || plan.body->calls_routine) &&
         reads_only_plain_tables(plan);
}

// Reporting a cancellation consumes it, so parsing the query instead would let it run.
void rethrow_if_canceled(const SqlError& error) {
  if (error.sqlstate == SqlState::query_canceled) {
    throw error;
  }
}

// Null if the template is unusable under the current catalog.
StatementPointer plan_template(SessionState& session, const LiteralTemplate& literal_template) {
  StatementEnvironment& environment = session.environment;
  try {
    StatementPointer statement =
        environment.find_cached_statement(literal_template.text, literal_template.type_hints);
    if (!statement) {
      statement =
          environment.parse_single_statement(literal_template.text, literal_template.type_hints);
    }
    if (statement->kind != StatementKind::query) {
      return nullptr;
    }
    session.transaction.open_attempt({.is_for_write = statement->is_writing});
    if (session.transaction.find_attempt()->is_read_committed()) [[unlikely]] {
      plan_in_frame(session, statement->is_writing, [&] { environment.plan_statement(statement); });
    } else {
      environment.plan_statement(statement);
    }
    return is_equivalent_plan(*statement->plan, literal_template) ? statement : nullptr;
  } catch (const SqlError& error) {
    rethrow_if_canceled(error);
    return nullptr;
  }
}

// Returns false, having sent nothing, if the query has to be parsed. That includes every error
// before execution, so that its message and position refer to the client's text.
bool run_from_template(SessionState& session, std::string_view text, const ScannedQuery& query,
                       const LiteralTemplate& literal_template) {
  StatementEnvironment& environment = session.environment;
  if (session.transaction.get_status() == TransactionStatus::failed ||
      literal_template.unusable_catalog_version == environment.get_catalog().get_version() ||
      !literal_template.matches_query(query)) {
    return false;
  }
  if (!session.has_multiple_statements && CompiledRequest::is_permitted(session)) {
    const StatementPointer cached =
        environment.find_cached_statement(literal_template.text, literal_template.type_hints);
    if (cached && cached->is_compilable && is_equivalent_plan(*cached->plan, literal_template) &&
        try_run_compiled(session, cached, [&] {
          return literal_template.extract_parameters(query, cached->plan->literal_input_types,
                                                     environment.get_evaluation());
        })) {
      return true;
    }
  }
  StatementPointer statement = plan_template(session, literal_template);
  if (!statement) {
    LiteralTemplate unusable_template = literal_template;
    unusable_template.unusable_catalog_version = environment.get_catalog().get_version();
    store_template(session, query, std::move(unusable_template));
    return false;
  }
  std::vector<Value> parameters;
  try {
    parameters = literal_template.extract_parameters(query, statement->plan->literal_input_types,
                                                     environment.get_evaluation());
  } catch (const SqlError& error) {
    rethrow_if_canceled(error);
    return false;
  }
  run_planned_statement(session, std::move(statement), std::move(parameters), absl::HashOf(text));
  return true;
}

// As run_from_template(), with the template of the text's shape. If the shape has none yet, sets
// `new_shape`, for store_template().
bool find_and_run_template(SessionState& session, std::string_view text,
                           std::optional<ScannedQuery>& new_shape) {
  ScannedQuery query;
  // The audit log gets the literals.
  if (session.monitor.get_record().is_audited || !scan_query(text, query)) {
    return false;
  }
  const StatementPointer known_shape =
      session.environment.get_shard().plan_cache.find_statement(make_template_key(query));
  if (!known_shape) {
    new_shape = std::move(query);
    return false;
  }
  return run_from_template(session, text, query, *known_shape->literal_template);
}

// For one of several statements. As for a single one, a plan of the very same text is preferred.
bool try_run_part_from_template(SessionState& session, const ParsedStatement& parsed) {
  if (session.environment.find_cached_statement(parsed.text, {})) {
    return false;
  }
  std::optional<ScannedQuery> new_shape;
  const bool has_run = find_and_run_template(session, parsed.text, new_shape);
  if (new_shape) {
    store_template(session, *new_shape,
                   LiteralTemplate(parsed.text, *new_shape, *parsed.node,
                                   parsed.text.data() - parsed.source_text.data()));
  }
  return has_run;
}

void run_statements(SessionState& session, std::string_view text) {
  if (session.restart_point.get_statement_index() == 0) {
    report_long_identifiers(session, text);
  }
  if (StatementPointer cached = session.environment.find_cached_statement(text, {})) {
    if (!cached->get_parameter_types().empty() || !CompiledRequest::is_permitted(session) ||
        !try_run_compiled(session, cached, [] { return std::vector<Value>(); })) {
      run_statement(session, std::move(cached));
    }
    return;
  }
  std::optional<ScannedQuery> new_shape;
  if (find_and_run_template(session, text, new_shape)) {
    return;
  }
  const std::vector<ParsedStatement> statements = session.environment.parse_text(text);
  if (statements.empty()) {
    session.channel.send_empty_query_response();
  } else if (statements.size() == 1 && new_shape) {
    store_template(session, *new_shape,
                   LiteralTemplate(text, *new_shape, *statements.front().node, 0));
  }
  session.has_multiple_statements = statements.size() > 1;
  const std::size_t first_index = session.restart_point.get_statement_index();
  for (std::size_t index = first_index; index < statements.size(); ++index) {
    const ParsedStatement& parsed = statements[index];
    if (index != first_index) {
      session.restart_point.advance_point(index);
      session.monitor.end_work();
      session.begin_work(session.environment.get_evaluation().statement_time);
    }
    if (session.has_multiple_statements && try_run_part_from_template(session, parsed)) {
      continue;
    }
    StatementPointer statement =
        classify_statement(parsed, session.has_multiple_statements ? parsed.text : text, {});
    session.environment.cache_command(statement);
    run_statement(session, std::move(statement));
  }
}

}  // namespace

void report_long_identifiers(SessionState& session, std::string_view text) {
  for (const std::string& name : list_long_identifiers(text)) {
    session.send_notice(
        {SqlState::name_too_long,
         fmt::format(R"(identifier "{}" will be truncated to "{}")", name, truncate_name(name))});
  }
}

void run_simple_query(SessionState& session, std::string_view text) {
  session.begin_work();
  session.replace_prepared_statement("", std::nullopt);
  session.portals.release_unnamed_view();
  if (!session.feed || !session.feed->is_replication || !try_run_replication_command(session, text))
      [[likely]] {
    run_statements(session, text);
  }
  if (session.transaction.is_in_block() || !session.transaction.is_active() ||
      session.detached_commit.is_pending()) {
    return;
  }
  try {
    commit_transaction(session);
  } catch (...) {
    // As in PostgreSQL, the error takes the place of the last statement's CommandComplete.
    session.retract_command_complete();
    throw;
  }
}

}  // namespace quorate::sql
