#pragma once

// Reading backups, wherever they are. Every function throws std::runtime_error.

#include <memory>
#include <optional>
#include <string>

#include "backup/restorable_backup.h"
#include "server/configuration.h"

namespace quorate {

// One of the two is empty.
struct BackupLocation {
  std::string directory;
  std::string repository_name;
};

// Without a limit, everything archived is restored.
struct RestoreTarget {
  std::optional<std::uint64_t> sequence_number;
  // RFC 3339, with a time zone.
  std::optional<std::string> time;
  // Empty selects the newest backup that is not after the limit.
  std::string backup_name;
};

struct ReplayLimit {
  SequenceNumber sequence_number;
  WallTime time = WallTime::max();

  [[nodiscard]] bool excludes_batch(const Batch& batch) const {
    return batch.get_header().first_sequence_number > sequence_number ||
           batch.get_header().timestamp > time;
  }
};

struct RestorePoint {
  std::unique_ptr<RestorableBackup> backup;
  ReplayLimit limit;

  // Precondition: `storage` is empty.
  void load_storage(Storage& storage) const;
};

// Fails unless a backup can reach the target, so that a bad target changes nothing.
[[nodiscard]] RestorePoint find_restore_point(const Configuration& configuration,
                                              const BackupLocation& location,
                                              const RestoreTarget& target);

// One row for each backup, with the range that it can restore.
void print_backups(const Configuration& configuration, const BackupLocation& location,
                   bool is_json);
// Reads every byte.
void check_backups(const Configuration& configuration, const BackupLocation& location);

}  // namespace quorate
