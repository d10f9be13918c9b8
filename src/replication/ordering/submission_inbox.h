#pragma once

#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "common/assert.h"
#include "replication/ordering/origin.h"

namespace quorate {

// Carries submissions from any thread to the protocol thread. Lock-free, because a client event
// loop that sleeps on a mutex delays all its connections by a thread wake-up.
class SubmissionInbox {
 public:
  SubmissionInbox() = default;
  SubmissionInbox(const SubmissionInbox&) = delete;
  SubmissionInbox& operator=(const SubmissionInbox&) = delete;
  ~SubmissionInbox() { (void)take_all(); }

  // Returns true if the inbox was empty.
  bool push(LocalSubmission submission) {
    QUORATE_ASSERT(submission.submission.get_size() <= max_submission_size, "submission size={}",
                   submission.submission.get_size());
    auto* node = new Node{std::move(submission)};
    Node* previous = newest_.load(std::memory_order_relaxed);
    do {
      node->previous = previous;
    } while (!newest_.compare_exchange_weak(previous, node, std::memory_order_release,
                                            std::memory_order_relaxed));
    return previous == nullptr;
  }

  // Returns the submissions in the order of their arrival.
  [[nodiscard]] std::vector<LocalSubmission> take_all() {
    std::vector<LocalSubmission> submissions;
    for (std::unique_ptr<Node> node(newest_.exchange(nullptr, std::memory_order_acquire)); node;
         node.reset(node->previous)) {
      submissions.push_back(std::move(node->submission));
    }
    std::ranges::reverse(submissions);
    return submissions;
  }

 private:
  struct Node {
    LocalSubmission submission;
    Node* previous = nullptr;
  };

  std::atomic<Node*> newest_ = nullptr;
};

}  // namespace quorate
