#include "sql/session/statements/statement_prefetch.h"

#include <utility>

#include "sql/executor/read_prediction.h"
#include "sql/session/portals/bind_parameters.h"
#include "sql/types/evaluation_scope.h"

namespace quorate::sql {
namespace {

constexpr std::size_t max_decoded_parameter_size = 8192;

void predict_portal_reads(const Portal& portal, Oid role_oid, std::vector<PredictedRead>& reads) {
  predict_reads(
      *portal.statement->plan, role_oid,
      [&](std::size_t index) { return portal.parameters[index]; }, reads);
  // The first one is in progress or has ended.
  if (!reads.empty()) {
    reads.erase(reads.begin());
  }
}

void predict_bind_reads(const CompiledStatement& statement, const BindRequest& request,
                        Oid role_oid, const EvaluationContext& context,
                        std::vector<PredictedRead>& reads) {
  const std::span<const Type> types = statement.get_parameter_types();
  if (statement.kind != StatementKind::query || !statement.plan ||
      request.parameters.size() != types.size() || !has_valid_format_count(request)) {
    return;
  }
  const auto get_parameter = [&](std::size_t index) {
    return depends_on_catalog(types[index]) ||
                   request.parameters[index].value_or("").size() > max_decoded_parameter_size
               ? Value()
               : decode_parameter(request, index, types[index], context);
  };
  predict_reads(*statement.plan, role_oid, get_parameter, reads);
}

std::vector<PredictedRead> predict_session_reads(SessionState& session) {
  std::vector<PredictedRead> reads;
  // The session's own context would consume a cancellation, which is then not reported.
  EvaluationContext context;
  const EvaluationScope scope(context);
  const Oid role_oid = session.environment.get_settings().get_current_role_oid();
  try {
    if (const Portal* portal = std::exchange(session.unprefetched_portal, nullptr)) {
      predict_portal_reads(*portal, role_oid, reads);
    }
    session.channel.preview_binds([&](const BindRequest& request) {
      if (const auto* prepared =
              session.prepared_statements.find_statement(request.statement_name)) {
        predict_bind_reads(*prepared->statement, request, role_oid, context, reads);
      }
      return reads.size() < max_predicted_read_count;
    });
  } catch (const SqlError&) {
    // The invalid message gets its error in its turn.
    return reads;
  }
  return reads;
}

}  // namespace

std::vector<std::vector<std::string>> predict_pipeline_keys(SessionState& session,
                                                            const Portal& portal) {
  // Other sessions cannot take these rows before their statements have run.
  constexpr std::size_t max_statement_count = 256;
  std::vector<std::vector<std::string>> predictions;
  const auto add_prediction = [&predictions](std::vector<PredictedRead>& reads) {
    std::vector<std::string>& keys = predictions.emplace_back();
    for (PredictedRead& read : reads) {
      keys.push_back(std::move(read.key));
    }
  };
  EvaluationContext context;
  const EvaluationScope scope(context);
  const Oid role_oid = session.environment.get_settings().get_current_role_oid();
  try {
    session.channel.preview_executions([&](const BindRequest& request) {
      const auto* prepared = session.prepared_statements.find_statement(request.statement_name);
      if (prepared == nullptr || prepared->statement != portal.statement) {
        return false;
      }
      if (std::vector<PredictedRead> reads; predictions.empty()) {
        predict_reads(
            *portal.statement->plan, role_oid,
            [&](std::size_t index) { return portal.parameters[index]; }, reads);
        add_prediction(reads);
      }
      std::vector<PredictedRead> reads;
      predict_bind_reads(*portal.statement, request, role_oid, context, reads);
      add_prediction(reads);
      return predictions.size() < max_statement_count;
    });
  } catch (const SqlError&) {
    // The invalid message gets its error in its turn.
    return predictions;
  }
  return predictions;
}

void prefetch_statement_reads(SessionState& session, absl::FunctionRef<void()> wait) {
  session.environment.get_engine().transaction_manager.prefetch_reads(
      predict_session_reads(session), session.monitor, wait);
}

}  // namespace quorate::sql
