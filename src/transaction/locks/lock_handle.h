#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>

#include <absl/functional/function_ref.h>

#include "locking/lock_client.h"
#include "runtime/one_shot_event.h"
#include "transaction/transaction_client.h"

namespace quorate {

// One lock request. Destruction releases or withdraws it without waiting. Not thread-safe.
class LockHandle {
 public:
  // Submits the request. `client` may be null; both must outlive the handle.
  LockHandle(LockClient& lock_client, LockAcquisition acquisition, TransactionClient* client);
  ~LockHandle() { lock_client_.release_lock(ticket_->number); }
  LockHandle(const LockHandle&) = delete;
  LockHandle& operator=(const LockHandle&) = delete;

  // Waits until the request is granted or final. Returns `waiting` after the client's lock timeout,
  // and throws the client's error if it is interrupted. With a client, it also returns `waiting`
  // once one request without a time limit has kept it waiting for `blocker_timeout`, or at
  // `deadline`.
  LockState wait_for_decision(std::optional<Duration> blocker_timeout = std::nullopt,
                              std::optional<MonotonicTime> deadline = std::nullopt);
  // An offer ends wait_for_decision() too, until this has returned it.
  [[nodiscard]] std::optional<TransferOffer> take_offer();
  // After an early grant, waits until it is stable or lost. Throws the client's interruption.
  void wait_for_report();
  // Call before a commit that would release the request. If its report is lost with the epoch, the
  // release looks like a loss, and the commit's outcome tells the client more.
  void stop_reporting_loss() { reports_loss_ = false; }
  // Call after a commit whose claim has released the request.
  void mark_released() { lock_client_.forget_lock(ticket_->number); }

  [[nodiscard]] const LockTicket& get_ticket() const { return *ticket_; }
  [[nodiscard]] std::uint64_t get_number() const { return ticket_->number; }
  [[nodiscard]] bool is_granted() const { return ticket_->state == LockState::granted; }

 private:
  // Waits for the next callback of the request, unless `is_complete`.
  void wait_for_callback(absl::FunctionRef<bool()> is_complete,
                         std::optional<Duration> blocker_timeout,
                         std::optional<MonotonicTime> deadline);

  LockClient& lock_client_;
  TransactionClient* client_;
  std::atomic<bool> reports_loss_;
  std::atomic<bool> is_offer_taken_ = false;
  // Guards waiter_, the event of the running wait.
  std::mutex mutex_;
  OneShotEvent* waiter_ = nullptr;
  std::shared_ptr<const LockTicket> ticket_;
};

// Throws the error of a wait that has ended in `state`, unless that is `granted`, `released` or
// `unavailable`.
void throw_if_lock_failed(LockState state);

}  // namespace quorate
