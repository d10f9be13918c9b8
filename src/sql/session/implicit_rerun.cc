#include "sql/session/implicit_rerun.h"

#include <algorithm>
#include <utility>

#include "common/codec.h"
#include "sql/session/forwarded_transaction.h"
#include "sql/session/session_state.h"
#include "sql/session/statement_runner.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

constexpr std::size_t initial_entry_capacity = 2;
constexpr std::size_t initial_parameter_capacity = 16;

std::span<const Value> get_parameters(const RerunLog& log, const RerunLog::Entry& entry) {
  return std::span(log.parameters).subspan(entry.first_parameter_index, entry.parameter_count);
}

// Replaces each entry's output with what `produce_output` sends, keeping the messages between them.
// If it throws, the output ends there, as it would have if the first run had failed at that entry.
void replace_output(SessionState& session,
                    absl::FunctionRef<void(std::size_t, const RerunLog::Entry&)> produce_output) {
  RerunLog& log = session.rerun_log;
  ClientChannel& channel = session.channel;
  const std::uint64_t base_position = log.entries.front().output_begin;
  const std::string old_output = channel.retract_output(base_position);
  std::size_t kept_offset = 0;
  for (std::size_t index = 0; index < log.entries.size(); ++index) {
    RerunLog::Entry& entry = log.entries[index];
    channel.restore_output(
        std::string_view(old_output)
            .substr(kept_offset, entry.output_begin - base_position - kept_offset));
    kept_offset = entry.output_end - base_position;
    entry.output_begin = channel.get_output_position();
    session.completion_begin.reset();
    try {
      produce_output(index, entry);
    } catch (...) {
      for (; !log.changes.empty() && log.changes.back().preceding_entry_count > index;
           log.changes.pop_back()) {
        session.prepared_statements.replace_statement(log.changes.back().name,
                                                      std::move(log.changes.back().previous));
      }
      throw;
    }
    entry.output_end = channel.get_output_position();
  }
  channel.restore_output(std::string_view(old_output).substr(kept_offset));
}

// A constraint violation on a linearizable snapshot needs no confirmation. The barrier is a new
// one if barrier_sequence_number is zero.
void rerun_locally(SessionState& session, SequenceNumber barrier_sequence_number) {
  session.rerun_log.initial_interrupt_check_count = session.monitor.get_interrupt_check_count();
  session.environment.get_shard().local_rerun_count.fetch_add(1, std::memory_order_relaxed);
  session.transaction.discard_snapshot();
  session.transaction.open_snapshot({.is_for_write = true,
                                     .is_fresh = true,
                                     .is_rerun = true,
                                     .barrier_sequence_number = barrier_sequence_number});
  EvaluationContext& evaluation = session.environment.get_evaluation();
  evaluation.transaction_time = evaluation.statement_time = SystemClock().get_wall_time();
  if (session.rerun_log.entries.empty()) {
    return;
  }
  replace_output(session, [&session](std::size_t, const RerunLog::Entry& entry) {
    const std::span<const Value> parameters = get_parameters(session.rerun_log, entry);
    Portal portal{.statement = entry.statement,
                  .parameters = {parameters.begin(), parameters.end()},
                  .result_formats = entry.result_formats};
    session.transaction.open_snapshot({});
    run_data_statement_once(session, portal, entry.max_row_count);
  });
}

bool can_forward(SessionState& session, const Transaction& snapshot) {
  const RerunLog& log = session.rerun_log;
  return snapshot.get_written_byte_count() <= max_forwarded_size &&
         log.parameter_size <= max_forwarded_size &&
         session.monitor.get_interrupt_check_count() - log.initial_interrupt_check_count <=
             max_forwarded_interrupt_check_count &&
         std::ranges::all_of(log.entries, [](const RerunLog::Entry& entry) {
           return entry.statement->kind == StatementKind::query &&
                  !entry.statement->literal_context;
         });
}

std::string encode_request(SessionState& session) {
  StatementEnvironment& environment = session.environment;
  const Settings& settings = environment.get_settings();
  ForwardedTransaction request{
      .catalog_version = session.rerun_log.entries.front().statement->catalog_version,
      .session_role_oid = settings.session_role_oid,
      .role_oid = settings.role_oid,
      .settings = settings.values,
      .transaction_time = SystemClock().get_wall_time(),
      .sequences = {environment.get_schema().current_sequence_values,
                    environment.get_schema().last_sequence_oid}};
  for (const RerunLog::Entry& entry : session.rerun_log.entries) {
    ForwardedStatement& statement = request.statements.emplace_back();
    statement.text = entry.statement->text;
    statement.parameter_types = entry.statement->plan->parameter_types;
    for (const ResultColumn& column : entry.statement->plan->columns) {
      statement.result_types.push_back(column.type);
    }
    statement.max_row_count = entry.max_row_count;
    for (const Value& value : get_parameters(session.rerun_log, entry)) {
      append_stored_value(statement.parameters, value);
    }
  }
  return encode(forwarding_format_version, request);
}

void send_forwarded_rows(SessionState& session, const RerunLog::Entry& entry,
                         const ForwardedStatementResult& result) {
  const Plan& plan = *entry.statement->plan;
  std::vector<Value> row(plan.columns.size());
  std::string_view encoded_rows = result.rows;
  for (std::uint64_t index = 0; index < result.returned_row_count; ++index) {
    std::ranges::generate(row, [&encoded_rows] { return read_stored_value(encoded_rows); });
    session.channel.send_row(row, {plan.columns, entry.result_formats},
                             session.environment.get_evaluation());
  }
  if (entry.max_row_count != 0 && result.returned_row_count == entry.max_row_count) {
    session.channel.send_portal_suspended();
  } else {
    send_plan_completion(session, plan,
                         plan.returns_rows ? result.returned_row_count : result.affected_row_count);
  }
}

// Returns false if the sequencer declined, and nothing happened.
bool rerun_on_sequencer(SessionState& session) {
  std::string request = encode_request(session);
  session.transaction.discard_snapshot();
  if (request.size() > max_forwarded_size) {
    return false;
  }
  const std::optional<std::string> reply =
      session.environment.get_engine().transaction_manager.forward_to_sequencer(std::move(request),
                                                                                &session.monitor);
  if (!reply) {
    return false;
  }
  auto result = decode<ForwardedResult>(*reply);
  SchemaSession& schema = session.environment.get_schema();
  schema.current_sequence_values = std::move(result.sequences.current_values);
  schema.last_sequence_oid = result.sequences.last_sequence_oid;
  replace_output(session, [&](std::size_t index, const RerunLog::Entry& entry) {
    if (index == result.statements.size()) {
      throw SqlError(result.error.value());
    }
    send_forwarded_rows(session, entry, result.statements[index]);
  });
  if (result.error) {
    throw SqlError(*result.error);
  }
  return true;
}

}  // namespace

void RerunLog::add_entry(const Portal& portal, std::uint32_t max_row_count,
                         std::uint64_t output_position) {
  entries.reserve(initial_entry_capacity);
  parameters.reserve(initial_parameter_capacity);
  entries.push_back({.statement = portal.statement,
                     .first_parameter_index = parameters.size(),
                     .parameter_count = portal.parameters.size(),
                     .max_row_count = max_row_count,
                     .output_begin = output_position,
                     .result_formats = portal.result_formats});
  for (const Value& value : portal.parameters) {
    parameters.push_back(value);
    parameter_size += sizeof(Value) + value.get_heap_size();
  }
  if (parameter_size > max_logged_parameter_size) {
    disable();
  }
}

void RerunLog::add_change(std::string_view name, std::optional<PreparedStatement> previous) {
  if (!entries.empty() && !is_disabled) {
    changes.push_back({entries.size(), std::string(name), std::move(previous)});
  }
}

// Keeps the entries, because a rerun that is iterating over them may call this.
void RerunLog::disable() {
  is_disabled = true;
}

// The allocator gives the next transaction of this thread the same memory, still in the cache. By
// this session's next transaction it would have left it.
void RerunLog::reset() {
  *this = {};
}

bool can_rerun(SessionState& session) {
  const RerunLog& log = session.rerun_log;
  return !log.is_disabled && !log.entries.empty() && !session.transaction.is_in_block() &&
         log.entries.front().output_begin >= session.channel.get_flushed_position();
}

void rerun_before_last_statement(SessionState& session, const ConflictError& conflict) {
  RerunLog& log = session.rerun_log;
  session.channel.retract_output(log.entries.back().output_begin);
  log.entries.pop_back();
  rerun_locally(session, conflict.barrier_sequence_number);
}

// After a loss the transaction first runs again locally, because the rejection serves as a barrier:
// if it now fails or writes nothing, as a resend does, it needs no second round trip.
void commit_with_reruns(SessionState& session) {
  SessionTransaction& transaction = session.transaction;
  bool has_just_lost = false;
  for (int rerun_count = 0;; ++rerun_count) {
    const Transaction* snapshot = transaction.find_snapshot();
    if (snapshot == nullptr || !can_rerun(session) || rerun_count == max_rerun_count ||
        (rerun_count > 0 && !snapshot->has_writes())) {
      transaction.commit_snapshot();
      return;
    }
    SequenceNumber barrier_sequence_number;
    // After a declined request only a local commit can make progress.
    if (can_forward(session, *snapshot) &&
        (std::exchange(has_just_lost, false) ||
         (rerun_count == 0 && snapshot->has_written_hot_key()))) {
      if (rerun_on_sequencer(session)) {
        return;
      }
    } else {
      try {
        transaction.commit_snapshot();
        return;
      } catch (const ConflictError& conflict) {
        session.monitor.throw_if_interrupted();
        barrier_sequence_number = conflict.barrier_sequence_number;
        has_just_lost = true;
      }
    }
    rerun_locally(session, barrier_sequence_number);
    if (Transaction* rerun = transaction.find_snapshot()) {
      rerun->waive_certification();
    }
  }
}

}  // namespace quorate::sql
