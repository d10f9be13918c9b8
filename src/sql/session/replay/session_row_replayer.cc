#include "sql/session/replay/session_row_replayer.h"

#include "sql/session/replay/batch_rows.h"
#include "sql/session/session_state.h"

namespace quorate::sql {

// A replay resolves no name in a temporary schema.
bool SessionRowReplayer::begin_rounds(CommandId command) {
  if (!session_.environment.has_temporary_schema()) {
    batch_ = session_.replay_log.encode_batch_command(command, command_);
  }
  return batch_ != nullptr;
}

std::size_t SessionRowReplayer::get_row_count() const {
  return batch_->get_row_count();
}

std::string_view SessionRowReplayer::get_entry_key(BatchRowId row) const {
  return batch_->get_input(row);
}

BatchRowId SessionRowReplayer::add_entry(std::string_view key) {
  return batch_->add_entry(key);
}

std::optional<std::string> SessionRowReplayer::replay_rows(Transaction& replay,
                                                           std::span<const BatchRowId> rows) {
  std::string commands = command_;
  for (const std::string& row : batch_->encode_rows(rows)) {
    commands += row;
  }
  return session_.replayer.run_commands(replay, commands);
}

}  // namespace quorate::sql
