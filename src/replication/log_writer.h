#pragma once

#include <optional>

#include "group/log_owner.h"
#include "log/log.h"
#include "replication/batch_cache.h"
#include "replication/options.h"
#include "replication/protocol_thread.h"
#include "replication/status.h"

namespace quorate {

// Performs the group's log writes.
class LogWriter {
 public:
  struct Dependencies {
    const ReplicaOptions& options;
    const ProtocolThread& thread;
    LogOwner& group;
    Log& log;
    Executor& log_executor;
    BatchCache& cache;
    ReplicaCounters& counters;
  };

  explicit LogWriter(const Dependencies& dependencies) : parts_(dependencies) {}

  void start_write(LogWrite write);
  // Call it on every tick, so that the stall timeout applies to each sync of a write.
  void report_write_progress();
  // A suspended write waits, so the group sees a stalled disk and goes on without this node.
  void set_suspended(bool is_suspended);
  // No write is suspended until the log has synced this entry. The storage holds it, and could
  // otherwise never flush, which is what frees the disk.
  void set_required_sequence_number(SequenceNumber sequence_number) {
    required_sequence_number_ = sequence_number;
  }
  // Of the write that is waiting or running.
  [[nodiscard]] std::optional<SequenceNumber> get_pending_truncation() const {
    return truncation_sequence_number_;
  }

 private:
  void dispatch_write();

  Dependencies parts_;
  std::optional<LogWrite> waiting_write_;
  std::optional<SequenceNumber> truncation_sequence_number_;
  SequenceNumber required_sequence_number_;
  std::uint64_t sync_count_ = 0;
  bool is_suspended_ = false;
};

}  // namespace quorate
