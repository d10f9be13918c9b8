#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "sql/context/value_log.h"
#include "sql/executor/execution.h"
#include "sql/routines/routine_host.h"
#include "transaction/statement_frame.h"

namespace quorate::sql {

// The cursors of routines that have no session, and so no portals. The methods are as in
// RoutineHost. Not thread-safe.
class LocalCursors {
 public:
  explicit LocalCursors(StatementContext& context) : context_(context) {}

  std::string open_cursor(std::optional<std::string_view> name, const RoutineHost::Command& query,
                          bool is_scrollable);
  std::shared_ptr<const Plan> fetch_rows(std::string_view name, FetchDirection direction,
                                         std::int64_t count, RoutineHost::RowVisitor visit_row);
  void close_cursor(std::string_view name) { cursors_.erase(resolve_cursor(name)); }

  [[nodiscard]] std::uint64_t get_opened_count() const { return opened_count_; }
  // Closes those that were opened after get_opened_count() returned `opened_count`.
  void close_cursors_from(std::uint64_t opened_count);

 private:
  struct Cursor {
    std::uint64_t creation_index = 0;
    std::shared_ptr<const Plan> plan;
    bool is_scrollable = false;
    std::optional<ReadView> view;
    // Empty while it runs, and after it has failed.
    std::optional<Execution> execution;
    // If it is scrollable: all rows, as records.
    ValueLog rows;
    // Zero is before the first row.
    std::int64_t position = 0;
    bool is_past_end = false;
    Value current_row;
  };
  // A fetch shares the ownership, because its query may call a function that closes the cursor.
  using CursorMap = std::map<std::string, std::shared_ptr<Cursor>, std::less<>>;

  [[nodiscard]] CursorMap::iterator resolve_cursor(std::string_view name);
  // Returns false at the end.
  bool read_next_row(Cursor& cursor);
  // Moves to row `target`, or just outside the rows. Returns whether the row exists.
  bool seek_row(Cursor& cursor, std::int64_t target);

  StatementContext& context_;
  CursorMap cursors_;
  std::uint64_t opened_count_ = 0;
};

}  // namespace quorate::sql
