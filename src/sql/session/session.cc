#include "sql/session/session.h"

#include <algorithm>
#include <utility>

#include "common/prefetch.h"
#include "runtime/fiber.h"
#include "sql/planner/plan_body.h"
#include "sql/session/error_mapping.h"
#include "sql/session/notifications/session_listener.h"
#include "sql/session/portals/bind_parameters.h"
#include "sql/session/portals/cursor_commands.h"
#include "sql/session/prepared/statement_types.h"
#include "sql/session/replication/feed_session.h"
#include "sql/session/session_state.h"
#include "sql/session/settings/setting_commands.h"
#include "sql/session/statements/simple_query.h"
#include "sql/session/statements/statement_prefetch.h"
#include "sql/session/statements/statement_runner.h"
#include "sql/session/transaction_commands.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_prefetched_size = 1536;

Portal& resolve_portal(SessionState& session, std::string_view name) {
  Portal* portal = session.portals.find_portal(name);
  if (portal == nullptr) {
    throw_sql_error(SqlState::invalid_cursor_name, "portal \"{}\" does not exist", name);
  }
  return *portal;
}

void decode_parameters(SessionState& session, const BindRequest& request, Portal& portal) {
  const std::span<const Type> types = portal.statement->plan->parameter_types;
  const EvaluationContext& context = session.environment.get_evaluation();
  portal.parameters.resize(types.size());
  std::size_t index = 0;
  try {
    for (; index < types.size(); ++index) {
      portal.parameters[index] = decode_parameter(request, index, types[index], context);
    }
  } catch (SqlError& error) {
    // The confirmation of the error must cover what the types were inferred from.
    session.environment.get_context().catalog->repeat_reads(
        portal.statement->plan->body->catalog_reads);
    error.context =
        request.portal_name.empty()
            ? fmt::format("unnamed portal parameter ${}", index + 1)
            : fmt::format("portal \"{}\" parameter ${}", request.portal_name, index + 1);
    throw;
  }
}

void send_result_description(SessionState& session, const CompiledStatement& statement,
                             const Plan* plan, std::span<const ValueFormat> formats) {
  if (plan == nullptr) {
    session.channel.send_no_data();
  } else {
    check_block_state(session, statement);
    session.channel.send_row_description(make_row_format(*plan, formats));
  }
}

}  // namespace

Session::State::State(Engine::State& engine, ClientChannel& client_channel)
    : channel(client_channel),
      environment(engine),
      monitor(environment),
      transaction(environment, monitor, replayer),
      prepared_statements(engine.memory) {
  monitor.set_disk_wait_handler([this](auto wait) { prefetch_statement_reads(*this, wait); });
  environment.get_evaluation().set_service(this);
  environment.get_evaluation().record_effect = [this](Effect effect) { record_effect(effect); };
}

void Session::State::begin_work(std::optional<WallTime> statement_time) {
  if (online_change) [[unlikely]] {
    complete_online_change(*this);
  }
  monitor.begin_work();
  transaction.request_refresh();
  if (statement_time) {
    environment.get_evaluation().statement_time = *statement_time;
  }
  if (!transaction.is_active()) {
    environment.client_types.begin_transaction(effects.contains(Effect::schema_change));
    statement_count = 0;
    effects = {};
  }
  transaction.ensure_active(environment.get_evaluation().statement_time);
}

void Session::State::send_notice(const SqlError& notice) {
  const std::string error_class = get_error_class(notice);
  const bool is_warning = error_class == "01" || error_class == "25";
  const Settings& settings = environment.get_settings();
  if (is_warning ? settings.sends_warnings : settings.sends_notices) {
    channel.send_notice(is_warning ? "WARNING" : "NOTICE", notice);
  }
}

void Session::State::send_command_complete(std::string_view tag) {
  monitor.record_completion(tag);
  completion_begin = channel.get_output_position();
  channel.send_command_complete(tag);
  completion_end = channel.get_output_position();
}

void Session::State::retract_command_complete() {
  if (completion_begin >= channel.get_flushed_position() &&
      completion_end == channel.get_output_position()) {
    channel.retract_output(*completion_begin);
  }
}

void Session::State::replace_prepared_statement(std::string_view name,
                                                std::optional<PreparedStatement> statement) {
  restart_point.record_replacement(
      name, prepared_statements.replace_statement(name, std::move(statement)));
}

void Session::State::record_effect(Effect effect) {
  if (Transaction* attempt = transaction.find_attempt()) {
    // Neither permits a retry of the transaction, which unlocked writes rely on.
    if (effect == Effect::session_lock || effect == Effect::external) {
      attempt->require_write_locks();
    }
    if (effect == Effect::sequence_assignment) {
      transaction.confirm_login(/*is_for_write=*/true);
      // No retry is possible afterwards, so later reads should follow the grants too.
      if (attempt->has_reads_after_grant() && statement_retry_count == 0) {
        attempt->request_retry(RetryReason::implicit_lock);
      }
      attempt->validate_reads_after_grants();
      if (!restart_point.is_attempt_linearizable() &&
          !(attempt->is_read_committed() && environment.get_context().is_snapshot_current)) {
        attempt->request_retry(RetryReason::irreversible_effect);
      }
    }
    attempt->record_effect(effect);
  }
  effects |= {effect};
}

RetryState Session::State::get_retry_state() const {
  const Settings& settings = environment.get_settings();
  // Only this session resolves the names of its temporary objects.
  return {.transaction_effects = environment.has_temporary_schema()
                                     ? effects | EffectSet{Effect::origin_dependency}
                                     : effects,
          .transaction_retry_count = restart_point.get_restart_count(),
          .has_restart_point = settings.retries_implicit_transactions && restart_point.is_valid(),
          .replays_blocks = settings.replays_transactions};
}

Session::~Session() {
  roll_back_transaction(*state_);
}

// Reads nothing of *state_, so that all of these cache misses overlap.
void Session::prefetch_state() const {
  add_fiber_working_set(state_.get(), sizeof(State));
  add_fiber_working_set(record_, sizeof(SessionRecord));
}

void Session::prefetch_statements() const {
  prefetch_bytes(statement_table_, statement_table_size_);
}

bool Session::begin_message() {
  return state_->restart_point.advance_point(0);
}

bool Session::can_restart() const {
  return state_->can_restart();
}

void Session::discard_restart_point() {
  state_->restart_point.discard_point();
}

bool Session::try_restart_transaction() {
  try {
    throw;
  } catch (const RetryRequest&) {
    state_->restart_point.restart_transaction(nullptr);
    return true;
  } catch (const ConflictError& conflict) {
    if (!can_restart() || conflict.has_exceeded_wait_budget) {
      return false;
    }
    state_->transaction.mark_searches_lost();
    state_->restart_point.restart_transaction(&conflict);
    return true;
  } catch (...) {
    return false;
  }
}

bool Session::restarts_within_query() const {
  return state_->restart_point.get_statement_index() > 0;
}

void Session::finish_restart() {
  state_->monitor.end_restart();
}

void Session::execute_simple_query(std::string_view text) {
  run_simple_query(*state_, text);
}

void Session::prepare_statement(std::string_view name, std::string_view text,
                                std::span<const Type> parameter_type_hints) {
  SessionState& session = *state_;
  StatementEnvironment& environment = session.environment;
  session.begin_work();
  PreparedStatement prepared{.preparation_time = environment.get_evaluation().statement_time};
  try {
    report_long_identifiers(session, text);
    prepared.statement = environment.find_cached_statement(text, parameter_type_hints);
    if (!prepared.statement) {
      prepared.statement = environment.parse_single_statement(text, parameter_type_hints);
    }
    check_block_state(session, *prepared.statement);
    if (prepared.statement->needs_plan() && (!name.empty() || !prepared.statement->plan)) {
      run_with_catalog(
          session,
          {.is_for_write = prepared.statement->is_writing,
           .is_linearizable = !name.empty() && environment.get_settings().is_linearizable},
          [&] {
            if (name.empty()) {
              environment.plan_statement(prepared.statement);
            } else {
              environment.plan_named_statement(prepared.statement);
            }
          });
    }
  } catch (...) {
    if (name.empty()) {
      session.replace_prepared_statement(name, std::nullopt);
    }
    throw;
  }
  // An unnamed statement is usually bound at once, which validates its plan on the transaction's
  // own snapshot. A write must not fail later because this snapshot lags.
  prepared.has_fixed_types = !name.empty() && !prepared.statement->is_writing;
  session.prepared_statements.check_new_statement(name, text);
  if (!name.empty()) {
    refresh_query_parameters(session, prepared);
  }
  session.replace_prepared_statement(name, std::move(prepared));
  const auto& statements = session.prepared_statements.get_statements();
  // The table's control bytes precede its slots, of which the first ones may be empty.
  constexpr std::size_t margin = 2 * sizeof(*statements.begin());
  statement_table_ = reinterpret_cast<const char*>(&*statements.begin()) - margin;
  statement_table_size_ =
      std::min(statements.capacity() * sizeof(*statements.begin()) + margin, max_prefetched_size);
  session.monitor.end_work();
}

void Session::bind_portal(const BindRequest& request) {
  SessionState& session = *state_;
  session.begin_work();
  PreparedStatement& prepared =
      session.prepared_statements.resolve_statement(request.statement_name);
  if (request.portal_name.empty()) {
    session.portals.release_unnamed_view();
  }
  if (!has_valid_format_count(request)) {
    throw_sql_error(SqlState::protocol_violation,
                    "bind message has {} parameter formats but {} parameters",
                    request.parameter_formats.size(), request.parameters.size());
  }
  check_block_state(session, *prepared.statement);
  const bool infers_types = request.statement_name.empty() && !prepared.has_fixed_types;
  if (prepared.statement->plan) {
    plan_for_bind(session, request, prepared);
  }
  if (const std::size_t required_count = prepared.statement->get_parameter_types().size();
      request.parameters.size() != required_count) {
    throw_sql_error(
        SqlState::protocol_violation,
        "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
        request.parameters.size(), request.statement_name, required_count);
  }
  if (!request.portal_name.empty()) {
    check_memory(0);
  }
  Portal& portal = session.portals.create_portal(request.portal_name, prepared.statement);
  portal.result_formats.assign(request.result_formats.begin(), request.result_formats.end());
  portal.has_unconfirmed_types = prepared.has_unconfirmed_types;
  if (portal.statement->plan) {
    portal.has_failed = true;
    const EvaluationScope scope(session.environment.get_evaluation());
    if (std::ranges::any_of(portal.statement->plan->parameter_types, depends_on_catalog)) {
      run_with_snapshot(session, portal.statement->is_writing, [&] {
        // After a missing enum label, this runs again on a snapshot that may imply other types.
        if (infers_types) {
          if (infer_bind_types(session, request, prepared.statement)) {
            prepared.has_unconfirmed_types = false;
            portal.has_unconfirmed_types = false;
          }
          portal.statement = prepared.statement;
        }
        decode_parameters(session, request, portal);
      });
    } else {
      decode_parameters(session, request, portal);
    }
    if (portal.statement->kind == StatementKind::query) {
      static_cast<void>(make_row_format(*portal.statement->plan, portal.result_formats));
      open_bound_query(session, portal);
    }
    portal.has_failed = false;
  }
}

void Session::describe_statement(std::string_view name) {
  SessionState& session = *state_;
  session.begin_work();
  PreparedStatement& prepared = session.prepared_statements.resolve_statement(name);
  if (prepared.statement->plan && session.transaction.get_status() != TransactionStatus::failed) {
    plan_for_describe(session, name, prepared);
  }
  const std::shared_ptr<const Plan> plan = describe_result(session, *prepared.statement);
  if (plan) {
    check_block_state(session, *prepared.statement);
  }
  if (prepared.statement->plan) {
    record_described_types(session, *prepared.statement->plan);
  }
  session.channel.send_parameter_description(prepared.statement->list_client_parameter_types());
  send_result_description(session, *prepared.statement, plan.get(), {});
  session.monitor.end_work();
}

void Session::describe_portal(std::string_view name) {
  const Portal& portal = resolve_portal(*state_, name);
  const std::shared_ptr<const Plan> plan = describe_result(*state_, portal);
  if (plan) {
    record_result_description(*state_, *plan);
  }
  send_result_description(*state_, *portal.statement, plan.get(), portal.result_formats);
}

void Session::execute_portal(std::string_view name, std::uint32_t max_row_count) {
  SessionState& session = *state_;
  session.begin_work();
  run_portal(session, resolve_portal(session, name), max_row_count);
  session.monitor.end_work();
}

void Session::close_statement(std::string_view name) {
  state_->replace_prepared_statement(name, std::nullopt);
}

void Session::close_portal(std::string_view name) {
  state_->portals.close_portal(name);
}

void Session::commit_implicit_transaction() {
  SessionState& session = *state_;
  if (session.transaction.is_active() && !session.transaction.is_in_block()) {
    session.monitor.begin_work();
    // The portal ends with the transaction. Its memory will be out of the cache after the wait.
    session.portals.close_portal("");
    session.replay_log.prefetch_entries();
    commit_transaction(session);
  }
}

void Session::confirm_error(const SqlError& error) {
  state_->transaction.confirm_error(error);
}

void Session::confirm_answers() {
  state_->transaction.confirm_answers();
}

void Session::report_current_exception() {
  SessionState& session = *state_;
  const SqlError error = convert_current_exception(session.environment.get_catalog());
  if (error.sqlstate == SqlState::serialization_failure) {
    session.transaction.mark_searches_lost();
    try {
      throw;
    } catch (const ConflictError& conflict) {
      session.monitor.record_conflict(conflict);
    } catch (...) {  // NOLINT(bugprone-empty-catch)
      // It names no key.
    }
  }
  if (session.transaction.is_in_block()) {
    const bool ends_snapshot =
        session.transaction.find_attempt() != nullptr && is_current_exception_transaction_error();
    session.portals.close_portals_if([ends_snapshot](const Portal& portal) {
      return portal.has_failed || (ends_snapshot && portal.execution);
    });
    if (ends_snapshot) {
      session.transaction.invalidate_attempt(std::current_exception());
    }
    const Subtransaction* savepoint = session.savepoints.find_innermost();
    // As in PostgreSQL, others need not wait for the rollback that must follow.
    if (savepoint != nullptr) {
      savepoint->release_locks(session);
    }
    session.transaction.fail_block(savepoint != nullptr ? &savepoint->get_settings() : nullptr);
  } else {
    roll_back_transaction(session);
  }
  session.monitor.record_error(error);
  session.channel.send_error(error);
}

TransactionStatus Session::finish_request() {
  SessionState& session = *state_;
  session.has_multiple_statements = false;
  session.restart_point.finish_request();
  if (!session.transaction.is_in_block()) {
    release_described_catalog(session);
  }
  session.monitor.resume_interruption();
  session.transaction.confirm_releases();
  if (session.reported_settings != session.environment.share_settings()) {
    report_changed_settings(session);
  }
  session.prepared_statements.charge_last_statement();
  if (session.listener && !session.transaction.is_active()) [[unlikely]] {
    send_notifications();
  }
  session.monitor.finish_request(session.transaction.get_status());
  return session.transaction.get_status();
}

void Session::check_memory(std::size_t upcoming_size) {
  state_->monitor.get_memory().check_usage(upcoming_size);
}

void Session::finish_fiber() {
  state_->monitor.begin_idle_period();
  state_->monitor.get_memory().finish_fiber();
}

void Session::abandon_statement(Duration grace_period) {
  state_->monitor.abandon_work(grace_period);
}

bool Session::is_in_transaction() const {
  return state_->transaction.is_active();
}

bool Session::is_bound_to_node() const {
  SessionState& session = *state_;
  return is_in_transaction() || session.transaction.get_locks().has_advisory_locks() ||
         session.environment.has_temporary_schema() ||
         !session.portals.get_named_portals().empty() ||
         (session.listener && !session.listener->get_channels().empty()) ||
         (session.feed && (session.feed->is_replication || !session.feed->temporary_slots.empty()));
}

IdleTimeout Session::get_idle_timeout() const {
  const Settings& settings = state_->environment.get_settings();
  if (state_->transaction.is_in_block() || state_->transaction.find_attempt() != nullptr) {
    return {settings.idle_in_transaction_timeout, SqlState::idle_in_transaction_session_timeout};
  }
  return {settings.idle_session_timeout, SqlState::idle_session_timeout};
}

CancellationKey Session::get_cancellation_key() const {
  return state_->monitor.get_record().key;
}

}  // namespace quorate::sql
