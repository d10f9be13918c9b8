#pragma once

// SQL sessions on an in-memory database, without a network.

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include <absl/strings/str_join.h>

#include "sql/ddl/bootstrap.h"
#include "sql/session/client_channel.h"
#include "sql/session/engine/engine.h"
#include "sql/session/session.h"
#include "sql/types/value_io.h"
#include "support/local_database.h"

namespace quorate::sql {

struct QueryResult {
  // "name:oid" per column, separated by spaces.
  std::string header;
  // Text values separated by "|".
  std::vector<std::string> rows;
  // The command tag, or "ERROR" and the SQLSTATE.
  std::string status;
  std::string error_message;
  std::vector<Type> parameter_types;
};

class TestDatabase {
 public:
  explicit TestDatabase(EngineOptions options = {})
      : engine_(database_.get_transaction_manager(), std::move(options)) {
    Transaction transaction = database_.get_transaction_manager().begin({});
    bootstrap_catalog(transaction, "password");
    transaction.commit();
  }

  [[nodiscard]] TransactionManager& get_transaction_manager() {
    return database_.get_transaction_manager();
  }
  [[nodiscard]] Engine& get_engine() { return engine_; }

 private:
  LocalDatabase database_;
  Engine engine_;
};

class TestClient : private ClientChannel {
 public:
  explicit TestClient(TestDatabase& database)
      : session_(database.get_engine(), *this, {.user_name = "admin", .database_name = "quorate"}) {
  }

  QueryResult run_query(std::string_view text) {
    return run_request([&] { session_.execute_simple_query(text); });
  }
  QueryResult describe_query(std::string_view text) {
    return run_request([&] {
      session_.prepare_statement("", text, {});
      session_.describe_statement("");
      session_.commit_implicit_transaction();
    });
  }
  // For single messages, after which finish_request() returns their result.
  [[nodiscard]] Session& get_session() { return session_; }
  QueryResult finish_request() {
    std::ignore = session_.finish_request();
    return std::exchange(result_, {});
  }

 private:
  QueryResult run_request(const auto& send_messages) {
    try {
      send_messages();
    } catch (...) {
      session_.report_current_exception();
    }
    return finish_request();
  }

  void preview_binds(absl::FunctionRef<bool(const BindRequest&)> /*visit*/) override {}
  void preview_executions(absl::FunctionRef<bool(const BindRequest&)> /*visit*/) override {}
  [[nodiscard]] bool may_continue_pipeline() const override { return false; }
  void send_parameter_description(std::span<const Type> parameter_types) override {
    result_.parameter_types.assign(parameter_types.begin(), parameter_types.end());
  }
  void send_row_description(RowFormat format) override {
    result_.rows.clear();
    result_.header = absl::StrJoin(format.columns, " ", [](std::string* text, const auto& column) {
      *text += fmt::format("{}:{}", column.name, column.type.oid);
    });
  }
  void send_row(std::span<const Value> row, RowFormat format,
                const EvaluationContext& context) override {
    std::string& text = result_.rows.emplace_back();
    for (std::size_t index = 0; index < row.size(); ++index) {
      text += index > 0 ? "|" : "";
      text += row[index].is_null() ? "NULL"
                                   : format_value(row[index], format.columns[index].type, context);
    }
  }
  void send_command_complete(std::string_view tag) override { result_.status = tag; }
  void send_error(const SqlError& error) override {
    result_ = {.status = "ERROR " + format_sqlstate(error.sqlstate),
               .error_message = error.message};
  }
  void send_no_data() override {}
  void send_portal_suspended() override {}
  void send_empty_query_response() override {}
  void send_notice(std::string_view, const SqlError&) override {}
  void send_parameter_status(std::string_view, std::string_view) override {}
  void begin_copy_in(std::size_t, ValueFormat) override {}
  std::optional<std::string_view> read_copy_data() override { return std::nullopt; }
  void begin_copy_out(std::size_t, ValueFormat) override {}
  void send_copy_data(std::string_view) override {}
  void end_copy_out() override {}
  [[nodiscard]] std::uint64_t get_output_position() const override { return 0; }
  [[nodiscard]] std::uint64_t get_flushed_position() const override { return 0; }
  std::string retract_output(std::uint64_t) override { return {}; }
  void restore_output(std::string_view) override {}

  QueryResult result_;
  Session session_;
};

}  // namespace quorate::sql
