#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include <absl/functional/function_ref.h>

#include "bench/backend.h"
#include "bench/generator.h"

namespace quorate::bench {

// The events that are loaded before a run, with ages spread evenly over the retention period. They
// are a function of a few parameters, so that any later run can check them without a ledger.
class InitialEvents {
 public:
  InitialEvents(const Options& options, WallTime load_time);

  // Reads the parameters of the last load. Throws if they disagree with `options`.
  static InitialEvents read_parameters(const Options& options, BlockingConnection& connection);
  void write_parameters(BlockingConnection& connection) const;

  // The serial numbers of these events are less than this, and those of all runs are not.
  [[nodiscard]] std::int64_t get_end_serial_number() const { return to_serial_number(load_time_); }

  // The rows of parcels [first_id, end_id), for BlockingConnection::load_rows(). An event that
  // has expired at `current_time` is dated one retention period later, so a slow load loses none.
  [[nodiscard]] std::string format_rows(std::int64_t first_id, std::int64_t end_id,
                                        WallTime current_time) const;

  // Compares the events of parcels [first_id, end_id) from `expiry_cutoff` on with the database,
  // by their count and a sum that the server computes. Returns a description of a difference.
  [[nodiscard]] std::optional<std::string> find_difference(BlockingConnection& connection,
                                                           std::int64_t first_id,
                                                           std::int64_t end_id,
                                                           WallTime expiry_cutoff) const;

 private:
  struct Event;

  void visit_events(std::int64_t first_id, std::int64_t end_id,
                    absl::FunctionRef<void(const Event&)> visit_event) const;

  const Options* options_;
  WallTime load_time_;
};

}  // namespace quorate::bench
