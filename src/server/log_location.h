#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "common/file_system.h"
#include "server/configuration.h"

namespace quorate {

// Ties a log in log_directory to its data directory, because either disk can be unmounted, replaced
// or exchanged alone (docs/formats/data-directory.md). Methods throw OperationError.
class LogLocation {
 public:
  // `data_files` is the node's data directory.
  LogLocation(const NodeConfiguration& node, FileSystem& data_files);

  // Of the directory with the segments.
  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] bool has_log() const;
  // True if record_pairing() last named this log.
  [[nodiscard]] bool is_paired() const;
  // Throws if the log is still where the previous configuration had it, or is not the storage's.
  // The error suggests move_command for the first.
  void check_pairing(std::string_view move_command) const;
  // Brings the log from there, if it is, or completes an interrupted call.
  void move_log();
  // Makes the log, which it creates if it is missing, the data directory's. The log that it
  // replaces is still accepted, because its disk may only be unmounted.
  void record_pairing();
  // Ends that, once the new log receives a quorum's entries. Logs a failure instead of throwing.
  void forget_previous_log();

 private:
  struct Pairing {
    std::string log_id;
    std::filesystem::path path;
  };

  [[nodiscard]] std::optional<Pairing> read_pairing(const char* file_name) const;
  [[nodiscard]] bool has_log_of(const char* file_name) const;
  // Nullopt unless that directory holds files, and is not get_path().
  [[nodiscard]] std::optional<std::filesystem::path> find_misplaced_log() const;
  void remove_pairing();

  std::filesystem::path data_directory_;
  std::filesystem::path path_;
  FileSystem& data_files_;
  bool has_previous_log_;
};

}  // namespace quorate
