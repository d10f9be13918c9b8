#pragma once

// The archived log in a repository. Functions throw std::runtime_error.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "backup/repository/repository.h"

namespace quorate {

// Has an object for each cluster, with the name of its last log object of a few seconds ago.
inline constexpr const char* log_end_group = "log-ends";

// What the name of an object "log/NAME" says of its batches.
struct LogObject {
  ClusterId cluster_id;
  LogPosition previous_position;
  LogPosition last_position;
  WallTime last_time;
  // A resumed backup wrote it, and may have failed afterwards. So it implies no earlier object.
  bool is_catch_up = false;

  // A cluster's names ascend with last_position.
  [[nodiscard]] std::string get_name() const;
};

// Of all clusters.
[[nodiscard]] std::vector<LogObject> list_log_objects(const Repository& repository);

// One cluster's log. A listing has one page for 1,000 objects, so this lists only the objects after
// the oldest backup that it is asked for, and remembers them. Not thread-safe.
class LogArchive {
 public:
  // `repository` must outlive it.
  LogArchive(const Repository& repository, ClusterId cluster_id)
      : repository_(repository), cluster_id_(cluster_id) {}

  // The objects that continue `base` without a gap. They may overlap.
  [[nodiscard]] std::vector<LogObject> list_chain(const StorageState& base);
  // The last of those. Without any, its position and time are those of `base`.
  [[nodiscard]] LogObject find_chain_end(const StorageState& base);
  // The last of the entries that are missing directly after that, if any later one, or the recorded
  // end, shows that they were archived.
  [[nodiscard]] std::optional<SequenceNumber> find_gap_end(const StorageState& base);

  [[nodiscard]] LogObject append_batches(LogPosition previous_position,
                                         std::span<const Batch> batches, bool is_catch_up);
  // Makes the loss of the objects through `last_object` detectable without a later one. Never moves
  // the end back. Precondition: find_chain_end() has been called.
  void record_end(const LogObject& last_object);
  void remove_recorded_end() const;

 private:
  void list_objects_after(SequenceNumber position);
  void read_recorded_end();
  [[nodiscard]] std::string get_end_name() const;

  const Repository& repository_;
  const ClusterId cluster_id_;
  std::optional<SequenceNumber> listed_position_;
  LogObject recorded_end_;
  // By previous_position. The recorded end is among them, as an object without entries.
  std::vector<LogObject> objects_;
};

}  // namespace quorate
