#pragma once

#include <filesystem>

#include "common/file_system.h"

namespace quorate {

// Moves a stopped node's log, also to another disk, without costing the node its incarnation. At no
// time can two directories be opened as that log; docs/formats/data-directory.md has the steps.
// Methods throw OperationError or std::filesystem::filesystem_error.
class LogMove {
 public:
  // `data_files` is the node's data directory, which records a move in progress.
  LogMove(FileSystem& data_files, const std::filesystem::path& destination);

  [[nodiscard]] bool is_unfinished() const { return !source_.empty(); }
  // After either of these two, the log is at the destination. The first returns false if no move
  // was interrupted, or if it has cancelled one whose original is still valid.
  bool resume_move();
  // Precondition: the destination has no files.
  void start_move(const std::filesystem::path& source);
  // Deletes what remains of the original, and the record.
  void finish_move();

 private:
  void copy_log(FileSystem& original) const;
  void remove_record();

  FileSystem& data_files_;
  std::filesystem::path configured_destination_;
  // Of the move in progress.
  std::filesystem::path source_;
  std::filesystem::path destination_;
};

}  // namespace quorate
