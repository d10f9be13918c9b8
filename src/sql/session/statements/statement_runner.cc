#include "sql/session/statements/statement_runner.h"

#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "sql/ddl/ddl_context.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/ddl/utility.h"
#include "sql/functions/volatile_results.h"
#include "sql/parser/nodes.h"
#include "sql/session/audit/audit_events.h"
#include "sql/session/engine/database_sessions.h"
#include "sql/session/error_mapping.h"
#include "sql/session/notifications/notification_commands.h"
#include "sql/session/portals/cursor_commands.h"
#include "sql/session/prepared/binary_copy_check.h"
#include "sql/session/prepared/prepare_commands.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/routines/procedure_commands.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/statements/point_writes.h"
#include "sql/session/statements/statement_prefetch.h"
#include "sql/session/transaction_commands.h"
#include "sql/types/scoped_assignment.h"

namespace quorate::sql {
namespace {

class SessionUtilityClient final : public UtilityClient {
 public:
  explicit SessionUtilityClient(SessionState& session, bool sends_notices = true)
      : session_(session), sends_notices_(sends_notices) {}

  void send_notice(const SqlError& notice) override {
    if (sends_notices_) {
      session_.send_notice(notice);
    }
  }
  [[nodiscard]] std::string reserve_temporary_schema() override {
    return session_.environment.reserve_temporary_schema();
  }
  void begin_copy_in(const Relation& table, std::span<const ColumnIndex> columns,
                     bool is_binary) override {
    if (is_binary) {
      check_table_descriptions(session_, table, columns);
    }
    session_.record_effect(Effect::copy_input);
    session_.channel.begin_copy_in(columns.size(),
                                   is_binary ? ValueFormat::binary : ValueFormat::text);
  }
  std::optional<std::string_view> read_copy_data() override {
    const std::optional<std::string_view> data = session_.channel.read_copy_data();
    session_.monitor.throw_if_interrupted();
    return data;
  }
  void begin_copy_out(std::size_t column_count, bool is_binary) override {
    session_.channel.begin_copy_out(column_count,
                                    is_binary ? ValueFormat::binary : ValueFormat::text);
  }
  void write_copy_data(std::string_view line) override { session_.channel.send_copy_data(line); }
  void finish_copy_out() override { session_.channel.end_copy_out(); }
  bool is_relation_in_use(Oid relation_oid) override {
    return session_.portals.is_relation_in_use(relation_oid);
  }
  std::size_t count_database_sessions(Oid database_oid, bool terminates_sessions) override {
    return sql::count_database_sessions(session_, database_oid, terminates_sessions);
  }
  void edit_role_settings(std::map<std::string, std::string>& settings,
                          const PgQuery__VariableSetStmt& command) override {
    apply_to_role_settings(session_, command, settings);
  }

 private:
  SessionState& session_;
  bool sends_notices_;
};

EffectSet get_utility_effects(const Node& utility) {
  switch (utility.node_case) {
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
    case PG_QUERY__NODE__NODE_COPY_STMT:
    case PG_QUERY__NODE__NODE_LOCK_STMT:
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return {};
    default:
      return {Effect::schema_change};
  }
}

// The effects that every statement of a kind has. It records others while it runs.
EffectSet get_declared_effects(const CompiledStatement& statement) {
  switch (statement.kind) {
    case StatementKind::query:
    case StatementKind::execute:
    case StatementKind::transaction_control:
    case StatementKind::set:
    case StatementKind::show:
    case StatementKind::notification:
    case StatementKind::call:
    case StatementKind::do_block:
      return {};
    case StatementKind::utility:
      return get_utility_effects(*statement.parsed.node);
    case StatementKind::prepare:
    case StatementKind::deallocate:
    case StatementKind::declare_cursor:
    case StatementKind::fetch:
    case StatementKind::close_cursor:
    case StatementKind::discard:
      return {Effect::session_object};
    default:
      return {Effect::undeclared};
  }
}

ResultSummary send_rows(SessionState& session, Portal& portal, std::uint32_t max_row_count) {
  const Plan& plan = portal.rows_plan ? *portal.rows_plan : *portal.statement->plan;
  const RowFormat format = make_row_format(plan, portal.result_formats);
  StatementContext& context = session.environment.get_context();
  const bool requires_digest = session.replay_log.requires_digests();
  ResultSummary result;
  for (; portal.advance(); context.check_interrupts()) {
    session.channel.send_row(portal.get_row(), format, *context.evaluation);
    if (requires_digest) {
      result.row_digest = extend_digest(result.row_digest, portal.get_row());
    }
    if (++result.row_count == max_row_count) {
      session.completion_begin = session.channel.get_output_position();
      session.channel.send_portal_suspended();
      session.completion_end = session.channel.get_output_position();
      return result;
    }
  }
  if (portal.statement->kind == StatementKind::show) {
    session.send_command_complete("SHOW");
  } else if (portal.statement->kind == StatementKind::call) {
    session.send_command_complete("CALL");
  } else if (portal.statement->kind == StatementKind::fetch) {
    session.send_command_complete(fmt::format("FETCH {}", result.row_count));
  } else {
    if (!plan.returns_rows) {
      result.row_count = portal.execution->get_row_count();
    }
    std::string tag;
    append_command_tag(tag, plan.command, result.row_count);
    session.send_command_complete(tag);
  }
  portal.execution.reset();
  return result;
}

void run_utility(SessionState& session, Portal& portal) {
  StatementEnvironment& environment = session.environment;
  const Node& node = *portal.statement->parsed.node;
  const bool sets_constraints = node.node_case == PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT;
  const bool is_query = !sets_constraints && node.node_case != PG_QUERY__NODE__NODE_LOCK_STMT;
  if (sets_constraints && node.constraints_set_stmt->deferred == 0) {
    session.replay_log.require_immediate_constraints();
  }
  const bool is_first_statement = !session.transaction.has_used_snapshot;
  const bool is_only_statement = is_first_statement && !session.is_in_statement_group();
  environment.get_context().requires_primary = portal.statement->is_writing;
  environment.get_context().has_savepoints = session.savepoints.find_innermost() != nullptr;
  std::string tag;
  run_in_portal(session, portal, [&] {
    session.transaction.mark_snapshot_used(is_query);
    // A schema change takes no lock that would keep its tables as they are.
    if (get_utility_effects(node).contains(Effect::schema_change) &&
        !targets_temporary_relations(environment.get_context(), node)) {
      environment.get_context().transaction->keep_snapshot();
    }
    // As at the commit, the reads of the triggers are part of the writes that queued them.
    if (sets_constraints && environment.get_schema().has_deferred_triggers()) {
      environment.get_context().transaction->record_effect(Effect::write);
    }
    if (portal.statement->plan) {
      revalidate_portal(session, portal);
    }
    SessionUtilityClient client(session);
    tag = execute_audited_statement(
        session, portal.statement->parsed, client,
        {.is_only_statement = is_only_statement,
         .is_first_statement = is_first_statement,
         .parameter_types = portal.statement->list_client_parameter_types(),
         .parameters = portal.parameters});
  });
  session.transaction.has_only_created_table =
      is_first_statement && (node.node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT ||
                             node.node_case == PG_QUERY__NODE__NODE_SELECT_STMT);
  if (node.node_case == PG_QUERY__NODE__NODE_LOCK_STMT) {
    record_locked_tables(session, *node.lock_stmt);
  }
  // The end of the frame may have waited for locks, or failed.
  session.send_command_complete(tag);
  if (environment.get_schema().has_post_commit_tasks()) {
    session.online_change = portal.statement;
  }
}

// As run_in_portal(), for an `action` that calls send_rows(). The end of the frame may still wait
// for the locks of a routine's writes, and fail.
void stream_portal(SessionState& session, Portal& portal, absl::FunctionRef<void()> action) {
  try {
    run_in_portal(session, portal, [&] {
      session.completion_begin.reset();
      action();
    });
  } catch (...) {
    session.retract_command_complete();
    throw;
  }
}

void run_query(SessionState& session, Portal& portal, std::uint32_t max_row_count) {
  StatementContext& context = session.environment.get_context();
  context.requires_primary = portal.statement->is_writing;
  stream_portal(session, portal, [&] {
    session.transaction.mark_snapshot_used();
    if (!portal.execution) {
      revalidate_portal(session, portal);
    }
    if (const CommandKind command = portal.statement->plan->command;
        (command == CommandKind::update || command == CommandKind::remove) &&
        session.environment.get_settings().get_isolation_level() != IsolationLevel::serializable) {
      session.transaction.record_search(portal.compute_fingerprint());
    }
    TransactionLocks& locks = context.transaction->get_locks();
    const PointWriteKind kind = context.transaction->is_speculating()
                                    ? classify_point_write(*portal.statement)
                                    : PointWriteKind::none;
    // The statement has been planned again.
    if (kind == PointWriteKind::none && locks.get_transfers().has_pending_updates()) [[unlikely]] {
      context.transaction->require_retry(RetryReason::changed_rows);
    }
    const auto make_rerun = [&] { return session.replayer.make_update_rerun(portal); };
    const RerunFactory rerun_factory = make_rerun;
    const ScopedAssignment point_update(
        locks.point_update, kind == PointWriteKind::silent_update ? &rerun_factory : nullptr);
    // A late error would escape the savepoint of its statement.
    const ScopedAssignment generated_insert(
        locks.is_generated_insert, kind == PointWriteKind::insertion && context.is_in_block &&
                                       session.savepoints.find_innermost() == nullptr);
    const auto predict_keys = [&] { return predict_pipeline_keys(session, portal); };
    const KeyPredictor key_predictor = predict_keys;
    locks.get_pipeline_locks().begin_statement(
        kind != PointWriteKind::none && context.is_in_block ? &key_predictor : nullptr);
    const absl::Cleanup end_statement = [&] { locks.get_pipeline_locks().end_statement(); };
    session.replay_log.record_query(portal, max_row_count, [&] {
      if (!portal.execution) {
        portal.execution.emplace(portal.statement->plan, portal.parameters, context);
      }
      if (max_row_count == 0) {
        portal.execution->expect_full_read();
        session.replay_log.record_batch(*portal.execution);
      }
      const ScopedAssignment prefetch(session.unprefetched_portal, &std::as_const(portal));
      return send_rows(session, portal, max_row_count);
    });
  });
}

void continue_portal(SessionState& session, Portal& portal, std::uint32_t max_row_count) {
  if (portal.has_failed || (!portal.rows_plan && !describe_result(session, portal))) {
    throw SqlError(SqlState::object_not_in_prerequisite_state, "portal cannot be run again");
  }
  session.record_effect(Effect::session_object);
  if (portal.execution) {
    stream_portal(session, portal, [&] {
      prepare_cursor_execution(session, portal);
      send_rows(session, portal, max_row_count);
    });
  } else {
    send_rows(session, portal, max_row_count);
  }
}

// Runs a statement that returns no rows and changes only the session. Returns the command tag.
std::string run_session_command(SessionState& session, const CompiledStatement& statement) {
  const Node& node = *statement.parsed.node;
  if (statement.kind == StatementKind::transaction_control) {
    return run_transaction_command(session, *node.transaction_stmt);
  }
  if (statement.kind == StatementKind::set) {
    return run_set_command(session, *node.variable_set_stmt);
  }
  switch (statement.kind) {
    case StatementKind::prepare:
      return run_prepare_command(session, statement.parsed);
    case StatementKind::deallocate:
      return run_deallocate_command(session, *node.deallocate_stmt);
    case StatementKind::close_cursor:
      return run_close_command(session, *node.close_portal_stmt);
    case StatementKind::discard:
      return run_discard_command(session, *node.discard_stmt);
    default:
      return run_notification_command(session, node);
  }
}

}  // namespace

void check_block_state(const SessionState& session, const CompiledStatement& statement) {
  if (session.transaction.get_status() == TransactionStatus::failed &&
      !statement.can_run_after_failure()) {
    throw SqlError(
        SqlState::in_failed_sql_transaction,
        "current transaction is aborted, commands ignored until end of transaction block");
  }
}

std::shared_ptr<const Plan> describe_result(SessionState& session,
                                            const CompiledStatement& statement) {
  switch (statement.kind) {
    case StatementKind::query:
      return statement.plan->returns_rows ? statement.plan : nullptr;
    case StatementKind::call:
      return statement.plan->procedure_result;
    case StatementKind::show:
      return describe_show_command(*statement.parsed.node->variable_show_stmt);
    case StatementKind::execute: {
      const PreparedStatement* target =
          session.prepared_statements.find_statement(statement.parsed.node->execute_stmt->name);
      return target != nullptr && target->statement->kind == StatementKind::query
                 ? describe_result(session, *target->statement)
                 : nullptr;
    }
    case StatementKind::fetch: {
      const PgQuery__FetchStmt& fetch = *statement.parsed.node->fetch_stmt;
      const Portal* cursor = session.portals.find_portal(fetch.portalname);
      return cursor != nullptr && fetch.ismove == 0 ? find_cursor_plan(*cursor) : nullptr;
    }
    default:
      return nullptr;
  }
}

std::shared_ptr<const Plan> describe_result(SessionState& session, const Portal& portal) {
  return portal.is_cursor ? portal.statement->plan : describe_result(session, *portal.statement);
}

RowFormat make_row_format(const Plan& plan, std::span<const ValueFormat> formats) {
  if (formats.size() > 1 && formats.size() != plan.columns.size() && plan.returns_rows) {
    throw_sql_error(SqlState::protocol_violation,
                    "bind message has {} result formats but query has {} columns", formats.size(),
                    plan.columns.size());
  }
  return {plan.columns, formats};
}

void complete_online_change(SessionState& session) {
  const StatementPointer statement = std::move(session.online_change);
  ParsedStatement parsed = statement->parsed;
  Node node = *parsed.node;
  parsed.node = &node;
  // CONCURRENTLY has been accepted, and would now be refused.
  PgQuery__IndexStmt index_command{};
  if (node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT) {
    index_command = *node.index_stmt;
    index_command.concurrent = 0;
    node.index_stmt = &index_command;
  }
  session.monitor.begin_work();
  session.transaction.discard_attempt();
  try {
    run_with_snapshot(session, true, [&] {
      session.transaction.mark_snapshot_used();
      // As in a block, CREATE INDEX can then build a provisional index beside writers.
      session.environment.get_context().is_in_block |=
          node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT;
      SessionUtilityClient client(session, /*sends_notices=*/false);
      std::ignore = execute_audited_statement(session, parsed, client, {});
    });
  } catch (...) {
    session.retract_command_complete();
    throw;
  }
  session.monitor.end_work();
}

std::string run_nested_utility(SessionState& session, const ParsedStatement& statement,
                               const UtilityOptions& options) {
  StatementContext& context = session.environment.get_context();
  const StatementFrame frame(*context.transaction, nullptr);
  if (get_utility_effects(*statement.node).contains(Effect::schema_change)) {
    session.record_effect(Effect::schema_change);
    if (!targets_temporary_relations(context, *statement.node)) {
      context.transaction->keep_snapshot();
    }
  }
  const ScopedAssignment pinned_catalog(context.can_replace_catalog, false);
  // A handler may roll the statement back, so no part of it can commit separately.
  const ScopedAssignment has_savepoints(context.has_savepoints, true);
  SessionUtilityClient client(session);
  return execute_audited_statement(session, statement, client, options);
}

void run_portal(SessionState& session, Portal& portal, std::uint32_t max_row_count) {
  const absl::Cleanup end_write = [&session] {
    session.environment.get_context().requires_primary = false;
  };
  session.completion_begin.reset();
  session.monitor.record_statement(portal.statement);
  check_block_state(session, *portal.statement);
  session.monitor.throw_if_interrupted();
  if (Transaction* attempt = session.transaction.find_attempt();
      attempt != nullptr && !portal.statement->can_run_after_failure()) {
    attempt->get_locks().throw_if_lock_lost();
  }
  if (portal.statement->kind == StatementKind::empty) {
    session.channel.send_empty_query_response();
    return;
  }
  if (std::exchange(portal.is_started, true)) {
    continue_portal(session, portal, max_row_count);
    return;
  }
  ++session.statement_count;
  session.effects |= get_declared_effects(*portal.statement);
  switch (portal.statement->kind) {
    case StatementKind::execute:
      bind_execute_command(session, portal);
      [[fallthrough]];
    case StatementKind::query:
      run_query(session, portal, max_row_count);
      break;
    case StatementKind::utility:
      run_utility(session, portal);
      break;
    case StatementKind::show:
      run_show_command(session, portal);
      send_rows(session, portal, max_row_count);
      break;
    case StatementKind::fetch:
      if (run_fetch_command(session, portal, max_row_count != 0)) {
        send_rows(session, portal, max_row_count);
      }
      break;
    case StatementKind::call:
    case StatementKind::do_block:
      run_procedure_command(session, portal);
      if (portal.rows_plan) {
        send_rows(session, portal, max_row_count);
      } else {
        session.send_command_complete(portal.statement->kind == StatementKind::call ? "CALL"
                                                                                    : "DO");
      }
      break;
    case StatementKind::declare_cursor:
      run_declare_command(session, portal);
      break;
    default:
      // The command may close its own portal.
      const StatementPointer statement = portal.statement;
      session.send_command_complete(run_session_command(session, *statement));
  }
}

}  // namespace quorate::sql
