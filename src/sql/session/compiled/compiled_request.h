#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "sql/session/monitoring/statement_monitor.h"
#include "sql/session/portals/portal.h"
#include "sql/session/session.h"

namespace quorate {
class DirectWorkspace;
}

namespace quorate::sql {

// Runs the planned statements of one request, which is a whole implicit transaction, with their
// ordinary plans and operators on a DirectWorkspace. It has no portals, frames, savepoints or
// replay log, so whatever needs one of those makes it give up. Not thread-safe.
//
// Invariant: either the replies, the statistics and the write-set are those of the general path, or
// nothing is submitted and the general path finds the session as it was, but for the start of its
// transaction. See journal/compiled-requests.md.
class CompiledRequest {
 public:
  static constexpr std::size_t max_statement_count = 32;

  // For Bind messages.
  explicit CompiledRequest(Session& session) : session_(*session.state_) {}
  // For a Query message, whose work has begun.
  explicit CompiledRequest(Session::State& session) : session_(session), has_begun_work_(true) {}

  // Whether the session is at the start of a transaction that may be compiled.
  [[nodiscard]] static bool is_permitted(const Session::State& session);
  [[nodiscard]] static bool is_permitted(const Session& session) {
    return is_permitted(*session.state_);
  }

  // Call one for each statement. Both return false if the general path must handle the request.
  [[nodiscard]] bool add_prepared_statement(std::string_view name);
  // `statement` must outlive the request.
  [[nodiscard]] bool add_statement(const StatementPointer& statement);
  // After those calls: whether the request is likely to complete.
  [[nodiscard]] bool is_worthwhile();

  // Calls `handle_messages`, which calls the methods below for each statement, and then commits as
  // Session::commit_implicit_transaction() would. Returns false, without output, if the general
  // path must handle the messages. Throws only an interruption, as an Execute would.
  [[nodiscard]] bool try_run(absl::FunctionRef<void()> handle_messages);
  // For the unnamed portal.
  void bind_portal(const BindRequest& request);
  // The same for a simple query.
  void bind_values(std::vector<Value> parameters);
  void describe_portal();
  void execute_portal();

 private:
  [[nodiscard]] bool try_run_statements(absl::FunctionRef<void()> handle_messages);
  [[nodiscard]] std::uint64_t send_rows(Execution& execution);

  Session::State& session_;
  absl::InlinedVector<const StatementPointer*, max_statement_count> statements_;
  absl::InlinedVector<CompletedStatement, max_statement_count> completed_statements_;
  bool has_begun_work_ = false;
  bool is_writing_ = false;
  // The unnamed statement has yet to be bound for the first time.
  bool has_new_unnamed_statement_ = false;
  // A hash of the statements.
  std::uint64_t shape_ = 0;
  std::uint64_t output_position_ = 0;
  DirectWorkspace* workspace_ = nullptr;
  // Only its statement, parameters and formats are used.
  Portal portal_;
};

}  // namespace quorate::sql
