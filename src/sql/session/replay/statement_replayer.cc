#include "sql/session/replay/statement_replayer.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "common/codec.h"
#include "sql/executor/execution.h"
#include "sql/functions/volatile_results.h"
#include "sql/planner/plan_body.h"
#include "sql/routines/replay_eligibility.h"
#include "sql/session/replay/batch_rows.h"
#include "sql/session/replay/replayed_statement.h"
#include "sql/types/storage_encoding.h"
#include "transaction/limits.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {
namespace {

// Counted in encoded bytes.
constexpr std::size_t max_cached_settings_size = std::size_t{256} << 10U;

StatementPointer plan_statement(StatementEnvironment& environment,
                                const ReplayedStatement& statement) {
  StatementPointer compiled =
      environment.find_cached_statement(statement.text, statement.parameter_types);
  if (!compiled) {
    compiled = environment.parse_single_statement(statement.text, statement.parameter_types);
  }
  if (compiled->kind != StatementKind::query) {
    throw DecodeError("a replayed statement is not a query");
  }
  environment.plan_statement(compiled);
  if (compiled->plan->parameter_types != statement.parameter_types) {
    throw DecodeError("a replayed statement has other parameter types");
  }
  return compiled;
}

// Appends a ReplayedResult to `results` unless the client has one. Returns false to decline.
// `batch` may be null.
bool run_statement(StatementEnvironment& environment, const ReplayedStatement& statement,
                   const CompiledStatement& compiled, bool permits_routines, BatchPlayer* batch,
                   std::string& results) {
  const std::shared_ptr<const Plan>& plan = compiled.plan;
  absl::InlinedVector<Value, 16> parameters;
  std::string_view encoded_parameters = statement.parameters;
  while (parameters.size() < statement.parameter_types.size()) {
    parameters.push_back(read_stored_value(encoded_parameters));
  }
  EvaluationContext& evaluation = environment.get_evaluation();
  const auto get_role = [&] { return get_replacing_role(environment.get_context()); };
  VolatileCallPlayer player(statement.volatile_calls, get_role);
  player.permits_routines = permits_routines;
  evaluation.statement_time = statement.statement_time;
  evaluation.volatile_call_handler = &player;
  const absl::Cleanup remove_player = [&] { evaluation.volatile_call_handler = nullptr; };

  Transaction& transaction = *environment.get_context().transaction;
  const QueryFrame frame(transaction);
  if (compiled.calls_writing_routine) {
    // As in run_as_write(), its reads before the first write are certified too.
    transaction.record_effect(Effect::write);
  }
  Execution execution(plan, parameters, environment.get_context());
  if (batch != nullptr) {
    execution.set_batch_handler(*batch);
    player.check_call = [batch] { batch->check_volatile_call(); };
  }
  ResultSummary summary;
  std::string rows;
  while ((statement.max_row_count == 0 || summary.row_count < statement.max_row_count) &&
         execution.next()) {
    ++summary.row_count;
    environment.get_context().check_interrupts();
    if (statement.received_result) {
      summary.row_digest = extend_digest(summary.row_digest, execution.get_row());
      continue;
    }
    for (const Value& value : execution.get_row()) {
      append_stored_value(rows, value);
    }
    if (results.size() + rows.size() > max_replay_size) {
      return false;
    }
  }
  if (!plan->returns_rows) {
    summary.row_count = execution.get_row_count();
  }
  if (batch != nullptr) {
    results = batch->encode_results();
  } else if (!statement.received_result) {
    Encoder{results}(ReplayedResult{summary.row_count, rows});
  }
  const EffectSet effects = transaction.get_statement_effects();
  return (!effects.contains(Effect::routine_call) || can_replay_statement(effects)) &&
         !player.has_remaining_calls() && statement.received_result.value_or(summary) == summary;
}

}  // namespace

// The origin's look-ups in the catalog are certified with the retained commands, so a plan that
// differs from the origin's never commits.
std::optional<std::string> StatementReplayer::execute_commands(
    Transaction& transaction, std::string_view commands, ClusterVersion version,
    absl::FunctionRef<void()> check_budget) {
  std::unique_ptr<StatementEnvironment> environment = take_environment();
  const absl::Cleanup release_environment = [&] {
    environment->get_schema().finish_rollback();
    environment->detach_transaction();
    environment->get_evaluation().check_interrupts = nullptr;
    idle_environments_.push_back(std::move(environment));
  };
  Decoder decoder(commands);
  ReplayHeader header;
  decoder(header);
  environment->get_evaluation().check_interrupts = check_budget;
  environment->get_evaluation().transaction_time = header.transaction_time;

  std::string results;
  const bool permits_routines = version >= ClusterVersion::v6;
  for (ReplayedStatement statement; !decoder.is_at_end();) {
    decoder(statement);
    std::optional<BatchPlayer> batch;
    if (statement.text == batch_text) {
      decoder(statement);
      if (!batch.emplace(decoder, transaction.get_trace()).has_rows()) {
        return results;
      }
      statement.volatile_calls = batch->get_volatile_calls();
    }
    if (statement.text == immediate_constraints_text) {
      environment->get_schema().savepoint_state.constraint_timing.set_all_deferred(false, {});
      continue;
    }
    if (!statement.settings.empty()) {
      const auto& [settings, database_oid] = decode_settings(statement.settings);
      environment->get_schema().select_database(database_oid);
      environment->attach_transaction(transaction);
      if (settings != environment->share_settings()) {
        environment->use_settings(settings);
      }
    }
    if (environment->get_context().transaction == nullptr) {
      throw DecodeError("the first replayed statement has no settings");
    }
    transaction.begin_replayed_command();
    const StatementPointer compiled = plan_statement(*environment, statement);
    // The origin formats new rows with its own catalog.
    const bool is_formattable =
        environment->get_catalog().get_version() == header.catalog_version ||
        statement.received_result ||
        std::ranges::none_of(compiled->plan->columns, depends_on_catalog, &ResultColumn::type);
    if (!is_formattable || compiled->plan->body->min_replay_version > version ||
        !run_statement(*environment, statement, *compiled, permits_routines,
                       batch ? &*batch : nullptr, results)) {
      return std::nullopt;
    }
  }
  environment->get_schema().run_deferred_checks();
  return results;
}

std::unique_ptr<StatementEnvironment> StatementReplayer::take_environment() {
  if (idle_environments_.empty()) {
    return std::make_unique<StatementEnvironment>(engine_);
  }
  std::unique_ptr<StatementEnvironment> environment = std::move(idle_environments_.back());
  idle_environments_.pop_back();
  return environment;
}

const StatementReplayer::OriginSession& StatementReplayer::decode_settings(
    std::string_view encoded) {
  if (const auto cached = settings_by_encoding_.find(encoded);
      cached != settings_by_encoding_.end()) {
    return cached->second;
  }
  auto settings = std::make_shared<Settings>();
  decltype(Settings::values) values;
  Decoder decoder(encoded);
  decoder(settings->session_role_oid, settings->role_oid, values);
  Oid database_oid = default_database_oid;
  if (!decoder.is_at_end()) {
    decoder(database_oid);
  }
  for (const auto& [name, value] : values) {
    assign_setting(*settings, name, value);
  }
  cached_settings_size_ += encoded.size();
  if (cached_settings_size_ > max_cached_settings_size) {
    settings_by_encoding_.clear();
    cached_settings_size_ = encoded.size();
  }
  return settings_by_encoding_.emplace(encoded, OriginSession{std::move(settings), database_oid})
      .first->second;
}

}  // namespace quorate::sql
