#pragma once

#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "server/admin_protocol.h"

namespace quorate {

// A storage checkpoint and the log entries archived after it. Every function throws OperationError.
class RestorableBackup {
 public:
  using ChunkHandler = absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)>;
  using BatchHandler = absl::FunctionRef<bool(std::vector<Batch>&)>;

  virtual ~RestorableBackup() = default;

  [[nodiscard]] virtual std::string get_name() const = 0;
  [[nodiscard]] virtual const BackupDescription& get_description() const = 0;
  // Throws, at the latest after the last chunk, if a checksum differs.
  virtual void read_checkpoint(ChunkHandler handle_chunk) const = 0;
  // Of the last entry before the first gap, or of the checkpoint.
  [[nodiscard]] virtual SequenceNumber get_last_sequence_number() const = 0;
  [[nodiscard]] virtual WallTime read_last_time() const = 0;
  // Calls `handle_batches` with consecutive parts of the log, until it returns false or has
  // received entry `last`.
  virtual void read_archive(SequenceNumber last, BatchHandler handle_batches) const = 0;
  // Why the archive ends early. Further damage is found only by read_archive().
  [[nodiscard]] virtual std::optional<std::string> find_log_damage() const = 0;
  // Whether the command that resumed the backup has yet to archive the commits before its start.
  [[nodiscard]] virtual bool needs_catch_up() const { return false; }
};

}  // namespace quorate
