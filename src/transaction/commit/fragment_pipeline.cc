#include "transaction/commit/fragment_pipeline.h"

#include <utility>

#include "transaction/interruptible_wait.h"

namespace quorate {

struct FragmentPipeline::PendingOutcome {
  WriteSet write_set;
  Outcome outcome;
  OneShotEvent completion;
};

FragmentPipeline::~FragmentPipeline() {
  const std::scoped_lock lock(gate_->mutex);
  gate_->is_open = false;
}

void FragmentPipeline::submit_fragments(WriteSet write_set) {
  AdmissionPermit permit = admission_.acquire_bulk_permit(write_set.mutations.size(), client_);
  const auto& pending = pending_.emplace_back(std::make_shared<PendingOutcome>());
  pending->write_set = std::move(write_set);
  channel_.distribute_mutations(
      pending->write_set.mutations,
      [&channel = channel_, gate = gate_, pending, permit = std::move(permit)]() mutable {
        const std::scoped_lock lock(gate->mutex);
        if (!gate->is_open) {
          return;
        }
        permit->record_submission();
        channel.submit_write_set(std::move(pending->write_set),
                                 [pending, permit = std::move(permit)](Outcome outcome) mutable {
                                   permit.reset();
                                   pending->outcome = std::move(outcome);
                                   pending->completion.signal();
                                 });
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
