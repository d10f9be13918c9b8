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
    produce_output(index, entry);
    entry.output_end = channel.get_output_position();
  }
  channel.restore_output(std::string_view(old_output).substr(kept_offset));
}

bool can_forward(SessionState& session, const Transaction& snapshot) {
  const RerunLog& log = session.rerun_log;
  return !log.is_disabled && !log.entries.empty() &&
         snapshot.get_written_byte_count() <= max_forwarded_size &&
         session.environment.get_evaluation().variables.random_state ==
             session.restart_point.get_variables().random_state &&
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
      .sequences = session.restart_point.get_variables().sequences};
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

// Throws ConflictError if the sequencer declined or a statement failed there.
void rerun_on_sequencer(SessionState& session, SequenceNumber snapshot_sequence_number) {
  std::string request = encode_request(session);
  session.transaction.discard_snapshot();
  const std::optional<std::string> reply =
      request.size() > max_forwarded_size
          ? std::nullopt
          : session.environment.get_engine().transaction_manager.forward_to_sequencer(
                std::move(request), &session.monitor);
  auto result = reply ? decode<ForwardedResult>(*reply) : ForwardedResult();
  if (!reply || result.error) {
    session.was_forwarding_declined = !reply;
    throw ConflictError({}, {}, snapshot_sequence_number);
  }
  session.environment.get_evaluation().variables.sequences = std::move(result.sequences);
  replace_output(session, [&](std::size_t index, const RerunLog::Entry& entry) {
    send_forwarded_rows(session, entry, result.statements.at(index));
  });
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
  if (parameter_size > max_forwarded_size) {
    disable();
  }
}

void RerunLog::disable() {
  is_disabled = true;
}

// The allocator gives the next transaction of this thread the same memory, still in the cache. By
// this session's next transaction it would have left it.
void RerunLog::reset() {
  *this = {};
}

// After a conflict the transaction first runs again locally, because the rejection serves as a
// barrier: if it now fails or writes nothing, as a resend does, it needs no second round trip.
void commit_or_forward(SessionState& session) {
  const RestartPoint& restart_point = session.restart_point;
  // After a declined request only a local commit can make progress.
  const bool was_declined = std::exchange(session.was_forwarding_declined, false);
  if (Transaction* snapshot = session.transaction.find_snapshot()) {
    if (restart_point.is_attempt_linearizable()) {
      snapshot->waive_certification();
    }
    if (restart_point.can_restart() && can_forward(session, *snapshot) &&
        (restart_point.get_restart_count() == 0 ? snapshot->has_written_hot_key()
                                                : snapshot->has_writes() && !was_declined)) {
      rerun_on_sequencer(session, snapshot->get_snapshot_sequence_number());
      return;
    }
  }
  session.transaction.commit_snapshot();
}

}  // namespace quorate::sql
