#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "backup/log_fetcher.h"

namespace quorate {

// Returns an entry after every commit that has been acknowledged. Throws OperationError.
SequenceNumber submit_barrier(const Configuration& configuration);

// Follows the cluster's log after a backup. Throws OperationError.
class Archiver {
 public:
  // `location` tells the archives of one backup apart. Without a target, copy_log() never returns.
  Archiver(const Configuration& configuration, const BackupDescription& backup,
           const std::filesystem::path& location, std::optional<SequenceNumber> target);

  // The next request tells the node that the batches of store_batches, which may be none, are
  // archived. Returns the last entry.
  SequenceNumber copy_log(LogPosition last_position,
                          absl::FunctionRef<void(std::span<const Batch>)> store_batches,
                          Duration poll_interval);

 private:
  const SequenceNumber target_;
  LogFetcher fetcher_;
};

}  // namespace quorate
