#pragma once

#include <atomic>
#include <memory>

#include "log/log.h"
#include "replication/replica.h"
#include "server/admin_protocol.h"
#include "server/log_pins.h"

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

// Serves applied log entries to `quorate archive`, and keeps them from the end of each backup on.
// Methods block on the disk. Not thread-safe.
class BackupSource {
 public:
  // Call it before Replica::start(). `files` is the data directory.
  BackupSource(Replica& replica, Log& log, Storage& storage, FileSystem& files)
      : replica_(replica), log_(log), storage_(storage), log_pins_(files, clock_) {
    update_log_pin();
  }

  void record_backup_start(std::uint64_t checkpoint_id) {
    latest_start_ = {checkpoint_id, clock_.get_wall_time()};
  }
  void record_complete_backup(std::uint64_t checkpoint_id, const StorageState& state);
  absl::StatusOr<SharedBytes> read_log(const ReadLogRequest& request);
  // Releases the log pins of clients that have gone. Call it periodically.
  void release_abandoned_resources();
  // Thread-safe.
  [[nodiscard]] BackupStatistics get_statistics() const { return {backup_time_, archive_time_}; }

 private:
  void update_log_pin();

  Replica& replica_;
  Log& log_;
  Storage& storage_;
  SystemClock clock_;
  // A checkpoint_id and its time. The log's timestamp stands still during an upgrade.
  std::pair<std::uint64_t, WallTime> latest_start_;
  // By archive_id, or until a backup has an archiver, by its masked checkpoint_id.
  LogPins log_pins_;
  std::atomic<WallTime> backup_time_;
  std::atomic<WallTime> archive_time_;
};

}  // namespace quorate
