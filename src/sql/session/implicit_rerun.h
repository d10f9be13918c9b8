#pragma once

// Runs an implicit transaction again, here or on the sequencer, and replaces the results that the
// first run left in the output buffer.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/session/portal.h"
#include "sql/session/prepared_statements.h"
#include "sql/session/session.h"
#include "transaction/errors.h"

namespace quorate::sql {

// Counts local runs and forwarded ones. The client then gets 40001.
inline constexpr int max_rerun_count = 32;
inline constexpr std::size_t max_logged_parameter_size = std::size_t{16} << 20U;

// What the current implicit transaction has done, for as long as it can be done again.
struct RerunLog {
  struct Entry {
    StatementPointer statement;
    // Its range in RerunLog::parameters.
    std::size_t first_parameter_index = 0;
    std::size_t parameter_count = 0;
    std::uint32_t max_row_count = 0;
    // Its rows and CommandComplete in the output.
    std::uint64_t output_begin = 0;
    std::uint64_t output_end = 0;
    FormatList result_formats;
  };
  // A Parse or Close after `preceding_entry_count` entries. If a rerun of one of those fails, the
  // client assumes that the message was skipped.
  struct PreparedStatementChange {
    std::size_t preceding_entry_count = 0;
    std::string name;
    std::optional<PreparedStatement> previous;
  };

  void add_entry(const Portal& portal, std::uint32_t max_row_count, std::uint64_t output_position);
  void add_change(std::string_view name, std::optional<PreparedStatement> previous);
  // The transaction did something that cannot be repeated.
  void disable();
  // For the next transaction.
  void reset();

  std::vector<Entry> entries;
  std::vector<Value> parameters;
  std::vector<PreparedStatementChange> changes;
  std::size_t parameter_size = 0;
  // StatementMonitor's count before the first entry ran.
  std::uint32_t initial_interrupt_check_count = 0;
  bool is_disabled = false;
  bool has_suspended_portal = false;
};

// Whether the logged statements may run again: the session allows it, and their output is unsent.
[[nodiscard]] bool can_rerun(Session::State& session);

// Forgets the last entry and its output, and runs the others again on a linearizable snapshot.
// Precondition: can_rerun(), and no portal is suspended.
void rerun_before_last_statement(Session::State& session, const ConflictError& conflict);

// Commits the snapshot of an implicit transaction. After a conflict, or in place of a likely one,
// runs it again if can_rerun().
void commit_with_reruns(Session::State& session);

}  // namespace quorate::sql
