#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "log/log.h"
#include "replication/replica.h"
#include "server/admin_protocol.h"
#include "transport/admin.h"

namespace quorate {

// The last of the entries through `applied` that `log` is known to hold, or else `applied`.
LogPosition limit_to_synced_log(const LogState& log, LogPosition applied);
// Returns whole batches of `log` from first_sequence_number through at most `applied`, the
// storage's position. The result is empty while no such batch is known to be committed.
absl::StatusOr<SharedBytes> read_committed_batches(const Log& log, LogPosition applied,
                                                   SequenceNumber first_sequence_number);

// FailedPrecondition if the committed entry `archived` is not in the history that ends at
// `applied`.
absl::Status check_same_history(const LogState& log, LogPosition applied, LogPosition archived);

// What this process has served. Both times are zero until it has.
struct BackupStatistics {
  // When the latest complete backup began.
  WallTime backup_time;
  // The archive holds every commit before this time.
  WallTime archive_time;
};

// Serves checkpoints and applied log entries to `quorate backup` and `quorate archive`. Methods
// block on the disk. Not thread-safe.
class BackupSource {
 public:
  BackupSource(Replica& replica, Log& log, Storage& storage)
      : replica_(replica), log_(log), storage_(storage) {}

  // The backup ends when `connection` closes.
  absl::StatusOr<BackupDescription> begin_backup(const AdminConnectionToken& connection);
  absl::StatusOr<std::string> read_backup(const ReadBackupRequest& request);
  absl::StatusOr<SharedBytes> read_log(const ReadLogRequest& request);
  // Releases the checkpoints and the log pins of clients that have gone. Call it periodically.
  void release_abandoned_resources();
  // Thread-safe.
  [[nodiscard]] BackupStatistics get_statistics() const { return {backup_time_, archive_time_}; }

 private:
  struct OpenCheckpoint {
    std::shared_ptr<Checkpoint> checkpoint;
    MonotonicTime last_use_time;
    WallTime creation_time;
    AdminConnectionToken connection;
  };

  struct LogPin {
    SequenceNumber first_sequence_number;
    MonotonicTime expiry_time;
    bool has_archiver = false;
  };

  void pin_log_for_backup(const CheckpointManifest& manifest, Duration timeout);
  void update_log_pin();

  Replica& replica_;
  Log& log_;
  Storage& storage_;
  SystemClock clock_;
  // By checkpoint_id. Concurrent backups of an idle node may share an identifier.
  std::multimap<std::uint64_t, OpenCheckpoint> checkpoints_;
  // By archive_id, or until a backup has an archiver, by its masked checkpoint_id.
  std::map<std::uint64_t, LogPin> log_pins_;
  std::atomic<WallTime> backup_time_;
  std::atomic<WallTime> archive_time_;
};

}  // namespace quorate
