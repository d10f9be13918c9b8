#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "backup/restorable_backup.h"
#include "log/log.h"
#include "server/admin_protocol.h"

namespace quorate {

// A backup in a directory of its own; docs/formats/data-directory.md has the layout. One process
// may write it, while others read the entries that it had when they opened it. With read_write, the
// constructor refuses a damaged log.
class BackupDirectory final : public RestorableBackup {
 public:
  BackupDirectory(const std::filesystem::path& path, AccessMode access_mode);

  [[nodiscard]] std::string get_name() const override { return files_->get_path(""); }
  [[nodiscard]] const BackupDescription& get_description() const override { return description_; }
  void read_checkpoint(ChunkHandler handle_chunk) const override;
  [[nodiscard]] SequenceNumber get_last_sequence_number() const override;
  [[nodiscard]] WallTime read_last_time() const override;
  // Another thread may append meanwhile.
  void read_archive(SequenceNumber last, BatchHandler handle_batches) const override;
  [[nodiscard]] std::optional<std::string> find_log_damage() const override;
  [[nodiscard]] bool needs_catch_up() const override;

  [[nodiscard]] LogPosition get_last_position() const { return log_->get_state().last_position; }
  void append_batches(std::span<const Batch> batches);
  void finish_catch_up();
  // Throws if a file was deleted, moved or replaced. Each call checks only some closed segments.
  // Precondition: read_write.
  void check_paths();

 private:
  std::unique_ptr<FileSystem> files_;
  std::shared_ptr<File> manifest_file_;
  std::shared_ptr<File> checkpoint_file_;
  BackupDescription description_;
  std::uint64_t checkpoint_checksum_ = 0;
  std::unique_ptr<FileSystem> log_files_;
  std::unique_ptr<Log> log_;
};

}  // namespace quorate
