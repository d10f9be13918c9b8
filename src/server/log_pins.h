#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/file_system.h"
#include "common/identifiers.h"
#include "common/time.h"
#include "runtime/worker_thread.h"

namespace quorate {

// The entries that backups and archivers still need. A pin outlives a restart, and lasts for an
// hour of this node's uptime. Only wait_until_stored() and the destructor wait for the disk. Not
// thread-safe.
class LogPins {
 public:
  // The first pinned entries, or zero.
  struct OldestPins {
    SequenceNumber of_archivers;
    SequenceNumber of_backups;
  };

  // Reads the pins of the previous process. Both arguments must outlive this object.
  LogPins(FileSystem& files, const Clock& clock);
  ~LogPins();

  // A new pin is stored in the background. Its later positions are stored with
  // expire_pins() or the destructor; a crash before that only keeps more of the log.
  void set_pin(std::uint64_t id, SequenceNumber first_sequence_number, bool has_archiver);
  void remove_pin(std::uint64_t id) { pins_.erase(id); }
  void wait_until_stored();
  // Call it periodically. Stores the remaining pins.
  void expire_pins();
  // Among the pins of entries after `base`.
  [[nodiscard]] OldestPins find_oldest_pins(SequenceNumber base) const;

 private:
  struct Pin {
    SequenceNumber first_sequence_number;
    MonotonicTime expiry_time;
    bool has_archiver = false;
  };

  void store_pins();
  // On thread_. Logs a failure.
  void write_file(std::string text);

  FileSystem& files_;
  const Clock& clock_;
  std::map<std::uint64_t, Pin> pins_;
  // Belongs to thread_ after the constructor.
  std::string stored_text_;
  // A stalled data directory must not delay an archiver, which reads only the log.
  WorkerThread thread_{"log-pins"};
};

}  // namespace quorate
