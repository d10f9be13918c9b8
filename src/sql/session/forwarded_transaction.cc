#include "sql/session/forwarded_transaction.h"

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "common/codec.h"
#include "sql/executor/execution.h"
#include "sql/session/error_mapping.h"
#include "sql/types/storage_encoding.h"

namespace quorate::sql {
namespace {

[[noreturn]] void throw_too_large() {
  throw SqlError(SqlState::program_limit_exceeded, "the transaction is too large to forward");
}

// Whether the statement would also fail at its origin, on the same data: data exceptions,
// constraint and cardinality violations.
bool is_data_error(const SqlError& error) {
  const std::string error_class = get_error_class(error);
  return error_class == "21" || error_class == "22" || error_class == "23";
}

}  // namespace

std::optional<std::string> ForwardedTransactionExecutor::execute(Transaction& transaction,
                                                                 std::string_view request_bytes) {
  Decoder decoder(request_bytes);
  if (decoder.read_varint() != forwarding_format_version) {
    return std::nullopt;
  }
  ForwardedTransaction request;
  decoder(request);
  decoder.require_end();
  adopt_session(request);

  SchemaSession& schema = environment_->get_schema();
  const absl::Cleanup detach = [&] {
    schema.finish_rollback();
    environment_->detach_transaction();
  };
  environment_->attach_transaction(transaction);
  const bool has_origins_catalog =
      environment_->get_catalog().get_version() == request.catalog_version;
  ForwardedResult result;
  try {
    for (const ForwardedStatement& statement : request.statements) {
      result.statements.push_back(run_statement(statement, has_origins_catalog));
    }
    schema.run_deferred_checks();
  } catch (const SqlError& error) {
    if (!is_data_error(error)) {
      return std::nullopt;
    }
    transaction.roll_back_to({});
    result.error = error;
  }
  if (transaction.get_written_byte_count() > max_forwarded_size) {
    return std::nullopt;
  }
  result.sequences = std::move(environment_->get_evaluation().variables.sequences);
  return encode(result);
}

void ForwardedTransactionExecutor::adopt_session(ForwardedTransaction& request) {
  if (!environment_) {
    environment_.emplace(engine_);
    environment_->get_evaluation().check_interrupts = [this] {
      if (++interrupt_check_count_ > 2 * max_forwarded_interrupt_check_count) {
        throw_too_large();
      }
    };
  }
  if (const Settings& current = environment_->get_settings();
      current.session_role_oid != request.session_role_oid ||
      current.role_oid != request.role_oid || current.values != request.settings) {
    auto settings = std::make_shared<Settings>();
    settings->session_role_oid = request.session_role_oid;
    settings->role_oid = request.role_oid;
    for (const auto& [name, value] : request.settings) {
      assign_setting(*settings, name, value);
    }
    environment_->use_settings(std::move(settings));
  }
  EvaluationContext& evaluation = environment_->get_evaluation();
  evaluation.transaction_time = evaluation.statement_time = request.transaction_time;
  evaluation.variables = {.sequences = std::move(request.sequences)};
  interrupt_check_count_ = 0;
  result_size_ = 0;
}

ForwardedStatementResult ForwardedTransactionExecutor::run_statement(
    const ForwardedStatement& statement, bool has_origins_catalog) {
  StatementPointer compiled =
      environment_->find_cached_statement(statement.text, statement.parameter_types);
  if (!compiled) {
    compiled = environment_->parse_single_statement(statement.text, statement.parameter_types);
  }
  if (compiled->kind != StatementKind::query) {
    throw DecodeError("a forwarded statement is not a query");
  }
  environment_->plan_statement(compiled);
  if (compiled->plan->parameter_types != statement.parameter_types ||
      !std::ranges::equal(compiled->plan->columns, statement.result_types, {},
                          &ResultColumn::type)) {
    throw_unsupported("forwarding a statement whose parameter or result types differ");
  }
  if (!has_origins_catalog && (std::ranges::any_of(statement.parameter_types, depends_on_catalog) ||
                               std::ranges::any_of(statement.result_types, depends_on_catalog))) {
    throw_unsupported("forwarding enum values to another version of the catalog");
  }

  absl::InlinedVector<Value, 16> parameters;
  std::string_view encoded_parameters = statement.parameters;
  while (parameters.size() < statement.parameter_types.size()) {
    parameters.push_back(read_stored_value(encoded_parameters));
  }
  Execution execution(compiled->plan, parameters, environment_->get_context());
  ForwardedStatementResult result;
  while ((statement.max_row_count == 0 || result.returned_row_count < statement.max_row_count) &&
         execution.next()) {
    ++result.returned_row_count;
    for (const Value& value : execution.get_row()) {
      append_stored_value(result.rows, value);
    }
    if (result_size_ + result.rows.size() > max_forwarded_size) {
      throw_too_large();
    }
  }
  result_size_ += result.rows.size();
  result.affected_row_count = execution.get_row_count();
  return result;
}

}  // namespace quorate::sql
