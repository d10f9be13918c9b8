#include "transaction/commit/fragment_pipeline.h"

#include <utility>

#include "transaction/interruptible_wait.h"

namespace quorate {

struct FragmentPipeline::PendingOutcome {
  Outcome outcome;
  OneShotEvent completion;
};

void FragmentPipeline::submit_fragments(WriteSet write_set) {
  AdmissionPermit permit = admission_.acquire_bulk_permit(write_set.mutations.size(), client_);
  pending_.push_back(std::make_shared<PendingOutcome>());
  channel_.submit_write_set(
      std::move(write_set),
      [pending = pending_.back(), permit = std::move(permit)](Outcome outcome) mutable {
        permit->has_committed = outcome.kind == OutcomeKind::committed;
        permit.reset();
        pending->outcome = std::move(outcome);
        pending->completion.signal();
      });
}

Outcome FragmentPipeline::await_oldest_outcome() {
  const std::shared_ptr<PendingOutcome> oldest = std::move(pending_.front());
  pending_.pop_front();
  const WaitScope wait(WaitEvent::commit);
  if (!wait_unless_interrupted(oldest->completion, client_, Duration::zero())) {
    client_->throw_interruption();
  }
  return std::move(oldest->outcome);
}

}  // namespace quorate
