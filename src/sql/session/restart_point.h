#pragma once

// After a conflict, a session returns to its state before the transaction, and its client's
// messages are handled again. A later attempt therefore takes the same path as a first one: it
// parses, describes and evaluates everything anew. See journal/implicit-reruns.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/portals/portal.h"
#include "sql/session/prepared/prepared_statements.h"
#include "sql/session/session.h"
#include "sql/session/session_transaction.h"
#include "transaction/errors.h"

namespace quorate::sql {

// Each attempt of a staged transaction replicates its writes, so it counts as this many.
inline constexpr int staged_restart_weight = 16;

// The session state at the start of the current transaction. Not thread-safe.
class RestartPoint {
 public:
  explicit RestartPoint(Session::State& session) : session_(session) {}

  // Call before each message, and before each later statement of a Query message. Moves the point
  // there, and returns true, if a transaction starts or if the client has received replies that
  // precede the transaction's first query.
  bool advance_point(std::size_t statement_index);
  // Records that a prepared statement replaced `previous`.
  void record_replacement(std::string_view name, std::optional<PreparedStatement> previous);
  // The transaction has committed or become a block, or its messages cannot be handled again.
  void discard_point();
  // As discard_point(), unless a restart would bind every portal again.
  void require_repeated_binds() {
    if (!portals_.empty()) {
      discard_point();
    }
  }
  // As discard_point(), and releases the saved settings, which an idle session must not retain.
  void finish_request();

  // Whether there is a point, and the client has received nothing since.
  [[nodiscard]] bool is_valid() const { return has_point_ && is_output_buffered(); }
  // Undoes everything since the point, the output included. The next attempt reads a linearizable
  // snapshot. `conflict` is null for a RetryRequest. Precondition: is_valid().
  void restart_transaction(const ConflictError* conflict);

  [[nodiscard]] int get_restart_count() const { return restart_count_; }
  // Whether the snapshot was taken after a restart and the client has received nothing since.
  // Errors and unchanged rows on it need no confirmation.
  [[nodiscard]] bool is_attempt_linearizable() const;
  // The statements of the current Query message that precede the point.
  [[nodiscard]] std::size_t get_statement_index() const { return statement_index_; }

 private:
  struct BoundPortal {
    std::string name;
    StatementPointer statement;
    std::vector<Value> parameters;
    FormatList result_formats;
    bool has_unconfirmed_types = false;
    bool is_started = false;
    std::optional<WritePosition> write_position;
  };
  struct Replacement {
    std::string name;
    std::optional<PreparedStatement> previous;
  };

  [[nodiscard]] bool is_output_buffered() const;
  void save_portal(std::string_view name, const Portal& portal);

  Session::State& session_;
  bool has_point_ = false;
  int restart_count_ = 0;
  // The attempts of a schema change that lost to another one.
  int schema_loss_count_ = 0;
  std::size_t statement_index_ = 0;
  std::uint64_t output_position_ = 0;
  TransactionSettings::Checkpoint settings_;
  SessionVariables variables_;
  std::vector<BoundPortal> portals_;
  std::vector<Replacement> replacements_;
};

}  // namespace quorate::sql
