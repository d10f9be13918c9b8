#pragma once

// What the benchmark needs from a database. Everything that depends on a SQL dialect or a client
// library is behind these interfaces.

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "bench/options.h"

namespace quorate::bench {

// Comments list the parameters. Timestamps are microseconds since 1970.
enum class Statement : std::uint8_t {
  begin,  // serializable
  begin_at_default_level,
  commit,
  rollback,
  require_linearizable_reads,
  insert_event,     // parcel, device, device sequence, depot, status, timestamp
  update_parcel,    // parcel, status, depot
  select_parcel,    // parcel; the first columns are those of ParcelRow
  select_events,    // parcel
  update_route,     // parcel, route, reroute count
  insert_reroute,   // identifier, parcel, old route, new route, timestamp
  increment_depot,  // depot
  delete_events,    // first parcel, end parcel, cutoff timestamp
  load_trailer,     // trailer; prepared only for trailer-sort
  call_reroute,     // identifier, parcel, new route, timestamp; prepared only for function-sort
  // These are prepared only for --mixed.
  begin_read_committed,
  default_to_read_committed,
  lock_parcel,     // as select_parcel
  upload_backlog,  // device; the array parameters of a Backlog
  insert_report,   // identifier, last parcel
};

struct Call {
  Statement statement;
  std::array<std::int64_t, 6> parameters{};
  // Follow the others. Must outlive the request's sending.
  const std::array<std::string, 2>* array_parameters = nullptr;
};

// One round trip. Outside an explicit transaction, its calls commit atomically.
using Request = absl::InlinedVector<Call, 5>;

enum class Outcome : std::uint8_t {
  success,
  duplicate_key,
  conflict,         // rolled back; may be retried at once
  unavailable,      // rolled back; the node refuses work for now
  unknown,          // a commit may or may not have taken effect
  connection_lost,  // as unknown, and the connection is unusable
  node_is_slow,     // the request was not run, and the connection is closed or was refused
  error,
};

struct ParcelRow {
  std::int64_t route_id = 0;
  std::int64_t reroute_count = 0;
  std::int64_t scan_count = 0;
};

struct Reply {
  // That of the first call that failed.
  Outcome outcome = Outcome::success;
  std::string error_message;
  std::optional<ParcelRow> parcel;
  // Summed over the request's INSERT, UPDATE and DELETE calls.
  std::int64_t affected_row_count = 0;
  bool is_in_transaction = false;
};

class DatabaseError : public std::runtime_error {
 public:
  DatabaseError(Outcome outcome, const std::string& message)
      : std::runtime_error(message), outcome_(outcome) {}
  [[nodiscard]] Outcome get_outcome() const { return outcome_; }
  [[nodiscard]] bool is_transient() const {
    return outcome_ != Outcome::error && outcome_ != Outcome::duplicate_key;
  }

 private:
  Outcome outcome_;
};

// Runs one Request at a time without blocking. Used by one thread at a time.
class AsyncConnection {
 public:
  virtual ~AsyncConnection() = default;
  [[nodiscard]] virtual int get_socket() const = 0;
  // Returns false if the connection is lost.
  [[nodiscard]] virtual bool send_request(const Request& request) = 0;
  // Call when the socket is readable. Returns the reply once it is complete. Without an
  // outstanding request, the only possible reply is connection_lost.
  virtual std::optional<Reply> poll_reply() = 0;
};

// Loads and checks data. Every method blocks, and throws DatabaseError.
class BlockingConnection {
 public:
  using RowHandler = absl::FunctionRef<void(std::span<const std::string_view> columns)>;

  virtual ~BlockingConnection() = default;
  virtual void run_query(const std::string& sql, RowHandler handle_row) = 0;
  // Atomically inserts newline-terminated rows of tab-separated columns that need no escaping.
  virtual void load_rows(std::string_view table_name, std::string_view rows) = 0;

  void execute_statement(const std::string& sql) {
    run_query(sql, [](auto) {});
  }
};

class PostgresConnection : public BlockingConnection {
 public:
  // Prepares `sql`, a string literal, at its first use. The parameters are in text format.
  virtual void run_prepared_query(const char* sql, std::span<const std::string> parameters,
                                  RowHandler handle_row) = 0;
};

// Thread-safe. Connecting blocks, and throws DatabaseError.
class Backend {
 public:
  virtual ~Backend() = default;
  // Statements that drop and create the tables.
  [[nodiscard]] virtual std::vector<std::string> get_schema_statements() const = 0;
  // Returns a connection on which every Statement is prepared.
  [[nodiscard]] virtual std::unique_ptr<AsyncConnection> connect_async(const Endpoint&) const = 0;
  [[nodiscard]] virtual std::unique_ptr<BlockingConnection> connect_blocking(
      const Endpoint&) const = 0;
};

// Parses a column of a row. Throws std::runtime_error.
std::int64_t parse_integer(std::string_view text);

// Statements that drop and create the tables, in the SQL that all backends share.
std::vector<std::string> get_table_statements(std::string_view timestamp_type,
                                              std::string_view event_table_options);

// For MariaDB Galera. `options` must outlive the result.
std::unique_ptr<Backend> make_mariadb_backend(const Options& options);
// For Quorate and PostgreSQL. `options` must outlive the result.
std::unique_ptr<Backend> make_postgres_backend(const Options& options);
// Blocks, and throws DatabaseError.
std::unique_ptr<PostgresConnection> connect_to_postgres(const Options& options,
                                                        const Endpoint& endpoint);

}  // namespace quorate::bench
