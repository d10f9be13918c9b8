#pragma once

// An implicit transaction that runs on the sequencer. See docs/formats/forwarding.md.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/increment_writer.h"
#include "sql/session/statement_environment.h"
#include "transaction/transaction_manager.h"

namespace quorate::sql {

inline constexpr std::uint32_t forwarding_format_version = 2;
// The sequencer runs forwarded transactions one at a time, so only small ones qualify. The size
// limit applies to the request, the result and the write-set.
inline constexpr std::size_t max_forwarded_size = std::size_t{256} << 10U;
// Interrupt checks occur about once per 256 rows.
inline constexpr std::uint32_t max_forwarded_interrupt_check_count = 16;

struct ForwardedStatement {
  std::string_view text;
  std::vector<Type> parameter_types;
  // What the client expects.
  std::vector<Type> result_types;
  // In storage_encoding.h's encoding, one after another.
  std::string parameters;
  // Zero means no limit.
  std::uint32_t max_row_count = 0;

  void serialize(auto& archive) {
    archive(text, parameter_types, result_types, parameters, max_row_count);
  }
};

// Follows forwarding_format_version.
struct ForwardedTransaction {
  // Of the origin's plans.
  std::uint64_t catalog_version = 0;
  Oid session_role_oid = 0;
  Oid role_oid = 0;
  decltype(Settings::values) settings;
  WallTime transaction_time;
  SequenceValues sequences;
  std::vector<ForwardedStatement> statements;

  void serialize(auto& archive) {
    archive(catalog_version, session_role_oid, role_oid, settings, transaction_time, sequences,
            statements);
  }
};

struct ForwardedStatementResult {
  std::uint64_t returned_row_count = 0;
  // The values of all rows, encoded like the parameters.
  std::string rows;
  std::uint64_t affected_row_count = 0;

  void serialize(auto& archive) { archive(returned_row_count, rows, affected_row_count); }
};

struct ForwardedResult {
  // One per statement that completed.
  std::vector<ForwardedStatementResult> statements;
  // Of the next statement or, after the last, of the deferred checks. Nothing was written.
  std::optional<SqlError> error;
  SequenceValues sequences;

  void serialize(auto& archive) { archive(statements, error, sequences); }
};

// The sequencer's side. It declines whatever needs the origin's session or exceeds the limits.
class ForwardedTransactionExecutor final : public ForwardedRequestExecutor {
 public:
  explicit ForwardedTransactionExecutor(Engine::State& engine) : engine_(engine) {}

  std::optional<std::string> execute(Transaction& transaction, std::string_view request) override;
  bool apply_increment(std::string& value, std::string_view increment) override {
    return apply_stored_increment(value, increment);
  }

 private:
  void adopt_session(ForwardedTransaction& request);
  ForwardedStatementResult run_statement(const ForwardedStatement& statement,
                                         bool has_origins_catalog);

  Engine::State& engine_;
  // Created on the executing thread, whose plan cache it uses.
  std::optional<StatementEnvironment> environment_;
  std::uint32_t interrupt_check_count_ = 0;
  std::size_t result_size_ = 0;
};

}  // namespace quorate::sql
