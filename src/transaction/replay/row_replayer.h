#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "transaction/options.h"

namespace quorate {

// The layer that runs a batch, as the rounds on its origin see it.
class RowReplayer {
 public:
  virtual ~RowReplayer() = default;

  // Precedes the other calls. Returns false if the rows of `command` cannot be replayed.
  [[nodiscard]] virtual bool begin_rounds(CommandId command) = 0;
  [[nodiscard]] virtual std::size_t get_row_count() const = 0;
  // The next two are for a batch that scans a range. The first execution has no row for an entry
  // that had no effect and led to no other read.
  [[nodiscard]] virtual std::string_view get_entry_key(BatchRowId row) const = 0;
  // Returns no_batch_row without memory for it.
  [[nodiscard]] virtual BatchRowId add_entry(std::string_view key) = 0;
  // Runs the ascending `rows` in `replay`, or returns nullopt. The concatenated results are a
  // CommitResult::replay_result. Throws only the client's interruption.
  [[nodiscard]] virtual std::optional<std::string> replay_rows(
      Transaction& replay, std::span<const BatchRowId> rows) = 0;
};

}  // namespace quorate
