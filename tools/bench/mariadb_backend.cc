// MariaDB Galera. The protocol has no pipelining, so each request is one call of a stored
// procedure, which keeps it at one round trip and spares the server the parsing.

#include <absl/strings/str_replace.h>
#include <errmsg.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <mysql.h>
#include <mysqld_error.h>

#include "bench/backend.h"
#include "bench/network_namespace.h"
#include "bench/trailer_sort.h"

namespace quorate::bench {
namespace {

struct MariadbDeleter {
  void operator()(MYSQL* connection) const { mysql_close(connection); }
  void operator()(MYSQL_RES* result) const { mysql_free_result(result); }
};
using ConnectionHandle = std::unique_ptr<MYSQL, MariadbDeleter>;
using ResultHandle = std::unique_ptr<MYSQL_RES, MariadbDeleter>;

DatabaseError make_error(MYSQL* connection) {
  const unsigned code = mysql_errno(connection);
  const Outcome outcome =
      code == ER_DUP_ENTRY                                             ? Outcome::duplicate_key
      : code == ER_LOCK_DEADLOCK || code == ER_LOCK_WAIT_TIMEOUT       ? Outcome::conflict
      : code == ER_UNKNOWN_COM_ERROR                                   ? Outcome::unavailable
      : code == ER_ERROR_DURING_COMMIT || code == ER_QUERY_INTERRUPTED ? Outcome::unknown
      : code >= CR_MIN_ERROR && code <= CR_MAX_ERROR                   ? Outcome::connection_lost
                                                                       : Outcome::error;
  return {outcome, fmt::format("{}: {}", code, mysql_error(connection))};
}

std::string format_call(std::string_view procedure, const Call& call, std::size_t parameter_count) {
  return fmt::format("CALL {}({})", procedure,
                     fmt::join(std::span(call.parameters).first(parameter_count), ","));
}

std::string format_request(const Request& request, bool is_in_transaction) {
  const Call& call = request.front();
  switch (call.statement) {
    case Statement::begin:
    case Statement::begin_at_default_level:
      return request.size() == 1 ? "BEGIN" : format_call("track_linearizably", request[2], 1);
    case Statement::commit:
      return "COMMIT";
    case Statement::rollback:
      return "ROLLBACK";
    case Statement::insert_event:
      return request.size() == 1 ? fmt::format("INSERT INTO scan_events VALUES ({})",
                                               fmt::join(call.parameters, ","))
                                 : format_call("scan_parcel", call, 6);
    case Statement::update_parcel:
      return fmt::format(
          "UPDATE parcels SET status = {1}, depot_id = {2}, scan_count = scan_count + 1 "
          "WHERE id = {0}",
          call.parameters[0], call.parameters[1], call.parameters[2]);
    case Statement::load_trailer:
      return format_trailer_update(std::to_string(call.parameters[0]));
    case Statement::select_parcel:
      return format_call(is_in_transaction ? "lock_parcel" : "track_parcel", call, 1);
    case Statement::update_route:
      return fmt::format("CALL reroute_parcel({},{})",
                         fmt::join(std::span(request[1].parameters).first(5), ","),
                         call.parameters[2]);
    case Statement::increment_depot:
      return fmt::format("UPDATE depots SET n = n + 1 WHERE id = {}", call.parameters[0]);
    case Statement::delete_events:
      return fmt::format(
          "DELETE FROM scan_events WHERE parcel_id >= {} AND parcel_id < {} AND scanned_at < {}",
          call.parameters[0], call.parameters[1], call.parameters[2]);
    default:
      throw std::logic_error(
          fmt::format("no request starts with statement {}", static_cast<int>(call.statement)));
  }
}

// Every wait of the client library's non-blocking calls is for a readable socket, because a request
// is far smaller than the socket's buffer.
class MariadbAsyncConnection final : public AsyncConnection {
 public:
  explicit MariadbAsyncConnection(ConnectionHandle connection)
      : connection_(std::move(connection)) {}

  [[nodiscard]] int get_socket() const override { return mysql_get_socket(connection_.get()); }

  bool send_request(const Request& request) override {
    query_ = format_request(request, is_in_transaction_);
    phase_ = Phase::query;
    // MariaDB keeps a transaction open after some errors, and ends it after others. Reporting it as
    // open in both cases makes the caller roll back.
    if (request.size() == 1 && request.front().statement <= Statement::rollback) {
      is_in_transaction_ = request.front().statement < Statement::commit;
    }
    wait_events_ =
        mysql_real_query_start(&status_, connection_.get(), query_.data(), query_.size());
    if (wait_events_ != 0) {
      return true;
    }
    // The reply has already been read, so the socket will not signal it. A statement that changes
    // nothing makes it readable again.
    early_reply_ = complete_calls();
    return !early_reply_ || (early_reply_->outcome != Outcome::connection_lost &&
                             mysql_send_query(connection_.get(), "DO 0", 4) == 0);
  }

  std::optional<Reply> poll_reply() override {
    MYSQL* handle = connection_.get();
    if (early_reply_) {
      // Galera reports an abort to whichever statement of the transaction comes next.
      if (mysql_read_query_result(handle) != 0 && is_in_transaction_) {
        const DatabaseError error = make_error(handle);
        early_reply_->outcome = error.get_outcome();
        early_reply_->error_message = error.what();
      }
      return std::exchange(early_reply_, std::nullopt);
    }
    switch (phase_) {
      case Phase::idle:
        return Reply{.outcome = Outcome::connection_lost, .error_message = "connection lost"};
      case Phase::query:
        wait_events_ = mysql_real_query_cont(&status_, handle, MYSQL_WAIT_READ);
        break;
      case Phase::rows:
        wait_events_ = mysql_store_result_cont(&rows_, handle, MYSQL_WAIT_READ);
        break;
      case Phase::next_result:
        wait_events_ = mysql_next_result_cont(&status_, handle, MYSQL_WAIT_READ);
        break;
    }
    return complete_calls();
  }

 private:
  enum class Phase : std::uint8_t { idle, query, rows, next_result };

  // Starts library calls until one has to wait or the reply is complete.
  std::optional<Reply> complete_calls() {
    MYSQL* handle = connection_.get();
    while (wait_events_ == 0) {
      if (phase_ == Phase::rows ? rows_ == nullptr : status_ != 0) {
        const DatabaseError error = make_error(handle);
        reply_.outcome = error.get_outcome();
        reply_.error_message = error.what();
        return take_reply();
      }
      if (phase_ == Phase::rows) {
        read_parcel(ResultHandle(rows_));
      } else if (mysql_field_count(handle) > 0) {
        phase_ = Phase::rows;
        wait_events_ = mysql_store_result_start(&rows_, handle);
        continue;
      } else {
        reply_.affected_row_count += static_cast<std::int64_t>(mysql_affected_rows(handle));
      }
      if (mysql_more_results(handle) == 0) {
        return take_reply();
      }
      phase_ = Phase::next_result;
      wait_events_ = mysql_next_result_start(&status_, handle);
    }
    return std::nullopt;
  }

  void read_parcel(const ResultHandle& result) {
    const bool is_parcel = std::string_view(mysql_fetch_field(result.get())->name) == "route_id";
    if (MYSQL_ROW row = mysql_fetch_row(result.get()); is_parcel && row != nullptr) {
      reply_.parcel = {std::stoll(row[0]), std::stoll(row[1]), std::stoll(row[2])};
    }
  }

  Reply take_reply() {
    phase_ = Phase::idle;
    reply_.is_in_transaction = is_in_transaction_;
    return std::exchange(reply_, {});
  }

  ConnectionHandle connection_;
  std::string query_;
  Phase phase_ = Phase::idle;
  int wait_events_ = 0;
  int status_ = 0;
  MYSQL_RES* rows_ = nullptr;
  bool is_in_transaction_ = false;
  Reply reply_;
  std::optional<Reply> early_reply_;
};

class MariadbBlockingConnection final : public BlockingConnection {
 public:
  explicit MariadbBlockingConnection(ConnectionHandle connection)
      : connection_(std::move(connection)) {}

  void run_query(const std::string& sql, RowHandler handle_row) override {
    MYSQL* handle = connection_.get();
    if (mysql_real_query(handle, sql.data(), sql.size()) != 0) {
      throw make_error(handle);
    }
    const ResultHandle result(mysql_store_result(handle));
    if (!result) {
      if (mysql_errno(handle) != 0) {
        throw make_error(handle);
      }
      return;
    }
    std::vector<std::string_view> columns(mysql_num_fields(result.get()));
    while (MYSQL_ROW row = mysql_fetch_row(result.get())) {
      const unsigned long* lengths = mysql_fetch_lengths(result.get());
      for (std::size_t index = 0; index < columns.size(); ++index) {
        columns[index] = {row[index], lengths[index]};
      }
      handle_row(columns);
    }
  }

  void load_rows(std::string_view table_name, std::string_view rows) override {
    const std::string text(rows.substr(0, rows.size() - 1));
    execute_statement(fmt::format("INSERT INTO {} VALUES ('{}')", table_name,
                                  absl::StrReplaceAll(text, {{"\t", "','"}, {"\n", "'),('"}})));
  }

 private:
  ConnectionHandle connection_;
};

class MariadbBackend final : public Backend {
 public:
  explicit MariadbBackend(const Options& options) : options_(options) {
    // Not thread-safe, so it cannot be left to the first mysql_init().
    mysql_library_init(0, nullptr, nullptr);
  }

  [[nodiscard]] std::vector<std::string> get_schema_statements() const override {
    // Timestamps stay integers, which spares the server a conversion.
    std::vector<std::string> statements = get_table_statements("bigint", "");
    const auto add_procedure = [&](std::string_view signature, std::string_view body) {
      statements.push_back(
          fmt::format("CREATE OR REPLACE PROCEDURE {} BEGIN {} END", signature, body));
    };
    add_procedure(
        "scan_parcel(parcel bigint, device int, sequence bigint, depot int, new_status int, "
        "scan_time bigint)",
        "DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END; START TRANSACTION; "
        "INSERT INTO scan_events VALUES (parcel, device, sequence, depot, new_status, scan_time); "
        "UPDATE parcels SET status = new_status, depot_id = depot, scan_count = scan_count + 1 "
        "WHERE id = parcel; COMMIT;");
    const auto format_reads = [](std::string_view prefix, std::string_view locking_clause) {
      return fmt::format(
          "{}SELECT route_id, reroute_count, scan_count, status, depot_id, details FROM parcels "
          "WHERE id = parcel{}; SELECT device_id, depot_id, status, scanned_at FROM scan_events "
          "WHERE parcel_id = parcel ORDER BY scanned_at DESC LIMIT 10;",
          prefix, locking_clause);
    };
    add_procedure("track_parcel(parcel bigint)", format_reads("", ""));
    add_procedure("track_linearizably(parcel bigint)",
                  format_reads("SET STATEMENT wsrep_sync_wait = 1 FOR ", ""));
    // Galera certifies no reads, so only a locking read prevents a lost update.
    add_procedure("lock_parcel(parcel bigint)", format_reads("", " FOR UPDATE"));
    add_procedure(
        "reroute_parcel(reroute bigint, parcel bigint, old_route int, new_route int, "
        "reroute_time bigint, new_count int)",
        "UPDATE parcels SET route_id = new_route, reroute_count = new_count WHERE id = parcel; "
        "INSERT INTO reroutes VALUES (reroute, parcel, old_route, new_route, reroute_time);");
    return statements;
  }

  [[nodiscard]] std::unique_ptr<AsyncConnection> connect_async(
      const Endpoint& endpoint) const override {
    return std::make_unique<MariadbAsyncConnection>(open_connection(endpoint));
  }

  [[nodiscard]] std::unique_ptr<BlockingConnection> connect_blocking(
      const Endpoint& endpoint) const override {
    return std::make_unique<MariadbBlockingConnection>(open_connection(endpoint));
  }

 private:
  [[nodiscard]] ConnectionHandle open_connection(const Endpoint& endpoint) const {
    enter_network_namespace(endpoint.network_namespace);
    ConnectionHandle connection(mysql_init(nullptr));
    mysql_options(connection.get(), MYSQL_OPT_NONBLOCK, nullptr);
    if (mysql_real_connect(connection.get(), endpoint.host.c_str(), options_.user.c_str(),
                           options_.password.c_str(), options_.database.c_str(), endpoint.port,
                           nullptr, CLIENT_MULTI_RESULTS) == nullptr) {
      throw DatabaseError(Outcome::connection_lost, mysql_error(connection.get()));
    }
    return connection;
  }

  const Options& options_;
};

}  // namespace

std::unique_ptr<Backend> make_mariadb_backend(const Options& options) {
  return std::make_unique<MariadbBackend>(options);
}

}  // namespace quorate::bench
