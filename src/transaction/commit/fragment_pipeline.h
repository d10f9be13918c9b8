#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <memory>

#include "transaction/admission/admission_queue.h"
#include "transaction/commit_channel.h"

namespace quorate {

// The undecided write-sets of one staged commit's fragments. Both methods wait, and throw the error
// of an interrupted client. Not thread-safe.
class FragmentPipeline {
 public:
  // `client` may be null.
  FragmentPipeline(CommitChannel& channel, AdmissionQueue& admission, TransactionClient* client)
      : channel_(channel), admission_(admission), client_(client) {}

  // Returns once `write_set`, which has no reads, is admitted.
  void submit_fragments(WriteSet write_set);
  // Precondition: fewer outcomes were returned than write-sets submitted.
  [[nodiscard]] Outcome await_oldest_outcome();

 private:
  struct PendingOutcome;

  CommitChannel& channel_;
  AdmissionQueue& admission_;
  TransactionClient* client_;
  // Shared with the callbacks, which may outlive the pipeline.
  std::deque<std::shared_ptr<PendingOutcome>> pending_;
  // The highest sequence number of an outcome that has arrived, awaited or not.
  std::shared_ptr<std::atomic<std::uint64_t>> last_entry_ =
      std::make_shared<std::atomic<std::uint64_t>>();
};

}  // namespace quorate
