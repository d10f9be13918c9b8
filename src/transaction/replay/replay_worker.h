#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "replication/submission.h"
#include "runtime/worker_thread.h"
#include "transaction/commit/replay_request.h"
#include "transaction/replay/parked_replays.h"
#include "transaction/replay/replay_executor.h"
#include "transaction/replay/tail_overlay.h"
#include "transaction/transaction_services.h"

namespace quorate {

// Executes replays on the sequencer, each on the result of all commits ordered before it. They run
// in arrival order on one thread. While one waits for the disk or for its next time slice, only
// those that share a contended key wait for it. Thread-safe.
class ReplayWorker {
 public:
  explicit ReplayWorker(TransactionServices& services);

  // Does not block. Declines the requests if the queue is full.
  void enqueue_requests(std::shared_ptr<OrderingService> service,
                        std::vector<ForwardedRequest> requests);
  // Waits until no replay uses the previous executor.
  void set_executor(ReplayExecutor* executor);
  // Joins the thread. The services are not used afterwards.
  void stop_thread();

 private:
  struct Replay {
    std::shared_ptr<OrderingService> service;
    ForwardedRequest forwarded;
    // Refers to forwarded.payload.
    ReplayRequest request;
    MonotonicTime deadline;
    MonotonicTime parking_deadline;
    // Set if its run has ended at the lock of a written key.
    std::optional<std::pair<std::string, LockMode>> locked_write;
    // Null unless it has been parked.
    ParkedReplays::SharedTurn turn;
    std::chrono::nanoseconds processor_time{0};
    // Those that start when this one has ended.
    std::vector<std::unique_ptr<Replay>> followers;
  };

  void admit_replay(std::unique_ptr<Replay> replay);
  [[nodiscard]] bool can_park(const Replay& replay) const;
  void park_replay(std::unique_ptr<Replay> replay, std::string_view key, LockMode mode);
  void start_replay(std::unique_ptr<Replay> replay);
  [[nodiscard]] Replay* find_predecessor(const Replay& replay) const;
  void run_replay(std::unique_ptr<Replay> replay);
  // Returns false if the request is still to be declined.
  [[nodiscard]] bool execute_and_order(Replay& replay);
  void check_budget(Replay& replay);

  TransactionServices& services_;
  std::atomic<ReplayExecutor*> executor_ = nullptr;
  std::atomic<std::size_t> running_count_ = 0;
  std::atomic<std::size_t> queued_cost_ = 0;

  // Used only on thread_.
  TailOverlay overlay_;
  // All but the current one are suspended.
  std::vector<Replay*> running_replays_;
  // The replay that has run without interruption since the thread's processor time was
  // last_processor_time_, or null.
  const Replay* timed_replay_ = nullptr;
  std::chrono::nanoseconds last_processor_time_{0};

  // The part of queued_cost_ that is in parked_replays_.
  std::size_t parked_cost_ = 0;

  WorkerThread thread_{"replay"};
  // stop_thread() precedes its destruction.
  ParkedReplays parked_replays_{thread_};
};

}  // namespace quorate
