#pragma once

#include "common/time.h"
#include "replication/submission.h"

namespace quorate {

// How an Origin completes barriers without a log entry. Belongs to the protocol thread.
class UnloggedBarriers {
 public:
  virtual ~UnloggedBarriers() = default;

  // False if a log entry is the faster or the only way to complete such a barrier.
  [[nodiscard]] virtual bool can_complete(BarrierScope scope, MonotonicTime current_time) const = 0;
  virtual void add_barrier(BarrierScope scope, OutcomeCallback callback) = 0;
  // No later barrier completes before the returned callback has been invoked, on any thread. The
  // markers must get their outcomes in the order of these calls.
  [[nodiscard]] virtual OutcomeCallback track_marker(OutcomeCallback callback) = 0;
  virtual void abandon_barriers(OutcomeKind refusal) = 0;
  [[nodiscard]] virtual bool is_idle() const = 0;
};

}  // namespace quorate
