#include <cstring>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <endian.h>
#include <fmt/format.h>
#include <libpq-fe.h>
#include <sys/socket.h>

#include "bench/backend.h"
#include "bench/network_namespace.h"
#include "bench/trailer_sort.h"

namespace quorate::bench {
namespace {

constexpr Oid int8_oid = 20;
constexpr Oid int4_oid = 23;
constexpr Oid int8_array_oid = 1016;
constexpr Oid timestamptz_oid = 1184;
constexpr std::int64_t microseconds_from_1970_to_2000 = 946'684'800'000'000;

struct StatementDefinition {
  const char* name;
  const char* sql;
  std::vector<Oid> parameter_types;
  // Set if no other workload has the objects that it needs.
  std::optional<Workload> workload;
  bool needs_mixed = false;
};

// Indexed by Statement.
const std::vector<StatementDefinition>& get_statement_definitions() {
  static const std::string trailer_update = format_trailer_update("$1");
  static const std::vector<StatementDefinition> definitions = {
      {"begin", "BEGIN ISOLATION LEVEL SERIALIZABLE", {}},
      {"begin_default", "BEGIN", {}},
      {"commit", "COMMIT", {}},
      {"rollback", "ROLLBACK", {}},
      {"linearizable", "SET LOCAL quorate.read_consistency = 'linearizable'", {}},
      {"insert_event",
       "INSERT INTO scan_events (parcel_id, device_id, device_sequence, depot_id, status, "
       "scanned_at) VALUES ($1, $2, $3, $4, $5, $6)",
       {int8_oid, int4_oid, int8_oid, int4_oid, int4_oid, timestamptz_oid}},
      {"update_parcel",
       "UPDATE parcels SET status = $2, depot_id = $3, scan_count = scan_count + 1 WHERE id = $1",
       {int8_oid, int4_oid, int4_oid}},
      {"select_parcel",
       "SELECT route_id, reroute_count, scan_count, status, depot_id, details FROM parcels "
       "WHERE id = $1",
       {int8_oid}},
      {"select_events",
       "SELECT device_id, depot_id, status, scanned_at FROM scan_events WHERE parcel_id = $1 "
       "ORDER BY scanned_at DESC LIMIT 10",
       {int8_oid}},
      {"update_route",
       "UPDATE parcels SET route_id = $2, reroute_count = $3 WHERE id = $1",
       {int8_oid, int4_oid, int4_oid}},
      {"insert_reroute",
       "INSERT INTO reroutes (id, parcel_id, old_route_id, new_route_id, created_at) "
       "VALUES ($1, $2, $3, $4, $5)",
       {int8_oid, int8_oid, int4_oid, int4_oid, timestamptz_oid}},
      {"increment_depot", "UPDATE depots SET n = n + 1 WHERE id = $1", {int4_oid}},
      {"delete_events",
       "DELETE FROM scan_events WHERE parcel_id >= $1 AND parcel_id < $2 AND scanned_at < $3",
       {int8_oid, int8_oid, timestamptz_oid}},
      {"load_trailer", trailer_update.c_str(), {int4_oid}, Workload::trailer_sort},
      {"call_reroute",
       "SELECT reroute_parcel($1, $2, $3, $4)",
       {int8_oid, int8_oid, int4_oid, timestamptz_oid},
       Workload::function_sort},
      {.name = "begin_read_committed",
       .sql = "BEGIN ISOLATION LEVEL READ COMMITTED",
       .needs_mixed = true},
      {.name = "default_to_read_committed",
       .sql = "SET default_transaction_isolation = 'read committed'",
       .needs_mixed = true},
      {.name = "lock_parcel",
       .sql = "SELECT route_id, reroute_count, scan_count, status, depot_id, details FROM parcels "
              "WHERE id = $1 FOR UPDATE",
       .parameter_types = {int8_oid},
       .needs_mixed = true},
      {.name = "upload_backlog",
       .sql = "WITH inserted AS (INSERT INTO scan_events "
              "SELECT parcel_id, $1, device_sequence, 1, 1, now() "
              "FROM unnest($2, $3) AS batch(parcel_id, device_sequence) "
              "ON CONFLICT DO NOTHING RETURNING parcel_id) "
              "UPDATE parcels SET scan_count = scan_count + counts.n, status = 1 "
              "FROM (SELECT parcel_id, count(*) AS n FROM inserted GROUP BY 1) AS counts "
              "WHERE id = counts.parcel_id",
       .parameter_types = {int4_oid, int8_array_oid, int8_array_oid},
       .needs_mixed = true},
      {.name = "insert_report",
       .sql =
           "INSERT INTO status_reports SELECT $1, status, count(*), sum(scan_count) FROM parcels "
           "WHERE id <= $2 GROUP BY status",
       .parameter_types = {int8_oid, int8_oid},
       .needs_mixed = true},
  };
  return definitions;
}

struct LibpqDeleter {
  void operator()(PGconn* connection) const { PQfinish(connection); }
  void operator()(PGresult* result) const { PQclear(result); }
};
using ConnectionHandle = std::unique_ptr<PGconn, LibpqDeleter>;
using ResultHandle = std::unique_ptr<PGresult, LibpqDeleter>;

Outcome classify_sqlstate(std::string_view sqlstate) {
  if (sqlstate == "23505") {
    return Outcome::duplicate_key;
  }
  if (sqlstate == "40001" || sqlstate == "40P01") {
    return Outcome::conflict;
  }
  if (sqlstate == "25006" || sqlstate == "57P03" || sqlstate.starts_with("53")) {
    return Outcome::unavailable;
  }
  if (sqlstate == "08007") {
    return Outcome::unknown;
  }
  if (sqlstate.empty() || sqlstate.starts_with("08") || sqlstate.starts_with("57P")) {
    return Outcome::connection_lost;
  }
  return Outcome::error;
}

// Any other 57P01 may have interrupted a commit.
bool mentions_slow_node(std::string_view message) {
  return message.find("the node is slow") != std::string_view::npos;
}

DatabaseError make_connection_error(const PGconn* connection) {
  const std::string message(absl::StripAsciiWhitespace(PQerrorMessage(connection)));
  return {mentions_slow_node(message) ? Outcome::node_is_slow : Outcome::connection_lost, message};
}

DatabaseError make_result_error(const PGconn* connection, const PGresult* result) {
  const char* sqlstate = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  const char* message = PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY);
  if (sqlstate == nullptr || message == nullptr) {
    return make_connection_error(connection);
  }
  const bool is_node_slow = std::string_view(sqlstate) == "57P01" && mentions_slow_node(message);
  return {is_node_slow ? Outcome::node_is_slow : classify_sqlstate(sqlstate),
          fmt::format("{}: {}", sqlstate, message)};
}

std::int64_t read_binary_int4(const PGresult* result, int column_index) {
  std::uint32_t big_endian = 0;
  if (PQgetlength(result, 0, column_index) == sizeof(big_endian)) {
    std::memcpy(&big_endian, PQgetvalue(result, 0, column_index), sizeof(big_endian));
  }
  return static_cast<std::int32_t>(be32toh(big_endian));
}

class PostgresAsyncConnection final : public AsyncConnection {
 public:
  PostgresAsyncConnection(ConnectionHandle connection, const Options& options)
      : connection_(std::move(connection)) {
    PGconn* handle = connection_.get();
    PQenterPipelineMode(handle);
    for (const StatementDefinition& definition : get_statement_definitions()) {
      if (definition.workload.value_or(options.workload) != options.workload ||
          (definition.needs_mixed && !options.is_mixed)) {
        continue;
      }
      PQsendPrepare(handle, definition.name, definition.sql,
                    static_cast<int>(definition.parameter_types.size()),
                    definition.parameter_types.data());
    }
    PQpipelineSync(handle);
    while (PQstatus(handle) == CONNECTION_OK) {
      const ResultHandle result(PQgetResult(handle));
      if (result && PQresultStatus(result.get()) == PGRES_PIPELINE_SYNC) {
        return;
      }
      if (result && PQresultStatus(result.get()) != PGRES_COMMAND_OK) {
        throw make_result_error(handle, result.get());
      }
    }
    throw make_connection_error(handle);
  }

  [[nodiscard]] int get_socket() const override { return PQsocket(connection_.get()); }

  // A request is smaller than the socket's buffer, so libpq's flush never waits.
  bool send_request(const Request& request) override {
    statements_.clear();
    result_index_ = 0;
    for (const Call& call : request) {
      statements_.push_back(call.statement);
      if (!send_call(call)) {
        return false;
      }
    }
    return PQpipelineSync(connection_.get()) == 1;
  }

  std::optional<Reply> poll_reply() override {
    PGconn* handle = connection_.get();
    const bool is_readable = PQconsumeInput(handle) == 1;
    while (is_readable && PQstatus(handle) == CONNECTION_OK) {
      if (PQisBusy(handle) != 0 || statements_.empty()) {
        return std::nullopt;
      }
      const ResultHandle result(PQgetResult(handle));
      if (!result) {
        ++result_index_;
      } else if (PQresultStatus(result.get()) == PGRES_PIPELINE_SYNC) {
        statements_.clear();
        reply_.is_in_transaction = PQtransactionStatus(handle) != PQTRANS_IDLE;
        return std::exchange(reply_, {});
      } else {
        add_result(result.get());
        if (reply_.outcome == Outcome::node_is_slow) {
          return reply_;
        }
      }
    }
    return Reply{.outcome = Outcome::connection_lost, .error_message = "connection lost"};
  }

 private:
  bool send_call(const Call& call) {
    const StatementDefinition& definition =
        get_statement_definitions()[static_cast<std::size_t>(call.statement)];
    if (call.array_parameters != nullptr) {
      constexpr int buffer_size = 200'000;
      setsockopt(get_socket(), SOL_SOCKET, SO_SNDBUF, &buffer_size, sizeof(buffer_size));
    }
    std::array<int, 6> binary_formats = {1, 1, 1, 1, 1, 1};
    std::size_t array_index = 0;
    std::array<std::uint64_t, 6> big_endian{};
    std::array<const char*, 6> values{};
    std::array<int, 6> lengths{};
    for (std::size_t index = 0; index < definition.parameter_types.size(); ++index) {
      const Oid type = definition.parameter_types[index];
      if (type == int8_array_oid) {
        binary_formats[index] = 0;
        values[index] = call.array_parameters->at(array_index++).c_str();
        continue;
      }
      big_endian[index] = htobe64(call.parameters[index] -
                                  (type == timestamptz_oid ? microseconds_from_1970_to_2000 : 0));
      lengths[index] = type == int4_oid ? 4 : 8;
      values[index] = reinterpret_cast<const char*>(&big_endian[index]) + (8 - lengths[index]);
    }
    return PQsendQueryPrepared(connection_.get(), definition.name,
                               static_cast<int>(definition.parameter_types.size()), values.data(),
                               lengths.data(), binary_formats.data(), 1) == 1;
  }

  void add_result(PGresult* result) {
    const ExecStatusType status = PQresultStatus(result);
    if (status == PGRES_COMMAND_OK) {
      std::int64_t row_count = 0;
      if (absl::SimpleAtoi(PQcmdTuples(result), &row_count)) {
        reply_.affected_row_count += row_count;
      }
    } else if (status == PGRES_TUPLES_OK) {
      if (result_index_ < statements_.size() &&
          (statements_[result_index_] == Statement::select_parcel ||
           statements_[result_index_] == Statement::lock_parcel) &&
          PQntuples(result) == 1) {
        reply_.parcel = {.route_id = read_binary_int4(result, 0),
                         .reroute_count = read_binary_int4(result, 1),
                         .scan_count = read_binary_int4(result, 2)};
      }
    } else if (status != PGRES_PIPELINE_ABORTED && reply_.outcome == Outcome::success) {
      const DatabaseError error = make_result_error(connection_.get(), result);
      reply_.outcome = error.get_outcome();
      reply_.error_message = error.what();
    }
  }

  ConnectionHandle connection_;
  // Those of the outstanding request; empty if there is none.
  absl::InlinedVector<Statement, 8> statements_;
  std::size_t result_index_ = 0;
  Reply reply_;
};

class PostgresBlockingConnection final : public PostgresConnection {
 public:
  explicit PostgresBlockingConnection(ConnectionHandle connection)
      : connection_(std::move(connection)) {}

  void run_query(const std::string& sql, RowHandler handle_row) override {
    visit_rows(check_result(PQexec(connection_.get(), sql.c_str())), handle_row);
  }

  void run_prepared_query(const char* sql, std::span<const std::string> parameters,
                          RowHandler handle_row) override {
    std::string& name = statement_names_[sql];
    if (name.empty()) {
      const std::string new_name = std::to_string(++preparation_count_);
      check_result(PQprepare(connection_.get(), new_name.c_str(), sql, 0, nullptr));
      name = new_name;
    }
    absl::InlinedVector<const char*, 16> values;
    for (const std::string& parameter : parameters) {
      values.push_back(parameter.c_str());
    }
    visit_rows(check_result(PQexecPrepared(connection_.get(), name.c_str(),
                                           static_cast<int>(values.size()), values.data(), nullptr,
                                           nullptr, 0)),
               handle_row);
  }

  void load_rows(std::string_view table_name, std::string_view rows) override {
    PGconn* handle = connection_.get();
    check_result(PQexec(handle, fmt::format("COPY {} FROM STDIN", table_name).c_str()));
    constexpr std::size_t message_size = 65536;
    for (std::size_t offset = 0; offset < rows.size(); offset += message_size) {
      const std::string_view part = rows.substr(offset, message_size);
      if (PQputCopyData(handle, part.data(), static_cast<int>(part.size())) != 1) {
        throw make_connection_error(handle);
      }
    }
    if (PQputCopyEnd(handle, nullptr) != 1) {
      throw make_connection_error(handle);
    }
    while (PGresult* result = PQgetResult(handle)) {
      check_result(result);
    }
  }

 private:
  static void visit_rows(const ResultHandle& result, RowHandler handle_row) {
    std::vector<std::string_view> columns(PQnfields(result.get()));
    for (int row_index = 0; row_index < PQntuples(result.get()); ++row_index) {
      for (int column_index = 0; column_index < std::ssize(columns); ++column_index) {
        columns[column_index] =
            std::string_view(PQgetvalue(result.get(), row_index, column_index),
                             PQgetlength(result.get(), row_index, column_index));
      }
      handle_row(columns);
    }
  }

  ResultHandle check_result(PGresult* raw_result) {
    ResultHandle result(raw_result);
    const ExecStatusType status = PQresultStatus(raw_result);
    if (status != PGRES_COMMAND_OK && status != PGRES_TUPLES_OK && status != PGRES_COPY_IN) {
      throw make_result_error(connection_.get(), raw_result);
    }
    return result;
  }

  ConnectionHandle connection_;
  std::map<const char*, std::string> statement_names_;
  int preparation_count_ = 0;
};

class PostgresBackend final : public Backend {
 public:
  explicit PostgresBackend(const Options& options) : options_(options) {}

  [[nodiscard]] std::vector<std::string> get_schema_statements() const override {
    const std::string expiry_clause =
        options_.retention_mode == RetentionMode::row_expiry
            ? fmt::format(" WITH (ttl = '{} seconds', ttl_column = 'scanned_at')",
                          std::chrono::ceil<std::chrono::seconds>(options_.retention).count())
            : "";
    return get_table_statements("timestamptz", expiry_clause);
  }

  [[nodiscard]] std::unique_ptr<AsyncConnection> connect_async(
      const Endpoint& endpoint) const override {
    return std::make_unique<PostgresAsyncConnection>(open_connection(endpoint, "quorate-bench"),
                                                     options_);
  }

  [[nodiscard]] std::unique_ptr<BlockingConnection> connect_blocking(
      const Endpoint& endpoint) const override {
    return connect_to_postgres(options_, endpoint);
  }

  [[nodiscard]] ConnectionHandle open_connection(const Endpoint& endpoint,
                                                 const char* application_name) const {
    enter_network_namespace(endpoint.network_namespace);
    const std::string port = std::to_string(endpoint.port);
    const std::array<const char*, 9> keywords = {"host",
                                                 "port",
                                                 "user",
                                                 "password",
                                                 "dbname",
                                                 "gssencmode",
                                                 "connect_timeout",
                                                 "application_name",
                                                 nullptr};
    const std::array<const char*, 9> values = {endpoint.host.c_str(),
                                               port.c_str(),
                                               options_.user.c_str(),
                                               options_.password.c_str(),
                                               options_.database.c_str(),
                                               "disable",
                                               "5",
                                               application_name,
                                               nullptr};
    ConnectionHandle connection(PQconnectdbParams(keywords.data(), values.data(), 0));
    if (PQstatus(connection.get()) != CONNECTION_OK) {
      throw make_connection_error(connection.get());
    }
    PQsetNoticeProcessor(connection.get(), [](void*, const char*) {}, nullptr);
    return connection;
  }

  const Options& options_;
};

}  // namespace

std::unique_ptr<PostgresConnection> connect_to_postgres(const Options& options,
                                                        const Endpoint& endpoint) {
  // It needs this very node, so a slow node must not take it for one of the clients that move.
  auto connection = std::make_unique<PostgresBlockingConnection>(
      PostgresBackend(options).open_connection(endpoint, "control of quorate-bench"));
  connection->execute_statement("SET TIME ZONE 'UTC'");
  if (endpoint.is_standby) {
    // PGOPTIONS may select SERIALIZABLE, which a standby refuses.
    connection->execute_statement("SET default_transaction_isolation = 'repeatable read'");
  }
  return connection;
}

std::unique_ptr<Backend> make_postgres_backend(const Options& options) {
  return std::make_unique<PostgresBackend>(options);
}

}  // namespace quorate::bench
