#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "sql/session/monitoring/statement_monitor.h"
#include "sql/session/portals/portal.h"
#include "sql/session/session.h"

namespace quorate {
class DirectWorkspace;
}

namespace quorate::sql {

// Runs the prepared statements of one request, which is a whole implicit transaction, with their
// ordinary plans and operators on a DirectWorkspace. It has no portals, frames, savepoints or
// replay log, so whatever needs one of those makes it give up. Not thread-safe.
//
// Invariant: either the replies, the statistics and the write-set are those of the general path, or
// nothing is submitted and the general path finds the session as it was, but for the start of its
// transaction. See journal/compiled-requests.md.
class CompiledRequest {
 public:
  static constexpr std::size_t max_statement_count = 32;

  explicit CompiledRequest(Session& session) : session_(*session.state_) {}

  // Call it for each Bind of the request. Returns false if the general path must handle them.
  [[nodiscard]] bool add_statement(std::string_view name);
  // After those calls: whether the session permits the request, and it is likely to complete.
  [[nodiscard]] bool is_worthwhile();

  // Calls `handle_messages`, which calls the methods below for each statement, and then commits as
  // Session::commit_implicit_transaction() would. Returns false, without output, if the general
  // path must handle the messages. Throws only an interruption, as an Execute would.
  [[nodiscard]] bool try_run(absl::FunctionRef<void()> handle_messages);
  // For the unnamed portal.
  void bind_portal(const BindRequest& request);
  void describe_portal();
  void execute_portal();

 private:
  [[nodiscard]] bool is_permitted() const;
  [[nodiscard]] bool try_run_statements(absl::FunctionRef<void()> handle_messages);
  [[nodiscard]] std::uint64_t send_rows(Execution& execution);

  Session::State& session_;
  // They belong to the session's prepared statements.
  absl::InlinedVector<const StatementPointer*, max_statement_count> statements_;
  absl::InlinedVector<CompletedStatement, max_statement_count> completed_statements_;
  bool is_writing_ = false;
  // A hash of the statements.
  std::uint64_t shape_ = 0;
  std::uint64_t output_position_ = 0;
  DirectWorkspace* workspace_ = nullptr;
  // Only its statement, parameters and formats are used.
  Portal portal_;
};

}  // namespace quorate::sql
