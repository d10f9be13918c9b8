#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/executor.h"
#include "sql/session/client_channel.h"
#include "sql/session/credentials.h"
#include "sql/session/engine/engine.h"
#include "transaction/errors.h"

namespace quorate::sql {

struct StartupRequest {
  std::string user_name;
  std::string database_name;
  // In order of application, with the `options` parameter already split.
  std::vector<std::pair<std::string, std::string>> settings;
  std::string client_address;
  std::uint16_t client_port = 0;
  bool is_encrypted = false;
  // The parameter replication is "database".
  bool is_replication = false;
  std::string certificate_subject;
  // Set by look_up_credentials().
  std::optional<Credentials> credentials;
  std::string salt_key;
};

struct BindRequest {
  std::string_view portal_name;
  std::string_view statement_name;
  std::span<const ValueFormat> parameter_formats;
  // Nullopt is NULL.
  std::span<const std::optional<std::string_view>> parameters;
  std::span<const ValueFormat> result_formats;
};

// Identifies a session in a CancelRequest.
struct CancellationKey {
  std::int32_t process_id = 0;
  std::uint32_t secret = 0;
};

// The values are those of ReadyForQuery.
enum class TransactionStatus : char { idle = 'I', in_block = 'T', failed = 'E' };

struct IdleTimeout {
  // Zero if there is none.
  Duration duration{};
  SqlState sqlstate = SqlState::idle_session_timeout;
};

// Assigns request.credentials, and returns the catalog that they come from. Waits for every
// acknowledged commit if the node is synced. Throws 57P03 unless the node can serve the request.
std::shared_ptr<const Catalog> look_up_credentials(Engine& engine, StartupRequest& request);
// Call it once the client has proved its password. False if a change that was acknowledged before
// the call has revoked the credentials of look_up_credentials(). Waits and throws likewise.
[[nodiscard]] bool confirm_credentials(Engine& engine, StartupRequest& request);

void audit_login_failure(Engine& engine, const StartupRequest& request, std::string_view reason);

// Cancels the running statement of the session that has `key`, on any node. Waits for that node,
// because a client sends its next statement as soon as the connection of its request ends.
void cancel_statement(Engine& engine, CancellationKey key);

// The SQL state of one authenticated connection; its methods correspond to the protocol's messages.
// They may suspend the fiber. When one throws anything but ConnectionClosedError, call
// report_current_exception() from the catch block. Not thread-safe.
class Session {
 public:
  struct State;

  // Throws SqlError if the role cannot log in, or the database or a setting is invalid.
  // `request_termination` is called from any thread, never after the destructor, when
  // pg_terminate_backend() names this session. `channel` must outlive the session.
  Session(Engine& engine, ClientChannel& channel, const StartupRequest& request,
          std::function<void()> request_termination = {});
  // Rolls back an open transaction.
  ~Session();

  // Call when a fiber starts to serve the session. See add_fiber_working_set().
  void prefetch_state() const;
  // Call it too before a request.
  void prefetch_statements() const;

  // Call before each message. Returns true if a restart would begin with this message.
  [[nodiscard]] bool begin_message();
  // Whether the transaction could be retried, so that the caller must keep its messages.
  [[nodiscard]] bool can_restart() const;
  // The caller has not kept them.
  void discard_restart_point();
  // Call it from a catch block. If the exception leads to a retry of the transaction, undoes the
  // messages since begin_message() last returned true, and returns true. The caller handles them
  // again, and then calls finish_restart().
  [[nodiscard]] bool try_restart_transaction();
  // Whether an earlier statement of the last Query message ended a transaction. Only that message
  // is then handled again.
  [[nodiscard]] bool restarts_within_query() const;
  void finish_restart();

  // Runs the statements of `text`, and commits unless a transaction block stays open.
  void execute_simple_query(std::string_view text);

  // An empty name denotes the unnamed statement or portal.
  void prepare_statement(std::string_view name, std::string_view text,
                         std::span<const Type> parameter_type_hints);
  void bind_portal(const BindRequest& request);
  void describe_statement(std::string_view name);
  void describe_portal(std::string_view name);
  // Zero for `max_row_count` means no limit.
  void execute_portal(std::string_view name, std::uint32_t max_row_count);
  void close_statement(std::string_view name);
  void close_portal(std::string_view name);
  // Sync: commits the implicit transaction.
  void commit_implicit_transaction();

  // From now on, a compiled request may end with has_detached_commit(), before its commit. The
  // caller then submits that, and ends its fiber without suspending it. In a fiber that
  // `continuation` starts, finish_detached_commit() completes the message, and throws as it would.
  void allow_detached_commits();
  [[nodiscard]] bool has_detached_commit() const;
  void submit_detached_commit(Task continuation, std::span<const std::byte> working_set);
  void finish_detached_commit(bool ends_query);

  // See SessionTransaction. Call the first for every SqlError of the methods above, and the second
  // before a Flush.
  void confirm_error(const SqlError& error);
  void confirm_answers();
  // Fails the transaction and sends the error.
  void report_current_exception();
  // Sends the reported settings that changed, and returns the status for ReadyForQuery.
  [[nodiscard]] TransactionStatus finish_request();
  // False within a transaction.
  [[nodiscard]] bool has_notifications() const;
  // finish_request() calls it too. Its SqlError ends the connection.
  void send_notifications();

  // Throws 53200 unless the connection may allocate that many more bytes.
  void check_memory(std::size_t upcoming_size);
  // Call before the fiber that has handled the messages ends.
  void finish_fiber();

  // Makes the running statement throw ConnectionClosedError once it has run for `grace_period`.
  // Call it on the session's thread.
  void abandon_statement(Duration grace_period);
  // True inside a block, and between the messages of an implicit transaction.
  [[nodiscard]] bool is_in_transaction() const;
  // True if a new connection could not continue its work: it has a transaction, a session lock, a
  // temporary schema or slot, a held cursor or a LISTEN, or is a replication connection.
  [[nodiscard]] bool is_bound_to_node() const;
  [[nodiscard]] IdleTimeout get_idle_timeout() const;
  [[nodiscard]] CancellationKey get_cancellation_key() const;

 private:
  friend class CompiledRequest;

  std::unique_ptr<State> state_;
  // Only for the prefetches. The table of prepared statements may have moved.
  const void* record_ = nullptr;
  const void* statement_table_ = nullptr;
  std::size_t statement_table_size_ = 0;
};

}  // namespace quorate::sql
