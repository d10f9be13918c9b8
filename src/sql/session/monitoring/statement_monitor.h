#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "sql/session/monitoring/session_registry.h"
#include "sql/session/monitoring/statement_statistics.h"
#include "sql/session/statements/statement_environment.h"
#include "transaction/transaction_client.h"

namespace quorate {
class ConflictError;
}  // namespace quorate

namespace quorate::sql {

struct CompletedStatement {
  const StatementPointer* statement = nullptr;
  StatementUsage usage;
  std::uint64_t row_count = 0;
};

// Times a session's statements: it enforces cancellation and statement_timeout, publishes the
// session's activity and writes the slow-query log. A request runs from the first message after a
// ReadyForQuery to the next ReadyForQuery. Not thread-safe.
class StatementMonitor final : public TransactionClient {
 public:
  using DiskWaitHandler = std::function<void(absl::FunctionRef<void()> wait)>;

  // Installs the interrupt check of `environment`.
  explicit StatementMonitor(StatementEnvironment& environment);
  ~StatementMonitor() override;
  StatementMonitor(const StatementMonitor&) = delete;
  StatementMonitor& operator=(const StatementMonitor&) = delete;

  // Lists the session, whose record the caller has filled in, until destruction. Throws 53300.
  void register_session(std::optional<std::uint32_t> role_connection_limit);
  // Starts the timeout for a message's or a statement's work, and sets statement_time.
  void begin_work();
  void record_statement(const StatementPointer& statement);
  // The recorded statement enters the statistics with the next one, or at the end of the request.
  void record_completion(std::string_view command_tag);
  // As both for each of `statements`, which have run without them.
  void record_statements(std::span<const CompletedStatement> statements);
  // As end_work() and begin_work().
  void begin_next_work();
  // Returns what the request has used since the last call, with `work_duration` of the current
  // work.
  [[nodiscard]] StatementUsage take_usage(Duration work_duration = {});
  // The commit of an implicit transaction, and its error, count for the last completed statement.
  void begin_commit() { is_committing_ = true; }
  void record_retry() { ++retry_count_; }
  // Adds a lost certification to the history of contention.
  void record_conflict(const ConflictError& conflict);
  [[nodiscard]] MonotonicTime get_work_start_time() const { return work_start_time_; }
  // Adds the time since begin_work() to the request's.
  void end_work();
  // Between these, the statements that run again add their usage to the statistics, but no call.
  // The timeout of a single statement covers all its runs. With several, each run has its own.
  void begin_restart(bool has_several_statements) {
    is_restarting_ = true;
    record_retry();
    restarts_timeout_ = has_several_statements;
  }
  // The session waits for its client, so a cancellation from now on has no target.
  void begin_idle_period() { is_in_request_ = false; }
  // The request's fiber ends while its commit waits, and another one continues it.
  void begin_detached_wait();
  void end_detached_wait();
  void end_restart() { is_restarting_ = false; }
  void record_error(const SqlError& error);
  // Call when the request has only waits left. If an interruption has failed it, that ends them
  // too, although the error has consumed the cancellation.
  void resume_interruption() { is_interruption_resumed_ = has_reported_interruption_; }
  void finish_request(TransactionStatus status);

  // Throws 57014 or ConnectionClosedError if the work should stop.
  void throw_if_interrupted();
  // These ignore abandon_work(), because a node that shuts down still reports its commits.
  [[nodiscard]] bool is_interrupted() const override;
  [[noreturn]] void throw_interruption() override;
  [[nodiscard]] bool is_abandoned() const override;
  [[nodiscard]] Duration get_lock_timeout() const override {
    return lock_timeout_override.value_or(environment_.get_settings().lock_timeout);
  }
  [[nodiscard]] std::int32_t get_process_id() const override { return record_->key.process_id; }
  void handle_advisory_lock_loss() override;
  void wait_for_disk(absl::FunctionRef<void()> wait) override;
  void set_disk_wait_handler(DiskWaitHandler handler) { disk_wait_handler_ = std::move(handler); }
  void abandon_work(Duration grace_period);
  // Until statement_timeout.
  [[nodiscard]] Duration get_remaining_time() const;
  [[nodiscard]] SessionRecord& get_record() const { return *record_; }
  [[nodiscard]] RequestMemory& get_memory() { return memory_; }

  // Replaces the setting lock_timeout.
  std::optional<Duration> lock_timeout_override;
  // In direct mode: the interrupt checks until DirectModeExceeded, and the running statement, which
  // the session's activity shows only if it waits. Otherwise zero and null.
  int remaining_check_count = 0;
  const CompiledStatement* unpublished_statement = nullptr;

 private:
  // The repeated execution of a statement whose call is already in the statistics.
  struct Rerun {
    StatementPointer statement;
    // The result of get_pending_usage() at its start.
    StatementUsage initial_usage;
  };

  // The statement whose call is not yet in the statistics, or null.
  [[nodiscard]] const CompiledStatement* find_pending_statement() const {
    return running_statement_ ? running_statement_.get() : last_statement_.get();
  }
  [[nodiscard]] Duration get_work_duration() const;
  // What take_usage() would return.
  [[nodiscard]] StatementUsage get_pending_usage() const;
  // Moves the usage since the start of rerun_ from the pending call to the statistics.
  void flush_rerun();
  void publish_statement(const CompiledStatement& statement, WallTime start_time);
  void start_timeout();
  void audit_statement(const CompiledStatement& statement);
  [[nodiscard]] StatementCall make_call(const StatementUsage& usage, std::uint64_t row_count) const;
  void flush_last_call();
  void log_slow_request(std::string_view statement_text, std::uint64_t query_id);

  StatementEnvironment& environment_;
  std::shared_ptr<SessionRecord> record_ = std::make_shared<SessionRecord>();
  RequestMemory memory_;
  StatementPointer running_statement_;
  std::unique_ptr<Rerun> rerun_;
  // Null once last_call_ is in the statistics.
  StatementPointer last_statement_;
  StatementCall last_call_;
  // The sum of the request's results of take_usage().
  StatementUsage request_usage_;
  // Since take_usage().
  std::uint64_t retry_count_ = 0;
  bool is_committing_ = false;
  bool is_in_request_ = false;
  bool is_working_ = false;
  bool has_reported_interruption_ = false;
  bool is_interruption_resumed_ = false;
  bool is_restarting_ = false;
  bool restarts_timeout_ = false;
  bool is_registered_ = false;
  std::uint32_t request_statement_count_ = 0;
  MonotonicTime work_start_time_;
  MonotonicTime timeout_start_time_;
  // As of timeout_start_time_. A change within a statement applies from the next one.
  Duration statement_timeout_{};
  Duration request_duration_{};
  std::optional<Duration> abandonment_timeout_;
  DiskWaitHandler disk_wait_handler_;
};

}  // namespace quorate::sql
