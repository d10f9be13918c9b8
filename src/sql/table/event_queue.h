#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/context/spill_file.h"
#include "sql/table/row_codec.h"
#include "transaction/options.h"

namespace quorate::sql {

struct ForeignKey;

// Work that waits for the end of the statement.
struct ForeignKeyEvent {
  // A trigger's event has no other field: it gives the next one of StatementTriggers its turn.
  enum class Kind : std::uint8_t {
    missing_parent,
    parent_deleted,
    parent_updated,
    trigger,
    deferred_trigger,  // has been passed to the transaction, and is skipped
  };

  Kind kind;
  const ForeignKey* foreign_key;
  // In the order of the constraint's columns.
  Row key;
  Row new_key;                // parent_updated only
  std::string child_row_key;  // missing_parent only
  // The row that was selected when the event was pushed. See CommandTrace.
  BatchRowId batch_row = no_batch_row;
};

// One statement's events, first in, first out. All but the first and the last chunk are in a
// temporary file. Not thread-safe.
class EventQueue {
 public:
  // event.foreign_key must outlive the event. Both throw SqlError if the file fails.
  void push_event(const ForeignKeyEvent& event, const StatementContext& context);
  [[nodiscard]] std::optional<ForeignKeyEvent> pop_event();

  [[nodiscard]] bool empty() const;
  // Those of all events that were pushed. Null stands for the triggers.
  [[nodiscard]] const std::vector<const ForeignKey*>& get_foreign_keys() const {
    return foreign_keys_;
  }

 private:
  // An encoded event holds an index into this.
  std::vector<const ForeignKey*> foreign_keys_;
  std::string first_chunk_;
  std::size_t read_offset_ = 0;
  // Each chunk follows its size.
  std::unique_ptr<SpillFile> file_;
  std::uint64_t file_offset_ = 0;
  std::string last_chunk_;
};

}  // namespace quorate::sql
