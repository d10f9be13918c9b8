#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "common/file_system.h"
#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// The entries that backups and archivers still need. A pin outlives a restart, and lasts for an
// hour of this node's uptime. Methods block on the disk. Not thread-safe.
class LogPins {
 public:
  // The first pinned entries, or zero.
  struct OldestPins {
    SequenceNumber of_archivers;
    SequenceNumber of_backups;
  };

  // Reads the pins of the previous process. Both arguments must outlive this object.
  LogPins(FileSystem& files, const Clock& clock);
  ~LogPins() { store_pins(); }

  // A new pin is durable on return, unless the disk fails. Its later positions become so with
  // expire_pins() or the destructor; a crash before that only keeps more of the log.
  void set_pin(std::uint64_t id, SequenceNumber first_sequence_number, bool has_archiver);
  void remove_pin(std::uint64_t id) { pins_.erase(id); }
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

  // Logs a failure.
  void store_pins();

  FileSystem& files_;
  const Clock& clock_;
  std::map<std::uint64_t, Pin> pins_;
  std::string stored_text_;
};

}  // namespace quorate
