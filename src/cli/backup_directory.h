#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "cli/restorable_backup.h"
#include "log/log.h"
#include "server/admin_protocol.h"

namespace quorate {

// A backup in a directory of its own; docs/formats/data-directory.md has the layout. One process
// may write it, while others read the entries that it had when they opened it. With read_write, the
// constructor refuses a damaged log.
class BackupDirectory final : public RestorableBackup {
 public:
  BackupDirectory(const std::filesystem::path& path, AccessMode access_mode);

<<<<<<< HEAD
  [[nodiscard]] const BackupDescription& get_description() const { return description_; }
  // Throws after the last chunk if the checksum differs.
  void read_checkpoint(
      absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)> handle_chunk) const;
  // Starts at the checkpoint's position unless it is damaged, and ends before the first gap.
  Log& get_log() { return *log_; }
  // Calls `handle_batches` with consecutive parts of the log, until it returns false or has
  // received entry `last`. Another thread may append meanwhile.
  void read_archive(SequenceNumber last,
                    absl::FunctionRef<bool(std::vector<Batch>&)> handle_batches) const;
  // Damage within a closed segment is found only by read_archive().
  // With read_write, the constructor refuses such a log.
  [[nodiscard]] std::optional<std::string> find_log_damage() const;
  // Whether the command that resumed the backup has yet to archive the commits before its start.
  [[nodiscard]] bool needs_catch_up() const;
  void finish_catch_up();
||||||| d6f20180 (Return the tree to the released 69fd303e)
  [[nodiscard]] const BackupDescription& get_description() const { return description_; }
  // Throws after the last chunk if the checksum differs.
  void read_checkpoint(
      absl::FunctionRef<void(std::uint64_t offset, std::string_view chunk)> handle_chunk) const;
  // Starts at the checkpoint's position unless it is damaged, and ends before the first gap.
  Log& get_log() { return *log_; }
  // Calls `handle_batches` with consecutive parts of the log, until it returns false or has
  // received entry `last`. Another thread may append meanwhile.
  void read_archive(SequenceNumber last,
                    absl::FunctionRef<bool(std::vector<Batch>&)> handle_batches) const;
  // Damage within a closed segment is found only by read_archive().
  // With read_write, the constructor refuses such a log.
  [[nodiscard]] std::optional<std::string> find_log_damage() const;
=======
  [[nodiscard]] std::string get_name() const override { return files_->get_path(""); }
  [[nodiscard]] const BackupDescription& get_description() const override { return description_; }
  void read_checkpoint(ChunkHandler handle_chunk) const override;
  [[nodiscard]] SequenceNumber get_last_sequence_number() const override;
  [[nodiscard]] WallTime read_last_time() const override;
  // Another thread may append meanwhile.
  void read_archive(SequenceNumber last, BatchHandler handle_batches) const override;
  [[nodiscard]] std::optional<std::string> find_log_damage() const override;

  [[nodiscard]] LogPosition get_last_position() const { return log_->get_state().last_position; }
  void append_batches(std::span<const Batch> batches);
>>>>>>> parent of d6f20180 (Return the tree to the released 69fd303e)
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
