#pragma once

// Runs an implicit transaction again on the sequencer, and replaces the results that the local run
// left in the output buffer.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sql/session/portal.h"
#include "sql/session/session.h"
#include "transaction/errors.h"

namespace quorate::sql {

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

  void add_entry(const Portal& portal, std::uint32_t max_row_count, std::uint64_t output_position);
  // The transaction did something that the sequencer cannot repeat.
  void disable();
  // For the next transaction.
  void reset();

  std::vector<Entry> entries;
  std::vector<Value> parameters;
  std::size_t parameter_size = 0;
  // StatementMonitor's count before the first entry ran.
  std::uint32_t initial_interrupt_check_count = 0;
  bool is_disabled = false;
};

// Commits the transaction, or has the sequencer run it if it is likely to lose.
void commit_or_forward(Session::State& session);

}  // namespace quorate::sql
