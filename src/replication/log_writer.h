#pragma once

#include <optional>

#include "replication/replica_context.h"

namespace quorate {

// Evicts what exceeds the retention or the disk's share, and returns the free bytes. Blocks.
absl::StatusOr<std::uint64_t> evict_log(const ReplicaOptions& options,
                                        SequenceNumber first_unflushed_sequence_number,
                                        SequenceNumber pinned_sequence_number, Log& log,
                                        Storage& storage);

// Performs the group's log writes, and keeps the log within its retention and the disk.
class LogWriter {
 public:
  explicit LogWriter(ReplicaContext& context) : context_(context) {}

  // While the disk is full the write waits, so the group sees a stalled disk and goes on without
  // it.
  void start_write(LogWrite write);
  // Evicts in the background, but no entry from pinned_sequence_number on while space allows.
  void maintain_log(std::optional<SequenceNumber> pinned_sequence_number);

 private:
  void dispatch_write();

  ReplicaContext& context_;
  std::optional<LogWrite> waiting_write_;
  // Of the write that is waiting or running.
  std::optional<SequenceNumber> truncation_sequence_number_;
  bool is_disk_full_ = false;
  bool is_maintaining_ = false;
  MonotonicTime next_maintenance_time_;
};

}  // namespace quorate
