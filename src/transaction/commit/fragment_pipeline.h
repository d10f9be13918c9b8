#pragma once

#include <deque>
#include <memory>
#include <mutex>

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
  FragmentPipeline(const FragmentPipeline&) = delete;
  FragmentPipeline& operator=(const FragmentPipeline&) = delete;
  // Nothing is submitted afterwards, so a cleanup is ordered after every fragment.
  ~FragmentPipeline();

  // Returns once `write_set` is admitted. It is then distributed, and then submitted.
  void submit_fragments(WriteSet write_set);
  // Precondition: fewer outcomes were returned than write-sets submitted.
  [[nodiscard]] Outcome await_oldest_outcome();

 private:
  struct PendingOutcome;
  struct SubmissionGate {
    std::mutex mutex;
    bool is_open = true;
  };

  CommitChannel& channel_;
  AdmissionQueue& admission_;
  TransactionClient* client_;
  // Shared with the callbacks, which may outlive the pipeline.
  std::deque<std::shared_ptr<PendingOutcome>> pending_;
  std::shared_ptr<SubmissionGate> gate_ = std::make_shared<SubmissionGate>();
};

}  // namespace quorate
