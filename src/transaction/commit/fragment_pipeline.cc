#include "transaction/commit/fragment_pipeline.h"

#include <algorithm>
#include <utility>

#include "certification/write_set.h"
#include "transaction/interruptible_wait.h"

namespace quorate {

struct FragmentPipeline::PendingOutcome {
  Outcome outcome;
  OneShotEvent completion;
};

void FragmentPipeline::submit_fragments(WriteSet write_set) {
  AdmissionPermit permit = admission_.acquire_bulk_permit(write_set.mutations.size(), client_);
  // A new sequencer rejects snapshots from before its epoch. The caller's may be as old as a whole
  // pipeline's admission, so under repeated changes no fragment would ever pass.
  Decoder reads{std::string_view(write_set.read_set)};
  ReadSetHeader header = decode_read_set_header(reads);
  reads.require_end();
  header.snapshot_sequence_number =
      std::max(header.snapshot_sequence_number, SequenceNumber{last_entry_->load()});
  write_set.read_set = begin_read_set(header);
  pending_.push_back(std::make_shared<PendingOutcome>());
  channel_.submit_write_set(
      std::move(write_set), [pending = pending_.back(), last_entry = last_entry_,
                             permit = std::move(permit)](Outcome outcome) mutable {
        last_entry->store(std::max(last_entry->load(), outcome.sequence_number.value));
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
