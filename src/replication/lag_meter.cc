#include "replication/lag_meter.h"

#include <algorithm>

#include "common/assert.h"

namespace quorate {
namespace {

// Samples are at least this fraction of the lag apart, so hours of lag take a few thousand.
constexpr Duration::rep sample_spacing_divisor = 1024;

}  // namespace

void LagMeter::record_progress(SequenceNumber stable_sequence_number, MonotonicTime quorum_time,
                               SequenceNumber own_applied_sequence_number) {
  stable_sequence_number_ = stable_sequence_number;
  Sample& last = samples_.back();
  if (quorum_time <= last.time) {
    return;
  }
  for (auto sample = samples_.rbegin();
       sample != samples_.rend() && sample->stable_sequence_number > stable_sequence_number;
       ++sample) {
    sample->stable_sequence_number = stable_sequence_number;
  }
  while (samples_.size() > 1 && samples_[1].stable_sequence_number <= own_applied_sequence_number &&
         quorum_time - samples_[1].time > history_duration_) {
    samples_.pop_front();
  }
  if (stable_sequence_number == last.stable_sequence_number) {
    last.time = quorum_time;
  } else if (quorum_time - last.time >=
             compute_lag(own_applied_sequence_number, quorum_time) / sample_spacing_divisor) {
    QUORATE_ASSERT(stable_sequence_number > last.stable_sequence_number,
                   "stable_sequence_number={} does not follow the last sample's {}",
                   stable_sequence_number, last.stable_sequence_number);
    samples_.push_back({stable_sequence_number, quorum_time});
  }
}

MonotonicTime LagMeter::find_up_to_date_time(SequenceNumber applied_sequence_number) const {
  const auto first_unapplied =
      std::ranges::upper_bound(samples_.begin() + 1, samples_.end(), applied_sequence_number, {},
                               &Sample::stable_sequence_number);
  return std::prev(first_unapplied)->time;
}

Duration LagMeter::compute_lag(SequenceNumber applied_sequence_number,
                               MonotonicTime current_time) const {
  return applied_sequence_number >= stable_sequence_number_
             ? Duration::zero()
             : current_time - find_up_to_date_time(applied_sequence_number);
}

}  // namespace quorate
