#pragma once

#include <optional>

#include "replication/replica_context.h"

namespace quorate {

// Performs the group's log writes.
class LogWriter {
 public:
  explicit LogWriter(ReplicaContext& context) : context_(context) {}

  void start_write(LogWrite write);
  // A suspended write waits, so the group sees a stalled disk and goes on without this node.
  void set_suspended(bool is_suspended);
  // Of the write that is waiting or running.
  [[nodiscard]] std::optional<SequenceNumber> get_pending_truncation() const {
    return truncation_sequence_number_;
  }

 private:
  void dispatch_write();

  ReplicaContext& context_;
  std::optional<LogWrite> waiting_write_;
  std::optional<SequenceNumber> truncation_sequence_number_;
  bool is_suspended_ = false;
};

}  // namespace quorate
