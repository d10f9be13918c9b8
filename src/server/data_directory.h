#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "log/log.h"
#include "replication/recovery/offline_recovery.h"
#include "server/log_location.h"
#include "server/resources.h"
#include "storage/lost_ranges.h"
#include "storage/storage.h"
#include "storage/storage_options.h"

namespace quorate {

// Files whose presence survives a crash.
enum class DirectoryFlag : std::uint8_t {
  // A restore or forced recovery has begun and not finished.
  recovery_incomplete,
  // The storage differs from that of the majority, or is too damaged to apply the log.
  diverged,
  // The storage was emptied to make room for a snapshot.
  discarded,
  // The stores hold only part of a backup. Set only while recovery_incomplete is.
  restore_incomplete,
};

// What opening the stores does about damage. No choice deletes anything.
enum class DamagePolicy : std::uint8_t {
  // Fails, and leaves the files as they are.
  refuse,
  // The same, except for the files of an interrupted flush that the log cannot repeat.
  recover,
  // Continues with the log's readable entries, and keeps the affected files in quarantine. Opens a
  // storage with a damaged block. One that cannot be opened moves to quarantine, and an empty one
  // replaces it.
  rebuild,
};

// What opening the directory does about a log that is where an earlier configuration had it.
enum class MisplacedLogPolicy : std::uint8_t { refuse, move };

// A node's locked data_directory and log_directory; docs/formats/data-directory.md has the layout.
// Methods throw OperationError.
class DataDirectory {
 public:
  // Creates the directory if it is missing. Fails if another process uses it, or if it belongs to
  // another node or cluster name.
  DataDirectory(const Configuration& configuration, const NodeConfiguration& node,
                MisplacedLogPolicy misplaced_log_policy = MisplacedLogPolicy::refuse);

  // Opens the log and the storage. See DiskStorageOptions for `handle_damage`.
  void open_stores(const NodeResources& resources, DamagePolicy policy,
                   std::function<void()> handle_damage = nullptr);
  // Instead of open_stores(), for a forced recovery. The first changes no file.
  RecoverableState inspect_stores(const NodeResources& resources);
  // After inspect_stores(): continues its result with the entries of another log of the cluster.
  RecoverableState add_recovery_log(const std::filesystem::path& path,
                                    const RecoverableState& state);
  [[nodiscard]] std::vector<std::filesystem::path> list_quarantined_logs() const;
  // Applies the log through state.position, and opens both stores for writing. A damaged log moves
  // to quarantine. Sets recovery_incomplete.
  void replay_stores(const NodeResources& resources, const RecoverableState& state);
  [[nodiscard]] FileSystem& get_root_files() const { return *root_files_; }
  // A forced recovery that gives up the unreadable rows. The first precedes inspect_stores(), and
  // copies the readable rows. The second applies the log to that copy, and may add to the ranges.
  // Only the third, which replaces replay_stores(), changes the node's stores; it keeps the damaged
  // files in quarantine.
  // Set recovery_incomplete before the third.
  std::vector<LostRange> begin_salvage();
  Storage& replay_salvaged_storage(const NodeResources& resources, const RecoverableState& state,
                                   std::vector<LostRange>& lost_ranges);
  void finish_salvage(const NodeResources& resources, const RecoverableState& state);
  [[nodiscard]] Log& get_log() const { return *log_; }
  [[nodiscard]] Storage& get_storage() const { return *storage_; }
  // For a process that is about to exit: its memory may hold the last copy of the entries in
  // log files that are deleted or on a failed disk. Gives up after a timeout, and logs a failure
  // instead of throwing.
  void flush_after_log_loss();

  // Whether opening the stores will convert them from the format of an earlier release.
  [[nodiscard]] bool needs_conversion() const;
  [[nodiscard]] bool has_stores() const;
  [[nodiscard]] bool has_log() const { return log_location_.has_log(); }
  void forget_previous_log() { log_location_.forget_previous_log(); }
  // Moves the log and the storage to quarantine. Precondition: they are not open.
  void quarantine_stores();
  // Deletes them instead.
  void remove_stores();
  // As quarantine_stores(), but the log stays.
  void quarantine_storage() { quarantine_directory(path_ / "storage"); }
  // Returns an empty directory for spill files.
  std::filesystem::path reset_temporary_directory();

  // Thread-safe.
  [[nodiscard]] bool has_flag(DirectoryFlag flag) const;
  void set_flag(DirectoryFlag flag);
  void clear_flag(DirectoryFlag flag);

  // The contents of the flag recovery_incomplete, or empty.
  [[nodiscard]] std::string read_recovery_record() const;
  // Sets the contents that the flag gets from now on.
  void set_recovery_record(std::string record) { recovery_record_ = std::move(record); }

 private:
  [[nodiscard]] std::string format_identity(int format) const;
  void write_identity(FileSystem& files) const;
  // Once `state` has cluster version 6, makes earlier releases refuse the directory. They would
  // take its storage for damaged, and move it to quarantine.
  void exclude_earlier_releases(const StorageState& state) const;
  // Writes the identity if it is missing.
  void check_identity(FileSystem& files) const;
  void replay_logs_through(LogPosition position);
  void open_recovered_log(const RecoverableState& state);
  void open_log(const LogOptions& options);
  [[nodiscard]] DiskStorageOptions make_storage_options(const NodeResources& resources) const;
  void open_storage(DiskStorageOptions options, DamagePolicy policy);
  // After `options` were refused: true if the only cause is a flush that was interrupted, and whose
  // entries the log has lost since.
  [[nodiscard]] bool has_unrecoverable_flush(DiskStorageOptions options) const;
  // Opens the storage at its manifest's position. The files of that flush move to quarantine.
  absl::StatusOr<std::unique_ptr<Storage>> open_without_flush(DiskStorageOptions options) const;
  absl::Status quarantine_log_files(const LogRepair& repair);
  // Returns the directory of the links.
  std::filesystem::path quarantine_database_files(const std::filesystem::path& directory) const;
  static void quarantine_directory(const std::filesystem::path& path);

  std::filesystem::path path_;
  // The copy, during a salvage.
  std::filesystem::path storage_path_ = path_ / "storage";
  std::string owner_;
  std::unique_ptr<FileSystem> root_files_;
  // Null without a log_directory.
  std::unique_ptr<FileSystem> log_root_files_;
  LogLocation log_location_;
  std::unique_ptr<FileSystem> log_files_;
  std::unique_ptr<Log> log_;
  std::unique_ptr<FileSystem> recovery_log_files_;
  std::unique_ptr<Log> recovery_log_;
  std::unique_ptr<Storage> storage_;
  std::string recovery_record_;
};

}  // namespace quorate
