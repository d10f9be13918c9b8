#pragma once

#include <string>

#include "sql/session/session.h"
#include "transaction/replay/row_replayer.h"

namespace quorate::sql {

class BatchRecorder;

// Runs rows of the session's batch again on its own node, during one commit.
class SessionRowReplayer final : public RowReplayer {
 public:
  explicit SessionRowReplayer(Session::State& session) : session_(session) {}

  bool begin_rounds(CommandId command) override;
  [[nodiscard]] std::size_t get_row_count() const override;
  [[nodiscard]] std::string_view get_entry_key(BatchRowId row) const override;
  BatchRowId add_entry(std::string_view key) override;
  std::optional<std::string> replay_rows(Transaction& replay,
                                         std::span<const BatchRowId> rows) override;

 private:
  Session::State& session_;
  BatchRecorder* batch_ = nullptr;
  // EncodedBatch::command.
  std::string command_;
};

}  // namespace quorate::sql
