#include "sql/session/monitoring/statement_monitor.h"

#include <algorithm>
#include <charconv>
#include <utility>

#include <spdlog/spdlog.h>

#include "runtime/fiber.h"
#include "sql/parser/redaction.h"
#include "sql/session/monitoring/contention_history.h"
#include "sql/table/access_counters.h"
#include "transaction/transaction.h"

namespace quorate::sql {
namespace {

// Per thread. A failover makes thousands of requests slow at once.
constexpr std::uint32_t max_slow_log_lines_per_second = 10;

}  // namespace

StatementMonitor::StatementMonitor(StatementEnvironment& environment)
    : environment_(environment), memory_(environment.get_engine().memory) {
  environment.get_evaluation().check_interrupts = [this] {
    if (unpublished_statement != nullptr) [[unlikely]] {
      publish_statement(*std::exchange(unpublished_statement, nullptr),
                        environment_.get_evaluation().statement_time);
    }
    check_time_slice();
    throw_if_interrupted();
    if (std::exchange(remaining_check_count, std::max(remaining_check_count - 1, 0)) == 1)
        [[unlikely]] {
      environment_.get_context().transaction->reject_direct_mode();
    }
    if (const StatementContext& context = environment_.get_context();
        context.transaction != nullptr && context.requires_primary) {
      context.transaction->check_primary();
    }
    memory_.check_usage(0, [this] { throw_if_interrupted(); });
  };
  environment.get_evaluation().check_memory = [this](std::size_t upcoming_size) {
    memory_.check_usage(upcoming_size, [this] { throw_if_interrupted(); });
  };
}

StatementMonitor::~StatementMonitor() {
  if (get_wait_event_destination() == &record_->waits) {
    set_wait_event_destination(nullptr);
  }
  if (is_registered_) {
    environment_.get_engine().sessions.remove_session(*record_);
  }
}

void StatementMonitor::register_session(std::optional<std::uint32_t> role_connection_limit) {
  environment_.get_engine().sessions.add_session(record_, role_connection_limit);
  is_registered_ = true;
}

void StatementMonitor::start_timeout() {
  timeout_start_time_ = SystemClock().get_monotonic_time();
  statement_timeout_ = environment_.get_settings().statement_timeout;
}

void StatementMonitor::begin_work() {
  if (is_restarting_) {
    if (restarts_timeout_) {
      start_timeout();
    }
    return;
  }
  if (!std::exchange(is_in_request_, true)) {
    // A cancellation that arrived while the session was idle has no target.
    record_->is_cancel_requested.store(false, std::memory_order_relaxed);
    record_->waits.durations = {};
  }
  is_working_ = true;
  set_wait_event_destination(&record_->waits);
  start_timeout();
  work_start_time_ = timeout_start_time_;
  environment_.get_evaluation().statement_time = SystemClock().get_wall_time();
}

void StatementMonitor::audit_statement(const CompiledStatement& statement) {
  AuditLog& log = environment_.get_engine().audit_log;
  const std::string text = redact_statement(statement.text);
  const std::initializer_list<AuditLog::Field> fields = {
      {"pid", get_process_id()},
      {"role", record_->user_name},
      {"database", record_->database_name},
      {"client_address", record_->client_address},
      {"statement", text}};
  const std::string_view event = is_restarting_ ? "statement_rerun" : "statement";
  if (statement.can_run_after_failure()) {
    log.append_event(event, fields);
  } else if (!log.write_event(event, fields)) {
    throw SqlError(SqlState::io_error,
                   "the statement was not run, because the audit log cannot be written");
  }
}

void StatementMonitor::record_statement(const StatementPointer& statement) {
  request_statement_count_ += is_restarting_ ? 0 : 1;
  if (record_->is_audited.load(std::memory_order_relaxed)) [[unlikely]] {
    audit_statement(*statement);
  }
  if (!statement->can_run_after_failure()) {
    memory_.check_usage(0);
  }
  if (rerun_) [[unlikely]] {
    flush_rerun();
  }
  if (!is_restarting_) {
    flush_last_call();
    running_statement_ = statement;
  } else if (const CompiledStatement* pending = find_pending_statement();
             pending != nullptr && pending->query_id != statement->query_id) {
    rerun_ = std::make_unique<Rerun>(statement, get_pending_usage());
  }
  publish_statement(*statement, environment_.get_evaluation().statement_time);
}

void StatementMonitor::publish_statement(const CompiledStatement& statement, WallTime start_time) {
  const std::lock_guard lock(record_->mutex);
  SessionActivity& activity = record_->activity;
  activity.is_running = activity.holds_snapshot = true;
  activity.statement_text = statement.get_display_text();
  activity.query_id = statement.query_id;
  activity.statement_time = activity.state_change_time = start_time;
  activity.transaction_time = environment_.get_evaluation().transaction_time;
}

StatementCall StatementMonitor::make_call(const StatementUsage& usage,
                                          std::uint64_t row_count) const {
  const StatementContext& context = environment_.get_context();
  return {context.role_oid, context.database_oid, usage, row_count};
}

void StatementMonitor::flush_last_call() {
  is_committing_ = false;
  if (const StatementPointer statement = std::move(last_statement_)) {
    environment_.get_shard().statement_statistics.record_call(*statement, last_call_);
  }
}

void StatementMonitor::record_statements(std::span<const CompletedStatement> statements) {
  if (statements.empty()) {
    return;
  }
  rerun_.reset();
  flush_last_call();
  for (const auto& [statement, usage, row_count] : statements.first(statements.size() - 1)) {
    environment_.get_shard().statement_statistics.record_call(**statement,
                                                              make_call(usage, row_count));
  }
  const CompletedStatement& last = statements.back();
  last_statement_ = *last.statement;
  last_call_ = make_call(last.usage, last.row_count);
  request_statement_count_ += statements.size();
  publish_statement(*last_statement_,
                    environment_.get_evaluation().statement_time - last.usage.duration);
}

void StatementMonitor::begin_next_work() {
  start_timeout();
  const Duration duration =
      timeout_start_time_ - std::exchange(work_start_time_, timeout_start_time_);
  request_duration_ += duration;
  environment_.get_evaluation().statement_time += duration;
}

StatementUsage StatementMonitor::take_usage(Duration work_duration) {
  StatementUsage usage{.duration = request_duration_ + work_duration - request_usage_.duration,
                       .retry_count = std::exchange(retry_count_, 0)};
  for (std::size_t index = 0; index < wait_stages.size(); ++index) {
    usage.stage_durations[index] = std::exchange(
        record_->waits.durations[static_cast<std::size_t>(wait_stages[index].event)], {});
  }
  request_usage_ += usage;
  return usage;
}

Duration StatementMonitor::get_work_duration() const {
  return is_working_ ? SystemClock().get_monotonic_time() - work_start_time_ : Duration();
}

StatementUsage StatementMonitor::get_pending_usage() const {
  StatementUsage usage{
      .duration = request_duration_ + get_work_duration() - request_usage_.duration,
      .retry_count = retry_count_};
  for (std::size_t index = 0; index < wait_stages.size(); ++index) {
    usage.stage_durations[index] =
        record_->waits.durations[static_cast<std::size_t>(wait_stages[index].event)];
  }
  return usage;
}

void StatementMonitor::flush_rerun() {
  const std::unique_ptr<Rerun> rerun = std::move(rerun_);
  const StatementUsage& initial_usage = rerun->initial_usage;
  StatementUsage usage = get_pending_usage();
  usage.duration -= initial_usage.duration;
  usage.retry_count -= initial_usage.retry_count;
  retry_count_ = initial_usage.retry_count;
  for (std::size_t index = 0; index < wait_stages.size(); ++index) {
    usage.stage_durations[index] -= initial_usage.stage_durations[index];
    record_->waits.durations[static_cast<std::size_t>(wait_stages[index].event)] =
        initial_usage.stage_durations[index];
  }
  request_usage_ += usage;
  // The request's count has this restart from the pending call.
  ++usage.retry_count;
  environment_.get_shard().statement_statistics.record_rerun(*rerun->statement,
                                                             make_call(usage, 0));
}

void StatementMonitor::record_conflict(const ConflictError& conflict) {
  const CompiledStatement* statement = rerun_ ? rerun_->statement.get() : find_pending_statement();
  environment_.get_engine().contention_history->record_conflict(
      *record_, statement != nullptr ? statement->query_id : 0, conflict.key,
      SystemClock().get_wall_time() - environment_.get_evaluation().transaction_time);
}

void StatementMonitor::wait_for_disk(absl::FunctionRef<void()> wait) {
  if (unpublished_statement != nullptr) {
    publish_statement(*std::exchange(unpublished_statement, nullptr),
                      environment_.get_evaluation().statement_time);
  }
  disk_wait_handler_(wait);
}

void StatementMonitor::record_completion(std::string_view command_tag) {
  if (rerun_) [[unlikely]] {
    flush_rerun();
  } else if (running_statement_) {
    const std::string_view last_word = command_tag.substr(command_tag.rfind(' ') + 1);
    std::uint64_t row_count = 0;
    std::from_chars(last_word.data(), last_word.data() + last_word.size(), row_count);
    last_statement_ = std::move(running_statement_);
    last_call_ = make_call(take_usage(get_work_duration()), row_count);
    is_committing_ = false;
  }
}

void StatementMonitor::end_work() {
  if (!is_restarting_ && std::exchange(is_working_, false)) {
    request_duration_ += SystemClock().get_monotonic_time() - work_start_time_;
  }
}

void StatementMonitor::begin_detached_wait() {
  begin_commit();
  record_->waits.begin_wait(WaitEvent::commit);
  memory_.finish_fiber();
}

void StatementMonitor::end_detached_wait() {
  record_->waits.end_wait();
  set_wait_event_destination(&record_->waits);
}

void StatementMonitor::record_error(const SqlError& error) {
  const bool is_error_of_last_call = is_committing_ || is_restarting_;
  if (rerun_) {
    flush_rerun();
  }
  end_restart();
  end_work();
  if (running_statement_) {
    last_statement_ = std::move(running_statement_);
    last_call_ = make_call(take_usage(), 0);
    last_call_.has_failed = true;
  } else if (is_error_of_last_call) {
    last_call_.usage += take_usage();
    last_call_.has_failed = true;
  }
  flush_last_call();
  has_reported_interruption_ |= error.sqlstate == SqlState::query_canceled ||
                                error.sqlstate == SqlState::transaction_resolution_unknown;
  environment_.get_shard().error_count.fetch_add(1, std::memory_order_relaxed);
  if (const bool is_conflict = error.sqlstate == SqlState::serialization_failure;
      is_conflict || error.sqlstate == SqlState::deadlock_detected) {
    count_access(nullptr, record_->database_oid,
                 is_conflict ? AccessCounter::conflicts : AccessCounter::deadlocks);
  }
  const std::lock_guard lock(record_->mutex);
  ++record_->activity.error_count;
  record_->activity.conflict_count += error.sqlstate == SqlState::serialization_failure ? 1 : 0;
}

void StatementMonitor::finish_request(TransactionStatus status) {
  if (rerun_) [[unlikely]] {
    flush_rerun();
  }
  end_restart();
  end_work();
  last_call_.usage += take_usage();
  flush_last_call();
  Duration threshold = environment_.get_settings().slow_query_threshold;
  if (threshold == record_->default_slow_query_threshold) {
    threshold = environment_.get_engine().slow_query_threshold.load(std::memory_order_relaxed);
  }
  std::optional<std::string> slow_statement;
  std::uint64_t query_id = 0;
  {
    const std::lock_guard lock(record_->mutex);
    SessionActivity& activity = record_->activity;
    activity.is_running = false;
    activity.holds_snapshot = environment_.get_context().transaction != nullptr;
    activity.state_change_time = SystemClock().get_wall_time();
    activity.status = status;
    activity.statement_count += request_statement_count_;
    activity.busy_duration += request_duration_;
    if (threshold >= Duration::zero() && request_duration_ >= threshold &&
        request_statement_count_ > 0) {
      slow_statement = activity.statement_text;
      query_id = activity.query_id;
    }
  }
  if (slow_statement) {
    log_slow_request(*slow_statement, query_id);
  }
  environment_.get_shard().statement_count.fetch_add(request_statement_count_,
                                                     std::memory_order_relaxed);
  if (status == TransactionStatus::idle) {
    memory_.reset_usage();
  }
  is_in_request_ = has_reported_interruption_ = is_interruption_resumed_ = false;
  running_statement_ = nullptr;
  request_statement_count_ = 0;
  request_duration_ = {};
  request_usage_ = {};
}

void StatementMonitor::log_slow_request(std::string_view statement_text, std::uint64_t query_id) {
  EngineShard& shard = environment_.get_shard();
  ++shard.slow_statement_count;
  const std::int64_t second =
      SystemClock().get_monotonic_time().time_since_epoch() / std::chrono::seconds(1);
  if (shard.slow_log_second.exchange(second) != second) {
    shard.slow_log_line_count = 0;
  }
  if (++shard.slow_log_line_count <= max_slow_log_lines_per_second) {
    std::string waits;
    for (std::size_t index = 0; index < wait_stages.size(); ++index) {
      waits += fmt::format(" {}_ms={:.1f}", wait_stages[index].name,
                           1000 * to_seconds(request_usage_.stage_durations[index]));
    }
    spdlog::warn(
        "slow query: duration_ms={:.1f}{} retry_count={} pid={} user={:?} client_address={} "
        "statement_count={} query_id={} last_statement={:?}",
        1000 * to_seconds(request_duration_), waits, request_usage_.retry_count,
        record_->key.process_id, record_->user_name, record_->client_address,
        request_statement_count_, static_cast<std::int64_t>(query_id),
        environment_.get_engine().logs_slow_query_literals ? std::string(statement_text)
                                                           : normalize_query(statement_text));
  }
}

Duration StatementMonitor::get_remaining_time() const {
  return statement_timeout_ > Duration::zero()
             ? statement_timeout_ - (SystemClock().get_monotonic_time() - timeout_start_time_)
             : Duration::max();
}

bool StatementMonitor::is_interrupted() const {
  return is_interruption_resumed_ || record_->is_cancel_requested.load(std::memory_order_relaxed) ||
         get_remaining_time() <= Duration::zero();
}

void StatementMonitor::throw_interruption() {
  if (!is_interrupted() && is_abandoned()) {
    throw ConnectionClosedError();
  }
  throw SqlError(SqlState::query_canceled, record_->is_cancel_requested.exchange(false)
                                               ? "canceling statement due to user request"
                                               : "canceling statement due to statement timeout");
}

bool StatementMonitor::is_abandoned() const {
  return abandonment_timeout_ &&
         SystemClock().get_monotonic_time() - work_start_time_ >= *abandonment_timeout_;
}

// As in PostgreSQL, a client has its advisory locks for as long as it has its connection.
void StatementMonitor::handle_advisory_lock_loss() {
  spdlog::warn("ending a session that has lost an advisory lock: pid={}", get_process_id());
  environment_.get_engine().sessions.terminate_session(get_process_id());
}

void StatementMonitor::throw_if_interrupted() {
  if (is_abandoned()) {
    throw ConnectionClosedError();
  }
  if (is_interrupted()) {
    throw_interruption();
  }
}

void StatementMonitor::abandon_work(Duration grace_period) {
  abandonment_timeout_ = std::min(abandonment_timeout_.value_or(grace_period), grace_period);
}

}  // namespace quorate::sql
