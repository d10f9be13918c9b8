#pragma once

#include <deque>

#include "common/identifiers.h"
#include "common/time.h"

namespace quorate {

// Converts a node's applied sequence number into the age of its data, from a history of the
// cluster's stable sequence number. See journal/lag.md.
class LagMeter {
 public:
  // Another node's lag is measured up to `history_duration`, and this node's without a limit.
  LagMeter(MonotonicTime start_time, Duration history_duration)
      : history_duration_(history_duration), samples_{{.time = start_time}} {}

  // No entry after `stable_sequence_number` can be stable. It may decrease, when it is a tighter
  // bound. `quorum_time` is when this node last heard from a working primary component, so that
  // time without a link counts as lag.
  void record_progress(SequenceNumber stable_sequence_number, MonotonicTime quorum_time,
                       SequenceNumber own_applied_sequence_number);

  // The latest time at which a storage at `applied_sequence_number` had every stable entry.
  [[nodiscard]] MonotonicTime find_up_to_date_time(SequenceNumber applied_sequence_number) const;
  // The time since then, or zero if that storage lacks no entry that may be stable.
  [[nodiscard]] Duration compute_lag(SequenceNumber applied_sequence_number,
                                     MonotonicTime current_time) const;

 private:
  struct Sample {
    SequenceNumber stable_sequence_number;
    MonotonicTime time;
  };

  Duration history_duration_;
  SequenceNumber stable_sequence_number_;
  // Ascending in both fields, and never empty.
  std::deque<Sample> samples_;
};

}  // namespace quorate
