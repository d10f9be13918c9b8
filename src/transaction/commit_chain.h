#pragma once

#include <future>
#include <memory>
#include <vector>

#include "certification/write_set.h"
#include "common/shared_bytes.h"
#include "runtime/worker_thread.h"
#include "transaction/transaction.h"

namespace quorate {

class RecentTable;
class TransactionManager;

// Lets one writer execute its next transaction, in parallel parts, while the previous one commits.
// For each transaction, call:
//
//   take_snapshot();      // each part then runs in a replay on that snapshot
//   wait_for_commit();    // of the predecessor
//   try_merge_parts();    // into a new transaction
//   start_commit();
//
// Not thread-safe.
class CommitChain {
 public:
  // `manager` must outlive the chain.
  explicit CommitChain(TransactionManager& manager) : manager_(manager) {}
  CommitChain(const CommitChain&) = delete;
  CommitChain& operator=(const CommitChain&) = delete;
  // Waits for a pending commit.
  ~CommitChain();

  // Includes the writes of the parts of a pending commit.
  [[nodiscard]] std::shared_ptr<const Snapshot> take_snapshot();
  // Adds the reads and writes of `parts` to `transaction`, which began after wait_for_commit().
  // Returns false, without an effect, if a part has used a key that another part has written, or
  // another transaction since take_snapshot(). Precondition: the parts only put and remove keys.
  [[nodiscard]] bool try_merge_parts(std::vector<WriteSet> parts, Transaction& transaction);
  // `transaction` is that of the last successful try_merge_parts().
  void start_commit(Transaction transaction);

  [[nodiscard]] bool has_pending_commit() const { return commit_.valid(); }
  // Whether wait_for_commit() would block.
  [[nodiscard]] bool is_committing() const;
  // Throws the error of the pending commit, if there is one.
  void wait_for_commit();

 private:
  [[nodiscard]] bool read_other_commits(SequenceNumber through,
                                        std::vector<SharedBytes>& commits) const;

  TransactionManager& manager_;
  // The parts that were merged last, and the snapshot of their transaction.
  std::vector<WriteSet> merged_parts_;
  std::shared_ptr<const Snapshot> merged_snapshot_;
  std::shared_ptr<RecentTable> merged_rows_;
  // The last result of take_snapshot() has the commits through this one, and last_entry_.
  SequenceNumber base_entry_;
  SequenceNumber last_entry_;
  std::future<SequenceNumber> commit_;
  WorkerThread commit_thread_{"chained-commit"};
};

}  // namespace quorate
