#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "common/executor.h"
#include "replication/submission.h"
#include "transaction/interruptible_wait.h"

namespace quorate {

class Snapshot;
struct TransactionServices;

// A commit that outlasts its Transaction and its fiber, whose memory the thread's next request then
// finds in the cache. Only the write-set remains, so it is submitted once: after any rejection, the
// caller runs the transaction again. Not thread-safe. See journal/compiled-requests.md.
class DetachedCommit final : private PolledWait {
 public:
  DetachedCommit() = default;
  DetachedCommit(const DetachedCommit&) = delete;
  DetachedCommit& operator=(const DetachedCommit&) = delete;
  ~DetachedCommit();

  // For DirectWorkspace.
  void assign_write_set(TransactionServices& services, WriteSet write_set, const Snapshot& snapshot,
                        MonotonicTime start_time);
  // From assign_write_set() until finish_commit().
  [[nodiscard]] bool is_pending() const { return services_ != nullptr; }

  // `continuation` runs as a task of the current fiber's executor once the outcome is known, or
  // once `client` is interrupted after outcome_grace_period. It must lead to finish_commit().
  // `working_set` is prefetched before it.
  void submit_write_set(const TransactionClient& client, Task continuation,
                        std::span<const std::byte> working_set);
  // Returns the commit's sequence number. Throws ConflictError if it is known not to have committed
  // and another attempt may, and otherwise what Transaction::commit() would.
  [[nodiscard]] SequenceNumber finish_commit();

 private:
  struct Submission;

  static void deliver_outcome(std::shared_ptr<Submission> submission, Outcome outcome);
  void poll_client() override;
  void end_wait();
  [[noreturn]] void throw_rejection(TransactionServices& services, Outcome outcome) const;

  TransactionServices* services_ = nullptr;
  std::shared_ptr<Submission> submission_;
  const TransactionClient* client_ = nullptr;
  Task continuation_;
  std::size_t wait_index_ = 0;
  MonotonicTime start_time_;
  SequenceNumber snapshot_sequence_number_;
  WallTime snapshot_time_;
  WriteSet write_set_;
};

}  // namespace quorate
