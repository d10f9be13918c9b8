#include "sql/session/legacy_forwarding.h"

#include <algorithm>
#include <map>

#include "common/codec.h"
#include "sql/session/compiled_statement.h"
#include "sql/session/replayed_statement.h"
#include "transaction/commit/replay_request.h"

namespace quorate::sql {
namespace {

struct LegacySettings {
  Oid session_role_oid = 0;
  Oid role_oid = 0;
  std::map<std::string, std::string> values;

  void serialize(auto& archive) { archive(session_role_oid, role_oid, values); }
};

struct LegacyStatement {
  ReplayedStatement statement;
  std::vector<Type> result_types;

  void serialize(auto& archive) {
    archive(statement.text, statement.parameter_types, result_types, statement.parameters,
            statement.max_row_count);
  }
};

struct LegacyRequest {
  ReplayHeader header;
  LegacySettings settings;
  SequenceValues sequences;
  std::vector<LegacyStatement> statements;

  void serialize(auto& archive) {
    archive(header.catalog_version, settings, header.transaction_time, sequences, statements);
  }
};

struct LegacyResult {
  ReplayedResult returned;
  std::uint64_t affected_row_count = 0;

  void serialize(auto& archive) { archive(returned, affected_row_count); }
};

}  // namespace

std::optional<std::string> convert_to_legacy_request(std::string_view commands,
                                                     std::span<const Plan* const> plans) {
  LegacyRequest request;
  Decoder decoder(commands);
  decoder(request.header);
  for (const Plan* plan : plans) {
    auto& [statement, result_types] = request.statements.emplace_back();
    decoder(statement);
    if (request.statements.size() == 1) {
      request.settings = decode<LegacySettings>(std::exchange(statement.settings, {}));
    }
    if (!statement.settings.empty() || !statement.volatile_calls.empty() ||
        statement.received_result) {
      return std::nullopt;
    }
    std::ranges::transform(plan->columns, std::back_inserter(result_types), &ResultColumn::type);
  }
  return std::string(legacy_request_prefix) + encode(request);
}

std::optional<std::string> convert_from_legacy_result(std::string_view bytes,
                                                      SequenceValues& sequences) {
  std::vector<LegacyResult> results;
  bool has_error = false;
  Decoder decoder(bytes);
  decoder(results, has_error);
  if (has_error) {
    return std::nullopt;
  }
  SequenceValues drawn;
  decoder(drawn);
  for (const auto& [sequence_oid, value] : drawn.entries) {
    sequences.set_value(sequence_oid, value);
    sequences.last_sequence_oid = drawn.last_sequence_oid;
  }
  std::string converted;
  for (const auto& [returned, affected_row_count] : results) {
    Encoder{converted}(returned.row_count > 0 ? returned : ReplayedResult{affected_row_count});
  }
  return converted;
}

std::optional<std::string> execute_legacy_request(
    std::string_view bytes,
    absl::FunctionRef<std::optional<std::string>(std::string_view, PlanCheck)> run_statements) {
  auto request = decode<LegacyRequest>(bytes.substr(legacy_request_prefix.size()));
  const std::string settings = encode(request.settings);
  std::string commands = encode(request.header);
  for (auto& [statement, result_types] : request.statements) {
    statement.settings = settings;
    statement.statement_time = request.header.transaction_time;
    Encoder{commands}(statement);
  }
  // The request does not certify the origin's catalog, so the types are compared instead.
  std::vector<bool> returns_rows;
  const std::optional<std::string> replayed =
      run_statements(commands, [&](const Plan& plan, bool has_origins_catalog) {
        const LegacyStatement& expected = request.statements[returns_rows.size()];
        returns_rows.push_back(plan.returns_rows);
        return std::ranges::equal(plan.columns, expected.result_types, {}, &ResultColumn::type) &&
               (has_origins_catalog ||
                std::ranges::none_of(plan.parameter_types, depends_on_catalog));
      });
  if (!replayed) {
    return std::nullopt;
  }
  std::vector<LegacyResult> results;
  for (Decoder decoder{std::string_view(*replayed)}; const bool has_rows : returns_rows) {
    ReplayedResult result;
    decoder(result);
    results.push_back({has_rows ? result : ReplayedResult(), result.row_count});
  }
  return encode(results, /*has_error*/ false, request.sequences);
}

}  // namespace quorate::sql
