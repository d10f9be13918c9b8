#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "backup/backup_format.h"

namespace quorate {

// Writes a backup so that a later process can resume it. Every function throws OperationError.
class BackupWriter {
 public:
  // Locks a directory that is missing, is empty or holds an incomplete backup.
  explicit BackupWriter(std::filesystem::path path);

  // Absent until a backup has begun in the directory.
  [[nodiscard]] const std::optional<backup_format::Record>& get_record() const { return record_; }
  // Discards an incomplete backup.
  void begin_backup(const std::string& node_name, BackupDescription description);
  // Reads the stored bytes, and returns false if they are damaged. Calls report_activity meanwhile.
  [[nodiscard]] bool resume_backup(absl::FunctionRef<void()> report_activity);

  // Verifies each file that `chunk` completes. The node's own verification is an earlier read.
  void append_chunk(std::string_view chunk);
  // Unless `status` is OK, discards the incomplete backup and throws.
  void require_intact_checkpoint(const absl::Status& status);
  [[nodiscard]] std::uint64_t get_written_size() const { return written_size_; }
  // A resumed backup continues from at least this offset.
  [[nodiscard]] std::uint64_t get_stored_size() const { return stored_size_; }
  // The backup is complete and durable on return.
  void finish_backup();

 private:
  void open_checkpoint(std::uint64_t size);
  // Returns false if no further file is complete.
  bool verify_next_file();
  void wait_for_sync();

  const std::filesystem::path path_;
  std::unique_ptr<FileSystem> files_;
  std::shared_ptr<File> checkpoint_file_;
  std::optional<backup_format::Record> record_;
  backup_format::StreamChecksum checksum_;
  std::uint64_t written_size_ = 0;
  std::size_t verified_file_count_ = 0;
  std::uint64_t verified_size_ = 0;
  std::atomic<std::uint64_t> stored_size_ = 0;
  MonotonicTime next_sync_time_;
  std::future<void> sync_;
};

}  // namespace quorate
